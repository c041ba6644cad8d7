package io.tidemark.controller;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.node.NodeConfig;
import io.tidemark.raft.MembershipFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node finds the controllers, which may all have been replaced since its command line was written. */
public final class ControllerAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerAddresses.class);

    private final NodeConfig config;
    private final MembershipFile file;
    private final GroupMembership membershipAtStart;

    ControllerAddresses(NodeConfig config) throws IOException {
        this.config = config;
        this.file = new MembershipFile(config.dataDirectory(), Memberships.CONTROLLER_GROUP_NAME);
        this.membershipAtStart = file.readMembership();
    }

    /**
     * Returns the stored controllers if {@code commandLineAddresses} has only current and former ones, because a former
     * address may by now belong to another cluster. A command line with an unknown address is the more recent one.
     */
    public static List<String> resolveControllers(Path dataDirectory, List<String> commandLineAddresses)
            throws IOException {
        GroupMembership stored = new MembershipFile(dataDirectory, Memberships.CONTROLLER_GROUP_NAME).readMembership();
        return commandLineAddresses.stream().allMatch(address -> Memberships.findMemberId(stored, address) >= 0)
                ? Memberships.listAddresses(stored, Memberships.ACTIVE)
                : commandLineAddresses;
    }

    /**
     * @param announced the latest membership that a controller node has sent; the default instance if none has
     * @param hasLeader whether a leader has answered, whose membership is current
     */
    Set<String> listAddresses(GroupMembership announced, boolean hasLeader) {
        Set<String> addresses = new LinkedHashSet<>();
        boolean isConfirmed = announced.getVersion() >= Memberships.INITIAL_VERSION;
        if (isConfirmed) {
            addresses.addAll(Memberships.listAddresses(announced, Memberships.ELECTABLE));
        }
        if (!isConfirmed || !hasLeader) {
            addresses.addAll(config.controllers());
            addresses.addAll(Memberships.listAddresses(membershipAtStart, Memberships.ELECTABLE));
            if (config.roles().contains(Role.CONTROLLER)) {
                // With an empty disk, this node's own member is the first to learn the membership.
                addresses.add(config.getAddress());
            }
        }
        return addresses;
    }

    /** Blocks on the disk if {@code announced} is new. Call it on one thread only. */
    void storeMembership(GroupMembership announced) {
        try {
            if (announced.getVersion() > Memberships.INITIAL_VERSION) {
                file.writeMembership(announced);
            }
        } catch (IOException failure) {
            LOG.warn("Cannot store the controllers' addresses; retrying: {}", failure.toString());
        }
    }
}
