package dev.tutti.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    private static final Event EVENT = new Event(
            new RecordedRequest(Event.Type.READ, 1, 2, 3, 4, 5, 6, true, Event.Level.QUORUM),
            7,
            8,
            Event.Outcome.SUCCESS,
            "",
            List.of(new Event.ResultRow(0, 9, 10, true), new Event.ResultRow(1, 11, 12, false)));

    @TempDir
    Path directory;

    @Test
    void storesEachEventAsOneFlatObject() throws IOException {
        Path file = directory.resolve("history.gz");
        try (var history = new HistoryFile(file)) {
            history.append(EVENT);
        }

        try (var input = new GZIPInputStream(Files.newInputStream(file))) {
            assertThat(new String(input.readAllBytes(), UTF_8)).startsWith("""
                    {"type":"READ","key":1,"cell_mask":2,"value":3,"timestamp_micros":4,"limit":5,"page_size":6,\
                    "reversed":true,"level":"QUORUM","start_micros":7,"end_micros":8,"outcome":"SUCCESS",\
                    "error_class":"","rows":[{"row":0,"first":9,"second":10,"ends_full_page":true},\
                    {"row":1,"first":11,"second":12}]}
                    """);
        }
        var events = new ArrayList<Event>();
        HistoryFile.readEvents(file, events::add);
        assertThat(events).containsExactly(EVENT);
    }
}
