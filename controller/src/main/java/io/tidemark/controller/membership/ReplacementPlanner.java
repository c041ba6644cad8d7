package io.tidemark.controller.membership;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.MembershipChanges;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.MemberReport;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReplaceMember;
import io.tidemark.node.LogShardCapacity;
import java.util.List;

/** Decides the steps of a member's replacement; see {@code journal/member-replacement.md}. */
record ReplacementPlanner(GroupMonitor monitor) {
    /**
     * Returns the next membership of each group of the old node; none if the request was accepted before.
     *
     * @throws TidemarkException {@code invalid_request} for a wrong address, {@code unavailable} if the change is unsafe now
     */
    List<GroupMembership> startReplacement(List<GroupMembership> groups, ReplaceMember request) {
        String oldAddress = request.getOldAddress();
        String newAddress = request.getNewAddress();
        List<GroupMembership> affected = groups.stream()
                .filter(group -> listActive(group).contains(oldAddress))
                .toList();
        if (affected.isEmpty()) {
            if (groups.stream().anyMatch(group -> Memberships.hasReplacement(group, request))) {
                return List.of();
            }
            throw createInvalid("'old' is " + oldAddress
                    + ", which is a member of no Raft group or was already replaced; the members are "
                    + groups.stream()
                            .flatMap(group -> listActive(group).stream())
                            .distinct()
                            .toList());
        }
        NodeInfo newNode = monitor.findLiveNode(newAddress)
                .orElseThrow(() -> createInvalid("'new' is " + newAddress + ", which is not the address of a running"
                        + " controller or log node; start that node, and pass its address from `tidemark status`"));
        affected.forEach(group -> checkNewNode(group, newNode));
        checkCapacity(groups, oldAddress, newNode);
        affected.forEach(group -> checkRemainingMembers(group, oldAddress));
        return affected.stream()
                .map(group -> {
                    MembershipChanges changes = new MembershipChanges(group).replaceMember(oldAddress, newAddress);
                    return (isSilent(oldAddress) ? changes.markLost(oldAddress) : changes).buildMembership();
                })
                .toList();
    }

    /** Returns the next membership of a group, or {@code group} if no step is due. */
    GroupMembership advanceReplacement(GroupMembership group) {
        if (!Memberships.isReplacing(group)) {
            return group;
        }
        List<MemberReport> reports = listActive(group).stream()
                .map(address -> monitor.getReport(group, address))
                .filter(report -> report.getMembership().getVersion() == group.getVersion())
                .toList();
        int majority = Memberships.computeMajority(group);
        MembershipChanges changes = new MembershipChanges(group);
        if (reports.stream().filter(MemberReport::getIsConfigured).count() >= majority) {
            changes.removeOutgoingMembers();
        } else if (majority == 1) {
            // A sole member is never lost: no majority can do without it. While it leads, it has all that a replaced
            // successor has committed.
            Memberships.listAddresses(group, Memberships.OUTGOING).stream()
                    .dropWhile(address -> !isLeader(group, address))
                    .skip(1)
                    .filter(address -> isUnresponsive(group, address))
                    .forEach(changes::markLost);
        } else if (reports.stream().filter(MemberReport::getIsLive).count() >= majority) {
            Memberships.listAddresses(group, Memberships.OUTGOING).stream()
                    .filter(address -> isUnresponsive(group, address))
                    .forEach(changes::markLost);
        }
        return changes.buildMembership();
    }

    private static void checkNewNode(GroupMembership group, NodeInfo newNode) {
        if (Memberships.listAddresses(group, Memberships.CURRENT).contains(newNode.getAddress())) {
            throw createInvalid("'new' is " + newNode.getAddress() + ", which is already a member of "
                    + group.getGroupName() + "; start another node");
        }
        Role role = Memberships.getRole(group);
        if (!newNode.getRolesList().contains(role.getWireName())) {
            throw createInvalid("'new' is " + newNode.getAddress() + ", which needs the role " + role.getWireName()
                    + " to join " + group.getGroupName() + "; restart it with the --roles of the old node");
        }
    }

    private static void checkCapacity(List<GroupMembership> groups, String oldAddress, NodeInfo newNode) {
        long shardCount = groups.stream()
                .filter(group -> Memberships.getRole(group) == Role.LOG)
                .map(ReplacementPlanner::listActive)
                .filter(addresses -> addresses.contains(oldAddress) || addresses.contains(newNode.getAddress()))
                .count();
        if (shardCount > newNode.getMaxLogShardCount()) {
            throw createInvalid("'new' is " + newNode.getAddress() + ", which would run " + shardCount
                    + " log shards but has memory for " + newNode.getMaxLogShardCount() + ". "
                    + LogShardCapacity.ADVICE);
        }
    }

    private void checkRemainingMembers(GroupMembership group, String oldAddress) {
        // The newest member may be replaced at any time, so that its loss cannot block a group for ever.
        String newestAddress = listActive(group).getLast();
        if (Memberships.isReplacing(group) && !newestAddress.equals(oldAddress)) {
            throw createUnsafe(
                    oldAddress,
                    newestAddress + " is still joining " + group.getGroupName()
                            + "; wait for that replacement, or replace " + newestAddress + " if it is lost");
        }
        if (listActive(group).size() == 1
                && Memberships.listAddresses(group, Memberships.ELECTABLE).stream()
                        .noneMatch(address -> monitor.getReport(group, address).getIsLeader())) {
            throw createUnsafe(
                    oldAddress,
                    group.getGroupName() + " has no leader, and no other member has its log; start " + oldAddress
                            + " with its disk, or run `tidemark recover` into a new cluster if that is lost");
        }
        for (String address : listActive(group)) {
            MemberReport report = monitor.getReport(group, address);
            if (!address.equals(oldAddress) && !report.getIsLive()) {
                throw createUnsafe(
                        oldAddress,
                        address + " is not a live member of " + group.getGroupName()
                                + (report.getAwaitedAddressesList().contains(oldAddress)
                                                && isUnresponsive(group, oldAddress)
                                        ? "; it waits for the lost node, so first run `tidemark exclude-member --node "
                                                + address + " --lost-member " + oldAddress + "`"
                                        : "; start it and let it catch up, or replace it first if it is lost"));
            }
        }
    }

    /** A node with a hung disk or a blocked port still sends heartbeats. See {@code journal/bugs/hung-member-blocks-replacement.md}. */
    private boolean isUnresponsive(GroupMembership group, String address) {
        return isSilent(address)
                || (!monitor.getReport(group, address).getIsLive()
                        && listActive(group).stream()
                                .anyMatch(peer -> monitor.getReport(group, peer)
                                        .getUnresponsiveAddressesList()
                                        .contains(address)));
    }

    /** A leader with an earlier membership could still hand the group to a member that has been replaced since. */
    private boolean isLeader(GroupMembership group, String address) {
        MemberReport report = monitor.getReport(group, address);
        return report.getIsLeader() && report.getMembership().getVersion() == group.getVersion();
    }

    private boolean isSilent(String address) {
        return monitor.findLiveNode(address).isEmpty();
    }

    private static List<String> listActive(GroupMembership group) {
        return Memberships.listAddresses(group, Memberships.ACTIVE);
    }

    private static TidemarkException createInvalid(String message) {
        return new TidemarkException(ErrorCode.INVALID_REQUEST, message);
    }

    private static TidemarkException createUnsafe(String oldAddress, String reason) {
        return new TidemarkException(ErrorCode.UNAVAILABLE, "Cannot replace " + oldAddress + " now: " + reason);
    }
}
