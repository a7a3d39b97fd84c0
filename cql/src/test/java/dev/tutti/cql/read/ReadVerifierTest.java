package dev.tutti.cql.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.read.ReadVerifier.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each segment is one row, whose state is a version that only rises. */
class ReadVerifierTest {
    private static final int SEGMENT_COUNT = 5;
    private static final ReadCommand COMMAND =
            new ReadCommand(new PartitionKey(1, 0, new byte[] {1}), List.of(RowSlice.ALL), false, 1, 0);

    private final long[] versions = new long[SEGMENT_COUNT];
    private final long[] collectedVersions = new long[SEGMENT_COUNT];

    @Test
    void acceptsOnlyPassThatShowsOneMoment() {
        var random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int responseCount = 0; responseCount < 5_000; responseCount++) {
            var verifier = new ReadVerifier(COMMAND, false);
            var moments = new ArrayList<long[]>();
            Verdict verdict;
            do {
                while (random.nextInt(3) == 0) {
                    versions[random.nextInt(SEGMENT_COUNT)]++;
                }
                moments.add(versions.clone());
                verdict = readSegment(verifier);
            } while (verdict == Verdict.CONTINUE || verdict == Verdict.START_OVER);

            if (verdict == Verdict.WHOLE) {
                acceptedCount++;
                assertThat(moments).anyMatch(moment -> Arrays.equals(moment, collectedVersions));
            }
        }
        assertThat(acceptedCount).isBetween(1_000, 4_999);
    }

    @Test
    void acceptsFirstPassWithoutBindingIfPartialWritesAreAllowed() {
        var verifier = new ReadVerifier(COMMAND, true);

        assertThat(IntStream.range(0, SEGMENT_COUNT)
                        .mapToObj(_ -> readSegment(verifier))
                        .toList())
                .endsWith(Verdict.CONTINUE, Verdict.WHOLE);
        assertThat(verifier.getBinding()).isNull();
    }

    @Test
    void rebindsOnlyAfterSuccessfulReadAndWithinThePassLimit() {
        var verifier = new ReadVerifier(COMMAND, false);
        for (int passCount = 1; passCount <= ReadVerifier.MAX_PASS_COUNT; passCount++) {
            assertThat(verifier.tryRebind()).isFalse();
            var previousBinding = verifier.getBinding();
            readSegment(verifier);

            assertThat(verifier.tryRebind()).isEqualTo(passCount < ReadVerifier.MAX_PASS_COUNT);
            assertThat(verifier.getBinding()).isNotSameAs(previousBinding);
        }
    }

    private Verdict readSegment(ReadVerifier verifier) {
        ReadCommand read = verifier.createRead();
        RowSlice slice = read.slices().getFirst();
        int index = slice.start().length == 1 ? 0 : slice.start()[1];
        byte[] nextKey = RowKeys.createRegularKey(new byte[] {(byte) (index + 1)});
        boolean hasMoreRows = index + 1 < SEGMENT_COUNT && Bytes.compareKeys(nextKey, slice.end()) < 0;
        ReadResult result = verifier.addResult(
                read, new ReadResult(Bytes.EMPTY, hasMoreRows ? nextKey : null, hasMoreRows, versions[index], 0));
        if (!verifier.isRereading()) {
            collectedVersions[index] = versions[index];
        }
        return verifier.decide(result.boundary() != null);
    }
}
