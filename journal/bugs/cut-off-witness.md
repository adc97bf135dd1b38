# A cheat went free if its only witness was cut off for a minute

**Found by** an independent test of the core, on real processes.

**How it showed.** One member got the second version of a cheat's votes, and then reached nobody for 70 s. It caught up afterwards, but no node ever held a proof.

**Cause.** Strays were dropped after 60 s, whether or not anyone had acknowledged them, and the minutes hold only the last seconds. The mirror case failed too: the member that was away held the
true vote, and the others had dropped the false one by its return.

**Fix.** `Strays` keeps each one as owed until f+1 members have acknowledged it. A stray that has been owed for a second is written to the minutes again every second. An old stray also stays for a member that
has not had it, while there is room. The six reviews of an earlier life's minutes count only while results arrive.

A file of its own for owed strays was rejected on paper. Nodes and gateways would each have needed one, with a new format, and the minutes already reach the next life of both.

**Cost.** None in a calm run. A witness that is cut off writes up to 4,096 statements a second. A member that returns after a long time is sent up to 8,192 strays by each peer.

**What is left.** Only 256 strays of one signer are owed at once, since a new life or a listener checks little more than that in one go. A cheat that floods its witness can still [hide a pair](flood-hides-a-pair.md).

**Test.** `CutOffWitnessTest`, for either half of the offence, with and without restarts, and for a gateway. All its cases for a member failed before.
