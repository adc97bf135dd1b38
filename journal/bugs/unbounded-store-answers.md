# An object store's answer could end a node or a gateway

**Found by** model-run tests of storage and of the gateways: an entry with no key, an error of 3 GB, and 48 manifests of 25 MiB.

**Cause.** Only an object's own bytes were bounded. The library read errors and listings whole, only some of its exceptions were
caught, and a gateway held all of a bank's manifests at once.

**Fix.** A page of a listing may have 1 MiB and any other answer 64 KiB. Every exception of a call is a failure of the store. A manifest may have 12 MiB,
and they are read one at a time, by one bank of a process at a time. Endless headers were suspected too, but the HTTP client bounds them, which a test now pins.

**Test.** `BucketAnswersTest`, `AutomaticBackupsTest`.

**Cost.** A bank's backup can have at most 131,072 pieces, which is up to 4 TiB. The banks of a process take turns to list.
