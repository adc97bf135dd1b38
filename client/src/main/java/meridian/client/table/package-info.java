/// A bank's store beside its index of ids: sorted tables behind a small port, and their files in RocksDB.
package meridian.client.table;
