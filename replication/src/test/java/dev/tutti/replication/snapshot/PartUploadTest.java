package dev.tutti.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotProtocol.StoredFile;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedObjectStore;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartUploadTest {
    private static final BucketLocation BUCKET = new BucketLocation("bucket", "prefix", null);
    private static final String STORED_NAME = BucketKeys.addNumber(1, PartCopyTest.FILE_NAME);
    private static final String KEY = BucketKeys.FILES + STORED_NAME;

    private final SimulatedMachine machine = new Simulation(1).addMachine("10.0.0.1");
    private final FileSystem fileSystem = machine.startProcess().getFileSystem();
    private final LinkStore links = new LinkStore(fileSystem, Path.of("/data/snapshots"), machine.getClock());
    private final SimulatedObjectStore store = new SimulatedObjectStore();
    private byte[] content = new byte[0];

    @BeforeEach
    void linkPartOfTwoChunks() throws IOException {
        content = PartCopyTest.linkPart(fileSystem, links, PartUpload.MIN_CHUNK_BYTES + (1 << 20));
    }

    @Test
    void uploadsAndReadsBackEachByteOnce() throws IOException {
        assertThat(runUpload(null)).isEqualTo(content.length);

        assertStoredFileIsIntact();
        assertThat(store.getReadBytes()).isGreaterThanOrEqualTo(content.length);
        assertThat(store.getKeys()).containsExactly(KEY, "parts/0000000002-" + PartCopyTest.PART_NAME);
        assertThatThrownBy(() -> runUpload(null)).hasMessageContaining("no longer has");
    }

    @Test
    void neitherUploadsNorReadsObjectWithVerifiedTag() throws IOException {
        store.write(KEY, content);

        assertThat(runUpload(getEntityTag())).isZero();
        assertThat(store.getReadBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.99, 1})
    void replacesObjectWithFlippedBit(double relativeOffset) throws IOException {
        store.write(KEY, content);
        store.flipBit(KEY, relativeOffset);

        runUpload(null);

        assertStoredFileIsIntact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 9 << 20})
    void replacesObjectThatWasTruncatedAfterItsVerification(int length) throws IOException {
        store.write(KEY, content);
        String verifiedTag = getEntityTag();
        store.write(KEY, Arrays.copyOf(content, length));

        runUpload(verifiedTag);

        assertStoredFileIsIntact();
    }

    @Test
    void failsIfTheServerDamagesTheUpload() {
        var flipCount = new AtomicInteger();
        store.setInterceptor((_, _) -> {
            if (store.getKeys().contains(KEY) && flipCount.getAndIncrement() == 0) {
                store.flipBit(KEY, 0.5);
            }
        });

        assertThatThrownBy(() -> runUpload(null)).hasMessageContaining(STORED_NAME + " is unusable");
        assertThat(store.getKeys()).containsExactly(KEY);
    }

    @Test
    void replacesObjectWhoseContentTheServerCannotRead() throws IOException {
        store.write(KEY, content);
        store.makeUnreadable(KEY);

        assertThat(runUpload(null)).isEqualTo(content.length);

        assertStoredFileIsIntact();
    }

    @Test
    void doesNotTakeAFailedReadForDamage() throws IOException {
        store.write(KEY, content);
        store.setInterceptor((_, _) -> {
            if (store.getReadBytes() > 2 << 20) {
                throw new IOException("connection reset");
            }
        });

        assertThatThrownBy(() -> runUpload(null))
                .isInstanceOf(SnapshotException.class)
                .hasMessage("connection reset");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.99, 1})
    void createsNoObjectFromDamagedFile(double relativeOffset) throws IOException {
        content[(int) (relativeOffset * (content.length - 1))] ^= 1;
        fileSystem.replaceAtomically(links.getPath(PartCopyTest.PART_NAME, PartCopyTest.FILE_NAME), content);

        assertThatThrownBy(() -> runUpload(null)).hasMessageContaining(PartCopyTest.FILE_NAME + " is damaged");
        assertThat(store.getKeys()).isEmpty();
    }

    private String getEntityTag() throws IOException {
        return store.findHead(KEY).orElseThrow().entityTag();
    }

    private void assertStoredFileIsIntact() throws IOException {
        assertThat(Arrays.mismatch(store.findContent(KEY).orElseThrow().bytes(), content))
                .as("first differing offset")
                .isNegative();
    }

    /** Returns the uploaded bytes. Uses a new instance for each position, as the slowest requests do. */
    private long runUpload(String verifiedTag) throws IOException {
        long uploadedBytes = 0;
        var step = new UploadProgress(0, List.of(), false, UploadPosition.atFile(0));
        while (!step.isComplete()) {
            var request = new UploadRequest(
                    BUCKET,
                    2,
                    PartCopyTest.PART_NAME,
                    List.of(new StoredFile(STORED_NAME, verifiedTag)),
                    step.position());
            try (var upload =
                    new PartUpload(new PartSource(fileSystem, links, request.partName()), links, store, request)) {
                while (upload.runSlice() && !upload.hasAdvanced()) {}
                step = upload.getProgress();
            }
            uploadedBytes += step.uploadedBytes();
        }
        return uploadedBytes;
    }
}
