package dev.tutti.cli.local;

import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.bench.tail.ObservedStall;
import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.admin.VerifyCommand;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.stall.Stall;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Lets a benchmark kill and restart the last rack of a local cluster, add a node, and observe it through node 1. */
public final class RackOutage implements ClusterControl, AutoCloseable {
    private static final Pattern COUNTER_LINE =
            Pattern.compile("(?m)^tutti_((?:repair_|read_repairs|hints_|storage_compacted)\\w*_total) (\\S+)$");

    private final LocalCluster cluster;
    private final String rack;
    private final AdminClient client;
    private final PrintWriter output;

    /** By address, the end of the last stall that has been read. */
    private final Map<String, Long> stallEndMicros = new HashMap<>();

    /** When the restarted nodes had opened their client ports. No request waits for them before that. */
    private volatile long restartEndMicros;

    public RackOutage(LocalCluster cluster, PrintWriter output) {
        this.cluster = cluster;
        this.output = output;
        LocalClusterLayout layout = cluster.getLayout();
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
        restartEndMicros = Long.MAX_VALUE;
        LocalCluster.start(cluster.getRack(rack));
        restartEndMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public BootstrapResult addNode() throws IOException, InterruptedException {
        output.println("Starting another node.");
        long startNanos = System.nanoTime();
        LocalNode node = cluster.addNode();
        var duration = Duration.ofNanos(System.nanoTime() - startNanos);
        try (AdminClient nodeClient = node.createAdminClient()) {
            return new BootstrapResult(
                    duration, nodeClient.call(AdminEndpoint.NODE).dataBytes());
        }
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
            var counters = new TreeMap<>(Map.of(
                    "repair_lag_seconds",
                    total.maxRepairLagMillis() / 1e3,
                    "hints",
                    (double) total.hintCount(),
                    "tombstones",
                    (double) total.tombstoneCount(),
                    "data_bytes",
                    (double) total.dataBytes()));
            cluster.getNodes().forEach(node -> addCounters(node, counters));
            return counters;
        } catch (AdminException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static void addCounters(LocalNode node, Map<String, Double> counters) {
        try (AdminClient nodeClient = node.createAdminClient()) {
            COUNTER_LINE
                    .matcher(nodeClient.fetchMetrics())
                    .results()
                    .forEach(line -> counters.merge(line.group(1), Double.valueOf(line.group(2)), Double::sum));
        } catch (AdminException _) {
            // A node that is down or starting has counted nothing.
        }
    }

    @Override
    public synchronized List<ObservedStall> readStalls() {
        var result = new ArrayList<ObservedStall>();
        for (LocalNode node : cluster.getNodes()) {
            try (AdminClient nodeClient = node.createAdminClient()) {
                var request = new Stall.Request(stallEndMicros.getOrDefault(node.getAddress(), 0L));
                for (Stall stall :
                        nodeClient.call(AdminEndpoint.STALLS, request).stalls()) {
                    stallEndMicros.merge(node.getAddress(), stall.computeEndMicros(), Math::max);
                    // A node that warms up stalls all the time, which would hide the real causes.
                    if (node.getRack().equals(rack) && stall.computeEndMicros() < restartEndMicros) {
                        continue;
                    }
                    result.add(new ObservedStall(
                            describeStall(node, stall),
                            stall.startMicros(),
                            stall.computeEndMicros(),
                            !stall.isOfLog()));
                }
            } catch (AdminException _) {
                // A node that is down or starting has no stalls to report.
            }
        }
        return result;
    }

    private static String describeStall(LocalNode node, Stall stall) {
        String task = switch (stall.cause()) {
            case TASK, BACKGROUND_STEP, COLD_CODE -> " " + stall.task();
            default -> stall.isOfLog() && stall.cause() != Stall.Cause.LOG_SYNC ? " of the log" : "";
        };
        return node.getAddress() + " "
                + stall.cause().name().toLowerCase(Locale.ROOT).replace('_', ' ') + task;
    }

    @Override
    public void close() {
        client.close();
    }
}
