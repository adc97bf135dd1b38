# A returning volume was offered a record that lacked its key's last votes

**Found by** a model-run review of [the stand-in](stale-key-request.md#the-volume-returns-after-the-grant), which was never released.

**How it showed.** In a test of the folders. A start without the volume signed nothing in its last life, and then ran as under 4.0.0, which keeps no second names. The volume was offered the key with the earlier record, which looked whole. Only the restart check then stood between the member and a second signature.

**Cause.** A segment that gets a successor is marked, so names that lack the successor show a gap. But an empty last segment is replaced and not marked.

**Fix.** The record is offered only if all its files still have their first names, or none has.

**What is left is an old disk.** If such a folder is then deleted, nothing on the machine shows that it ran on. The restart check covers that, as for any old copy.

**Also checked.** Power loss at each step of the move leaves the key in one folder at most, and with its whole record (`MovedRecordTest`). It can lose the key, and the member then asks for a new one. Storing the key before destroying the source would avoid that, but leave it in both.

**Test.** `StandInTest.norOnceItHasRunUnderAReleaseThatKnowsOfNone`, which failed before.
