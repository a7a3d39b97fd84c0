package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;

/** Writes and reads length-prefixed pages in an LZ4 frame. Each block's checksum is verified before it is used. */
final class PageFile implements Closeable {
    private final FileChannel channel;
    private final DataOutputStream output;

    /** Creates {@code file} for writing. */
    PageFile(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        output = new DataOutputStream(new LZ4FrameOutputStream(
                Channels.newOutputStream(channel),
                BLOCKSIZE.SIZE_256KB,
                FLG.Bits.BLOCK_INDEPENDENCE,
                FLG.Bits.BLOCK_CHECKSUM));
    }

    void appendPage(byte[] page) throws IOException {
        output.writeInt(page.length);
        output.write(page);
    }

    /** Makes the pages durable. */
    @Override
    public void close() throws IOException {
        try (output) {
            output.flush();
            channel.force(true);
        }
    }

    /** @throws CommandException if the file is missing, damaged or has fewer than {@code pageCount} pages */
    static void readPages(Path file, long pageCount, Consumer<byte[]> consumer) {
        try (var input = new DataInputStream(new LZ4FrameInputStream(Files.newInputStream(file)))) {
            for (long index = 0; index < pageCount; index++) {
                byte[] page = new byte[input.readInt()];
                input.readFully(page);
                consumer.accept(page);
            }
        } catch (IOException e) {
            throw new CommandException("snapshot file " + file + " is unusable: " + Errors.describeError(e), e);
        }
    }
}
