package dev.tutti.examples;

import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One listener edits likes, a resume position and a playlist from three devices at once, and no edit is lost. */
public final class ListenerDevices {
    public record State(List<String> likedTracks, int resumeSeconds, List<String> playlist, long playCount) {}

    private ListenerDevices() {}

    public static void main(String[] arguments) {
        var node = new InetSocketAddress(arguments.length > 0 ? arguments[0] : "127.0.0.1", 9042);
        try (CqlSession session = CqlSession.builder()
                .addContactPoint(node)
                .withLocalDatacenter("dc1")
                .build()) {
            State state = runDevices(session);
            System.out.println("Likes:    " + state.likedTracks());
            System.out.println("Resume:   " + state.resumeSeconds() + " s");
            System.out.println("Playlist: " + state.playlist());
            System.out.println("Plays:    " + state.playCount());
        }
    }

    public static State runDevices(CqlSession session) {
        var store = new ListenerStore(session);
        store.createSchema();
        // Each run has keys of its own.
        String listener = "listener-" + UUID.randomUUID();
        String playlist = listener + "/drive";
        String podcast = listener + "/podcast";
        Instant now = Instant.now();
        LocalDate today = LocalDate.ofInstant(now, ZoneOffset.UTC);
        store.createPlaylist(playlist, List.of("All Blues", "So What", "Freddie Freeloader"));

        Runnable phone = () -> {
            store.likeTrack(listener, "So What");
            store.editPlaylist(playlist, tracks -> tracks.add(tracks.indexOf("All Blues"), "Naima"));
            store.editPlaylist(playlist, tracks -> moveTrack(tracks, "So What", 0));
            // The other device may have removed this track by now.
            store.editPlaylist(playlist, tracks -> moveTrack(tracks, "Freddie Freeloader", 1));
            // The phone was offline, and uploads an old position after the car's newer one.
            store.saveResumePosition(listener, podcast, 300, now.minusSeconds(600));
            store.recordPlay(podcast, today, UUID.randomUUID());
        };
        Runnable web = () -> {
            store.likeTrack(listener, "Blue in Green");
            store.editPlaylist(playlist, tracks -> tracks.add(tracks.indexOf("All Blues"), "Footprints"));
            store.editPlaylist(playlist, tracks -> tracks.remove("Freddie Freeloader"));
            store.recordPlay(podcast, today, UUID.randomUUID());
        };
        Runnable car = () -> {
            store.editPlaylist(playlist, tracks -> moveTrack(tracks, "All Blues", tracks.size() - 1));
            store.saveResumePosition(listener, podcast, 1260, now);
            store.recordPlay(podcast, today, UUID.randomUUID());
        };
        Stream.of(phone, web, car).map(CompletableFuture::runAsync).toList().forEach(CompletableFuture::join);

        return new State(
                store.readLikedTracks(listener),
                store.readResumeSeconds(listener, podcast),
                store.readPlaylist(playlist),
                store.countRecordedPlays(podcast, today));
    }

    /** Does nothing if {@code track} is not in {@code tracks}. */
    private static void moveTrack(List<String> tracks, String track, int newIndex) {
        if (tracks.remove(track)) {
            tracks.add(newIndex, track);
        }
    }
}
