package dev.tutti.storage.catalog;

import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.memtable.Memtable;
import java.util.List;

/**
 * The sources that together hold all visible data. Work off the loop pins the files that it reads in the {@link
 * FileCatalog}.
 *
 * @param sequence increases with every change of sources
 * @param memtables oldest first; the last one was taking writes when the view was created
 * @param discardSequence the sequence of the latest discard that files reflect
 */
public record View(long sequence, List<Memtable> memtables, FileSet files, long discardSequence) {}
