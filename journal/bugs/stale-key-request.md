# A member that returned with its whole disk lost its key to a stale act

**Found by.** A model-run test of ordering on real processes.

**How it showed.** A member of a bare quorum started once without its volume, and asked for a new key. When it came back with the volume, its own vote ordered that request. It destroyed its good key, and the ledger stopped.

**Cause.** The request had no date, and stayed in the pools after its sender had gone. A liar that had received it could also have used it at any later time.

**Fix.** The request is a new act that names the node's last executed block, and execution refuses it after 4 s, as it does an attestation. The undated act still executes, since old blocks hold it. Members also drop a sender's pooled acts when it disconnects, which covers a quick restart and ledger time that stands still. It costs a wiped node some time: it must be within 4 s of the ledger before its key is ordered. It could not vote sooner anyway.

A model-run test of that fix showed the same for a request that was only proposed when the quorum went. The next view must keep that block, and the request is judged by the block's time. A leader goes on proposing until it misses its quorum, and a liar can date a block back, so this needed no quorum at any time in the empty node's life.

So a member's key now takes two acts. The first is a notice, which changes no key. The process asks in earnest only after it has executed its own notice. A fenced member does not vote, so the others were then a quorum without it. The notice names the process by a random number, or one that took effect after the volume's return would serve a second start from the same empty folder. It costs a fenced member one more block and up to 300 ms.

Having a member refuse to vote for a block that replaces its key was considered and dropped. Such a block can be inherited, and a local condition on an inherited block stops the ledger for good.

**What is left.** The same stop follows if the others were a quorum, went on to grant the key, and then lost f of their number before the volume returned. More steps only move that moment. Take members A, B, C and M.

1. A wiped M must get a key from A, B and C alone, and then vote with it.
2. In one run they grant it. A, C and the new key then certify a block, while nothing more reaches B. C goes down, and M returns with its old volume.
3. In another, C goes down just before its own part in the grant, and the new key never votes.
4. If A lies, B and the old volume see the same in both runs. If the three go on in the second, they fork the first.

That is no proof within the fault model, as an independent check found: the first run has a liar and an unnoticed old disk, which count as two faults. With f faults in all,
the old key could take the seat back until the new one has been seen to vote. That was not built, since it would let one liar and one old disk fork the ledger where today they only delay it.

So by choice, once B has done its part, the old volume is an old disk, and with C that makes f+1 faults. Nothing is lost: the ledger resumes when C returns, or when M starts from the folder that holds the new key. The argument forces this only from B's last message of the grant. Here it begins two trips earlier, when the second act is proposed, since a view keeps the blocks that may have an early certificate.

A later attempt looked for a way to close those two trips, in which the new key cannot have voted. The block must execute alike everywhere, so the returning volume would have to come by the new key, or keep its own in force.

| Design | Why it was dropped |
|---|---|
| A third act, or a delay in which the old key can object | The deciding block can again be the one that was only proposed |
| Derive the new key from the identity key and a number in the act | A backup of the identity key would bring back every destroyed voting key, and replacing a stolen identity key would no longer shut the thief out |
| Publish the new key, encrypted to the old one | Any old disk would open all later keys of that node, which is what the fence exists to prevent |
| Let either key sign for the seat in the next epoch | Every verifier's committee changes, and two copies of a node could sign rival blocks with no proof against either key |

None helps once the new key may have voted, which is nearly all of the time between the two starts. The member has then lost the record of the key in force, and only 2f others can vote.

**Test.** `StaleKeyRequestTest`. The case of a proposed request failed before the notice. The last case shows what is left, and is expected to fail.
