# A gateway guessed that it was in a sandbox, and took a tmpfs for a disk

**How it showed.** The members had moved to another disk and left their folders behind. A pacs.009 was then `ACSC` with both copies on the gateway's disk, and was lost with it. By reading, a backup store on a tmpfs, an overlay or a subvolume did the same.

**Cause.** `OwnDisk` searched for members' folders by their names. `Disks` took any two device numbers for two disks.

**Cure.** `up` writes `sandbox.json`, and the search is gone. [The earlier objection](loopback-is-no-disk.md) to a setting was that it outlives a move. So the file lists the nodes' settings, and counts only while those put a quorum's blocks on the gateway's disk. That check can only switch it off. `Disks` also compares the type and the source of each mount.

The first cure still counted members that had moved and left both their settings and their data behind, as a copy of the whole folder does. On real processes that gave `ACSC` with one disk. A member now counts only if its last block on this disk is at most three seconds older than the gateway's last message. Both times are the file system's.

**Not chosen.** A field in the gateway's settings would stop 5.0.0 from starting on them, and a program that embeds a gateway has no such file.

**Left.** Two partitions of one device still count as two disks.

**Test.** `OwnDiskTest`, `LoneDiskApiTest` and `DisksTest`. Only the tmpfs is a real mount there.
