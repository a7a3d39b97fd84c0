package dev.tutti.bench.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A gzip file of one JSON {@link Event} per line, in order of completion. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private final SequenceWriter writer;
    private @Nullable IOException failure;

    /** Creates {@code file}, which must not exist. */
    public HistoryFile(Path file) throws IOException {
        var output = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES);
        this.writer = JSON.writer().withRootValueSeparator("\n").writeValues(output);
    }

    /** Appends {@code event}. An I/O error is deferred to {@link #close}, because callers are driver threads. */
    public synchronized void append(Event event) {
        try {
            writer.write(event);
        } catch (IOException e) {
            failure = e;
        }
    }

    /** Marks the file complete, unless an event was lost. Every request must have been appended. */
    @Override
    public synchronized void close() throws IOException {
        try (writer) {
            if (failure != null) {
                throw failure;
            }
            writer.write(Event.createSynthetic(RecordedRequest.createRead(Event.Type.END, 0, 0, 0, Event.Level.ONE)));
        }
    }

    /** @throws IOException if the file is incomplete: a missing write would make correct reads look wrong */
    static void readEvents(Path file, Consumer<Event> consumer) throws IOException {
        try (var input = new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES);
                MappingIterator<Event> events = JSON.readerFor(Event.class).readValues(input)) {
            while (events.hasNextValue()) {
                Event event = events.nextValue();
                if (event.request().type() == Event.Type.END) {
                    return;
                }
                consumer.accept(event);
            }
        }
        throw new IOException("history has no END event, so its recorder did not finish: " + file);
    }
}
