package dev.tutti.storage;

/**
 * One shard's durable, sorted store. Only the code that wires a shard holds all of it; other callers take one of its
 * parts. Confined to the shard's event loop, on which all callbacks and futures complete. No method blocks. Arrays passed
 * in or returned must not be modified afterwards; bit sets are copied.
 */
public interface StorageEngine extends PartitionStore, TransferStore, StorageMaintenance, StorageHealth {}
