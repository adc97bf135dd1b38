# Beside release 4.0.0, an open order of size kept a node from a new key

**Found by.** A model-run test of [the fix of resizes](resize-stops-the-ledger.md), on real processes of both releases. No release had it.

**How it showed.** While a growth waited, an upgraded member lost its signing record. It stayed fenced until the order was called off.

**Cause.** Before the switch, a node says how it is in an act that 4.0.0 cannot read. That release then drops the sender's acts for 50 ms, and the request for a key always followed in the same tick.

**Fix.** That word leaves after all else of its tick. The next tick is 100 ms later.

**Cost.** An operator's act can still fall into such a pause. The commands offer it again.

**Test.** `ResizeTest.anOpenOrderKeepsNoWipedMemberFromItsKeyBesideTheEarlierRelease`.
