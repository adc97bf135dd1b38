# One flipped bit kept an index from ever opening

`RocksStoreTest` flips a bit at fixed shares of each file. Once that hit the type of a record in the manifest, and turned 1 into 5,
which marks a recycled log. RocksDB's reader rejects such a record without consuming it, and so reads it for ever. A gateway would
have hung at its start, where it should rebuild the index.

Native code cannot be interrupted, so a time limit is no cure. `RocksLogs` reads the records' headers before every opening, and
reports those types as damage. The first suspect was the new log of quiet banks' ids. That has the same format, and is checked too.
