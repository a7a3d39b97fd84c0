package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.examples.ListenerStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Concurrent clients use the models of docs/develop/data-modelling.md while responses are lost and a node is killed. */
class DataModellingGuideTest {
    private static final int CLIENT_COUNT = 6;
    private static final int STEP_COUNT = 120;
    private static final int SHARED_TRACK_COUNT = 5;
    private static final double RESPONSE_LOSS_PROBABILITY = 0.1;
    private static final String KEY = "shared";
    private static final LocalDate DAY = LocalDate.of(2027, 1, 10);

    private final Instant listeningStart = Instant.now().minusSeconds(STEP_COUNT);
    private final AtomicInteger nextStep = new AtomicInteger();
    private final AtomicInteger acknowledgedIncrementCount = new AtomicInteger();
    private final Set<String> acknowledgedAppends = ConcurrentHashMap.newKeySet();
    private final Queue<Integer> claimedHandles = new ConcurrentLinkedQueue<>();
    private final Set<String> processedJobs = ConcurrentHashMap.newKeySet();

    @Test
    void modelsLoseNoEditAndApplyNoneTwice() throws Exception {
        try (TestCluster cluster = TestCluster.start("data-modelling", 3);
                CqlSession session = cluster.connect(1)) {
            var store = new ListenerStore(session);
            store.createSchema();
            store.createPlaylist(KEY, List.of());
            var lossyStore = new ListenerStore(injectResponseLoss(session));

            var clients = CompletableFuture.allOf(IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> runClient(lossyStore), Thread::startVirtualThread))
                    .toArray(CompletableFuture[]::new));
            TestCluster.awaitCondition("a third of the steps have begun")
                    .until(() -> nextStep.get() >= STEP_COUNT / 3 || clients.isDone());
            cluster.killNodes(2);
            TestCluster.awaitCondition("all clients have finished").until(clients::isDone);
            clients.join();

            assertFinalState(store);
            assertLateReleaseKeepsNextClaim(store);
            assertEditOfDeletedPlaylistFails(store, session);
        }
    }

    private void runClient(ListenerStore store) {
        for (int step = nextStep.getAndIncrement(); step < STEP_COUNT; step = nextStep.getAndIncrement()) {
            String track = formatTrack(step);
            // Consecutive steps run on different clients, and contend for one handle.
            int handle = step / CLIENT_COUNT;
            if (store.claimHandle("handle" + handle, "listener" + step).isPresent()) {
                claimedHandles.add(handle);
            }
            store.enqueueJob(KEY, track);
            store.processJobs(KEY, processedJobs::add);
            store.editPlaylist(KEY, tracks -> {
                tracks.add(track);
                Collections.shuffle(tracks);
            });
            store.likeTrack(KEY, track);
            if (step % 2 == 0) {
                store.likeTrack(KEY, formatTrack(STEP_COUNT + step % SHARED_TRACK_COUNT));
            } else {
                store.unlikeTrack(KEY, formatTrack(STEP_COUNT + step % SHARED_TRACK_COUNT));
            }
            // Later steps report earlier events.
            store.saveResumePosition(KEY, KEY, STEP_COUNT - step, listeningStart.minusSeconds(step));
            store.recordPlay(KEY, DAY, UUID.randomUUID());
            if (isAcknowledged(() -> store.incrementPlayCounter(KEY, DAY))) {
                acknowledgedIncrementCount.incrementAndGet();
            }
            if (isAcknowledged(() -> store.appendToQueue(KEY, track))) {
                acknowledgedAppends.add(track);
            }
        }
    }

    private void assertFinalState(ListenerStore store) {
        List<String> expectedTracks = IntStream.range(0, STEP_COUNT)
                .mapToObj(DataModellingGuideTest::formatTrack)
                .toList();
        assertThat(claimedHandles)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, STEP_COUNT / CLIENT_COUNT).boxed().toList());
        assertThat(processedJobs).containsExactlyInAnyOrderElementsOf(expectedTracks);
        assertThat(store.processJobs(KEY, processedJobs::add)).isZero();
        assertThat(store.readPlaylist(KEY)).containsExactlyInAnyOrderElementsOf(expectedTracks);
        assertThat(store.readLikedTracks(KEY)).containsAll(expectedTracks);
        // A batch whose coordinator was killed is finished by other nodes.
        TestCluster.awaitCondition("both tables have the same likes")
                .untilAsserted(() -> assertThat(store.readLikedTracks(KEY))
                        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, STEP_COUNT + SHARED_TRACK_COUNT)
                                .mapToObj(DataModellingGuideTest::formatTrack)
                                .filter(track -> store.readListeners(track).contains(KEY))
                                .toList()));
        assertThat(store.readResumeSeconds(KEY, KEY)).isEqualTo(STEP_COUNT);
        assertThat(store.countRecordedPlays(KEY, DAY)).isEqualTo(STEP_COUNT);
        assertThat(store.readPlayCounter(KEY, DAY))
                .isBetween((long) acknowledgedIncrementCount.get(), (long) STEP_COUNT);
        assertThat(store.readQueue(KEY)).containsAll(acknowledgedAppends).doesNotHaveDuplicates();
    }

    private static void assertLateReleaseKeepsNextClaim(ListenerStore store) {
        UUID firstClaimId = store.claimHandle(KEY, "ada").orElseThrow();
        store.releaseHandle(KEY, firstClaimId);
        assertThat(store.claimHandle(KEY, "ada")).isPresent();

        store.releaseHandle(KEY, firstClaimId);

        assertThat(store.claimHandle(KEY, "ben")).isEmpty();
    }

    private static void assertEditOfDeletedPlaylistFails(ListenerStore store, CqlSession session) {
        var deletion = SimpleStatement.newInstance("DELETE FROM example.playlists WHERE playlist = ?", KEY)
                .setConsistencyLevel(ConsistencyLevel.QUORUM);

        assertThatThrownBy(() -> store.editPlaylist(KEY, _ -> session.execute(deletion)))
                .hasMessageContaining("does not exist");
    }

    private static String formatTrack(int number) {
        return "track" + number;
    }

    private static boolean isAcknowledged(Runnable write) {
        try {
            write.run();
            return true;
        } catch (DriverException _) {
            return false;
        }
    }

    /** Returns a session that reports a timeout for some statements after it has executed them. */
    private static CqlSession injectResponseLoss(CqlSession session) {
        return (CqlSession) Proxy.newProxyInstance(
                CqlSession.class.getClassLoader(), new Class<?>[] {CqlSession.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(session, arguments);
                        if (method.getName().equals("execute")
                                && ThreadLocalRandom.current().nextDouble() < RESPONSE_LOSS_PROBABILITY) {
                            throw new DriverTimeoutException("the test discarded the response");
                        }
                        return result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
