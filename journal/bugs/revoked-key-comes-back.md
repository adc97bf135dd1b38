# A revoked key came back into force

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A bank signed `rotate-key --out` twice for one key. One file was enacted, and the key was later revoked. The other
file, enacted within its day, put the stolen key in force again.

**Cause.** The ledger remembered proposals, and no keys. The same held for a replaced treasury or node key, a removed node, and a
readmission that was approved twice.

**Fix.** From version 4 of the rules, `RetiredKeys` compares the roster before and after every proposal. Whatever key leaves is
remembered, and no act may bring it back. The switch takes in every key that a listed act names and the roster lacks.

**What the first fix missed,** by a model-run test of it. The switch took in only revocations, so a key that had been replaced before it came
back. And `rotate-key --out` went on signing for a `.next` key that had been revoked, which the ledger now refuses. It makes a new one if the
bank's nodes show that. Without a node it cannot know, and the ledger's refusal names the cure.

**Not chosen.** Signing the same act twice cures only that command. Remembering each key for the 30 days of a proposal has no bound
that fits a snapshot's manifest: participants alone may retire 32,000 keys a day. So the ledger keeps 16,384, for any length of time,
and the bank with the most loses its oldest. Each bank keeps at least 16 on a ledger of 1,000.

**Cost.** Up to 0.6 MB of state. A node that was removed joins again only with a new key. It needs the switch.

**Tests.** `StandingTest`, in which five tests of keys failed without the fix.
