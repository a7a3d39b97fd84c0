package dev.tutti.server.monitoring;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.server.api.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Collects the nodes' reports. The first node of each group relays the request to the rest, so that no node of a
 * 1,000-node cluster opens more than about 64 connections for it. Confined to the control loop.
 */
final class ReportCollector {
    static final int GROUP_SIZE = 32;

    private static final long DIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    /** A relay that has not sent its own report by then is presumed dead, and its group is asked directly as well. */
    private static final long RELAY_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Leaves a relay the time to answer after one of its group has timed out. */
    private static final long RELAY_TIMEOUT_NANOS = DIRECT_TIMEOUT_NANOS + RELAY_CHECK_TIMEOUT_NANOS;

    record Group(List<String> addresses) {
        Group {
            requireNonNull(addresses, "addresses");
        }
    }

    record Reports(Map<String, NodeReport> byAddress) {
        static final Reports NONE = new Reports(Map.of());

        Reports {
            requireNonNull(byAddress, "byAddress");
        }
    }

    private static final RpcMethod<Boolean, NodeReport> GET_REPORT =
            new RpcMethod<>("monitoring.report", Boolean.class, NodeReport.class);
    private static final RpcMethod<Group, Reports> RELAY =
            new RpcMethod<>("monitoring.relay", Group.class, Reports.class);

    private final Rpc rpc;

    ReportCollector(Rpc rpc) {
        this.rpc = rpc;
    }

    /** Starts to answer the other nodes. */
    void start(Supplier<CompletableFuture<NodeReport>> localReport) {
        rpc.register(GET_REPORT, (_, _) -> localReport.get());
        rpc.register(RELAY, (_, group) -> askDirectly(group.addresses()));
    }

    /** Returns the reports of the nodes that answer in time, by address. Never fails. */
    CompletableFuture<Map<String, NodeReport>> collectReports(List<String> addresses) {
        CompletableFuture<Reports> reports = addresses.size() <= GROUP_SIZE
                ? askDirectly(addresses)
                : mergeReports(addresses.stream()
                        .gather(Gatherers.windowFixed(GROUP_SIZE))
                        .map(this::askThroughRelay)
                        .toList());
        return reports.thenApply(Reports::byAddress);
    }

    private CompletableFuture<Reports> askThroughRelay(List<String> addresses) {
        Endpoint relay = Endpoint.ofControl(addresses.getFirst());
        CompletableFuture<Reports> relayed = rpc.call(relay, RELAY, new Group(addresses), RELAY_TIMEOUT_NANOS);
        var reports = new CompletableFuture<Reports>();
        var _ = relayed.thenAccept(reports::complete);
        var _ = rpc.call(relay, GET_REPORT, true, RELAY_CHECK_TIMEOUT_NANOS)
                .thenCompose(_ -> relayed.exceptionally(_ -> Reports.NONE))
                .exceptionallyCompose(_ -> askDirectly(addresses))
                .thenAccept(reports::complete);
        return reports;
    }

    private CompletableFuture<Reports> askDirectly(List<String> addresses) {
        return mergeReports(addresses.stream()
                .map(address -> rpc.call(Endpoint.ofControl(address), GET_REPORT, true, DIRECT_TIMEOUT_NANOS)
                        .thenApply(report -> new Reports(Map.of(address, report)))
                        .exceptionally(_ -> Reports.NONE))
                .toList());
    }

    private static CompletableFuture<Reports> mergeReports(List<CompletableFuture<Reports>> parts) {
        return Futures.collect(parts).thenApply(results -> {
            var byAddress = new HashMap<String, NodeReport>();
            results.forEach(part -> byAddress.putAll(part.byAddress()));
            return new Reports(byAddress);
        });
    }
}
