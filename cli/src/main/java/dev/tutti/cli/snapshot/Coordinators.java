package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/**
 * The nodes that can plan a snapshot or run a restore: all that are up, except those of release b18cc03.
 *
 * @param addresses not empty; the node at --host comes first if it is one of them
 * @param mayBeMixed whether other nodes may run b18cc03, now or after a rollback
 */
record Coordinators(List<String> addresses, boolean mayBeMixed) {
    private static final int B18CC03_PROTOCOL_VERSION = 3;

    static Coordinators find(NodeClients nodes, ClusterStatus status) {
        List<String> addresses = status.nodes().stream()
                .filter(node -> node.isUp() || node.address().equals(status.reportingAddress()))
                .map(MemberStatus::address)
                .sorted(Comparator.comparing(address -> !address.equals(status.reportingAddress())))
                .toList();
        boolean mayBeMixed = status.protocolVersion() <= B18CC03_PROTOCOL_VERSION;
        List<String> upgradedAddresses = mayBeMixed ? selectUpgraded(nodes, addresses) : addresses;
        if (upgradedAddresses.isEmpty()) {
            throw new CommandException("no node that answers runs this release; until one does, use the command of"
                    + " the cluster's release");
        }
        return new Coordinators(upgradedAddresses, mayBeMixed);
    }

    private static List<String> selectUpgraded(NodeClients nodes, List<String> addresses) {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<List<String>>> probes = addresses.stream()
                    .map(address -> CompletableFuture.supplyAsync(
                            () -> isUpgraded(nodes, address) ? List.of(address) : List.<String>of(), executor))
                    .toList();
            return probes.stream().flatMap(probe -> probe.join().stream()).toList();
        }
    }

    private static boolean isUpgraded(NodeClients nodes, String address) {
        try {
            var _ = nodes.call(
                    address, AdminEndpoint.PROBE_SNAPSHOT, new AdminEndpoint.Empty(), SnapshotRun.CALL_TIMEOUT);
            return true;
        } catch (AdminException _) {
            return false;
        }
    }
}
