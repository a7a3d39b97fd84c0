package dev.tutti.examples;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The models of docs/develop/data-modelling.md, each with the retries that are safe for it. Thread-safe. */
public final class ListenerStore {
    private static final int MAX_ATTEMPT_COUNT = 12;
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(10);
    private static final Duration SCHEMA_TIMEOUT = Duration.ofSeconds(20);
    private static final List<String> TABLES = List.of(
            "likes (listener text, track text, PRIMARY KEY (listener, track))",
            "likes_by_track (track text, listener text, PRIMARY KEY (track, listener))",
            "resume_positions (listener text, item text, seconds int, PRIMARY KEY (listener, item))",
            "handles (handle text PRIMARY KEY, listener text, claim_id uuid)",
            """
            playlists (playlist text, edit_id uuid, version int STATIC, tracks frozen<list<text>> STATIC,
                PRIMARY KEY (playlist, edit_id))""",
            "play_queues (listener text PRIMARY KEY, tracks list<text>)",
            "play_counts (track text, day date, plays counter, PRIMARY KEY (track, day))",
            "plays (track text, day date, play_id uuid, PRIMARY KEY ((track, day), play_id))",
            "jobs (queue text, job_id timeuuid, job text, PRIMARY KEY (queue, job_id))");

    private final CqlSession session;

    public ListenerStore(CqlSession session) {
        this.session = session;
    }

    /** Creates the keyspace {@code example} and its tables, unless they exist. */
    public void createSchema() {
        session.execute(SimpleStatement.newInstance("CREATE KEYSPACE IF NOT EXISTS example"
                        + " WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}")
                .setTimeout(SCHEMA_TIMEOUT));
        // The driver waits 1 s after each schema change, so the tables are created concurrently.
        TABLES.stream()
                .map(table -> SimpleStatement.newInstance("CREATE TABLE IF NOT EXISTS example." + table))
                .map(statement -> session.executeAsync(statement.setTimeout(SCHEMA_TIMEOUT)))
                .toList()
                .forEach(creation -> creation.toCompletableFuture().join());
    }

    /** Every attempt has the same timestamp, so a retry cannot undo a later unlike. */
    public void likeTrack(String listener, String track) {
        executeWithRetries("""
                BEGIN BATCH USING TIMESTAMP ?
                  INSERT INTO example.likes (listener, track) VALUES (?, ?);
                  INSERT INTO example.likes_by_track (track, listener) VALUES (?, ?);
                APPLY BATCH""", generateTimestamp(), listener, track, track, listener);
    }

    public void unlikeTrack(String listener, String track) {
        executeWithRetries("""
                BEGIN BATCH USING TIMESTAMP ?
                  DELETE FROM example.likes WHERE listener = ? AND track = ?;
                  DELETE FROM example.likes_by_track WHERE track = ? AND listener = ?;
                APPLY BATCH""", generateTimestamp(), listener, track, track, listener);
    }

    public List<String> readLikedTracks(String listener) {
        return executeWithRetries("SELECT track FROM example.likes WHERE listener = ?", listener)
                .map(row -> row.getString("track"))
                .all();
    }

    public List<String> readListeners(String likedTrack) {
        return executeWithRetries("SELECT listener FROM example.likes_by_track WHERE track = ?", likedTrack)
                .map(row -> row.getString("listener"))
                .all();
    }

    /** The write's timestamp is {@code listenedAt}, so the latest position wins in any order of arrival. */
    public void saveResumePosition(String listener, String item, int seconds, Instant listenedAt) {
        long timestampMicros = Math.min(ChronoUnit.MICROS.between(Instant.EPOCH, listenedAt), generateTimestamp());
        executeWithRetries(
                "UPDATE example.resume_positions USING TIMESTAMP ? SET seconds = ? WHERE listener = ? AND item = ?",
                timestampMicros,
                seconds,
                listener,
                item);
    }

    /** Returns 0 if no position is saved. */
    public int readResumeSeconds(String listener, String item) {
        Row row = executeWithRetries(
                        "SELECT seconds FROM example.resume_positions WHERE listener = ? AND item = ?", listener, item)
                .one();
        return row == null ? 0 : row.getInt("seconds");
    }

    /** Returns the id of the claim by which {@code listener} owns {@code handle}, or empty if another listener owns it. */
    public Optional<UUID> claimHandle(String handle, String listener) {
        UUID claimId = UUID.randomUUID();
        Row result = executeWithRetries(
                        "INSERT INTO example.handles (handle, listener, claim_id) VALUES (?, ?, ?) IF NOT EXISTS",
                        handle,
                        listener,
                        claimId)
                .one();
        if (result.getBoolean("[applied]")) {
            return Optional.of(claimId);
        }
        return listener.equals(result.getString("listener"))
                ? Optional.of(result.getUuid("claim_id"))
                : Optional.empty();
    }

    /** A delayed attempt cannot release a later claim, even one of the same listener. */
    public void releaseHandle(String handle, UUID claimId) {
        executeWithRetries("DELETE FROM example.handles WHERE handle = ? IF claim_id = ?", handle, claimId);
    }

    /** Does nothing if the playlist exists. */
    public void createPlaylist(String playlist, List<String> tracks) {
        executeWithRetries(
                "INSERT INTO example.playlists (playlist, version, tracks) VALUES (?, 1, ?) IF NOT EXISTS",
                playlist,
                tracks);
    }

    /** Saves the change that {@code edit} makes exactly once. It calls {@code edit} again after each conflict. */
    public void editPlaylist(String playlist, Consumer<List<String>> edit) {
        UUID editId = UUID.randomUUID();
        while (true) {
            Row current = readPlaylistRow(playlist);
            int version = current.getInt("version");
            var tracks = new ArrayList<>(current.getList("tracks", String.class));
            edit.accept(tracks);
            Row result = executeWithRetries("""
                            BEGIN BATCH
                              UPDATE example.playlists SET tracks = ?, version = ? WHERE playlist = ? IF version = ?;
                              INSERT INTO example.playlists (playlist, edit_id) VALUES (?, ?)
                                IF NOT EXISTS USING TTL 86400;
                            APPLY BATCH""", tracks, version + 1, playlist, version, playlist, editId)
                    .one();
            // The result has only the column [applied] if the playlist has been deleted.
            if (result.getBoolean("[applied]")
                    || (result.getColumnDefinitions().contains("edit_id") && !result.isNull("edit_id"))) {
                return;
            }
        }
    }

    public List<String> readPlaylist(String playlist) {
        return readPlaylistRow(playlist).getList("tracks", String.class);
    }

    private Row readPlaylistRow(String playlist) {
        Row row = executeWithRetries(
                        "SELECT version, tracks FROM example.playlists WHERE playlist = ? LIMIT 1", playlist)
                .one();
        if (row == null) {
            throw new IllegalArgumentException("playlist=" + playlist + " does not exist");
        }
        return row;
    }

    /** Makes one attempt, because a repeated append could add its track twice. */
    public void appendToQueue(String listener, String track) {
        session.execute(bind(
                "UPDATE example.play_queues SET tracks = tracks + ? WHERE listener = ?", List.of(track), listener));
    }

    public List<String> readQueue(String listener) {
        Row row = executeWithRetries("SELECT tracks FROM example.play_queues WHERE listener = ?", listener)
                .one();
        return row == null ? List.of() : row.getList("tracks", String.class);
    }

    /** Makes one attempt, because a repeated increment could count twice. */
    public void incrementPlayCounter(String track, LocalDate day) {
        session.execute(
                bind("UPDATE example.play_counts SET plays = plays + 1 WHERE track = ? AND day = ?", track, day));
    }

    public long readPlayCounter(String track, LocalDate day) {
        Row row = executeWithRetries("SELECT plays FROM example.play_counts WHERE track = ? AND day = ?", track, day)
                .one();
        return row == null ? 0 : row.getLong("plays");
    }

    /** Any number of calls with the same {@code playId} record one play. */
    public void recordPlay(String track, LocalDate day, UUID playId) {
        executeWithRetries("INSERT INTO example.plays (track, day, play_id) VALUES (?, ?, ?)", track, day, playId);
    }

    public long countRecordedPlays(String track, LocalDate day) {
        return executeWithRetries("SELECT count(*) FROM example.plays WHERE track = ? AND day = ?", track, day)
                .one()
                .getLong(0);
    }

    /** Every attempt has the same key and timestamp, so a retry cannot bring back a job that has been processed. */
    public void enqueueJob(String queue, String job) {
        executeWithRetries(
                "INSERT INTO example.jobs (queue, job_id, job) VALUES (?, ?, ?) USING TIMESTAMP ?",
                queue,
                Uuids.timeBased(),
                job,
                generateTimestamp());
    }

    /**
     * Gives the oldest jobs of {@code queue} to {@code processor}, and returns their count. Each job is processed at least once.
     * The read starts at the head of the partition, because a job can become visible after one with a greater key.
     */
    public int processJobs(String queue, Consumer<String> processor) {
        List<Row> jobs = executeWithRetries("SELECT job_id, job FROM example.jobs WHERE queue = ? LIMIT 100", queue)
                .all();
        for (Row job : jobs) {
            processor.accept(job.getString("job"));
            executeWithRetries("DELETE FROM example.jobs WHERE queue = ? AND job_id = ?", queue, job.getUuid("job_id"));
        }
        return jobs.size();
    }

    /** Repeats a statement that is safe to repeat, with exponential backoff, unless the statement itself is invalid. */
    private ResultSet executeWithRetries(String query, Object... values) {
        long delayNanos = FIRST_RETRY_DELAY.toNanos();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return session.execute(bind(query, values));
            } catch (DriverException e) {
                if (e instanceof QueryValidationException || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos));
                delayNanos *= 2;
            }
        }
    }

    /** The driver caches prepared statements by their text. */
    private BoundStatement bind(String query, Object... values) {
        return session.prepare(query).bind(values).setConsistencyLevel(ConsistencyLevel.QUORUM);
    }

    private long generateTimestamp() {
        return session.getContext().getTimestampGenerator().next();
    }
}
