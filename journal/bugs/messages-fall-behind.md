# Messages fell behind for good

**Found by** `bench --via messages`, at 4,000 a second on one loaded machine.

**How it showed.** Waits grew until the run ended, and more payments were sent again than were certified.

| Cause | Fix |
|---|---|
| A payer refused offers only if the payee's gateway was slow to acknowledge frames. A payee that took them in and answered too late was offered ever more, until nearly all ran out | Once over 64 have run out within 4 s, `PayeePace` lets in only what that payee's recent pace would answer in three quarters of an offer's life |
| `bench` took `too_many_offers` for a failed gateway, and scouted after 100 ms, which is a message's usual wait. Both made it offer all that was open again at the other gateway | It is a refusal, and a message may be silent for 2.5 s |

Its test also found refusals with no cause. The repeat of an unanswered offer counted as a frame that had waited since the offer was made, so a payee that thought for 1.5 s seemed behind.

**Measured.** Before the first fix, a driver that never resends offered one process about 11,000 a second for 30 s, on a machine with a load of 170. It got 23,964 paid, 15,604 rejected as late, and 310,000 refused, half of them within 0.15 s. A single payment was paid 2.1 s after the flood. So the gateway itself did recover. No run on quiet cores was made.

The offers that showed the overload still ran out, so [a window](offers-ran-out-before-any-was-refused.md) has replaced that rule.

**Test.** `SwampedPayeeTest`.
