# How long a process takes to start

A restart counts against the 10 seconds in which service must resume, and after a power loss everywhere service took 11
to 13. A class-loading log showed no single culprit: Jackson, the signature library and Netty with BoringSSL each took
about half a second. Loading the native libraries while the settings are read came first. The metrics and the HTTP
server start after the replica, which does not wait for them.

Unless a table says otherwise, the figures are from a shared 32-core virtual machine at a load average of 30 to 85, so
only differences within one table mean anything.

## Which cache

A member with 15 million accounts and 775,000 transfers to replay, on eight cores, in seconds from its launch:

| Variant | Answers HTTP | Has replayed |
|---|---|---|
| No cache | 4.5, 1.6, 1.7 | 5.8, 2.9, 3.2 |
| `-XX:AOTCache` with linked classes and method profiles | 1.0, 0.7, 1.2 | 2.4, 1.7, 2.7 |
| The same with the profiles ignored | 1.1, 1.0, 1.0 | 2.6, 2.4, 2.4 |
| `-XX:AOTCache` made beside the vector module, so unlinked | 1.1, 1.0, 1.0 | 2.5, 2.2, 2.2 |

We expected the profiles to speed up the replay. It took 1.1 to 1.5 s with them and without, and a training run that
was long enough to gather them cost 78 CPU-seconds.

JDK 25 refuses a cache with linked classes when an incubator module is added, and nodes add one for
[hashing](state-tree.md). The unlinked cache suits every JVM, but a class-loading log showed its lambdas being generated
afresh. The older class data archive holds them:

| CPU-seconds, at a load average of about 200 | No cache | Unlinked `AOTCache` | `SharedArchiveFile` (chosen) |
|---|---|---|---|
| `status`, three runs | 1.5 to 1.8 | 1.6 to 2.0 | 1.2 |
| Classes that it loaded from elsewhere | 2,200 | 510 | 200 |
| A member's main thread until it listens, two runs | 1.6 | 1.0 to 1.3 | 0.8 |

Two libraries come in signed jars. The JVM checks those signatures at every start, against no trust anchor, and leaves
their classes out of an archive, so the build removes them.

The archive could have been made by the build, but then every rebuild would pay for it, and it is tied to one JDK, which
the package does not carry. So a folder's first start makes it, and a restart never waits for it. With a megabyte of the
file overwritten, or the file cut short, a member started without it.

## Touching the heap

The first "no cache" run above is 3 s slower than the others. A virtual machine's host backs a page only when it is first
written. Touching 4 GB took 0.4 CPU-seconds where the pages had been used before, and 8.5 where they had not.
[Not touching them](latency.md) stalls payments later.

The first attempt asked the kernel to populate the heap from a background thread as `main` began. On unbacked pages the
member then took 6.2 s to listen, against 3.3 s with `-XX:+AlwaysPreTouch` and 1.3 s with neither. We take the cause to
be the lock on the address space, which each call holds and which start-up needs whenever it maps memory. Now the thread
begins once the process listens, or 15 s later on a [crowded host](crowded-restart.md), and pauses between calls.

Writing to each page from Java would avoid that lock, but would crash the process if the collector gave a region back.

## Together

Seven members and a gateway for 30 banks, with 15 million accounts and TLS, on a quiet 32-core virtual machine, in three
alternating runs. "After" also has a quicker loading of the state, and opens a gateway's banks eight at a time.

| Seconds | Before | After |
|---|---|---|
| All killed: from `start` until a payment is certified | 8.8 to 11.4 | 6.2 to 6.5 |
| `start` of one member | 3.9 to 4.6 | 2.6 |
| `start` of the gateway | 4.8 to 5.4 | 3.4 to 3.8 |
| `status`, over 55 connections | 1.7 to 2.7 | 1.3 to 1.6 |
| `pay` | 1.5 to 1.8 | 1.0 to 1.2 |

What remains of a command is mostly picocli, Jackson and the JDK's TLS, each run once in an interpreter.
