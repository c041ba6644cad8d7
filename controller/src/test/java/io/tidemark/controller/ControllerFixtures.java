package io.tidemark.controller;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.SetPin;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builders that the controller's tests share. */
public final class ControllerFixtures {
    private ControllerFixtures() {}

    public static NodeConfig createConfig(
            String name,
            Set<Role> roles,
            int port,
            Path directory,
            List<String> controllers,
            Map<String, String> settings) {
        return new NodeConfig(
                name,
                roles,
                "zone",
                "127.0.0.1",
                port,
                0,
                directory,
                controllers,
                "",
                4,
                Settings.parseOverrides(settings));
    }

    /** Returns a loopback port for each of three controllers. */
    static List<Integer> findFreePorts() throws IOException {
        return List.of(ReservedPorts.reservePort(), ReservedPorts.reservePort(), ReservedPorts.reservePort());
    }

    public static Command createCollection(String name, int partitionCount) {
        return Command.newBuilder()
                .setCreateCollection(CreateCollection.newBuilder().setName(name).setPartitionCount(partitionCount))
                .build();
    }

    public static Command dropCollection(long id) {
        return Command.newBuilder()
                .setDropCollection(DropCollection.newBuilder().setCollectionId(id))
                .build();
    }

    public static Command beginAttempt(String nodeName) {
        return Command.newBuilder()
                .setBeginAttempt(BeginAttempt.newBuilder().setNodeName(nodeName))
                .build();
    }

    public static Command setPin(String id, long snapshotTs, long ttlMs) {
        return Command.newBuilder()
                .setSetPin(SetPin.newBuilder()
                        .setPinId(id)
                        .setSnapshotTs(snapshotTs)
                        .setTtlMs(ttlMs))
                .build();
    }

    public static Command reportInventory(long startTs) {
        return Command.newBuilder().setReportInventory(startTs).build();
    }

    public static Command editManifest(ManifestEdit.Builder edit) {
        return Command.newBuilder()
                .setEditManifests(EditManifests.newBuilder().addEdits(edit))
                .build();
    }

    /** Returns a segment whose only object is {@code name + ".rows"}. */
    public static SegmentInfo.Builder createSegment(String name, long afterTs, long throughTs) {
        return SegmentInfo.newBuilder()
                .setName(name)
                .setAfterTs(afterTs)
                .setThroughTs(throughTs)
                .addFiles(SegmentFile.newBuilder().setExtension("rows"));
    }
}
