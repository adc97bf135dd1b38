# Containers and partitions made one disk count as two

**Found by** an independent test of the gateway's surroundings. The partitions were [known](guessed-sandbox.md).

**How it showed.** A return was `ACSC` with both copies on one disk, when one gateway had a boot id of its own, as under LXC or systemd-nspawn.

**Cause.** A disk's name was a hash of the boot id and the number of the device. Any two names counted as two disks, and so did a gateway with no name.

**Cure.** `BlockDevices` follows partitions and stacked volumes in sysfs down to whole disks, and two devices are apart only if that shows it. A gateway whose boot id is not procfs's own, or that has none, takes a name that may be any disk's.

**Not chosen.** Nothing else names a machine, is the same in all its containers, and can be read without privileges. Comparing only the devices' numbers would take most machines' first disks for one.

**Cost.** Such a gateway needs a backup store as its second disk, even if its twin is on another machine.

**Left.** Two virtual machines or loop devices on one disk still count as two, and so does a ZFS pool beside another partition of its disk. A gateway of an earlier release does not know the new name.

**Test.** `OwnDiskTest`, and `DisksTest` on a made-up sysfs. No real partitions were tried.
