# A member that returned with its whole disk lost its key to a stale act

**Found by.** A model-run test of ordering on real processes.

**How it showed.** A member of a bare quorum started once without its volume, and asked for a new key. When it came back with the volume, its own vote ordered that request. It destroyed its good key, and the ledger stopped.

**Cause.** The request had no date, and stayed in the pools after its sender had gone. A liar that had received it could also have used it at any later time.

**Fix.** The request is a new act that names the node's last executed block, and execution refuses it after 4 s, as it does an attestation. The undated act still executes, since old blocks hold it. Members also drop a sender's pooled acts when it disconnects, which covers a quick restart and ledger time that stands still. It costs a wiped node some time: it must be within 4 s of the ledger before its key is ordered. It could not vote sooner anyway.

Having a member refuse to vote for a block that replaces its key was considered and dropped. Such a block can be inherited, and a local condition on an inherited block stops the ledger for good. A request that a quorum orders while it is fresh still takes effect, and the empty folder then holds the key in force.

**Still open.** A model-run test of this fix showed the same for a request that was only proposed when the quorum went. The next view must keep that block, and the request is judged by the block's time. The window is one block. A cure takes two steps, in which the fresh key confirms in a later block.

**Test.** `StaleKeyRequestTest`. Its first four cases failed before, and the last is expected to fail.
