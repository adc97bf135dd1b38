# No money could be issued while ledger time was over a week ahead

**Found by.** A model-run test of the fixes to ledger time.

**How it showed.** Every `funding approve-issue` was declined as `deadline_passed`, and `--until` could only shorten the expiry.

**Cause.** The command dated the approval by its own clock, and the ledger judges it by ledger time. Proposals had been cured of that, and approvals missed.

**Fix.** The week counts from ledger time, as the folder's nodes give it, if that is ahead of the clock.

**Test.** `ExpiryTest`. It tests a new method, so it was not seen to fail on the old code.
