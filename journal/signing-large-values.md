# Signing values of any size

`restart report` failed for good once over 1 MiB was final and uncertified, because the native library signs at most that
much. Voters allow 32 MiB. The simulator never saw it, since its signatures have no limit.

| Option | For | Against |
|---|---|---|
| A second report format that signs the blocks' hashes | Small messages | Cures one type, and needs two ways to verify a report |
| The JDK's Ed25519 for long messages | No new format | Two libraries would have to agree on every edge case |
| **Sign the hash of any message over 1 MiB** | One place cures every type. No such signature could exist before, so all old ones hold | One more rule in the format |

Three limits stood behind the first. The JSON parser bounds the length of a string, and a report is one string. A report
could hold 65,536 blocks, though empty ones do not count against the voters' limit. And a plan held every member's copy
of the backlog: 470 MB of hexadecimal with seven seats, and more than a file may have with 31. It now holds each block once.
Two more were found beside them: `verify` and the roster file that a restart writes each had a limit below the 65,536
handovers that they may carry.

A random seed showed another way for the ceremony to fail. The default members were chosen from the last certified
roster, and an act in the backlog could bar or rest one of them. They are now chosen after the backlog has been played.

The same library call hid another fault. Any exception in a check read as an invalid signature, so a report that was too
long, or a library that could not load from a `noexec` folder, looked like a forgery. On a node that would have made
execution differ from the others'. A failed check now throws, and a test shows that no bytes of a signature can cause one.
