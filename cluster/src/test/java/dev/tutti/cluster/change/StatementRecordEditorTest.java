package dev.tutti.cluster.change;

import static dev.tutti.cluster.TestMetadata.createCluster;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.log.MetadataLog;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.core.bytes.Cbor;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatementRecordEditorTest {
    private final ClusterMetadata base = createCluster(16, 1, 1, 1);

    @Test
    void raisesFloorToLastRecordThatExceedsTheLimit() {
        var change = new RecordStatement(IntStream.range(0, StatementRecordEditor.MAX_RECORD_COUNT + 10)
                .mapToObj(index -> createRecord("role" + index, index))
                .toList());

        List<StatementRecord> records = MetadataEditor.apply(base, change, 0).getStatementRecords();

        assertThat(records).hasSize(StatementRecordEditor.MAX_RECORD_COUNT + 1);
        assertThat(records.getFirst()).isEqualTo(new StatementRecord(List.of(), true, 0, 9));
    }

    @Test
    void neverLowersRecordOrFloor() {
        long nowMicros = StatementRecord.RETENTION_MICROS + 100;
        ClusterMetadata metadata = base;
        for (long timestampMicros : new long[] {50, 20, 300, 200}) {
            var change = new RecordStatement(List.of(createRecord("reader", timestampMicros)));
            metadata = MetadataEditor.apply(metadata, change, nowMicros);
        }

        assertThat(metadata.getStatementRecords())
                .containsExactly(new StatementRecord(List.of(), true, 0, 50), createRecord("reader", 300));
    }

    @Test
    void storesLongNameInBoundedForm() {
        String name = "\uD83C\uDFB5".repeat(10_000);
        ClusterMetadata metadata = MetadataEditor.apply(base, new RecordStatement(List.of(createRecord(name, 1))), 0);

        StatementRecord stored = MetadataLog.decode(Cbor.encode(metadata.getCheckpoint()))
                .getStatementRecords()
                .getFirst();

        assertThat(stored.path().getLast()).hasSizeLessThanOrEqualTo(64);
        assertThat(StatementRecord.findRemovalMicros(List.of(stored), List.of("role", name)))
                .isOne();
        assertThat(StatementRecord.findRemovalMicros(List.of(stored), List.of("role", name + "s")))
                .isEqualTo(Long.MIN_VALUE);
    }

    private static StatementRecord createRecord(String role, long timestampMicros) {
        return new StatementRecord(List.of("role", role), true, 0, timestampMicros);
    }
}
