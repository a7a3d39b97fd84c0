package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4FrameInputStream;

/** Reads the length-prefixed pages in an LZ4 frame. Each block's checksum is verified before it is used. */
final class PageFile {
    private PageFile() {}

    /** @throws CommandException if the file is missing, damaged or does not have exactly {@code pageCount} pages */
    static void readPages(Path file, long pageCount, Consumer<byte[]> consumer) {
        try (var input = new DataInputStream(new LZ4FrameInputStream(Files.newInputStream(file)))) {
            for (long index = 0; index < pageCount; index++) {
                byte[] page = new byte[input.readInt()];
                input.readFully(page);
                consumer.accept(page);
            }
            if (input.read() >= 0) {
                throw new CommandException(
                        "snapshot file " + file + " has more than pageCount=" + pageCount + " pages");
            }
        } catch (IOException e) {
            throw new CommandException("snapshot file " + file + " is unusable: " + Errors.describeError(e), e);
        }
    }
}
