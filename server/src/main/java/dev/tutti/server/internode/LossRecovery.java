package dev.tutti.server.internode;

import dev.tutti.core.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;

/**
 * Shortens the time for which a lost segment blocks one connection. TCP retransmits at once if a later segment arrives,
 * and otherwise only after at least 200 ms. So this lowers that minimum where the kernel allows it, and on a lossy path
 * it sends a probe after each last segment. Without epoll it does nothing. See journal/design/packet-loss.md. Confined
 * to the connection's loop.
 */
final class LossRecovery {
    private static final int IPPROTO_TCP = 6;

    /** Linux has this option since 6.15. */
    private static final ChannelOption<Integer> TCP_RTO_MIN_US =
            new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

    /** The kernel refuses less than two of its ticks, which last 1 to 10 ms. */
    private static final int[] MIN_TIMEOUT_CANDIDATES_MICROS = {5_000, 20_000};

    private static final long MIN_PROBE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** The delay doubles with each probe, so the last one is sent after a quarter of a second. */
    private static final int MAX_PROBE_COUNT = 9;

    private final EventLoop loop;
    private final Channel channel;
    private final LossEstimate estimate;
    private final Runnable probeSender;
    private final Runnable probeTask = this::sendProbeIfUnacknowledged;
    private final EpollTcpInfo info = new EpollTcpInfo();
    private long retransmissionCount;
    private long lastSendNanos;
    private int probeCount;
    private boolean isProbeScheduled;

    /**
     * @param estimate that of the connection's path
     * @param probeSender writes a few bytes that the peer ignores
     */
    LossRecovery(EventLoop loop, Channel channel, LossEstimate estimate, Runnable probeSender) {
        this.loop = loop;
        this.channel = channel;
        this.estimate = estimate;
        this.probeSender = probeSender;
        lowerMinTimeout();
    }

    private void lowerMinTimeout() {
        for (int micros : MIN_TIMEOUT_CANDIDATES_MICROS) {
            try {
                channel.config().setOption(TCP_RTO_MIN_US, micros);
                return;
            } catch (ChannelException _) {
                // The kernel lacks the option, or its tick is too long for this value.
            }
        }
    }

    void handleTick() {
        if (readInfo()) {
            // The kernel's counter has 32 bits.
            estimate.recordRetransmissions((int) (info.totalRetrans() - retransmissionCount));
            retransmissionCount = info.totalRetrans();
        }
    }

    /** Returns whether the path is lossy, and the peer would get further bytes only after a retransmission. */
    boolean isBlocked() {
        return estimate.isLossy() && readInfo() && (info.lost() > 0 || info.sacked() > 0 || info.retrans() > 0);
    }

    void recordSend() {
        estimate.recordSend();
        if (estimate.isLossy()) {
            probeCount = 0;
            lastSendNanos = loop.getClock().getMonotonicNanos();
            scheduleProbe(MIN_PROBE_DELAY_NANOS);
        }
    }

    private void scheduleProbe(long delayNanos) {
        if (!isProbeScheduled) {
            isProbeScheduled = true;
            // A timer for a later probe would delay the first one after the next send.
            loop.schedule(Math.min(delayNanos, 2 * MIN_PROBE_DELAY_NANOS), probeTask);
        }
    }

    private void sendProbeIfUnacknowledged() {
        isProbeScheduled = false;
        long nowNanos = loop.getClock().getMonotonicNanos();
        long remainingNanos = lastSendNanos + (MIN_PROBE_DELAY_NANOS << probeCount) - nowNanos;
        if (remainingNanos > 0) {
            scheduleProbe(remainingNanos);
        } else if (probeCount < MAX_PROBE_COUNT && readInfo() && info.unacked() > 0) {
            probeSender.run();
            probeCount++;
            lastSendNanos = nowNanos;
            scheduleProbe(MIN_PROBE_DELAY_NANOS << probeCount);
        }
    }

    /** Updates info, or returns false if the socket has none. */
    private boolean readInfo() {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.tcpInfo(info);
            return true;
        }
        return false;
    }
}
