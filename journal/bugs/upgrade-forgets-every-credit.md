# A gateway that came from the preview forgot every credit

**Found by** an independent test of the upgrade from the preview (3d290248). No release had the bug.

**How it showed.** After step 2 of the upgrade, a return of an earlier credit was `RJCT NOOR`, another bank's copy of such a payment was paid again, and unacknowledged credits were never told.

**Cause.** The horizon put a volume's number before the keys of credits and names, and behind the rows of rejections. It was written when the preview did not count as released, so it had no migration, and the store's position said that all was read.

**Cure.** Volume 0 is written with no number, which gives the preview's bytes. So there is nothing to migrate, its backups restore as they are, and a gateway can go back. A migration would have rewritten every row, and ruled out going back.
A trim erases volume 0 as the two ranges beside the later volumes. A name that is kept for good is lost if its hash begins with the number of a trimmed volume, which has a chance of 2^-32 for each.

**Left over.** A ceremony begins a volume, which the preview does not know of. So the manual says to go back with an empty folder after one. Nothing enforces that yet.

**Test.** `PreviewReleaseTest`, on an archive that the preview recorded.
