package dev.tutti.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Measures the work of this machine's physical disks, for any server and whatever its API. Not thread-safe. */
final class DiskMeter {
    private static final Path BLOCK_DEVICES = Path.of("/sys/block");
    private static final int READ_COUNT_FIELD = 0;
    private static final int WRITTEN_SECTOR_COUNT_FIELD = 6;
    private static final int SECTOR_BYTES = 512;

    private long previousReadCount;
    private long previousWrittenBytes;

    /** Adds the work since the previous call to {@code sample}; none on a system other than Linux. */
    void drainInto(Sample sample) {
        if (!Files.isDirectory(BLOCK_DEVICES)) {
            return;
        }
        long readCount = 0;
        long writtenBytes = 0;
        try (Stream<Path> devices = Files.list(BLOCK_DEVICES)) {
            // Loop, RAID and mapped devices have no such link. Their requests reach a physical disk, and count there.
            for (Path device :
                    devices.filter(path -> Files.exists(path.resolve("device"))).toList()) {
                String[] fields =
                        Files.readString(device.resolve("stat")).strip().split(" +", -1);
                readCount += Long.parseLong(fields[READ_COUNT_FIELD]);
                writtenBytes += Long.parseLong(fields[WRITTEN_SECTOR_COUNT_FIELD]) * SECTOR_BYTES;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sample.diskReadCount += readCount - previousReadCount;
        sample.diskWrittenBytes += writtenBytes - previousWrittenBytes;
        previousReadCount = readCount;
        previousWrittenBytes = writtenBytes;
    }
}
