# A member that returned with its whole disk lost its key to a stale act

**Found by.** A model-run test of ordering on real processes.

**How it showed.** A member of a bare quorum started once without its volume, and asked for a new key. When it came back with the volume, its own vote ordered that request. It destroyed its good key, and the ledger stopped.

**Cause.** The request had no date, and stayed in the pools after its sender had gone. A liar that had received it could also have used it at any later time.

**Fix.** The request is a new act that names the node's last executed block, and execution refuses it after 4 s, as it does an attestation. The undated act still executes, since old blocks hold it. Members also drop a sender's pooled acts when it disconnects, which covers a quick restart and ledger time that stands still. It costs a wiped node some time: it must be within 4 s of the ledger before its key is ordered. It could not vote sooner anyway.

A model-run test of that fix showed the same for a request that was only proposed when the quorum went. The next view must keep that block, and the request is judged by the block's time. A leader goes on proposing until it misses its quorum, and a liar can date a block back, so this needed no quorum at any time in the empty node's life.

So a member's key now takes two acts. The first is a notice, which changes no key. The process asks in earnest only after it has executed its own notice. A fenced member does not vote, so the others were then a quorum without it. The notice names the process by a random number, or one that took effect after the volume's return would serve a second start from the same empty folder. It costs a fenced member one more block and up to 300 ms.

Having a member refuse to vote for a block that replaces its key was considered and dropped. Such a block can be inherited, and a local condition on an inherited block stops the ledger for good.

## The volume returns after the grant

The same stop followed if the others granted the key, or only proposed to, and then lost f of their number before the volume returned. The key in force
and its record lay in the folder that the volume now hid. Earlier attempts looked for a cure in the protocol, and found none:

| Design | Why it was dropped |
|---|---|
| A third act, or a delay in which the old key can object | The deciding block can again be the one that was only proposed |
| Derive the new key from the identity key, or publish it encrypted to the old one | Old backups would open later keys. And a key without its record helps only until it has voted |
| Let either key sign for the seat in the next epoch | Every verifier's committee changes, and two copies of a node could sign rival blocks with no proof against either key |

**Fix.** The record was never lost, only out of reach. A start that finds no key gives each file of its record a second name beside the identity key (`StandIn`,
`LinkedDisk`). A node whose key the ledger has retired moves that record in, if its key is the one in force. No voting rule, message or act changes: the
node is then one that has its record and lacks some blocks.

| Not chosen | Why |
|---|---|
| Keeping the record beside the identity key, behind a symbolic link | A moved data folder would lose its key, and two copies would share one record |
| Writing it twice | Two syncs for every vote, for as long as that key lives |
| Refusing to start on an empty folder | A wiped node would wait for a person |

A record that is behind its key's votes must never be offered. So the second names are dropped when a copy of the folder runs, and lead to no key once
the folder has run without them. They are locked while it runs, and a key is emptied before it is deleted. If the folder runs under 4.0.0 or on
another machine, they are an old disk, which only the return of a still older volume would use.

**What failed first.** Any key that was not in force gave way. That would have destroyed the key which a ceremony had just made.

**Cost.** Two syncs of a folder, not one, for each new segment of such a record. After a wipe, the old record takes its room until the next start.

**What no design cures.** If the other folder is gone too, as with a container's, the member has lost the record of its key. Take members A, B, C and M.

1. A wiped M must get a key from A, B and C alone, and then vote with it.
2. In one run, A, C and the new key certify a block, while nothing more reaches B. C goes down, and M returns with its old volume.
3. In another, C goes down before that block.
4. If A lies, B and M see the same in both runs. If the three go on in the second, they fork the first.

A protocol could count M as a liar in the first run, and so excuse that fork. But M is the same in the second, which then has f+1 faults and is owed no service.

**Tests.** `StaleKeyRequestTest` and `StandInTest`. Five cases of the first failed without the move. On real processes the bare quorum waited until the fourth member was started, and now serves.
