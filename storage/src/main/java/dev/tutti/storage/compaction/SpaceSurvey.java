package dev.tutti.storage.compaction;

import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the next compaction that reclaims space: a merge of one span into the base run, a purge of one span, or a rewrite
 * of one file that is partly hidden. Before those, it merges the layers that {@link RunTiers} cannot remove. Works from file summaries and does no I/O, but is too slow for the loop.
 * It runs after each flush and compaction, so the code for one span avoids streams.
 */
final class SpaceSurvey {
    /** Garbage pays for its removal once it is this share of what is read. */
    private static final double MIN_GARBAGE_SHARE = 0.2;

    /** The same for dropped and discarded rows, whose space an operator is waiting for. */
    private static final double MIN_DROPPED_SHARE = 0.05;

    /** The same for the replaced parts of a file, measured against a full-sized one, since the rest usually follows soon. */
    private static final double MIN_REPLACED_SHARE = 0.75;

    /** The rewrite then also cuts the file into small ones, which later merges delete one by one. */
    private static final double MIN_REPLACED_SHARE_IF_LIMITED = 0.25;

    /** While a span is due, those of its table that are nearly due are merged too, in key order, which empties whole files. */
    private static final double MIN_SWEPT_URGENCY = 0.6;

    /**
     * The files of a run overlap if they come from other shards, so a run can have any number of layers. {@link RunTiers}
     * bounds only the number of runs. A span is merged once it has this many layers beyond one per run.
     */
    private static final int MIN_EXCESS_LAYER_COUNT = 24;

    private static final Comparator<FileSlice> LARGEST_FIRST =
            (first, second) -> Double.compare(second.bytes(), first.bytes());

    /**
     * @param lockedFileIds the inputs of running compactions, and damaged files that must be kept
     * @param unavailableFileIds those, and files whose space would not return
     * @param maxGarbageFileId garbage in later files is ignored, so that a wrong estimate cannot cause an endless loop
     * @param sweepPosition where the last merge ended
     * @param hasPurgeAllowance whether garbage that does not pay for its removal may be removed
     */
    record Input(
            FileSet files,
            Retention retention,
            Set<Long> lockedFileIds,
            Set<Long> unavailableFileIds,
            DiskSpace.Level space,
            long maxGarbageFileId,
            KeyPosition sweepPosition,
            boolean hasPurgeAllowance,
            boolean separatesUnrepaired) {}

    /** @param urgency at least 1 if the compaction pays for itself, and 0 if it reclaims nothing */
    record Proposal(Compaction compaction, double urgency) {
        private int getTableId() {
            return compaction.span().start().tableId();
        }
    }

    private final Input input;
    private final long fileBytes;
    private final int rangeCount;
    private final List<Proposal> layerMerges = new ArrayList<>();
    private final List<Proposal> merges = new ArrayList<>();
    private final List<Proposal> cleanups = new ArrayList<>();

    SpaceSurvey(Input input, StorageSettings settings) {
        this.input = input;
        fileBytes = FileCutter.computeFileBytes(settings, input.files().getSizeBytes());
        rangeCount = settings.rangeCount();
    }

    /** Returns the compactions that are due, the best first. They may share inputs. */
    List<Proposal> listProposals() {
        for (KeySpan span : BaseSpans.divideKeys(input.files(), fileBytes, rangeCount)) {
            List<LiveFile> sources = input.files().select(span);
            proposeLayerMerge(span, sources);
            surveySpan(span, estimateSlices(span, sources));
        }
        for (LiveFile source : input.files().listAll()) {
            if (isAvailable(source) && mayCountGarbage(source)) {
                proposeRewrite(source);
            }
        }
        cleanups.sort(Comparator.comparingDouble(Proposal::urgency).reversed());
        var proposals = new ArrayList<>(layerMerges);
        proposals.addAll(selectCleanups(1, Double.POSITIVE_INFINITY));
        Set<Integer> dueTableIds = merges.stream()
                .filter(proposal -> proposal.urgency() >= 1)
                .map(Proposal::getTableId)
                .collect(Collectors.toSet());
        merges.stream()
                .filter(proposal ->
                        proposal.urgency() >= MIN_SWEPT_URGENCY && dueTableIds.contains(proposal.getTableId()))
                .sorted(Comparator.comparing(
                        proposal -> proposal.compaction().span().end().compareTo(input.sweepPosition()) <= 0))
                .forEach(proposal -> proposals.add(new Proposal(proposal.compaction(), 1)));
        // When space is short, garbage is worth as much work as a merge.
        double minPaidUrgency = Math.min(1, input.space().mergeRatio() / MIN_GARBAGE_SHARE);
        selectCleanups(minPaidUrgency, 1).forEach(proposal -> proposals.add(new Proposal(proposal.compaction(), 1)));
        if (input.hasPurgeAllowance()) {
            proposals.addAll(selectCleanups(Double.MIN_VALUE, minPaidUrgency));
        }
        return proposals;
    }

    private List<Proposal> selectCleanups(double minUrgency, double endUrgency) {
        return cleanups.stream()
                .filter(proposal -> proposal.urgency() >= minUrgency && proposal.urgency() < endUrgency)
                .toList();
    }

    /** A file without a row in span is an input too, since it counts as a layer until the merge hides that span. */
    private void proposeLayerMerge(KeySpan span, List<LiveFile> sources) {
        if (sources.size() <= MIN_EXCESS_LAYER_COUNT) {
            return;
        }
        var inputs = new ArrayList<>(sources);
        inputs.removeIf(source -> input.lockedFileIds().contains(source.file().getId()));
        if (new FileSet(inputs).getLayerCount() - BaseSpans.countRuns(inputs) >= MIN_EXCESS_LAYER_COUNT) {
            layerMerges.add(
                    new Proposal(new Compaction("layer", inputs, span, LiveFile.BASE_RUN, separatesUnrepaired()), 1));
        }
    }

    private boolean separatesUnrepaired() {
        return input.separatesUnrepaired() && !input.space().isScarce();
    }

    private List<FileSlice> estimateSlices(KeySpan span, List<LiveFile> sources) {
        var slices = new ArrayList<FileSlice>();
        for (LiveFile source : sources) {
            if (!isIgnored(source)) {
                FileSlice slice = FileSlice.estimate(source, span, input.retention());
                if (slice.bytes() > 0) {
                    slices.add(slice);
                }
            }
        }
        return slices;
    }

    private void surveySpan(KeySpan span, List<FileSlice> slices) {
        // Base files overlap if they came from elsewhere. One that shares a range with a larger one counts as newer
        // data.
        var base = new ArrayList<FileSlice>();
        var newer = new ArrayList<FileSlice>();
        var largestFirst = new ArrayList<>(slices);
        largestFirst.sort(LARGEST_FIRST);
        for (FileSlice slice : largestFirst) {
            boolean isBase = slice.source().getRunId() == LiveFile.BASE_RUN
                    && (base.isEmpty()
                            || base.stream().noneMatch(larger -> slice.source().overlaps(larger.source())));
            (isBase ? base : newer).add(slice);
        }
        if (areAvailable(base)) {
            var mergeable = new ArrayList<>(newer);
            mergeable.removeIf(slice -> !isAvailable(slice.source())
                    || !(slice.isRepaired() || input.space().isScarce()));
            proposeMerge(span, base, mergeable);
        }
        // A tombstone goes only together with all that it deletes.
        if (!slices.isEmpty() && areAvailable(slices)) {
            proposePurge(span, slices, base, newer);
        }
    }

    private void proposeMerge(KeySpan span, List<FileSlice> base, List<FileSlice> newer) {
        double newerBytes = FileSlice.sum(newer, FileSlice::bytes);
        if (newer.isEmpty() || (base.isEmpty() && newer.size() == 1 && newerBytes < 2 * fileBytes)) {
            return;
        }
        double baseBytes = Math.max(FileSlice.sum(base, FileSlice::bytes), fileBytes / 2.0);
        double deletedBytes = FileSlice.estimateDeletedBytes(newer, base, _ -> 1);
        double urgency = (newerBytes / input.space().mergeRatio()
                        + deletedBytes
                                / Math.min(MIN_GARBAGE_SHARE, input.space().mergeRatio()))
                / baseBytes;
        List<LiveFile> inputs = listSources(base);
        inputs.addAll(listSources(newer));
        // One tombstone may delete a huge partition, which a full disk cannot afford to overlook.
        merges.add(new Proposal(
                new Compaction("merge", inputs, span, LiveFile.BASE_RUN, false),
                input.space().isFull() && deletedBytes > 0 ? Math.max(1, urgency) : urgency));
    }

    private void proposePurge(KeySpan span, List<FileSlice> slices, List<FileSlice> base, List<FileSlice> newer) {
        var tombstones = new ArrayList<>(newer);
        tombstones.removeIf(slice -> !mayCountGarbage(slice.source()));
        double garbageBytes =
                FileSlice.sum(slices, slice -> mayCountGarbage(slice.source()) ? slice.purgeableBytes() : 0)
                        + FileSlice.estimateDeletedBytes(tombstones, base, FileSlice.TableCounts::purgeableShare);
        var purge = new Compaction("purge", listSources(slices), span, LiveFile.BASE_RUN, separatesUnrepaired());
        cleanups.add(new Proposal(purge, garbageBytes / FileSlice.sum(slices, FileSlice::bytes) / MIN_GARBAGE_SHARE));
    }

    private void proposeRewrite(LiveFile source) {
        double sizeBytes = (double) source.file().getSizeBytes();
        double unreplacedBytes =
                source.estimateBytes(KeySpan.ALL, _ -> source.file().getRanges());
        double ownedBytes = source.estimateBytes(KeySpan.ALL, _ -> source.getOwnedRanges());
        double retainedBytes = source.estimateBytes(
                KeySpan.ALL,
                tableId -> input.retention().policy().isTableDropped(tableId)
                        ? new BitSet()
                        : source.getUndiscardedRanges(tableId));
        // Foreign ranges are usually in use through another link to the file, so they count only if space is scarce.
        double replacedBytes = sizeBytes - (input.space().isScarce() ? ownedBytes : unreplacedBytes);
        double replacedUrgency = replacedBytes
                / Math.max(sizeBytes, (double) fileBytes)
                / (input.space().isLimited() ? MIN_REPLACED_SHARE_IF_LIMITED : MIN_REPLACED_SHARE);
        double urgency = Math.max(
                (ownedBytes - retainedBytes) / sizeBytes / MIN_DROPPED_SHARE,
                source.isWhole() ? 0 : replacedUrgency >= 1 ? replacedUrgency : replacedUrgency * MIN_GARBAGE_SHARE);
        cleanups.add(new Proposal(
                new Compaction("rewrite", List.of(source), KeySpan.ALL, source.getRunId(), false), urgency));
    }

    /**
     * A damaged file is unavailable until a rebuild that needs space, so it must not delay the purge of the others. {@link
     * ShadowedDataProbe} keeps the tombstones that may cover its rows.
     */
    private boolean isIgnored(LiveFile source) {
        return input.space().isScarce() && source.hasRecoverableBlocks() && !isAvailable(source);
    }

    private static List<LiveFile> listSources(List<FileSlice> slices) {
        var sources = new ArrayList<LiveFile>(slices.size());
        for (FileSlice slice : slices) {
            sources.add(slice.source());
        }
        return sources;
    }

    private boolean areAvailable(List<FileSlice> slices) {
        for (FileSlice slice : slices) {
            if (!isAvailable(slice.source())) {
                return false;
            }
        }
        return true;
    }

    private boolean isAvailable(LiveFile source) {
        return !input.unavailableFileIds().contains(source.file().getId());
    }

    private boolean mayCountGarbage(LiveFile source) {
        return source.file().getId() <= input.maxGarbageFileId();
    }
}
