package meridian.client.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import meridian.protocol.flow.Budget;
import meridian.transport.loop.SpareThreads;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBufferManager;

/// The memory, options and files that all stores of a process share, so that many gateways cost little more than one.
public final class RocksResources implements AutoCloseable {
    private static final long CACHE_BYTES = 384L << 20;

    /// Counted within the cache.
    private static final long ALL_WRITE_BUFFERS_BYTES = 192L << 20;

    /// More than a run of [RecentIds] takes, so that each fits in one.
    private static final long WRITE_BUFFER_BYTES = 32L << 20;

    /// A flush that hangs keeps its thread, so even a small machine has several.
    private static final int FLUSHING_THREADS = 8;

    private static final int FILES_TO_MERGE = 16;
    private static final int MOST_MERGING_THREADS = 256;
    /// They mostly wait for the disk, and exist only while they are needed.
    private static final int LOOKAHEAD_THREADS = 32;

    private static final int LOOKAHEAD_QUEUE = 1 << 14;

    /// Fewer are added to a filter within a second, so they need no [SavedFilter].
    private static final long IDS_WORTH_SAVING = 1 << 24;

    static {
        loadLibrary();
    }

    private final LRUCache cache = new LRUCache(CACHE_BYTES, 4, false, 0.8);
    private final WriteBufferManager writeBuffers = new WriteBufferManager(ALL_WRITE_BUFFERS_BYTES, cache);
    private final ExecutorService storing = SpareThreads.named("id-store");

    /// A lookup that it drops is made by the thread that needs it.
    private final ThreadPoolExecutor lookingAhead = new ThreadPoolExecutor(
            LOOKAHEAD_THREADS,
            LOOKAHEAD_THREADS,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(LOOKAHEAD_QUEUE),
            Thread.ofPlatform().name("id-lookup-", 1).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private final ConcurrentMap<SharedEarlyFile.Place, SharedEarlyFile> earlyFiles = new ConcurrentHashMap<>();

    private final BloomFilter filter = new BloomFilter(10);

    /// Random keys make every file overlap every other, so merging runs of like size rewrites far less than levels
    /// do.
    private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal()
            .setSizeRatio(20)
            .setMinMergeWidth(6)
            // Nothing is ever overwritten or deleted, so there is no space to win back.
            .setMaxSizeAmplificationPercent(Integer.MAX_VALUE);

    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(RocksTables.within(cache, filter))
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(compaction)
            .setLevel0FileNumCompactionTrigger(FILES_TO_MERGE)
            .setLevel0SlowdownWritesTrigger(60)
            .setLevel0StopWritesTrigger(90)
            .setWriteBufferManager(writeBuffers)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setArenaBlockSize(32 << 10)
            .setMaxWriteBufferNumber(6)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(4)
            // Without this, one large sync at the end of a file would stall others on the same disk.
            .setBytesPerSync(1 << 20)
            // RocksDB's list of files grows with every flush, and each backup copies it whole.
            .setMaxManifestFileSize(1 << 20)
            // It would set 4 MB aside for that list, and 35 MB for the write-ahead log.
            .setAllowFAllocate(false)
            // It would start 16 threads for each index that it opens.
            .setMaxFileOpeningThreads(2)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);

    private final Budget recentIds = new Budget(Runtime.getRuntime().maxMemory() / 8);
    private final FilterMemory filterMemory;
    private final long idsWorthSaving;

    public RocksResources() {
        this(FilterMemory.ofThisProcess(), IDS_WORTH_SAVING);
    }

    RocksResources(FilterMemory filterMemory, long idsWorthSaving) {
        this.filterMemory = filterMemory;
        this.idsWorthSaving = idsWorthSaving;
        lookingAhead.allowCoreThreadTimeOut(true);
        int cores = Runtime.getRuntime().availableProcessors();
        Env.getDefault().incBackgroundThreadsIfNeeded(Math.clamp(cores / 2, 3, 8), Priority.LOW);
        Env.getDefault().incBackgroundThreadsIfNeeded(FLUSHING_THREADS, Priority.HIGH);
    }

    /// A merge that hangs keeps its thread, and one bank's can take them all. The other indexes would then cease to
    /// take writes. So one whose merge is long overdue gets another thread.
    static void seeToMerges(RocksDB index) throws RocksDBException {
        if (Integer.parseInt(index.getProperty("rocksdb.num-files-at-level0")) < 2 * FILES_TO_MERGE
                || index.getLongProperty("rocksdb.num-running-compactions") > 0) return;
        int threads = Env.getDefault().getBackgroundThreads(Priority.LOW);
        Env.getDefault().incBackgroundThreadsIfNeeded(Math.min(threads + 1, MOST_MERGING_THREADS), Priority.LOW);
    }

    /// For any other use of RocksDB that may come first.
    public static void requireLibrary() {
        RocksDB.loadLibrary();
    }

    FilterMemory filterMemory() {
        return filterMemory;
    }

    /// The heap for all indexes' [RecentIds]. An index that finds little makes shorter runs.
    Budget recentIds() {
        return recentIds;
    }

    long idsWorthSaving() {
        return idsWorthSaving;
    }

    Options options() {
        return options;
    }

    ConcurrentMap<SharedEarlyFile.Place, SharedEarlyFile> earlyFiles() {
        return earlyFiles;
    }

    /// The threads that write to RocksDB, one at most for each index.
    Executor storing() {
        return storing;
    }

    Executor lookingAhead() {
        return lookingAhead;
    }

    /// Only after every index has been closed.
    @Override
    public void close() {
        lookingAhead.close();
        storing.close();
        options.close();
        compaction.close();
        filter.close();
        writeBuffers.close();
        cache.close();
    }

    /// RocksDB unpacks 17 MB and deletes them at a clean exit, so each killed process would leave a copy behind.
    private static void loadLibrary() {
        try {
            Path folder = Files.createTempDirectory("meridian-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
            Folders.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unpack RocksDB", e);
        }
    }
}
