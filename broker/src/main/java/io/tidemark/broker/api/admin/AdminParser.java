package io.tidemark.broker.api.admin;

import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.TextField;
import io.tidemark.api.proto.VersionUnit;
import io.tidemark.broker.catalog.PinService;
import io.tidemark.broker.json.JsonInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Parses the bodies of requests that go to the controller. An empty body is an empty object. */
public final class AdminParser {
    private static final long DEFAULT_PIN_TTL_MS = Duration.ofMinutes(10).toMillis();

    private AdminParser() {}

    public static CreateCollection parseCollectionSettings(
            String collectionName, byte[] body, int clusterPartitionCount) {
        return JsonInput.parseOptionalBody(body, input -> {
            CreateCollection.Builder settings = createDefaultSettings(collectionName);
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                readSetting(input, name, settings, clusterPartitionCount, "");
            }
            return buildSettings(settings);
        });
    }

    static CreateCollection.Builder createDefaultSettings(String collectionName) {
        return CreateCollection.newBuilder()
                .setName(collectionName)
                .setAnalyzer(AnalyzerKind.MULTILINGUAL)
                .setIsAnalyzerOmitted(true);
    }

    static CreateCollection buildSettings(CreateCollection.Builder settings) {
        if (settings.getAnalyzerRevision() != 0) {
            settings.setAnalyzer(
                    AnalyzerRevisions.selectRevision(settings.getAnalyzer(), settings.getAnalyzerRevision()));
        }
        return settings.build();
    }

    /** @param otherFieldNames precedes the names of the settings in the refusal of an unknown field */
    static void readSetting(
            JsonInput input,
            String name,
            CreateCollection.Builder settings,
            int clusterPartitionCount,
            String otherFieldNames) {
        switch (name) {
            case "partitions" -> settings.setPartitionCount(input.readOptionalInteger(1, clusterPartitionCount, 0));
            case "analyzer" -> settings.setIsAnalyzerOmitted(input.isNull()).setAnalyzer(readAnalyzer(input));
            case "analyzer_revision" ->
                settings.setAnalyzerRevision(input.readOptionalInteger(1, Integer.MAX_VALUE, 0));
            case "version_unit" -> {
                if (!input.isNull()) {
                    settings.setVersionUnit(readVersionUnit(input));
                }
            }
            case "text_fields" -> settings.addAllTextFields(input.isNull() ? List.of() : readTextFields(input));
            case "vector_dimensions" ->
                settings.setVectorDimensionCount(input.readOptionalInteger(1, Limits.MAX_VECTOR_DIMENSION_COUNT, 0));
            default ->
                throw input.refuseField(otherFieldNames
                        + "partitions, analyzer, analyzer_revision, text_fields, version_unit or vector_dimensions");
        }
    }

    public static boolean parseIndexingPaused(byte[] body) {
        return JsonInput.parseOptionalBody(body, input -> {
            Boolean isPaused = null;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("paused")) {
                    throw input.refuseField("paused");
                }
                isPaused = input.readBoolean();
            }
            if (isPaused == null) {
                throw JsonInput.createFailure("'paused' is required; pass true or false");
            }
            return isPaused;
        });
    }

    /** Returns the name of the collection to purge. */
    public static String parsePurge(byte[] body) {
        return JsonInput.parseOptionalBody(body, input -> {
            String collectionName = null;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("collection")) {
                    throw input.refuseField("collection");
                }
                collectionName = input.readString();
            }
            if (collectionName == null) {
                throw JsonInput.createFailure(
                        "'collection' is required; pass the name of a live or a dropped collection");
            }
            return collectionName;
        });
    }

    public static PinRequest parsePin(byte[] body) {
        return JsonInput.parseOptionalBody(body, input -> {
            OptionalLong snapshotTs = OptionalLong.empty();
            OptionalLong ttlMs = OptionalLong.empty();
            Boolean holdsChanges = null;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "snapshot_ts" -> snapshotTs = input.readOptionalLong(0, JsonInput.MAX_TIMESTAMP);
                    case "ttl_ms" -> ttlMs = input.readOptionalLong(1, PinService.MAX_TTL_MS);
                    case "hold_changes" -> holdsChanges = input.isNull() ? null : input.readBoolean();
                    default -> throw input.refuseField("snapshot_ts, ttl_ms or hold_changes");
                }
            }
            return new PinRequest(snapshotTs, ttlMs.orElse(DEFAULT_PIN_TTL_MS), Optional.ofNullable(holdsChanges));
        });
    }

    /** Returns the {@code ttl_ms} of a renewal. */
    public static long parsePinRenewal(byte[] body) {
        PinRequest request = parsePin(body);
        if (request.snapshotTs().isPresent()) {
            throw JsonInput.createFailure("A renewal cannot change 'snapshot_ts'; omit it, or create another pin");
        }
        if (request.holdsChanges().isPresent()) {
            throw JsonInput.createFailure("A renewal cannot change 'hold_changes'; omit it, or create another pin");
        }
        return request.ttlMs();
    }

    /** Sorts the fields by name, because the order of an object's members has no meaning. */
    private static List<TextField> readTextFields(JsonInput input) {
        input.requireObject();
        List<TextField> fields = new ArrayList<>();
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (fields.size() == Limits.MAX_TEXT_FIELD_COUNT) {
                throw input.refuseValue(
                        "exceeds the limit of " + Limits.MAX_TEXT_FIELD_COUNT + " text fields; join some");
            }
            if (name.isEmpty() || input.measureUtf8(name) > Limits.MAX_TEXT_FIELD_NAME_BYTES) {
                throw input.refuseValue("needs a name of 1 to " + Limits.MAX_TEXT_FIELD_NAME_BYTES + " bytes");
            }
            int weight = (int) input.readInteger(1, Limits.MAX_TEXT_FIELD_WEIGHT);
            fields.add(TextField.newBuilder().setName(name).setWeight(weight).build());
        }
        if (fields.isEmpty()) {
            throw input.refuseValue("must name a field; omit it for one 'text' in each document");
        }
        fields.sort(Comparator.comparing(TextField::getName));
        return fields;
    }

    private static AnalyzerKind readAnalyzer(JsonInput input) {
        return switch (input.isNull() ? "multilingual" : input.readShortString()) {
            case "multilingual" -> AnalyzerKind.MULTILINGUAL;
            case "multilingual_english" -> AnalyzerKind.MULTILINGUAL_ENGLISH;
            case "standard" -> AnalyzerKind.STANDARD;
            case "english" -> AnalyzerKind.ENGLISH;
            default -> throw input.refuseType("multilingual, multilingual_english, standard or english");
        };
    }

    private static VersionUnit readVersionUnit(JsonInput input) {
        return switch (input.readShortString()) {
            case "milliseconds" -> VersionUnit.MILLISECONDS;
            case "microseconds" -> VersionUnit.MICROSECONDS;
            default -> throw input.refuseType("milliseconds or microseconds");
        };
    }

    public record PinRequest(OptionalLong snapshotTs, long ttlMs, Optional<Boolean> holdsChanges) {}
}
