package dev.tutti.server.monitoring;

import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What the reporting node has seen of the members earlier, and their present reports do not say. Not thread-safe. */
final class MemberObservations {
    /** An idle cluster lags by this much, so a shorter absence leaves no trace. */
    private static final long MAX_IDLE_LAG_MILLIS = 10_000;

    /** The moves of an older status may have ended since. */
    private static final long MAX_STATUS_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Map<String, Long> absenceNanosByAddress = new HashMap<>();
    private final Map<String, List<Transfer>> movesByAddress = new HashMap<>();
    private long statusNanos;

    /** Records that the member was down or paused until nowNanos. */
    void recordAbsence(String address, long nowNanos) {
        absenceNanosByAddress.put(address, nowNanos);
    }

    /** Called for each status, before the getters. */
    void recordStatus(List<MemberStatus> members, long nowNanos) {
        if (nowNanos - statusNanos > MAX_STATUS_AGE_NANOS) {
            movesByAddress.clear();
        }
        statusNanos = nowNanos;
        Set<String> addresses = members.stream().map(MemberStatus::address).collect(Collectors.toSet());
        absenceNanosByAddress.keySet().retainAll(addresses);
        movesByAddress.keySet().retainAll(addresses);
        for (MemberStatus member : members) {
            if (member.report() != null) {
                movesByAddress.put(member.address(), member.report().moves());
            }
        }
    }

    /** Returns whether the member has returned, and its watermark has not passed its absence yet. */
    boolean lagsSinceAbsence(MemberStatus member) {
        Long absenceNanos = absenceNanosByAddress.get(member.address());
        NodeReport report = member.report();
        return absenceNanos != null
                && report != null
                && report.repairLagMillis()
                        > Math.max(MAX_IDLE_LAG_MILLIS, TimeUnit.NANOSECONDS.toMillis(statusNanos - absenceNanos));
    }

    /** Returns the moves in the member's last report. */
    List<Transfer> getLastMoves(String address) {
        return movesByAddress.getOrDefault(address, List.of());
    }
}
