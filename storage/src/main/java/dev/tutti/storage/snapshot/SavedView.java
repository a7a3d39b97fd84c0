package dev.tutti.storage.snapshot;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.BlockVerifier;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeySelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some of an engine's sorted files at one moment, with what hides parts of them. It can be read without the engine.
 *
 * @param fileNames per file of manifest, a name that only its copies share, in any cluster
 * @param name under which a snapshot holds this view; null before that, and in the snapshots of early releases
 */
public record SavedView(
        Manifest manifest, List<String> fileNames, @Nullable String name) {
    private static final MirroredFormat FORMAT = new MirroredFormat(FormatVersion.SNAPSHOT_PART);
    private static final Pattern NAME_WITH_UNIQUE_ID =
            Pattern.compile(".*(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})\\.sst");

    public SavedView(Manifest manifest, List<String> fileNames) {
        this(manifest, fileNames, null);
    }

    public SavedView withName(String newName) {
        return new SavedView(manifest, fileNames, newName);
    }

    /** Blocks. */
    public void write(FileSystem fileSystem, Path file) throws IOException {
        fileSystem.replaceAtomically(file, encode());
    }

    /** Returns the content of the file that {@link #read} reads. */
    public byte[] encode() {
        return FORMAT.encode(Cbor.encode(this));
    }

    /** Blocks. */
    public static SavedView read(FileSystem fileSystem, Path file) throws IOException {
        byte[] content = FORMAT.decode(fileSystem.readAllBytes(file), file);
        if (content == null) {
            throw new IOException(file + " is damaged");
        }
        return Cbor.decode(content, SavedView.class);
    }

    /** Opens one of the files, which is at path. Blocks. */
    public SortedFile openFile(FileSystem fileSystem, Path path, int fileIndex) throws IOException {
        var settings = StorageSettings.createDefault(manifest.layout().rangeCount(), 0);
        return openFile(FileStore.createReadOnly(path, fileSystem, settings, _ -> path), fileIndex);
    }

    /** A file's checksums are valid under any name, so this compares its unique id with the one in its name. Blocks. */
    SortedFile openFile(FileStore store, int fileIndex) throws IOException {
        SortedFile file = manifest.files().get(fileIndex).open(store);
        Matcher matcher = NAME_WITH_UNIQUE_ID.matcher(fileNames.get(fileIndex));
        if (matcher.matches() && !UUID.fromString(matcher.group(1)).equals(file.getUniqueId())) {
            file.close();
            throw new MalformedDataException("it has the content of the file with uniqueId=" + file.getUniqueId());
        }
        return file;
    }

    /** See {@link BlockVerifier#verifySpan}. Blocks. */
    public void verifySpan(SortedFile file, int fileIndex, long startOffset, long endOffset) throws IOException {
        BlockVerifier.verifySpan(
                file, startOffset, endOffset, manifest.files().get(fileIndex).damagedBlocks());
    }

    public long getSizeBytes(int fileIndex) {
        return manifest.files().get(fileIndex).sizeBytes();
    }

    /** Counts a file once, although it may have several entries. */
    public long getSizeBytes() {
        return IntStream.range(0, fileNames.size())
                .filter(index -> fileNames.indexOf(fileNames.get(index)) == index)
                .mapToLong(this::getSizeBytes)
                .sum();
    }

    /** Leaves out the files whose spans exclude all partitions of request. Does not block. */
    public SavedView selectFiles(ScanRequest request) {
        var selection = new KeySelection(request, manifest.layout().rangeCount());
        Set<Long> ids = manifest.files().stream()
                .filter(entry -> entry.streamLiveSpans().anyMatch(selection::overlaps))
                .map(Manifest.FileEntry::id)
                .collect(Collectors.toSet());
        return selectFiles(ids::contains);
    }

    SavedView selectFiles(LongPredicate isSelectedId) {
        var names = new ArrayList<String>();
        var removedIds = new HashSet<Long>();
        for (int index = 0; index < fileNames.size(); index++) {
            long id = manifest.files().get(index).id();
            if (isSelectedId.test(id)) {
                names.add(fileNames.get(index));
            } else {
                removedIds.add(id);
            }
        }
        return new SavedView(manifest.removeFiles(removedIds), names);
    }

    /** Adds a file to which none of the discards applies. */
    SavedView addFile(SortedFile file, String fileName) {
        return new SavedView(
                manifest.addFiles(List.of(file), manifest.discardSequence(), _ -> 0),
                Stream.concat(fileNames.stream(), Stream.of(fileName)).toList());
    }
}
