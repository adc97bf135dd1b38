# A wiped gateway that was started again counts as heard, and a certificate is voided unasked

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Of four banks, one was down while another paid 900,000.00 with a COMMIT certificate at height 120. The payer lost its node's and its gateway's data, a third bank lost its node's, and a liar put back an older copy of its own. The payer started its gateway again, and all four reported. The ceremony went through with no flag and no note, the ledger went on after height 117, and the payment was gone.

**Cause.** `Withdrawal.salvaged` counts a gateway as heard if it has stored any certificate. An empty gateway stores the survivors' newest within seconds, even with no quorum. `Doubt` then sees f + 1 whole members and no bank unheard, and does not ask for `--void-lost-blocks`.

**Fix.** No disk counts as heard any more, since an old copy would pass any test. Each bank states the highest height in its own books with `report --highest-seen`, and the ceremony asks for `--void-lost-blocks` unless a certificate that it keeps covers every bank's. See [Choosing a restart](../choosing-a-restart.md).

**Test.** `UnseenCertificatesTest`. `BallotsTest` and the drills restart after lost disks without `--void-lost-blocks`. It is passed only where the ceremony cannot tell: in `ConsortiumTest`, where a bank is absent, after a fork, and where the one gateway that held an answer is wiped.

**Cost.** Each bank looks up one height, and all must report and sign for a ceremony with no waiver.
