package dev.tutti.bench.load;

import dev.tutti.bench.tail.TailAnalyzer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends requests from one thread per source, from construction until {@link #close}. Confined to its creator. */
public final class LoadGenerator implements AutoCloseable {
    private final TailAnalyzer tail;
    private final List<Sender> senders = new ArrayList<>();
    private final List<CompletableFuture<Void>> terminations = new ArrayList<>();
    private final CpuMeter cpuMeter;
    private final DiskMeter diskMeter = new DiskMeter();
    private long sampleStartNanos = System.nanoTime();

    /** @param requestTimeout the least latency recorded for a failed request */
    public LoadGenerator(
            List<OperationSource> sources, TailAnalyzer tail, Pace pace, Duration requestTimeout, CpuMeter cpuMeter) {
        this.tail = tail;
        this.cpuMeter = cpuMeter;
        cpuMeter.drainInto(new Sample());
        diskMeter.drainInto(new Sample());
        for (OperationSource source : sources) {
            var sender = new Sender(
                    source, tail.getSession(senders.size()), senders.size(), sources.size(), pace, requestTimeout);
            var threadBuilder = Thread.ofPlatform().daemon().name("bench-sender-" + senders.size());
            senders.add(sender);
            terminations.add(CompletableFuture.runAsync(sender, threadBuilder::start));
        }
    }

    public TailAnalyzer getTail() {
        return tail;
    }

    public void setPace(Pace pace) {
        senders.forEach(sender -> sender.setPace(pace));
    }

    /** Waits until {@code duration} after the previous sample, and returns what completed since then. */
    public Sample takeSample(Duration duration) throws InterruptedException {
        Thread.sleep(duration.minusNanos(System.nanoTime() - sampleStartNanos));
        // A sender ends early only by throwing; joining it propagates the exception.
        terminations.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
        var sample = new Sample();
        long nowNanos = System.nanoTime();
        sample.durationNanos = nowNanos - sampleStartNanos;
        sampleStartNanos = nowNanos;
        senders.forEach(sender -> sender.drainInto(sample));
        cpuMeter.drainInto(sample);
        diskMeter.drainInto(sample);
        return sample;
    }

    /** Stops sending and waits until every request in flight has completed or timed out. */
    @Override
    public void close() {
        senders.forEach(sender -> sender.setPace(null));
        terminations.forEach(CompletableFuture::join);
    }
}
