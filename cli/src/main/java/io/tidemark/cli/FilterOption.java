package io.tidemark.cli;

import io.tidemark.client.Filter;
import io.tidemark.client.Json;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;

/** The value of {@code --filter}. */
final class FilterOption {
    private FilterOption() {}

    static Filter parseFilter(CommandLine commandLine, String json) {
        try {
            return Filter.parseFilter(Json.MAPPER
                    .reader()
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readTree(json));
        } catch (JacksonException exception) {
            throw new ParameterException(
                    commandLine, "--filter is not a valid JSON filter: " + exception.getOriginalMessage());
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(commandLine, "--filter is not a valid filter: " + exception.getMessage());
        }
    }
}
