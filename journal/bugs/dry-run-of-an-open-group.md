# `submit --dry-run` crashed on a file whose last row is linked

**Found by** a model-run test of [the fix to dry runs](dry-run-repeats.md).

**How it showed.** The command ended with `Index 3 out of bounds`. No money moved.

**Cause.** The search for a linked group's end ran past the end of the file.

**Fix.** It stops there, and the rows are `invalid` as in a real run.

**Test.** `HeldIdsTest.aDryRunSeesThatARejectionTakesItsIdAndALinkedGroupAllOrNone`.
