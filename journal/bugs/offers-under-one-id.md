# Offers under one id held up another bank's messages

**Found by** a model-run test of what one bank can do to the others.

**How it showed.** One transaction, offered thousands of times with new salts, kept the payee's thread for messages busy, and other banks' offers ended in `AB05`.

**Cause.** Each arrival was hashed against all cases of its id, and each waiting case was looked up in the index after every page of the feed. Unread parcels were charged to their relay, so others' waited behind the flood.

**Fix.** A payer has at most four open offers under one id. One that waits for another is looked at again only when that leaves. Relays take turns, and within each the banks do (`Arrivals`).
One mailbox keyed by relay and bank would let a lying relay invent thousands of senders.

**Test.** `HostileLettersTest.offersUnderOneIdCostNoWorkWhileTheyWait`.
