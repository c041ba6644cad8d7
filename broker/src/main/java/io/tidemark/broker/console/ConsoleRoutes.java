package io.tidemark.broker.console;

import com.google.common.io.Files;
import io.tidemark.broker.http.ContentRoute;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Serves the console's page at {@code /}, and its other files by exact name. */
public final class ConsoleRoutes {
    private static final List<String> FILE_NAMES = List.of(
            "api.js",
            "cluster.js",
            "dom.js",
            "format.js",
            "main.js",
            "results.js",
            "search.js",
            "timeline.js",
            "console.css",
            "icon.svg");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    private ConsoleRoutes() {}

    public static List<ContentRoute> listRoutes() {
        return Stream.concat(
                        Stream.of(createRoute("/", "index.html")),
                        FILE_NAMES.stream().map(name -> createRoute("/console/" + name, name)))
                .toList();
    }

    private static ContentRoute createRoute(String path, String fileName) {
        String contentType = Objects.requireNonNull(CONTENT_TYPES.get(Files.getFileExtension(fileName)));
        return ContentRoute.forResource(path, "console", contentType, "io/tidemark/broker/console/" + fileName);
    }
}
