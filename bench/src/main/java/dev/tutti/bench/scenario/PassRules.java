package dev.tutti.bench.scenario;

import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.load.Window;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The conditions on latency and errors that scenarios share. */
final class PassRules {
    private PassRules() {}

    /** Requires read and write p99 below {@code limitMillis} in every window, and records the worst. */
    static void requireP99(BenchRun run, List<Window> windows, double limitMillis) {
        windows.stream()
                .max(Comparator.comparingDouble(Window::computeWorstP99Millis))
                .ifPresent(worst -> {
                    double worstMillis = worst.computeWorstP99Millis();
                    run.addResult("worst_window_p99_millis", worstMillis);
                    long count = windows.stream()
                            .filter(window -> window.computeWorstP99Millis() >= limitMillis)
                            .count();
                    run.require(
                            count == 0,
                            String.format(
                                    Locale.ROOT,
                                    "p99 reached the limit of %.2f ms in %d of %d windows; worst: %.2f ms in phase %s from %.0f s",
                                    limitMillis,
                                    count,
                                    windows.size(),
                                    worstMillis,
                                    worst.phase(),
                                    worst.startSeconds()));
                });
    }

    /** Requires p99 below {@code limitMillis} and within 1.5 times, or 1 ms above, the p99 of {@code healthy}. */
    static void requireP99Holds(BenchRun run, List<Window> windows, BenchRun.Phase healthy, double limitMillis) {
        double healthyMillis = healthy.total().computeWorstP99Millis();
        requireP99(run, windows, Math.min(limitMillis, Math.max(1.5 * healthyMillis, healthyMillis + 1)));
    }

    /** Requires that no request failed, except by a closed connection in one of {@code killWindows}. */
    static void requireNoErrors(BenchRun run, List<Window> windows, List<Window> killWindows) {
        Map<String, Long> unexpected = new TreeMap<>();
        for (Window window : windows) {
            window.errorCounts().forEach((errorClass, count) -> {
                if (!(errorClass.equals(DriverErrors.CLOSED_CONNECTION) && killWindows.contains(window))) {
                    unexpected.merge(errorClass, count, Long::sum);
                }
            });
        }
        run.require(
                unexpected.isEmpty(), "errors other than requests in flight at a killed coordinator: " + unexpected);
    }
}
