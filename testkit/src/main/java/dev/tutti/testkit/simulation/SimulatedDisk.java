package dev.tutti.testkit.simulation;

import dev.tutti.core.runtime.FileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An in-memory disk with a page cache, and the faults that a test can inject into it. */
public final class SimulatedDisk {
    private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
    private static final double[] SURVIVAL_PROBABILITIES = {0, 0, 0.5, 0.9, 1};

    /** A crash-consistent copy of a disk. */
    public record Image(List<Path> directories, Map<Path, byte[]> files, long copyId) {}

    private static final int MAX_RANDOM_CACHE_CHUNK_COUNT = 4;
    private static final int DRAWS_PER_CACHE_LIMIT_CHANGE = 8;

    private final Simulation simulation;
    private final RandomGenerator random;
    private Namespace namespace = new Namespace();
    private @Nullable SimulatedFileSystem mountedFileSystem;
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private double cacheMissProbability = 0.1;
    private double blockLoadFailureProbability = 0.05;
    private int cacheChunkCount = MAX_RANDOM_CACHE_CHUNK_COUNT;
    private boolean isCacheChunkCountFixed;
    /** Stands for the inode numbers and birth times of all files. */
    private long copyId = 1;

    private long lastCopyId = 1;
    private int sectorBytes = FileSystem.MAX_SECTOR_BYTES;
    private int failingSyncCount;
    private @Nullable Path unreadableFile;
    private int unreadablePosition;
    private boolean isWholeFileUnreadable;
    private Consumer<Path> readListener = _ -> {};
    private int remainingReadFailureCount;
    private int operationsBeforeInterruption;
    private @Nullable Runnable interruption;

    public SimulatedDisk(Simulation simulation) {
        this(simulation, simulation.createRandom());
    }

    SimulatedDisk(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Returns a new view of this disk. Earlier views and their handles throw {@link ProcessEndedError} from now on. */
    public FileSystem mount() {
        mountedFileSystem = new SimulatedFileSystem(this, namespace);
        return mountedFileSystem;
    }

    /** Unmounts, and keeps none, some or all of the unsynced sectors and directory entries. */
    public void losePower() {
        unmount();
        namespace.losePower(random, SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)]);
    }

    /** Runs interruption, which may unmount the disk, at the modification that follows operationCount further ones. */
    public void interruptAfter(int operationCount, Runnable interruption) {
        operationsBeforeInterruption = operationCount;
        this.interruption = interruption;
    }

    /** Makes the next sync or synchronous write fail. What it covered stays readable until the next power loss. */
    public void failNextSync() {
        failingSyncCount++;
    }

    /** Sets the total file size beyond which files cannot grow. Zero makes the disk full whatever is deleted. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Sets the probability that {@link dev.tutti.core.runtime.FileHandle#tryRead} returns false. */
    public void setCacheMissProbability(double cacheMissProbability) {
        this.cacheMissProbability = cacheMissProbability;
    }

    /** Sets the probability that a read of a {@link dev.tutti.core.runtime.BlockLoader} fails although the disk is intact. */
    public void setBlockLoadFailureProbability(double blockLoadFailureProbability) {
        this.blockLoadFailureProbability = blockLoadFailureProbability;
    }

    /** Sets what {@link FileSystem#getSectorBytes} reports. */
    public void setSectorBytes(int sectorBytes) {
        this.sectorBytes = sectorBytes;
    }

    int getSectorBytes() {
        return sectorBytes;
    }

    /** Restores the default capacity and cancels pending sync failures and interruptions. */
    public void clearFaults() {
        capacityBytes = DEFAULT_CAPACITY_BYTES;
        failingSyncCount = 0;
        interruption = null;
    }

    public long getUsedBytes() {
        return namespace.files.values().stream()
                .distinct()
                .mapToLong(Inode::getSize)
                .sum();
    }

    /** Returns the paths of all files in ascending order. */
    public List<Path> listFiles() {
        return namespace.files.keySet().stream().sorted().toList();
    }

    public byte[] readFile(Path file) {
        return getInode(file).copyContent();
    }

    /** Inverts a random bit of the byte at position, in the page cache and on the medium. */
    public void flipBit(Path file, int position) {
        flipBit(file, position, random.nextInt(Byte.SIZE));
    }

    /** A second call with the same arguments restores the content. */
    public void flipBit(Path file, int position, int bitIndex) {
        getInode(file).flipBit(position, bitIndex);
    }

    /** Makes the next failureCount reads that include the byte at position fail, as an unreadable sector does. */
    public void failReads(Path file, int position, int failureCount) {
        unreadableFile = file;
        unreadablePosition = position;
        isWholeFileUnreadable = false;
        remainingReadFailureCount = failureCount;
    }

    /** Makes every read of file fail until the next call of {@link #failReads}. */
    public void failAllReads(Path file) {
        failReads(file, 0, Integer.MAX_VALUE);
        isWholeFileUnreadable = true;
    }

    /** Sets what runs within each read. In a blocking task it may run the simulation, which makes the read slow. */
    public void setReadListener(Consumer<Path> listener) {
        readListener = listener;
    }

    boolean consumeReadFailure(Path file, long position, int length) {
        readListener.accept(file);
        return file.equals(unreadableFile)
                && (isWholeFileUnreadable || (position <= unreadablePosition && unreadablePosition < position + length))
                && remainingReadFailureCount-- > 0;
    }

    public Image createImage() {
        var files = new TreeMap<Path, byte[]>();
        namespace.files.forEach((file, inode) -> files.put(file, inode.copyContent()));
        return new Image(List.copyOf(namespace.directories), files, copyId);
    }

    /** Unmounts and replaces all content with image, which may come from another disk, at the block level. */
    public void restore(Image image) {
        erase();
        copyId = image.copyId();
        namespace.directories.addAll(image.directories());
        image.files().forEach((file, content) -> namespace.addDurableFile(file, new Inode(content)));
    }

    /** Like {@link #restore}, but file by file, so that every file gets a new identity. */
    public void restoreFiles(Image image) {
        restore(image);
        copyId = ++lastCopyId;
    }

    /** Unmounts and removes all content. */
    public void erase() {
        unmount();
        namespace = new Namespace();
    }

    void unmount() {
        mountedFileSystem = null;
        interruption = null;
    }

    void requireMounted(SimulatedFileSystem fileSystem) {
        if (!fileSystem.equals(mountedFileSystem)) {
            throw new ProcessEndedError();
        }
    }

    /** Marks a point before a modification at which the process may be interrupted. */
    void beginModification(SimulatedFileSystem fileSystem) {
        requireMounted(fileSystem);
        Runnable action = interruption;
        if (action != null && operationsBeforeInterruption-- == 0) {
            interruption = null;
            action.run();
            requireMounted(fileSystem);
        }
    }

    long getCopyId() {
        return copyId;
    }

    long getUsableBytes() {
        return capacityBytes == DEFAULT_CAPACITY_BYTES ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
    }

    boolean drawCacheMiss() {
        return random.nextDouble() < cacheMissProbability;
    }

    /** Fixes the number of chunks that each shard's block cache may hold. By default it changes at random. */
    public void setBlockCacheChunkCount(int chunkCount) {
        cacheChunkCount = chunkCount;
        isCacheChunkCountFixed = true;
    }

    int drawBlockCacheChunkCount() {
        // A limit that changed at each check would leave the caches almost empty.
        if (!isCacheChunkCountFixed && random.nextInt(DRAWS_PER_CACHE_LIMIT_CHANGE) == 0) {
            cacheChunkCount = random.nextInt(MAX_RANDOM_CACHE_CHUNK_COUNT + 1);
        }
        return cacheChunkCount;
    }

    boolean drawBlockLoadFailure() {
        return random.nextDouble() < blockLoadFailureProbability;
    }

    boolean consumeSyncFailure() {
        if (failingSyncCount == 0) {
            return false;
        }
        failingSyncCount--;
        return true;
    }

    void traceWrite(byte[] source, int offset, int length) {
        simulation.addToTraceHash(source, offset, length);
    }

    private Inode getInode(Path file) {
        Inode inode = namespace.files.get(file);
        if (inode == null) {
            throw new IllegalArgumentException("no such file: " + file);
        }
        return inode;
    }
}
