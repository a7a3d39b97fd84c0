package dev.tutti.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ScaleRunTest {
    @Test
    void keepsEveryPromiseThroughOutagesAndGrowthAtProductionSettings() {
        assertThat(new CommandLine(new Sweep()).execute("scale", "--nodes=21", "--outage-seconds=15"))
                .isZero();
    }
}
