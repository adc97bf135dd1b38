package meridian.client.store;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;

/// The layout of tables for an index that grows for ever. By default RocksDB holds every table's filter and index in
/// memory, outside any cache, so the process would grow with its history.
public final class RocksTables {
    private RocksTables() {}

    /// Filters and indexes are read in parts, which count against `cache`.
    public static BlockBasedTableConfig within(Cache cache) {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setCacheIndexAndFilterBlocks(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch);
    }

    public static BlockBasedTableConfig within(Cache cache, Filter filter) {
        return within(cache).setFilterPolicy(filter).setPartitionFilters(true).setPinTopLevelIndexAndFilter(true);
    }
}
