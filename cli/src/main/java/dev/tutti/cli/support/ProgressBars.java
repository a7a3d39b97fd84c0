package dev.tutti.cli.support;

import java.io.Console;
import java.util.Optional;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error, drawn only when the command runs in a terminal. */
public final class ProgressBars {
    private static final int WIDTH = 79;
    private static final int UPDATE_INTERVAL_MILLIS = 200;
    private static final int BYTES_PER_KIB = 1024;

    private ProgressBars() {}

    public static boolean isTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }

    /** Returns a builder for a bar without a known total. */
    public static ProgressBarBuilder createBuilder(String taskName) {
        return new ProgressBarBuilder()
                .setTaskName(taskName)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(UPDATE_INTERVAL_MILLIS)
                .setMaxRenderedLength(WIDTH)
                .setConsumer(
                        isTerminal()
                                ? new ConsoleProgressBarConsumer(System.err, WIDTH)
                                : new DelegatingProgressBarConsumer(_ -> {}, WIDTH));
    }

    public static ProgressBarBuilder createByteBuilder(String taskName, long totalBytes) {
        return createBuilder(taskName).setInitialMax(totalBytes).setUnit(" KiB", BYTES_PER_KIB);
    }
}
