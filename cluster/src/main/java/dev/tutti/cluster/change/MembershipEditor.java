package dev.tutti.cluster.change;

import static dev.tutti.cluster.change.ChangeFailedException.Reason.ALREADY_EXISTS;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.INVALID;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.UNAVAILABLE;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.UNSAFE;
import static dev.tutti.cluster.change.MetadataBuilder.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.change.RingChange.BootstrappedRange;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.metadata.HandoverPeriod;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Applies ring changes to a builder's members and bootstrap reports. {@link RingReconciler} derives the placement. */
record MembershipEditor(MetadataBuilder builder) {
    void apply(RingChange change) {
        switch (change) {
            case RingChange.Join(var candidate) -> joinNode(candidate);
            case RingChange.Activate(var nodeIds) -> nodeIds.forEach(this::activateNode);
            case RingChange.Replace(var replacedDiskId, var candidate) -> replaceNode(replacedDiskId, candidate);
            case RingChange.Relocate(var candidates) -> relocateNodes(candidates);
            case RingChange.SetRack(var nodeId, var rack) -> setRack(builder.requireNode(nodeId), rack);
            case RingChange.Decommission(var nodeId) -> decommissionNode(builder.requireNode(nodeId));
            case RingChange.RemoveNode(var nodeId, var acceptsDataLoss) ->
                removeNode(builder.requireNode(nodeId), acceptsDataLoss);
            case RingChange.CancelMove(var nodeId) -> cancelMove(builder.requireNode(nodeId));
            case RingChange.ReportBootstrapped(var nodeId, var ranges) -> recordBootstraps(nodeId, ranges);
            case RingChange.DemoteNodes(var nodeIds) -> new MovePhaseEditor(builder).demoteNodes(nodeIds);
            case RingChange.ExcludeNodes(var nodeIds, var unreadyNodeIds) -> excludeNodes(nodeIds, unreadyNodeIds);
            case RingChange.IncludeNode(var nodeId, var keyspaces) ->
                keyspaces.forEach(ranges -> includeNode(nodeId, ranges));
            case RingChange.RefreshAcceptors _ -> {}
            case RingChange.ReportRebuilt(var diskId) -> setHistory(builder.history.withRebuiltDisk(diskId));
            case RingChange.RecordCertificate(var certificate) ->
                setHistory(builder.history.withCertificate(certificate));
            case RingChange.RecordDataLoss(var loss) -> setHistory(builder.history.withDataLoss(loss));
            case RingChange.ClearDataLosses _ -> setHistory(builder.history.withoutDataLosses());
        }
    }

    private void setHistory(MemberHistory history) {

        builder.history = history;
    }

    private void recordDeadDisk(NodeInfo node) {
        if (builder.isEnabled(ClusterFeature.HANDOVER_PERIODS)) {
            builder.history = builder.history.withHandoverPeriod(
                    HandoverPeriod.of(node.diskId(), builder.confirmedMicros, findRanges(node)));
        }
        builder.history = builder.history.withDeadDisk(node.diskId());
        for (KeyspaceMetadata keyspace : builder.keyspaces.values()) {
            if (keyspace.replicaSets().streamValues().anyMatch(replicas -> isLastReplica(node, replicas))) {
                builder.history =
                        builder.history.withLastReplica(new MemberHistory.LastReplica(node.diskId(), keyspace.id()));
            }
        }
    }

    /** Returns the ranges of which node is a replica in any keyspace. */
    private BitSet findRanges(NodeInfo node) {
        var ranges = new BitSet();
        for (KeyspaceMetadata keyspace : builder.keyspaces.values()) {
            IntStream.range(0, builder.identity.rangeCount())
                    .filter(range -> keyspace.replicaSets().get(range).isMember(node.id()))
                    .forEach(ranges::set);
        }
        return ranges;
    }

    private boolean isLastReplica(NodeInfo node, ReplicaSet replicas) {
        return replicas.isCurrent(node.id())
                && Arrays.stream(replicas.current())
                        .filter(peerId -> peerId != node.id())
                        .mapToObj(builder::requireNode)
                        .allMatch(peer ->
                                peer.state() == NodeState.REMOVING || builder.history.mayBeRebuilding(peer, replicas));
    }

    private void joinNode(Candidate candidate) {
        if (!isAdmitted(candidate)) {
            requireUnusedAddress(candidate.address());
            requireCurrentProtocol(candidate);
            requireUnambiguousRack(candidate.rack(), builder.nodes.values());
            int id = builder.nextNodeId++;
            UUID hostId = UUID.nameUUIDFromBytes((builder.identity.id() + "/node/" + id).getBytes(UTF_8));
            admit(
                    candidate,
                    id,
                    hostId,
                    builder.keyspaces.isEmpty() ? NodeState.JOINING : NodeState.ADMITTED,
                    false,
                    false);
        }
    }

    private void activateNode(int nodeId) {
        builder.nodes.computeIfPresent(
                nodeId, (_, node) -> node.state() == NodeState.ADMITTED ? node.withState(NodeState.JOINING) : node);
    }

    private void replaceNode(long replacedDiskId, Candidate candidate) {
        if (isAdmitted(candidate)) {
            return;
        }
        NodeInfo old = findNode(node -> node.diskId() == replacedDiskId)
                .orElseThrow(() -> new ChangeFailedException(UNAVAILABLE, "the member to replace has just changed"));
        requireNotRemoving(old);
        requireCurrentProtocol(candidate);
        require(
                old.rack().equals(candidate.rack()),
                INVALID,
                "rack=" + candidate.rack() + " differs from rack=" + old.rack() + " of " + describe(old)
                        + "; start with that rack, and change it with `tutti set-rack`");
        if (!old.address().equals(candidate.address())) {
            requireUnusedAddress(candidate.address());
            require(builder.isDown(old), UNAVAILABLE, describe(old) + " must be down before it is replaced");
        }
        recordDeadDisk(old);
        admit(candidate, old.id(), old.hostId(), old.state(), true, old.isMoveCancelled());
        // The new versions fence the old process and every coordinator that still counts it as a replica.
        builder.keyspaces.replaceAll((_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                .map(replicas ->
                        replicas.isMember(old.id()) ? replicas.withReplaced(old.id(), builder.epoch) : replicas)));
    }

    private void relocateNodes(List<Candidate> candidates) {
        int commonVersion = NodeInfo.findCommonProtocolVersion(builder.nodes.values());
        var updated = new TreeMap<Integer, NodeInfo>();
        var relocatedIds = new HashSet<Integer>();
        for (Candidate candidate : candidates) {
            NodeInfo node =
                    findNode(member -> member.diskId() == candidate.diskId()).orElse(null);
            if (node != null && candidate.protocolVersion() >= commonVersion) {
                updated.put(
                        node.id(),
                        node.withProcess(candidate.address(), candidate.shardCount(), candidate.protocolVersion()));
                if (!node.runsAt(candidate.address(), candidate.shardCount())) {
                    relocatedIds.add(node.id());
                }
            }
        }
        var addresses = new HashSet<String>();
        for (NodeInfo node : builder.nodes.values()) {
            String address = updated.getOrDefault(node.id(), node).address();
            require(addresses.add(address), ALREADY_EXISTS, "two members would have address=" + address);
        }
        builder.nodes.putAll(updated);
        // The new versions fence the coordinators and peers that still use the old endpoints.
        builder.keyspaces.replaceAll((_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                .map(replicas -> Arrays.stream(replicas.members()).anyMatch(relocatedIds::contains)
                        ? replicas.advance(replicas.current(), replicas.target(), builder.epoch)
                        : replicas)));
    }

    private void admit(
            Candidate candidate, int id, UUID hostId, NodeState state, boolean isReplacement, boolean isMoveCancelled) {
        builder.nodes.put(
                id,
                new NodeInfo(
                        id,
                        hostId,
                        candidate.address(),
                        candidate.rack(),
                        candidate.shardCount(),
                        state,
                        candidate.diskId(),
                        builder.epoch,
                        isReplacement,
                        candidate.protocolVersion(),
                        isMoveCancelled));
    }

    private void requireCurrentProtocol(Candidate candidate) {
        int commonVersion = NodeInfo.findCommonProtocolVersion(builder.nodes.values());
        require(
                candidate.protocolVersion() >= commonVersion,
                INVALID,
                "the cluster uses protocol version " + commonVersion + ", and the node offers only version "
                        + candidate.protocolVersion() + "; upgrade it");
    }

    private void setRack(NodeInfo node, String rack) {
        requireNotRemoving(node);
        requireUnambiguousRack(
                rack,
                builder.nodes.values().stream()
                        .filter(other -> other.id() != node.id())
                        .toList());
        builder.nodes.put(node.id(), node.withRack(rack));
    }

    /** Two spellings of one rack would get two copies of a range. A cluster that has both may still use either. */
    private static void requireUnambiguousRack(String rack, Collection<NodeInfo> members) {
        List<String> spellings = members.stream()
                .map(NodeInfo::rack)
                .filter(rack::equalsIgnoreCase)
                .toList();
        if (!spellings.isEmpty() && !spellings.contains(rack)) {
            throw new ChangeFailedException(
                    INVALID, "rack=" + rack + " differs only in case from the existing rack=" + spellings.getFirst());
        }
    }

    private void decommissionNode(NodeInfo node) {
        requireNotRemoving(node);
        require(!builder.isDown(node), INVALID, describe(node) + " is down; start it, or use remove-node");
        requireEnoughNodesWithout(node);
        builder.nodes.put(node.id(), node.withState(NodeState.LEAVING));
    }

    private void removeNode(NodeInfo node, boolean acceptsDataLoss) {
        if (node.state() != NodeState.REMOVING) {
            require(builder.isDown(node), INVALID, describe(node) + " is not down; use decommission");
            requireEnoughNodesWithout(node);

            builder.keyspaces.values().forEach(keyspace -> requireSourcesWithout(node, keyspace, acceptsDataLoss));
            recordDeadDisk(node);
            builder.nodes.put(node.id(), node.withState(NodeState.REMOVING));
        }
    }

    private void cancelMove(NodeInfo node) {
        requireNotRemoving(node);
        require(node.state() != NodeState.NORMAL, INVALID, describe(node) + " is neither joining nor leaving");
        if (node.isMoveCancelled()) {
            return;
        }
        boolean isLeaving = node.state() == NodeState.LEAVING;
        if (!isLeaving) {
            requireEnoughNodesWithout(node);
        }
        builder.nodes.put(node.id(), node.withState(isLeaving ? NodeState.JOINING : NodeState.LEAVING, true));
    }

    private void requireEnoughNodesWithout(NodeInfo departing) {
        if (departing.state() == NodeState.ADMITTED) {
            return;
        }
        long remainingCount = builder.nodes.values().stream()
                .filter(node -> node.id() != departing.id() && node.state().isPlaceable())
                .count();
        require(remainingCount > 0, UNSAFE, describe(departing) + " is the last node");
        for (KeyspaceMetadata keyspace : builder.keyspaces.values()) {
            int factor = keyspace.replication().factor();
            boolean losesReplicas = remainingCount < factor
                    && keyspace.replicaSets().streamValues().anyMatch(set -> set.current().length > remainingCount);
            require(
                    !losesReplicas,
                    UNSAFE,
                    "without " + describe(departing) + ", nodeCount=" + remainingCount + " is below replication factor "
                            + factor + " of keyspace " + keyspace.name()
                            + "; add a node, lower the factor, or use --replace");
        }
    }

    private void requireSourcesWithout(NodeInfo removed, KeyspaceMetadata keyspace, boolean acceptsDataLoss) {
        for (ReplicaSet replicas : keyspace.replicaSets().streamValues().toList()) {
            if (replicas.isCurrent(removed.id())) {
                long liveCount = Arrays.stream(replicas.current())
                        .mapToObj(builder::requireNode)
                        .filter(node -> node.state() != NodeState.REMOVING && !builder.isDown(node))
                        .count();
                int requiredCount = acceptsDataLoss ? 1 : replicas.getIntersectionCount();
                require(
                        liveCount >= requiredCount,
                        UNSAFE,
                        "removing " + describe(removed) + " could lose acknowledged writes of keyspace "
                                + keyspace.name() + ": of replicas " + Arrays.toString(replicas.current())
                                + ", liveCount=" + liveCount + " is below requiredCount="
                                + requiredCount + "; start the other replicas, or use --replace");
            }
        }
    }

    private void excludeNodes(List<Integer> nodeIds, List<Integer> unreadyNodeIds) {

        IntPredicate isDown = nodeId -> builder.isDown(builder.requireNode(nodeId));
        IntPredicate isAbsent = builder.isEnabled(ClusterFeature.EXCLUSION_OF_STARTING_NODES)
                ? isDown.or(unreadyNodeIds::contains)
                : isDown;
        builder.keyspaces.replaceAll((_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                .map(replicas -> replicas.withExcluded(
                        isAbsent.and(nodeIds::contains),
                        isDown.or(unreadyNodeIds::contains).negate(),
                        builder.epoch))));
    }

    private void includeNode(int nodeId, RingChange.IncludedRanges included) {
        RangeTable<Boolean> ranges =
                RangeTable.generate(builder.identity.rangeCount(), BitSet.valueOf(included.ranges())::get);
        builder.keyspaces.computeIfPresent(
                included.keyspaceId(),
                (_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                        .combine(
                                ranges,
                                (replicas, isIncluded) -> isIncluded ? replicas.withIncluded(nodeId) : replicas)));
    }

    private void recordBootstraps(int nodeId, List<BootstrappedRange> ranges) {
        builder.keyspaces.replaceAll((_, keyspace) -> keyspace.withReplicaSets(keyspace.replicaSets()
                .combine(
                        markBootstrappedRanges(keyspace, ranges),
                        (replicas, isBootstrapped) -> isBootstrapped ? replicas.withBootstrapped(nodeId) : replicas)));
    }

    /** A report for another version of a range's replica set does not count. */
    private RangeTable<Boolean> markBootstrappedRanges(KeyspaceMetadata keyspace, List<BootstrappedRange> reports) {
        int rangeCount = builder.identity.rangeCount();
        var bootstrappedRanges = new BitSet();
        for (BootstrappedRange report : reports) {
            if (report.keyspaceId() == keyspace.id()
                    && report.range() >= 0
                    && report.range() < rangeCount
                    && keyspace.replicaSets().get(report.range()).version() == report.version()) {
                bootstrappedRanges.set(report.range());
            }
        }
        return RangeTable.generate(rangeCount, bootstrappedRanges::get);
    }

    private boolean isAdmitted(Candidate candidate) {
        return findNode(node -> node.diskId() == candidate.diskId()).isPresent();
    }

    private void requireUnusedAddress(String address) {
        findNode(node -> node.address().equals(address)).ifPresent(node -> {
            throw node.state() == NodeState.REMOVING
                    ? new ChangeFailedException(UNAVAILABLE, describe(node) + " is still being removed")
                    : new ChangeFailedException(
                            ALREADY_EXISTS,
                            describe(node) + " is a member with another data directory; restore that directory, or "
                                    + "start with --replace to take over its ranges");
        });
    }

    private static void requireNotRemoving(NodeInfo node) {
        require(node.state() != NodeState.REMOVING, INVALID, describe(node) + " is being removed, which is final");
    }

    private Optional<NodeInfo> findNode(Predicate<NodeInfo> predicate) {
        return builder.nodes.values().stream().filter(predicate).findFirst();
    }

    private static String describe(NodeInfo node) {
        return "node " + node.id() + " at " + node.address();
    }
}
