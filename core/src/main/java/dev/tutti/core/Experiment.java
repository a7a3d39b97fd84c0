package dev.tutti.core;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Parameters that a measurement changes while a node runs, through the file in TUTTI_EXPERIMENT. Not for release. */
public final class Experiment {
    private static volatile Map<String, Long> values = Map.of();

    static {
        String file = System.getenv("TUTTI_EXPERIMENT");
        if (file != null) {
            readFile(file);
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
                    readFile(file);
                }
            });
        }
    }

    private Experiment() {}

    private static void readFile(String file) {
        try {
            var parsed = new HashMap<String, Long>();
            for (String pair : Files.readString(Path.of(file)).strip().split(",", -1)) {
                String[] parts = pair.split("=", -1);
                if (parts.length == 2) {
                    parsed.put(parts[0].intern(), Long.valueOf(parts[1]));
                }
            }
            values = parsed;
        } catch (java.io.IOException _) {
            values = Map.of();
        }
    }

    public static long get(String name, long defaultValue) {
        Long value = values.get(name);
        return value == null ? defaultValue : value;
    }
}
