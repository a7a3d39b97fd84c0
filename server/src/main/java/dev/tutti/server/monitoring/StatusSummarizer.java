package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ClusterStatus.Availability;
import dev.tutti.server.api.ClusterStatus.Summary;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.TopUsage;
import dev.tutti.server.api.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Condenses the members' reports, so that the status of 1,000 nodes reads like that of three. */
final class StatusSummarizer {
    private static final int MAX_ADDRESSES_PER_WARNING = 3;
    private static final double MIN_HOT_SHARE_OF_NODE = 0.02;

    private StatusSummarizer() {}

    /** @param localWarnings of the reporting node; they come first */
    static ClusterStatus summarize(
            String reportingAddress,
            ClusterMetadata metadata,
            List<MemberStatus> members,
            List<String> localWarnings,
            MemberObservations observations) {
        List<Summary> racks = members.stream()
                .collect(Collectors.groupingBy(MemberStatus::rack, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(rack -> summarizeGroup(rack.getKey(), rack.getValue()))
                .toList();
        Summary total = summarizeGroup("total", members);
        Map<Integer, NodeReport> reportsByNodeId = indexReports(metadata, members);
        List<NodeReport> reports = getReports(members);
        List<Availability> keyspaces = metadata.getKeyspaces().stream()
                .map(keyspace ->
                        new QuorumCalculator(metadata, keyspace).computeAvailability(reportsByNodeId, Set.of()))
                .toList();
        Set<Integer> silentNodeIds = members.stream()
                .filter(member -> member.isUp() && member.report() == null)
                .flatMap(member -> Stream.ofNullable(metadata.getNodeByAddress(member.address())))
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        boolean dependsOnSilentNodes = keyspaces.stream().anyMatch(keyspace -> keyspace.spareReplicaCount() < 0)
                && metadata.getKeyspaces().stream()
                        .allMatch(keyspace -> new QuorumCalculator(metadata, keyspace)
                                        .computeAvailability(reportsByNodeId, silentNodeIds)
                                        .spareReplicaCount()
                                >= 0);
        List<String> acceptors = metadata.getAcceptorIds().stream()
                .map(nodeId -> metadata.requireNode(nodeId).address())
                .toList();
        List<Transfer> moves = listMoves(metadata, reportsByNodeId, observations);
        List<Transfer> catchUps = listCatchUps(members);
        Set<String> catchUpAddresses = catchUps.stream().map(Transfer::address).collect(Collectors.toSet());
        // A node that has just returned reports no catch-up yet. While another one is down, no watermark advances.
        Predicate<MemberStatus> isCatchingUp = member -> catchUpAddresses.contains(member.address())
                || (total.upCount() == total.nodeCount() && observations.lagsSinceAbsence(member));
        List<String> warnings = Stream.of(
                        localWarnings.stream().map(warning -> reportingAddress + ": " + warning),
                        checkAcceptorMajority(acceptors, members).stream(),
                        MemberHistory.of(metadata).dataLosses().stream().map(AcceptedDataLoss::formatWarning),
                        groupWarnings(members).stream(),
                        new ExclusionWarnings(metadata, reportsByNodeId)
                                .listWarnings(members, MAX_ADDRESSES_PER_WARNING).stream(),
                        checkRacks(metadata).stream(),
                        checkImportMode(metadata).stream(),
                        checkProtocolVersions(metadata).stream())
                .flatMap(Function.identity())
                .toList();
        return new ClusterStatus(
                reportingAddress,
                metadata.getEpoch(),
                metadata.getProtocolVersion(),
                Verdicts.judgeCluster(
                        total, keyspaces, members, moves, isCatchingUp, !warnings.isEmpty(), dependsOnSilentNodes),
                keyspaces,
                total,
                racks,
                members,
                acceptors,
                metadata.countRanges(ReplicaSet::isMoving),
                moves,
                catchUps,
                combineHotPartitions(reports, total),
                warnings,
                TopUsage.combine(reports.stream()
                        .flatMap(report -> Stream.ofNullable(report.topUsage()))
                        .toList()));
    }

    private static Map<Integer, NodeReport> indexReports(ClusterMetadata metadata, List<MemberStatus> members) {
        var reportsByAddress = new HashMap<String, @Nullable NodeReport>();
        members.forEach(member -> reportsByAddress.put(member.address(), member.report()));
        var reportsByNodeId = new HashMap<Integer, NodeReport>();
        for (NodeInfo node : metadata.getNodes()) {
            NodeReport report = reportsByAddress.get(node.address());
            if (report != null) {
                reportsByNodeId.put(node.id(), report);
            }
        }
        return reportsByNodeId;
    }

    /** A sum over nodes would fall whenever one of them finished before another. */
    private static List<Transfer> listCatchUps(List<MemberStatus> members) {
        Map<String, Long> minUptimesByRack = members.stream()
                .filter(MemberStatus::isUp)
                .collect(Collectors.toMap(
                        MemberStatus::rack,
                        // A node does not report until it has started.
                        member -> member.report() == null ? 0 : member.report().uptimeSeconds(),
                        Math::min));
        return members.stream()
                .flatMap(member -> Stream.ofNullable(member.report())
                        .filter(report -> !hasOutlastedOtherRacks(member.rack(), report, minUptimesByRack))
                        .flatMap(report -> report.catchUps().stream())
                        .map(catchUp -> catchUp.withAddress(member.address())))
                .sorted(Comparator.comparingInt(Transfer::countRemainingRanges).reversed())
                .toList();
    }

    /** A node lags behind all its peers also if they were the ones away. It then compares with them, but has missed nothing. */
    private static boolean hasOutlastedOtherRacks(String rack, NodeReport report, Map<String, Long> minUptimesByRack) {
        long lagSeconds = report.repairLagMillis() / 1_000;
        return lagSeconds < report.uptimeSeconds()
                && minUptimesByRack.entrySet().stream()
                                .filter(entry -> !entry.getKey().equals(rack) && entry.getValue() < lagSeconds)
                                .count()
                        >= 2;
    }

    /** A receiver that is absent reports nothing, so its part of a move comes from the metadata and its last report. */
    private static List<Transfer> listMoves(
            ClusterMetadata metadata, Map<Integer, NodeReport> reportsByNodeId, MemberObservations observations) {
        var parts = new ArrayList<Transfer>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            List<Transfer> reportedParts = reportsByNodeId.values().stream()
                    .flatMap(report -> report.moves().stream())
                    .filter(move -> move.keyspace().equals(keyspace.name()))
                    .toList();
            boolean isStalled =
                    reportedParts.stream().anyMatch(move -> !move.obstacle().isEmpty());
            var awaitedAddresses = new TreeSet<String>();
            var unreportedCountsByAddress = new TreeMap<String, Integer>();
            for (RangeTable.Run<ReplicaSet> run : keyspace.replicaSets().getRuns()) {
                ReplicaSet replicas = run.value();
                if (!replicas.isMoving()) {
                    continue;
                }
                for (int nodeId : replicas.members()) {
                    NodeInfo node = metadata.requireNode(nodeId);
                    NodeReport report = reportsByNodeId.get(nodeId);
                    boolean isReceiver = replicas.needsBootstrap(nodeId);
                    if (isReceiver
                            && (report == null
                                    || report.moves().stream()
                                            .noneMatch(move -> move.keyspace().equals(keyspace.name())))) {
                        unreportedCountsByAddress.merge(node.address(), run.length(), Integer::sum);
                    }
                    if (report == null && node.state() != NodeState.REMOVING && (isReceiver || isStalled)) {
                        awaitedAddresses.add(node.address());
                    }
                }
            }
            if (!awaitedAddresses.isEmpty()) {
                parts.add(new Transfer(keyspace.name(), 0, 0, 0, -1, describeWait(awaitedAddresses)));
            }
            unreportedCountsByAddress.forEach((address, rangeCount) ->
                    parts.add(describeUnreportedPart(keyspace.name(), rangeCount, observations.getLastMoves(address))));
            parts.addAll(reportedParts);
        }
        return Transfer.combineByKeyspace(parts.stream());
    }

    private static Transfer describeUnreportedPart(String keyspace, int pendingCount, List<Transfer> lastMoves) {
        Transfer last = lastMoves.stream()
                .filter(move -> move.keyspace().equals(keyspace))
                .findFirst()
                .orElseGet(() -> new Transfer(keyspace, 0, 0, 0, -1, ""));
        int totalCount = Math.max(pendingCount, last.totalRangeCount());
        return new Transfer(
                keyspace,
                Math.max(last.completedRangeCount(), totalCount - pendingCount),
                totalCount,
                last.receivedBytes(),
                -1,
                "");
    }

    private static String describeWait(Set<String> addresses) {
        return addresses.isEmpty()
                ? ""
                : "waiting for " + abbreviate(List.copyOf(addresses), MAX_ADDRESSES_PER_WARNING)
                        + "; start a node that is down, or give it up with `tutti remove-node`, or a joiner with `tutti cancel-move`";
    }

    /** A partition is hot in relation to a node's load, not the cluster's, because only its replicas bear it. */
    private static List<HotPartition> combineHotPartitions(List<NodeReport> reports, Summary total) {
        double minRate = MIN_HOT_SHARE_OF_NODE * total.requestsPerSecond() / Math.max(1, total.reportingCount());
        return reports.stream()
                .flatMap(report -> report.traffic().hotPartitions().stream())
                .collect(Collectors.toMap(
                        partition -> List.of(partition.table(), partition.token()),
                        Function.identity(),
                        (first, second) -> new HotPartition(
                                first.table(),
                                first.token(),
                                first.requestsPerSecond() + second.requestsPerSecond(),
                                first.replicas())))
                .values()
                .stream()
                .filter(partition -> partition.requestsPerSecond() >= minRate)
                .sorted(Comparator.comparingLong(HotPartition::requestsPerSecond)
                        .reversed())
                .limit(RequestMonitor.MAX_HOT_PARTITION_COUNT)
                .toList();
    }

    private static Optional<String> checkRacks(ClusterMetadata metadata) {
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> new QuorumCalculator(metadata, keyspace)
                        .findIndispensableRack().stream()
                                .map(rack -> "rack " + rack + " holds so many copies of keyspace " + keyspace.name()
                                        + " that its loss would end QUORUM; use more racks (`tutti set-rack`)"))
                .findFirst();
    }

    private static Optional<String> checkImportMode(ClusterMetadata metadata) {
        List<String> tables = metadata.listTablesInImportMode();
        return tables.isEmpty()
                ? Optional.empty()
                : Optional.of(abbreviate(tables, MAX_ADDRESSES_PER_WARNING) + ": in import mode, so deleted and expired"
                        + " data is not purged; after the import, ALTER TABLE ... WITH import_mode = false");
    }

    private static Optional<String> checkProtocolVersions(ClusterMetadata metadata) {
        List<String> oldest = metadata.getNodes().stream()
                .filter(node -> node.protocolVersion() == metadata.getProtocolVersion())
                .map(NodeInfo::address)
                .toList();
        return oldest.size() == metadata.getNodes().size()
                ? Optional.empty()
                : Optional.of(abbreviate(oldest, MAX_ADDRESSES_PER_WARNING) + ": not upgraded yet, which keeps the"
                        + " cluster at protocol version " + metadata.getProtocolVersion());
    }

    private static Optional<String> checkAcceptorMajority(List<String> acceptors, List<MemberStatus> members) {
        long upCount = members.stream()
                .filter(member -> member.isUp() && acceptors.contains(member.address()))
                .count();
        return QuorumPolicy.isMajority(upCount, acceptors.size())
                ? Optional.empty()
                : Optional.of(
                        "no majority of the metadata acceptors " + String.join(", ", acceptors)
                                + " is up, so schema and ring changes are refused; start them, or see `tutti recover-metadata`");
    }

    private static Summary summarizeGroup(String name, List<MemberStatus> members) {
        List<NodeReport> reports = getReports(members);
        return new Summary(
                name,
                members.size(),
                (int) members.stream().filter(MemberStatus::isUp).count(),
                reports.size(),
                (int) reports.stream()
                        .filter(report -> report.state() == ProcessState.SERVING)
                        .count(),
                reports.stream()
                        .mapToLong(report -> report.traffic().requestsPerSecond())
                        .sum(),
                reports.stream()
                        .mapToLong(report -> report.traffic().failuresPerSecond())
                        .sum(),
                reports.stream()
                        .mapToLong(report -> report.traffic().p99Micros())
                        .max()
                        .orElse(0),
                reports.stream().mapToLong(NodeReport::repairLagMillis).max().orElse(0),
                reports.stream().mapToLong(NodeReport::hintCount).sum(),
                reports.stream().mapToLong(NodeReport::tombstoneCount).sum(),
                reports.stream().mapToLong(NodeReport::dataBytes).sum());
    }

    static List<NodeReport> getReports(List<MemberStatus> members) {
        return members.stream()
                .map(MemberStatus::report)
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<String> groupWarnings(List<MemberStatus> members) {
        var addressesByWarning = new LinkedHashMap<String, List<String>>();
        for (MemberStatus member : members) {
            for (String warning : findWarnings(member)) {
                addressesByWarning
                        .computeIfAbsent(warning, _ -> new ArrayList<>())
                        .add(member.address());
            }
        }
        return addressesByWarning.entrySet().stream()
                .map(entry -> abbreviate(entry.getValue(), MAX_ADDRESSES_PER_WARNING) + ": " + entry.getKey())
                .toList();
    }

    private static List<String> findWarnings(MemberStatus member) {
        NodeReport report = member.report();
        if (report != null) {
            return report.warnings();
        }
        if (Verdicts.isStartingToJoin(member)) {
            return List.of();
        }
        return List.of(
                member.isUp()
                        ? "did not report in time"
                        : "down, which holds back tombstone purging; restart it, replace it (`tutti node --replace`)"
                                + " or remove it (`tutti remove-node`)");
    }

    static String abbreviate(List<String> addresses, int maxCount) {
        int omittedCount = addresses.size() - maxCount;
        return addresses.stream().limit(maxCount).collect(Collectors.joining(", "))
                + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }
}
