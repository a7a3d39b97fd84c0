package dev.tutti.server.monitoring;

import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.stream.Stream;

/** The standard metrics of the garbage collector and the process, under the names that stock dashboards expect. */
public final class JvmMetrics {
    private static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
        JvmGarbageCollectorMetrics.builder().register(REGISTRY);
        ProcessMetrics.builder().register(REGISTRY);
    }

    private JvmMetrics() {}

    /** Reads files under /proc, so it must not run on an event loop. */
    public static MetricSnapshots appendTo(MetricSnapshots nodeMetrics) {
        return new MetricSnapshots(
                Stream.concat(nodeMetrics.stream(), REGISTRY.scrape().stream()).toList());
    }
}
