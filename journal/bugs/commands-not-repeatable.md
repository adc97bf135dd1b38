# Interrupted rotations and moves could not be run again

**Found by.** Model-run tests of the operator's tools and of full disks.

**How it showed.** A second `rotate-key --keep-old` revoked the spare's key. A second `move` left the node on its old port. After a full disk, an empty `.next` file failed every rotation.

**Cause.** Nothing on disk told a half-done command from a new one.

**Fix.** With two keys in force, `--keep-old` finishes the last rotation, and it never revokes. `move` leaves a file `moving` from before its act until it is done. An empty `.next` counts as missing, and new key files are written under a draft's name.

**Test.** `RunAgainTest`.

**Cost.** None.
