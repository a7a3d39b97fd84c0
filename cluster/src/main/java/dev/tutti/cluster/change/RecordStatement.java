package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.StatementRecord;
import java.util.List;

/** Stores a statement's timestamp, in the entry that decides its change or finds that there is nothing to change. */
public record RecordStatement(List<StatementRecord> records) implements MetadataChange {}
