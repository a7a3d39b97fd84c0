package dev.tutti.bench.tail;

import dev.tutti.bench.tail.SessionTail.Request;
import dev.tutti.bench.tail.SessionTail.Second;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives the slowest 1% of each second's requests a cause: the stalls, of any node or of the client, that cover the most
 * of a request's time. See journal/design/stalls.md. Thread-safe.
 */
public final class TailAnalyzer {
    static final String SENDER_CAUSE = "client sender";
    static final String NO_CAUSE = "no stall";

    private static final int MAX_EXPLAINED_COUNT = 200;
    private static final double MIN_COVERED_SHARE = 0.25;

    /** No request outlasts this, since the driver's timeout is shorter. */
    private static final long STALL_RETENTION_MICROS = TimeUnit.SECONDS.toMicros(15);

    private final long originNanos;
    private final double originSeconds;
    private final List<SessionTail> sessions;
    private final List<ObservedStall> stalls = new ArrayList<>();
    private final TreeMap<Long, List<Second>> unexplainedSeconds = new TreeMap<>();

    /** @param originSeconds the time of originNanos on the axis of the windows */
    public TailAnalyzer(int sessionCount, long originNanos, double originSeconds) {
        this.originNanos = originNanos;
        this.originSeconds = originSeconds;
        sessions = Stream.generate(() -> new SessionTail(originNanos, sessionCount))
                .limit(sessionCount)
                .toList();
    }

    public SessionTail getSession(int index) {
        return sessions.get(index);
    }

    /**
     * Returns the seconds that have ended by nowNanos, and that no earlier call has returned.
     *
     * @param serverStalls those since the previous call, read after nowNanos
     */
    public synchronized List<TailSecond> explainSeconds(long nowNanos, List<ObservedStall> serverStalls) {
        stalls.addAll(serverStalls);
        for (SessionTail session : sessions) {
            SessionTail.Records records = session.drainRecords(nowNanos);
            stalls.addAll(records.stalls());
            records.seconds()
                    .forEach(second -> unexplainedSeconds
                            .computeIfAbsent(second.index(), _ -> new ArrayList<>())
                            .add(second));
        }
        var endedSeconds = unexplainedSeconds.headMap(TimeUnit.NANOSECONDS.toSeconds(nowNanos - originNanos));
        var result = new ArrayList<TailSecond>();
        endedSeconds.forEach((index, parts) -> {
            List<Request> slowestRequests = selectSlowest(parts);
            if (!slowestRequests.isEmpty()) {
                result.add(explainSecond(index, slowestRequests));
            }
        });
        endedSeconds.clear();
        long expiryMicros = ObservedStall.convertToMicros(nowNanos) - STALL_RETENTION_MICROS;
        stalls.removeIf(stall -> stall.endMicros() < expiryMicros);
        return result;
    }

    /** Returns the slowest 1%, slowest first. */
    private static List<Request> selectSlowest(List<Second> parts) {
        return parts.stream()
                .flatMap(part -> part.slowestRequests().stream())
                .sorted(Comparator.comparingLong(Request::latencyNanos).reversed())
                .limit(Math.ceilDiv(
                        parts.stream().mapToLong(Second::requestCount).sum(), 100))
                .toList();
    }

    private TailSecond explainSecond(long index, List<Request> requests) {
        long maxNanos = requests.getFirst().latencyNanos();
        long secondMicros = ObservedStall.convertToMicros(originNanos + TimeUnit.SECONDS.toNanos(index));
        List<ObservedStall> nearStalls = stalls.stream()
                .filter(stall -> stall.endMicros() > secondMicros - maxNanos / 1000
                        && stall.startMicros() < secondMicros + TimeUnit.SECONDS.toMicros(1))
                .toList();
        int sampleCount = Math.min(requests.size(), MAX_EXPLAINED_COUNT);
        var percents = new HashMap<String, Double>();
        for (int sample = 0; sample < sampleCount; sample++) {
            Request request = requests.get(sample * requests.size() / sampleCount);
            percents.merge(findCause(request, nearStalls), 100.0 / sampleCount, Double::sum);
        }
        return new TailSecond(
                originSeconds + index + 1,
                requests.getLast().latencyNanos() / 1e6,
                maxNanos / 1e6,
                sortByValue(percents));
    }

    private static String findCause(Request request, List<ObservedStall> nearStalls) {
        long scheduledMicros = ObservedStall.convertToMicros(request.scheduledNanos());
        long sentMicros = scheduledMicros + request.sendDelayNanos() / 1000;
        long endMicros = scheduledMicros + request.latencyNanos() / 1000;
        var overlaps = new HashMap<>(Map.of(SENDER_CAUSE, sentMicros - scheduledMicros));
        for (ObservedStall stall : nearStalls) {
            long overlapMicros = Math.min(endMicros, stall.endMicros()) - Math.max(sentMicros, stall.startMicros());
            if (overlapMicros > 0 && (request.isWrite() || stall.delaysReads())) {
                overlaps.merge(stall.cause(), overlapMicros, Long::sum);
            }
        }
        return overlaps.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_COVERED_SHARE * (endMicros - scheduledMicros))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(NO_CAUSE);
    }

    /** Returns the causes of all the seconds together, largest first. */
    public static Map<String, Double> averageCauses(List<TailSecond> seconds) {
        var percents = new HashMap<String, Double>();
        seconds.forEach(second -> second.causePercents()
                .forEach((cause, percent) -> percents.merge(cause, percent / seconds.size(), Double::sum)));
        return sortByValue(percents);
    }

    private static Map<String, Double> sortByValue(Map<String, Double> percents) {
        var sorted = new LinkedHashMap<String, Double>();
        percents.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .forEach(entry -> sorted.put(entry.getKey(), entry.getValue()));
        return sorted;
    }
}
