package dev.tutti.examples;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One listener edits likes, a resume position and a playlist from three devices at once, and no edit is lost.
 *
 * <p>Of two writes to one cell only the later survives, so each independent edit needs a cell of its own: a row per
 * like, a row per playlist entry, and a column per attribute of an entry.
 */
public final class ListenerDevices {
    private static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE IF NOT EXISTS example WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
            "CREATE TABLE IF NOT EXISTS example.likes (user_id uuid, track text, PRIMARY KEY (user_id, track))",
            """
            CREATE TABLE IF NOT EXISTS example.resume (
                user_id uuid, item text, position_seconds int, device text, PRIMARY KEY (user_id, item))""",
            // An entry's key never changes, and its rank orders it. A move then cannot conflict with a rename.
            """
            CREATE TABLE IF NOT EXISTS example.playlist (
                user_id uuid, entry_id uuid, rank decimal, track text, removed boolean,
                PRIMARY KEY (user_id, entry_id))""");

    public record State(List<String> likedTracks, String resumePosition, List<String> playlist) {}

    private final CqlSession session;
    private final UUID userId = UUID.randomUUID();

    private ListenerDevices(CqlSession session) {
        this.session = session;
    }

    public static void main(String[] arguments) {
        var node = new InetSocketAddress(arguments.length > 0 ? arguments[0] : "127.0.0.1", 9042);
        try (CqlSession session = CqlSession.builder()
                .addContactPoint(node)
                .withLocalDatacenter("dc1")
                .build()) {
            State state = runDevices(session);
            System.out.println("Likes:    " + state.likedTracks());
            System.out.println("Resume:   " + state.resumePosition());
            System.out.println("Playlist: " + state.playlist());
        }
    }

    public static State runDevices(CqlSession session) {
        SCHEMA.forEach(definition ->
                session.execute(SimpleStatement.newInstance(definition).setTimeout(Duration.ofSeconds(30))));
        return new ListenerDevices(session).editConcurrently();
    }

    private State editConcurrently() {
        UUID allBlues = addEntry("All Blues", "1");
        UUID soWhat = addEntry("So What", "2");
        UUID freddie = addEntry("Freddie Freeloader", "3");
        Instant now = Instant.now();

        Runnable phone = () -> {
            likeTrack("So What");
            addEntry("Naima", "0.5");
            moveEntry(soWhat, "0");
            moveEntry(freddie, "0.1");
            // The phone was offline, and uploads an old position after the car's newer one.
            saveResumePosition(300, "phone", now.minusSeconds(600));
        };
        Runnable web = () -> {
            likeTrack("Blue in Green");
            addEntry("Footprints", "0.5");
            execute(
                    "UPDATE example.playlist SET track = ? WHERE entry_id = ? AND user_id = ?",
                    "So What (live)",
                    soWhat);
            // A DELETE would let the phone's concurrent move recreate half of the row. A flag has its own cell.
            execute("UPDATE example.playlist SET removed = true WHERE entry_id = ? AND user_id = ?", freddie);
        };
        Runnable car = () -> {
            moveEntry(allBlues, "9");
            saveResumePosition(1260, "car", now);
        };
        Stream.of(phone, web, car).map(CompletableFuture::runAsync).toList().forEach(CompletableFuture::join);
        return readState();
    }

    private void likeTrack(String track) {
        execute("INSERT INTO example.likes (track, user_id) VALUES (?, ?)", track);
    }

    /** The write's timestamp is the time of listening, so the latest position wins in any order of arrival. */
    private void saveResumePosition(int seconds, String device, Instant listenedAt) {
        execute(
                "UPDATE example.resume USING TIMESTAMP ? SET position_seconds = ?, device = ?"
                        + " WHERE item = 'podcast' AND user_id = ?",
                ChronoUnit.MICROS.between(Instant.EPOCH, listenedAt),
                seconds,
                device);
    }

    /** A device picks a rank between those of the new neighbours. Equal ranks are ordered by entry_id. */
    private UUID addEntry(String track, String rank) {
        UUID entryId = UUID.randomUUID();
        execute(
                "INSERT INTO example.playlist (entry_id, rank, track, user_id) VALUES (?, ?, ?, ?)",
                entryId,
                new BigDecimal(rank),
                track);
        return entryId;
    }

    private void moveEntry(UUID entryId, String rank) {
        execute(
                "UPDATE example.playlist SET rank = ? WHERE entry_id = ? AND user_id = ?",
                new BigDecimal(rank),
                entryId);
    }

    private State readState() {
        List<String> likedTracks = execute("SELECT track FROM example.likes WHERE user_id = ?")
                .map(row -> row.getString("track"))
                .all();
        Row resume =
                execute("SELECT * FROM example.resume WHERE user_id = ?").all().getFirst();
        List<String> playlist = execute("SELECT * FROM example.playlist WHERE user_id = ?").all().stream()
                .filter(row -> !row.getBoolean("removed"))
                .sorted(Comparator.comparing(row -> row.getBigDecimal("rank")))
                .map(row -> row.getString("track"))
                .toList();
        return new State(
                likedTracks, resume.getInt("position_seconds") + " s from the " + resume.getString("device"), playlist);
    }

    /**
     * Binds {@code values} and then the user's id. The driver caches prepared statements.
     *
     * <p>A retry is safe only with the timestamp of the first attempt. The driver would draw a new one, with which a
     * like could undo a later unlike. A statement's own USING TIMESTAMP takes precedence.
     */
    private ResultSet execute(String query, Object... values) {
        Object[] allValues = Stream.concat(Stream.of(values), Stream.of(userId)).toArray();
        return session.execute(session.prepare(query)
                .bind(allValues)
                .setConsistencyLevel(ConsistencyLevel.QUORUM)
                .setQueryTimestamp(session.getContext().getTimestampGenerator().next())
                .setIdempotent(true));
    }
}
