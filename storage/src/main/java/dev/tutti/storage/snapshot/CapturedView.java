package dev.tutti.storage.snapshot;

import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeySelection;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A {@link SavedView} whose files are still the engine's.
 *
 * @param paths per file of view; a compaction may delete it at any time
 */
public record CapturedView(SavedView view, List<Path> paths) {
    /** See {@link dev.tutti.storage.TransferStore#captureView}. Call it on the engine's loop. */
    public static CapturedView capture(
            FileCatalog catalog, FileStore store, List<ScanRequest> requests, String namePrefix) {
        Manifest manifest = catalog.getManifest();
        Map<Long, SortedFile> filesById = requests.stream()
                .map(request -> new KeySelection(request, manifest.layout().rangeCount()))
                .flatMap(selection -> catalog.getView().files().select(selection).stream())
                .map(LiveFile::file)
                .collect(Collectors.toMap(SortedFile::getId, file -> file, (first, _) -> first));
        Manifest selected = manifest.removeFiles(manifest.files().stream()
                        .map(Manifest.FileEntry::id)
                        .filter(id -> !filesById.containsKey(id))
                        .collect(Collectors.toSet()))
                .limitSpans(id -> Objects.requireNonNull(filesById.get(id)).getExtent());
        List<Long> ids = selected.files().stream().map(Manifest.FileEntry::id).toList();
        List<String> names = selected.files().stream()
                .map(entry -> {
                    UUID uniqueId =
                            Objects.requireNonNull(filesById.get(entry.id())).getUniqueId();
                    // A damaged file must not stand in for another replica's intact copy, which has the same uniqueId.
                    boolean isShared = uniqueId != null && entry.damagedBlocks().isEmpty();
                    String privateName = namePrefix + "-" + entry.id() + (uniqueId == null ? "" : "-" + uniqueId);
                    return (isShared ? uniqueId : privateName) + ".sst";
                })
                .toList();
        return new CapturedView(
                new SavedView(selected, names), ids.stream().map(store::getPath).toList());
    }
}
