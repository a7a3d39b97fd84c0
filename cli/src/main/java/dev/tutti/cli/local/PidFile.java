package dev.tutti.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file with a process's pid. A second file beside it holds the process's boot id and start time, so that a reused
 * pid is never mistaken for the process.
 */
record PidFile(Path path) {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    // Indexes among the fields that follow the command name in /proc/PID/stat.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    void writeProcess(ProcessHandle process) throws IOException {
        Files.writeString(getIdentityPath(), readIdentity(process.pid()).orElse(""));
        Files.writeString(path, process.pid() + "\n");
    }

    /** Returns the process unless it has exited and released its files and ports. */
    Optional<ProcessHandle> findProcess() {
        try {
            long pid = Long.parseLong(Files.readString(path).strip());
            return readIdentity(pid)
                    .filter(Files.readString(getIdentityPath())::equals)
                    .flatMap(_ -> ProcessHandle.of(pid));
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }

    private Path getIdentityPath() {
        return Path.of(path + ".identity");
    }

    /** ProcessHandle counts a zombie as alive, and in a container an orphan may never be reaped. */
    private static Optional<String> readIdentity(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
            String[] fields = stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1);
            if (fields[STATE_INDEX].equals("Z") && fields[THREAD_COUNT_INDEX].equals("1")) {
                return Optional.empty();
            }
            return Optional.of(Files.readString(BOOT_ID).strip() + " " + fields[START_TIME_INDEX]);
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
