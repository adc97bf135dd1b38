package meridian.client.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import meridian.client.store.RocksResources;
import meridian.client.store.RocksTables;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/// RocksDB's settings and cache, which all the stores of a process share for as long as it runs.
final class TableOptions {
    static {
        RocksResources.requireLibrary();
    }

    /// For all tables of one bank.
    private static final long WRITE_BUFFER_BYTES = 32 << 20;

    private static final Cache CACHE = new LRUCache(96 << 20, 4, false, 0.8);
    private static final BloomFilter FILTER = new BloomFilter(10);
    private static final CompressionOptions QUICKEST = new CompressionOptions().setLevel(1);

    /// Random keys make every file overlap every other, so merging runs of like size rewrites, and backs up, far less
    /// than levels do.
    private static final CompactionOptionsUniversal RUNS = new CompactionOptionsUniversal()
            .setSizeRatio(20)
            .setMinMergeWidth(4)
            .setMaxSizeAmplificationPercent(Integer.MAX_VALUE);

    static final DBOptions DATABASE = new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // The views have no log, so a crash must lose only their last writes, whole.
            .setAtomicFlush(true)
            .setDbWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMaxTotalWalSize(2 * WRITE_BUFFER_BYTES)
            // No logged row depends on another.
            .setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(4)
            // Without this, one large sync at the end of a file would stall others on the same disk.
            .setBytesPerSync(1 << 20)
            // Each backup copies the list of files whole.
            .setMaxManifestFileSize(1 << 20)
            .setAllowFAllocate(false)
            .setMaxFileOpeningThreads(1)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);

    /// For a look at a copy, which opens few of its files.
    static final DBOptions GLANCE = new DBOptions()
            .setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords)
            .setMaxOpenFiles(20)
            .setMaxFileOpeningThreads(1)
            .setSkipStatsUpdateOnDbOpen(true);

    static final WriteOptions LOGGED = new WriteOptions();
    static final WriteOptions UNLOGGED = new WriteOptions().setDisableWAL(true);

    private static final ColumnFamilyOptions REWRITTEN = common().setTableFormatConfig(filtered());

    /// Nearly every id that is looked up is new.
    private static final ColumnFamilyOptions BY_ID = growing()
            .setTableFormatConfig(filtered())
            .setMemtablePrefixBloomSizeRatio(0.005)
            .setMemtableWholeKeyFiltering(true);

    private static final ColumnFamilyOptions SELDOM_READ =
            growing().setTableFormatConfig(RocksTables.within(CACHE).setBlockSize(16 << 10));

    private static final ColumnFamilyOptions OF_A_DAY = growing()
            .setTableFormatConfig(RocksTables.within(CACHE))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setLevel0FileNumCompactionTrigger(16);

    /// Its rows are added at the ends of a few ranges. Most are a few messages, which compress well only together.
    private static final ColumnFamilyOptions APPENDED = common()
            // A flush of two ranges overlaps all that the first level has of the later one, and has it rewritten.
            .setMaxBytesForLevelBase(8 << 20)
            .setTableFormatConfig(RocksTables.within(CACHE).setBlockSize(64 << 10))
            .setCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setCompressionOptions(QUICKEST);

    private TableOptions() {}

    static ColumnFamilyDescriptor familyOf(Table table) {
        return new ColumnFamilyDescriptor(table.name().getBytes(US_ASCII), of(table));
    }

    private static ColumnFamilyOptions of(Table table) {
        if (table.equals(Table.CREDITS) || table.paymentNamesDay().isPresent()) return BY_ID;
        if (table.equals(Table.MIRROR)) return APPENDED;
        if (table.equals(Table.NAMES) || table.equals(Table.PARTIES)) return SELDOM_READ;
        return table.day().isPresent() || table.paymentsDay().isPresent() ? OF_A_DAY : REWRITTEN;
    }

    /// A look-up asks the filter of each file. Most files are young and small, and theirs need not be sought in the
    /// cache.
    private static BlockBasedTableConfig filtered() {
        return RocksTables.within(CACHE, FILTER).setPinL0FilterAndIndexBlocksInCache(true);
    }

    private static ColumnFamilyOptions common() {
        return new ColumnFamilyOptions()
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(4)
                .setArenaBlockSize(32 << 10)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevel0SlowdownWritesTrigger(60)
                .setLevel0StopWritesTrigger(90);
    }

    private static ColumnFamilyOptions growing() {
        return common().setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(RUNS)
                .setLevel0FileNumCompactionTrigger(8)
                .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setCompressionOptions(QUICKEST)
                // RocksDB would rewrite every file each month.
                .setTtl(0)
                .setPeriodicCompactionSeconds(0);
    }
}
