package dev.tutti.bench.command;

import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.bench.workload.WorkloadSettings.Family;
import dev.tutti.bench.workload.WorkloadSettings.ReadBack;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Prepares a command line that has the bench command. Both methods also apply to its subcommands. */
public final class BenchCommandLines {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,6})(ms|s|m|h|)");

    private BenchCommandLines() {}

    /** Call this before command parses any argument. */
    public static CommandLine registerConverters(CommandLine command) {
        return command.registerConverter(Duration.class, BenchCommandLines::parseDuration)
                .registerConverter(Family.class, text -> Family.valueOf(text.toUpperCase(Locale.ROOT)))
                .registerConverter(ReadBack.class, text -> ReadBack.valueOf(text.toUpperCase(Locale.ROOT)));
    }

    /** Makes command use control instead of the shell command options. */
    public static void provideControl(CommandLine command, ClusterControl control) {
        for (var mixin : command.getCommandSpec().mixins().values()) {
            if (mixin.userObject() instanceof ShellClusterControl options) {
                options.providedControl = control;
            }
        }
        command.getSubcommands().values().forEach(subcommand -> provideControl(subcommand, control));
    }

    /** Parses a whole number with the unit ms, s, m or h; a bare number is seconds. */
    private static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException("expected a duration such as 500ms, 30s, 5m or 2h: " + text);
        }
        ChronoUnit unit = switch (matcher.group(2)) {
            case "ms" -> ChronoUnit.MILLIS;
            case "m" -> ChronoUnit.MINUTES;
            case "h" -> ChronoUnit.HOURS;
            default -> ChronoUnit.SECONDS;
        };
        return Duration.of(Long.parseLong(matcher.group(1)), unit);
    }
}
