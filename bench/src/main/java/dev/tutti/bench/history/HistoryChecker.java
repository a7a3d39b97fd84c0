package dev.tutti.bench.history;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges the files of one run, one per recorder, against the store's promises.
 *
 * @param clockUncertaintyMicros the greatest difference between two recorders' clocks
 * @param diskWasLost true if a disk was destroyed or rolled back, which may lose writes acknowledged at ONE
 */
public record HistoryChecker(
        int replicationFactor, long clockUncertaintyMicros, boolean diskWasLost, List<Outage> outages) {
    /** Each pass over the files holds the partitions that correspond to about this many compressed bytes. */
    private static final long FILE_BYTES_PER_PASS = 64 << 20;

    /** A period in which at most {@code reachableReplicaCount} replicas of any partition could acknowledge. */
    public record Outage(long startMillis, long endMillis, int reachableReplicaCount) {}

    /** An event and the index of the file that recorded it. */
    record Entry(int recorder, Event event) {}

    public Report checkFiles(List<Path> files) throws IOException {
        long fileBytes = 0;
        for (Path file : files) {
            fileBytes += Files.size(file);
        }
        long passCount = fileBytes / FILE_BYTES_PER_PASS + 1;
        var violations = new Violations();
        var counts = new TreeMap<String, Double>();
        long unreadCount = 0;
        for (long pass = 0; pass < passCount; pass++) {
            for (List<Entry> entries : loadPartitions(files, pass, passCount).values()) {
                entries.forEach(entry -> {
                    counts.merge(describeKind(entry.event()), 1.0, Double::sum);
                    checkOutages(entry.event(), violations);
                });
                var partition = new PartitionHistoryChecker(this, entries, violations);
                partition.checkReads();
                if (partition.checkConvergence()) {
                    counts.merge("partitions_compared_across_replicas", 1.0, Double::sum);
                }
                unreadCount += partition.lacksFinalRead() ? 1 : 0;
            }
        }
        var unmetConditions = new ArrayList<String>();
        if (counts.keySet().stream().noneMatch(kind -> kind.startsWith("update") && kind.endsWith("success"))) {
            unmetConditions.add("no write was acknowledged");
        }
        if (unreadCount > 0) {
            unmetConditions.add(unreadCount + " written partitions have no successful final read at ALL");
        }
        return new Report(List.of(), List.of(), List.of(), counts, violations.summarize(), unmetConditions);
    }

    private static Map<Long, List<Entry>> loadPartitions(List<Path> files, long pass, long passCount)
            throws IOException {
        var entriesByKey = new HashMap<Long, List<Entry>>();
        for (int index = 0; index < files.size(); index++) {
            int recorder = index;
            HistoryFile.readEvents(files.get(index), event -> {
                if (Math.floorMod(event.request().key(), passCount) == pass) {
                    entriesByKey
                            .computeIfAbsent(event.request().key(), _ -> new ArrayList<>())
                            .add(new Entry(recorder, event));
                }
            });
        }
        return entriesByKey;
    }

    private static String describeKind(Event event) {
        RecordedRequest request = event.request();
        return (request.type() + "_" + request.level() + "_" + event.outcome()).toLowerCase(Locale.ROOT);
    }

    private void checkOutages(Event event, Violations violations) {
        for (Outage outage : outages) {
            if (event.outcome() == Event.Outcome.SUCCESS
                    && event.request().level().countRequiredReplicas(replicationFactor) > outage.reachableReplicaCount()
                    && event.startMicros() - clockUncertaintyMicros >= outage.startMillis() * 1000
                    && event.endMicros() + clockUncertaintyMicros <= outage.endMillis() * 1000) {
                violations.add(ViolationKind.FALSE_ACKNOWLEDGEMENT, event + " succeeded during " + outage);
            }
        }
    }
}
