package dev.tutti.cluster.change;

/** Records that every member holds epoch durably, which ends the pending changes up to it. NOT_FOUND if there is none. */
public record ConfirmAdoption(long epoch) implements MetadataChange {}
