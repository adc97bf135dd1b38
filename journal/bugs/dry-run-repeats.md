# A dry run called a repeated row valid

**Found by** a model-run test of the gateways.

**How it showed.** `submit --dry-run` said `valid` twice for a row that the real run called a `conflict` the second time.

**Cause.** A copy was known only by its certified position, which a dry run lacks.

**Fix.** A dry run looks for ids that repeat at one bank. A later test found that it must also count the id of a rejected pacs.008, and judge a linked group whole.

**Test.** `HeldIdsTest.aRowThatAFileHasTwiceIsAppliedOnce` and `aDryRunSeesThatARejectionTakesItsIdAndALinkedGroupAllOrNone`.

**Cost.** Eight bytes a row in a dry run. It cannot know that the first row will be declined, when the real run shows that decline for an exact copy too.
