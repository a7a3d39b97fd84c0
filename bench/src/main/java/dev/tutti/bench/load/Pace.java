package dev.tutti.bench.load;

/** How fast a {@link LoadGenerator} sends. */
public sealed interface Pace {
    /** Poisson arrivals, regardless of responses. Latency counts from the scheduled send time. */
    record OpenLoop(double operationsPerSecond) implements Pace {
        public OpenLoop {
            if (!(operationsPerSecond >= 1)) {
                throw new IllegalArgumentException("operationsPerSecond must be at least 1: " + operationsPerSecond);
            }
        }
    }

    /** A constant number of requests in flight, rounded up to a multiple of the session count. */
    record Saturation(int concurrency) implements Pace {
        public Saturation {
            if (concurrency < 1) {
                throw new IllegalArgumentException("concurrency must be positive: " + concurrency);
            }
        }
    }
}
