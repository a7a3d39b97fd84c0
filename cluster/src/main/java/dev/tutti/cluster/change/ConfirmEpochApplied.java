package dev.tutti.cluster.change;

import com.fasterxml.jackson.annotation.JsonTypeName;

/** Records that every member holds epoch durably, which ends the pending changes up to it, or NOT_FOUND. */
@JsonTypeName("ConfirmAdoption")
public record ConfirmEpochApplied(long epoch) implements MetadataChange {}
