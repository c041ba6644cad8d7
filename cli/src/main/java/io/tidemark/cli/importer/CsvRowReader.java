package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.StringNode;

/** Reads delimited text. The header is the first line that has the required columns under one of the delimiters. */
final class CsvRowReader {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    /** The line below the header, and the row count at the end. */
    private static final Pattern PSQL_DECORATION = Pattern.compile("-[-+]*|\\(\\d+ rows?\\)");

    private static final int MAX_HEADER_LINE_NUMBER = 50;

    /** @param repeatedNames issue trackers export a list, such as labels or comments, as one column for each element */
    private record Header(long lineNumber, CSVFormat format, List<String> names, Set<String> repeatedNames) {}

    private CsvRowReader() {}

    static void readRows(
            String fileName, BufferedReader reader, List<String> requiredColumns, Quoting quoting, Consumer<Row> sink)
            throws IOException {
        Header header = readHeader(fileName, reader, requiredColumns, quoting);
        long lineNumber = header.lineNumber() + 1;
        boolean checksEscapes = quoting == Quoting.CHECKED
                && header.format().getDelimiterString().equals("\t");
        EscapeCheck escapeCheck = new EscapeCheck(fileName);
        try (CSVParser parser = header.format().parse(reader)) {
            for (CSVRecord record : parser) {
                List<String> cells = record.stream().map(Strings::nullToEmpty).toList();
                if (quoting == Quoting.CHECKED && couldBeUnquotedRows(cells, header)) {
                    throw new ImportException(
                            fileName + ":" + lineNumber,
                            "a cell starts with a quote and spans lines that look like rows; pass --quoting none if quotes"
                                    + " are ordinary text in this file, or --quoting rfc4180 if the lines are one cell");
                }
                if (checksEscapes) {
                    escapeCheck.checkRow(lineNumber, cells);
                }
                if (isDataRow(cells, header)) {
                    sink.accept(buildRow(fileName, lineNumber, header, cells));
                }
                lineNumber = header.lineNumber() + parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException exception) {
            if (exception.getCause() instanceof CSVException) {
                throw new ImportException(
                        fileName + ":" + lineNumber,
                        "a quoted cell is malformed; close its quote, and double each quote inside it, or pass"
                                + " --quoting none if quotes are ordinary text in this file");
            }
            throw exception.getCause();
        }
    }

    /**
     * Database clients write cells without quoting, so two unpaired quotes enclose whole rows. Commas and semicolons are
     * too common in text for their count alone to show that.
     */
    private static boolean couldBeUnquotedRows(List<String> cells, Header header) {
        if (cells.stream().noneMatch(LINE_BREAK::matchesAnyOf)) {
            return false;
        }
        String delimiter = header.format().getDelimiterString();
        List<List<String>> lines = String.join(delimiter, cells)
                .lines()
                .filter(line -> !line.isEmpty())
                .map(Splitter.on(delimiter)::splitToList)
                .toList();
        if (lines.size() < 2) {
            return false;
        }
        String idPattern = DIGIT.collapseFrom(lines.getFirst().getFirst(), '0');
        Predicate<List<String>> isComplete =
                line -> line.size() == header.names().size();
        Predicate<List<String>> isSimilarRow = isComplete.and(line -> DIGIT.matchesAnyOf(line.getFirst())
                && DIGIT.collapseFrom(line.getFirst(), '0').equals(idPattern));
        return "\t|".contains(delimiter)
                ? lines.stream().allMatch(isComplete) || lines.stream().skip(1).anyMatch(isSimilarRow)
                : lines.stream().allMatch(isSimilarRow);
    }

    /** Concatenated files repeat their header. */
    private static boolean isDataRow(List<String> cells, Header header) {
        boolean isPsqlDecoration = cells.size() == 1
                && header.names().size() > 1
                && PSQL_DECORATION.matcher(cells.getFirst()).matches();
        return !isPsqlDecoration && !cells.stream().allMatch(String::isBlank) && !cells.equals(header.names());
    }

    private static Header readHeader(
            String fileName, BufferedReader reader, List<String> requiredColumns, Quoting quoting) throws IOException {
        String line;
        for (int lineNumber = 1;
                lineNumber <= MAX_HEADER_LINE_NUMBER && (line = reader.readLine()) != null;
                lineNumber++) {
            for (char delimiter : DELIMITERS) {
                CSVFormat format = quoting.createFormatBuilder()
                        .setDelimiter(delimiter)
                        .setIgnoreSurroundingSpaces(true)
                        .get();
                List<String> names = splitLine(line, format);
                if (requiredColumns.stream().allMatch(column -> ColumnMapping.containsColumn(names, column))) {
                    Multiset<String> counts = HashMultiset.create(names);
                    return new Header(
                            lineNumber,
                            format,
                            names,
                            Set.copyOf(Sets.filter(counts.elementSet(), name -> counts.count(name) > 1)));
                }
            }
        }
        throw new ImportException(
                fileName,
                "none of the first " + MAX_HEADER_LINE_NUMBER
                        + " lines is a JSON object, or a CSV header with the columns " + requiredColumns
                        + "; name the file's columns with --id-column, --text-column and --attribute");
    }

    private static List<String> splitLine(String line, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format)) {
            return parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(Strings::nullToEmpty)
                    .map(String::strip)
                    .toList();
        } catch (UncheckedIOException notInThisFormat) {
            return List.of();
        }
    }

    private static Row buildRow(String fileName, long lineNumber, Header header, List<String> cells) {
        List<String> names = header.names();
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        Row row = new Row(fileName, lineNumber, fields);
        for (int index = 0; index < Math.max(names.size(), cells.size()); index++) {
            String name = index < names.size() ? names.get(index) : "";
            if (!name.isEmpty() && index < cells.size()) {
                String cell = cells.get(index);
                if (cell.isEmpty()) {
                    fields.putIfAbsent(name, NullNode.getInstance());
                } else if (header.repeatedNames().contains(name)) {
                    ArrayNode values = fields.get(name) instanceof ArrayNode earlier
                            ? earlier
                            : JsonNodeFactory.instance.arrayNode();
                    fields.put(name, values.add(cell));
                } else {
                    fields.put(name, StringNode.valueOf(cell));
                }
            } else if (!name.isEmpty()) {
                throw new ImportException(
                        row.formatLocation(),
                        "the row ends before the column '" + name + "'; complete or remove the row");
            } else if (index < cells.size() && !cells.get(index).isEmpty()) {
                throw new ImportException(
                        row.formatLocation(),
                        "cell " + (index + 1)
                                + " has no column name; name it in the header, or quote cells that contain the delimiter");
            }
        }
        return row;
    }
}
