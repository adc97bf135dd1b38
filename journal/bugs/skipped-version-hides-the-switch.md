# `verify` cannot see the switch on a ledger that skipped a version

**How it shows.** A ledger goes from version 2 of the rules straight to 4. A payer then writes a seal of 144 bits by hand, and `verify` passes it with a caveat, where it should refuse it. No gateway
writes such a seal and no payee takes one. To gain from it the payer needs two messages with one seal, which is 2^72 work.

**Cause.** A receipt does not say which rules held. `ShortSeals` counts the handovers that change no member, and a skip makes one where it expects two.

**Why it is open.** The claim to refute: **no verifier can both refuse this file and open the proofs of earlier releases.** Take two ledgers with one genesis on version 2. One switches to 3 and the other to 4,
at the same height. On the first, a gateway of 4.0.0 pays with a short seal and proves it. On the second, a cheat makes the same batch and the same file. The files differ only in hashes that they do not open:
no field of a commit, a committee, a batch or a summary of results is new in version 4. So a verifier that has the genesis and the file gives both the same answer, and the first must pass.

| Idea | Why it is no cure |
|---|---|
| Put the proof of the switch in the file | The cheat makes the file, and leaves it out |
| Demand a proof that there was no switch, or an option | Every such proof that 4.0.0 wrote on a ledger which took each version in turn would stop opening |
| Use the later handovers, from `--epochs` | A ledger that skipped has the same as one that is still on version 3 |
| Refuse it if the handover is later than the release of 5.0.0 | A ledger may go to version 3 today |
| Refuse to skip a version | It does nothing for a ledger that has |

**What holds.** The caveat is true: it says that only 144 bits were compared. A proof with the payee's verdict is refused, and so is this one on every ledger that skipped nothing.

**Test.** `RefsTest.norOnALedgerThatHasSkippedAVersion` is expected to fail.

**From version 5** the summary of a block's results names the version of its rules, so every receipt shows it and no cheat can leave it out. `ShortSeals` then takes the receipt's last handover that changed no member for the latest that the
switch can have been. `RefsTest.butAReceiptOfVersionFiveShowsItsRules` goes from version 2 straight to 5. The bug remains for the blocks of version 4, and for at most the first minute of version 5 on a ledger that has skipped.

## A second attempt

The argument stands for a verifier that has only the genesis and the file. The one mark that version 4 leaves in a batch is in an opening's nonce, and a receipt of any later batch does not open that.

It does not stand for a verifier that brings the ledger's epochs. That file is the verifier's own, so the cheat cannot leave anything out of it. It could carry a proof of the switch's height, as the gateways fetch one, and
`ShortSeals` would then not have to count. That needs a new form of the file and no new rules. It was not built, because it leaves the case of the test as it is.
