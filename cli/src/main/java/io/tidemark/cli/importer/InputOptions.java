package io.tidemark.cli.importer;

import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.VersionUnit;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A picocli mixin for how {@code import} and {@code bulk-load} read their files, and for the settings of a new collection. */
public final class InputOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--partitions", paramLabel = "COUNT", description = "Partitions of a new collection. Default: all.")
    private @Nullable Integer partitionCount;

    @Option(
            names = "--analyzer",
            paramLabel = "NAME",
            description = "Of a new collection: multilingual (default), multilingual_english, standard or english.")
    private @Nullable Analyzer analyzer;

    @Option(
            names = "--vector-dimensions",
            paramLabel = "COUNT",
            description = "Of a new collection. Default: the length of the first row's vector.")
    private @Nullable Integer dimensionCount;

    @Option(
            names = "--version-unit",
            paramLabel = "UNIT",
            description = "Of dates as versions in a new collection: milliseconds (default) or microseconds.")
    private @Nullable VersionUnit versionUnit;

    @Option(names = "--id-column", paramLabel = "NAME", description = "The column or field of the id. Default: id.")
    private String idColumn = ColumnMapping.DEFAULT.idColumn();

    @Option(
            names = "--text-column",
            paramLabel = "NAME",
            description = "A column or field of the text; repeat to join several. Default: text.")
    private List<String> textColumns = new ArrayList<>();

    @Option(
            names = "--text-field",
            paramLabel = "NAME[:WEIGHT]",
            description = "A column that stays a separate text field; repeatable. Replaces --text-column.")
    private List<String> textFields = new ArrayList<>();

    @Option(
            names = "--version-column",
            paramLabel = "NAME",
            description = "An integer or a date; the highest version of an id wins.")
    private @Nullable String versionColumn;

    @Option(names = "--vector-column", paramLabel = "NAME", description = "A list of numbers.")
    private @Nullable String vectorColumn;

    @Option(names = "--deleted-column", paramLabel = "NAME", description = "A boolean; a row with true deletes its id.")
    private @Nullable String deletedColumn;

    @Option(
            names = "--attribute",
            paramLabel = "NAME:TYPE",
            description =
                    "Converts a column to string, integer, decimal, integers (a list), boolean, list, split (at commas only) or timestamp. Other CSV columns become strings.")
    private List<String> attributes = new ArrayList<>();

    @Option(names = "--ignore-column", paramLabel = "NAME", description = "A column or field to leave out; repeatable.")
    private List<String> ignoredColumns = new ArrayList<>();

    @Option(
            names = "--optional-column",
            paramLabel = "NAME",
            description =
                    "An ignored column, or a JSON field that another option names, which may be in no row; repeatable.")
    private List<String> optionalColumns = new ArrayList<>();

    @Option(
            names = "--literal-rows",
            description = "Imports CSV records that look like a header, a rule of dashes or totals.")
    private boolean hasLiteralRows;

    @Option(
            names = "--encoding",
            paramLabel = "CHARSET",
            description = "For files without a byte order mark. Default: UTF-8.")
    private Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--quoting",
            paramLabel = "RULE",
            description =
                    "Of CSV cells: rfc4180; none, if quotes are text; backslash, for escapes such as \\t; or checked (default), which refuses an ambiguous cell.")
    private Quoting quoting = Quoting.CHECKED;

    /** Throws {@link ImportException} if an option names a column that {@code inputs} lack. */
    public DocumentReader createReader(List<ImportInput> inputs, boolean isStream) throws IOException {
        if (!textFields.isEmpty() && !textColumns.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--text-column joins columns into one text, so it cannot be combined with --text-field");
        }
        List<TextFieldColumn> fieldColumns = listTextFields();
        List<String> textNames = fieldColumns.isEmpty()
                ? textColumns
                : fieldColumns.stream().map(TextFieldColumn::name).toList();
        ColumnMapping mapping = new ColumnMapping(
                idColumn,
                textNames.isEmpty() ? ColumnMapping.DEFAULT.textColumns() : textNames,
                !fieldColumns.isEmpty(),
                attributes.stream().map(AttributeColumn::parseOption).toList(),
                ignoredColumns,
                new FeedColumns(versionColumn, vectorColumn, deletedColumn));
        DocumentReader reader = new DocumentReader(mapping, charset, quoting, hasLiteralRows);
        reader.checkColumns(inputs, optionalColumns, isStream);
        return reader;
    }

    public CollectionImport.Options createImportOptions(String collection, @Nullable Path checkpointFile) {
        return new CollectionImport.Options(
                collection,
                new CollectionSettings(partitionCount, analyzer, dimensionCount, versionUnit, null, null),
                listTextFields(),
                vectorColumn != null,
                checkpointFile);
    }

    private List<TextFieldColumn> listTextFields() {
        return textFields.stream().map(TextFieldColumn::parseOption).toList();
    }
}
