package dev.tutti.bench.command;

import dev.tutti.bench.load.Pace;
import dev.tutti.bench.scenario.LiveLoad;
import java.time.Duration;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The command-line form of {@link LiveLoad}. */
final class LiveLoadOptions {
    @Option(
            names = "--rate",
            required = true,
            showDefaultValue = Visibility.NEVER,
            description = "Offered operations per second.")
    double rate;

    @Option(names = "--healthy", defaultValue = "60s", description = "Measured time before the disturbance.")
    Duration healthy = Duration.ZERO;

    @Option(names = "--p99-limit", paramLabel = "MILLIS", description = "Limit on read and write p99 in every window.")
    double p99LimitMillis = 5;

    LiveLoad createLiveLoad(Duration warmUp) {
        return new LiveLoad(new Pace.OpenLoop(rate), warmUp, healthy, p99LimitMillis);
    }
}
