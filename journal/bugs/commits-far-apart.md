# Gateways forgot a block's first COMMITs before the last one came

**Found by** the seed search: seed 42001117 of `faults` on b918b265.

**How it showed.** 6 s after an overload had ended, half of thirty gateways still lacked the results of a block that had been certified 2 s before. Nothing was lost.

**Cause.** After two failed views, one block took the whole backlog of 124 batches. The three members that certified it finished it 1.1 s apart.
A gateway kept a height's statements for only a second, and none is pushed twice. So the gateways had to ask the busy members for results that they had already been sent.

**Fix.** `Assembler` keeps a height for up to 5 s while it is above every certificate that the gateway knows. Each member's share of that memory is bounded as before.
The fix shifts the seed's run, so it was also switched on only at the overload's end. The same views then failed, and the banks were served in time.

**Test.** `SpreadCommitsTest`, which fails without the fix.

**Cost.** Statements of a height that gets no certificate are held 4 s longer.

**Left.** Ordering is unchanged, and certified nothing for 3.9 s in that run. Two things in it cost time, and have no scenario of their own:

- Two views ended as `STALLED` when a view change of 10 s before was forgotten, which halved the timeout in the middle of a wait.
- A turn's account is cleared when blocks are executed, not when they are final. Members that were still executing the large block charged honest leaders for earlier turns, and ended a view as `OUT_OF_TURN`.
