# One long block put off a starved member's next state transfer

**Found by** the seed search: seed 7600127 of `faults` on 30ada064.

**How it showed.** After an overload the banks were served, but a member with 0.31 cores was not level in 20 s. It had fetched a state by 8.5 s, loaded it at 15.8 s,
and then replayed blocks more slowly than the ledger made them.

**Cause,** from timing each task of that member. There are two parts.

1. It began to replay one large block at 6.5 s, which took 9.3 s, and the fetched state waited behind it. A block cannot be interrupted. The simulator makes that worse
   than it is: a task keeps the share of the cores that it began with, here a fifth, though the other threads were mostly idle after 8.5 s.
2. After a transfer, replay gets as long as the transfer took before another is considered. `TransferPrice` counted the wait as part of it. So a transfer of 2 s barred the
   next for 9 s.

The seed passes on b6848aff, but `TransferPrice` is the same there. Neither the spacing of snapshots nor the quiet start has a part in the trace.

**Fix.** Time in which the old state is still replaying is no cost of the transfer. With only that change on 30ada064, the member fetches a second state at 19.6 s and has it
at 21.1 s, and the seed passes. The simulator's costs were left as they are.

**Test.** `StateTransferTest.aStateThatWaitedForALongBlockDoesNotPutOffTheNextTransfer`, which failed before, and `TransferPriceTest`. It was not shown on real processes.

**Cost.** Such a node may fetch one more state.
