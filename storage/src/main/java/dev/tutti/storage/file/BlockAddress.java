package dev.tutti.storage.file;

/** The stored bytes of a data block or of a segment's index. */
public record BlockAddress(SortedFile file, long offset, int length) {}
