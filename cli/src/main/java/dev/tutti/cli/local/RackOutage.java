package dev.tutti.cli.local;

import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.admin.VerifyCommand;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Lets a benchmark kill and restart the last rack of a local cluster, and observe it through node 1. */
public final class RackOutage implements ClusterControl, AutoCloseable {
    private final LocalCluster cluster;
    private final String rack;
    private final AdminClient client;
    private final PrintWriter output;

    public RackOutage(LocalCluster cluster, PrintWriter output) {
        this.cluster = cluster;
        this.output = output;
        ClusterLayout layout = cluster.getLayout();
        rack = layout.getRack(Math.min(layout.rackCount(), layout.nodeCount()));
        client = cluster.getNode(1).createAdminClient();
    }

    @Override
    public void kill() throws InterruptedException {
        output.println("Killing " + rack + " with SIGKILL: " + cluster.getRack(rack));
        LocalCluster.kill(cluster.getRack(rack));
    }

    @Override
    public void restart() throws IOException, InterruptedException {
        output.println("Restarting " + rack + ". No repair command is given.");
        LocalCluster.start(cluster.getRack(rack));
    }

    @Override
    public boolean isConverged(Instant time) {
        try {
            return Statuses.isConverged(client.call(AdminEndpoint.STATUS), time);
        } catch (AdminException e) {
            output.println(e.getMessage());
            return false;
        }
    }

    @Override
    public boolean verifyReplicas() {
        AdminEndpoint.VerifyResult result = client.call(AdminEndpoint.VERIFY);
        VerifyCommand.printResult(result, output);
        return result.isIdentical();
    }

    @Override
    public List<Long> getServerPids() {
        return cluster.getNodes().stream()
                .flatMap(node -> node.findProcess().stream())
                .map(ProcessHandle::pid)
                .toList();
    }

    @Override
    public Map<String, Double> readCounters() throws IOException {
        try {
            ClusterStatus.Summary total = client.call(AdminEndpoint.STATUS).total();
            return Map.of(
                    "repair_lag_seconds", total.maxRepairLagMillis() / 1e3,
                    "hints", (double) total.hintCount(),
                    "tombstones", (double) total.tombstoneCount(),
                    "data_bytes", (double) total.dataBytes());
        } catch (AdminException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
