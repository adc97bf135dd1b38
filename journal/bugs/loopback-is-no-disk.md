# Two copies on one disk made a message final

**Found by** a model-run review of [an earlier fix](final-on-one-disk.md), and by reading for the same mistake elsewhere.

**How it showed.** A return or pacs.009 was `ACSC` while one disk had both copies of its message and the ledger lived elsewhere. That disk's loss would keep the payment and lose the message.

| Cause | Fix |
|---|---|
| Nodes on loopback were taken to share the gateway's disk. They may be behind a tunnel, or on other disks | `OwnDisk` looks for a quorum's folders of this ledger, and compares their file system with its own |
| Any other process was taken to have another disk | Its answer names its disk |
| Java's `FileStore` takes two mounts of one file system, such as a container's volumes, for two | The device's number is compared. No test shows this one, since it needs a mount |

**What failed.** Looking only beside the gateway's own data. `SdkMessagesTest` showed that a program which embeds one then misses its sandbox.

**Not chosen.** A setting that `up` writes would outlive a sandbox that is moved, and be missing from older ones. Nodes could name their disks, but only after the switch, so returns in an upgraded sandbox would wait until then.

**Cost.** A ledger on one disk whose folders a gateway cannot see, as in containers, gets `message_not_saved` until the receiver acknowledges. Two partitions of one device still count as two disks.

**Test.** `LoneDiskApiTest`, `OwnDiskTest` and `MessageLifeTest.anotherProcessOnTheSameDiskIsNoSecondOne`.
