# A later twin of 1.0.0 was paid again with one more space

**Found by** a model-run test of pacs.008, on real processes.

**How it showed.** 1.0.0 paid twins at two banks under the `MsgId` `twobanks 1`. A copy as `twobanks  1` paid the second again.

**Cause.** The tidy first id was unused at that bank, so the copy won it, and old twins were searched for only in the copy's spacing.

**Fix.** The search covers the tidy spacing too, and the copy is `RJCT AM05`.

**Test.** `MovedTwinsTest.whatWasPaidWithTidyIdentifiersIsFoundInAnotherSpacing`.

**Cost.** A search for identifiers with surplus spaces does twice the work.
