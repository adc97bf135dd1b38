# A restart that keeps early certificates

## The problem

A restart's plan kept what some member had accepted as final. That covered every COMMIT certificate with one surviving signer. An early
certificate exists a trip or two before anyone knows that its block is final, so three lost disks at that moment would void a payment that
a bank had been told of. With the held lock left out of the reports, the first seed of the plot `ceremony` shows it.

## What was built

Rules 15 to 17 of [early-certificates](early-certificates.md), with findings 15 to 18 of [their review](early-certificates-review.md). `Branches` chooses as a
view change does, one epoch at a time, since only executing an epoch's end tells who may sign for the next.

| Question | Options | Chosen, and why |
|---|---|---|
| A decided tail with no proof | Ignore it, as the model does. Or keep it where it extends what is proved, and refuse the report by name where it does not | The second. Release 1.0.0 stored no proof, and ignoring would drop its certified blocks. A liar gains only what it had before: a refusal that names it |
| Locks of version 1 | Rank them, or not | Not. No early certificate rests on one, and a dead one would contradict a decided tail that nothing proves |
| Which lock | The highest of all, or the highest above every final block | The second. They are the same with f liars. After a fork only the second can follow the banks' choice of branch |
| Whose view the tips must be of | The highest notarization's, or that of the block that the plan has reached | The block's. Each bank replays from its own height, so a lock below that cannot be checked, and they would disagree |
| A presented certificate whose block is gone | Refuse for ever, void it and say so, or refuse until every bank agrees | The last. Before, only its own bank refused. If over a third of the banks held such a certificate, no restart was possible |
| Which blocks a report holds | Those under its lock and tip, all of its journal, or those and the last 32 MiB that it voted for | The last. A member may have only voted for a block whose certificate a gateway presents. The whole journal has no bound, since each failed view adds its blocks |

## What went wrong on the way

The first build ran before members stored their finalizations, and 2 of the plot's first 40 seeds refused to plan: a member had decided one
branch and still held a dead lock on another. That is finding 16, met with no liar, and it is now the mutant `report-the-finalization`.

Random faults hardly reach this code. One seed of the plot `faults` in ten has a ceremony, and by then the survivors have usually seen the
FINALIZEs. So the plot `ceremony` withholds votes on purpose, at 0.6 CPU-seconds a seed. Its oracle counts the statements that were sent, and reads no disk.

## What was seen

| Check | Result |
|---|---|
| The plot `ceremony`, seeds 0 to 299, with locked OUTCOMEs only | All passed |
| The same with voted ones too | 299 passed. 296 of them restarted over a block with only an early certificate, and their plans named 74 disputed blocks. Seed 284 is below |
| Eight mutants: the held lock, the finalization, the tip, the gateways' certificates, their rank, the need for proof, the order of locks, and the naming | Each was caught within 39 seeds |
| `early-restart --wipe-gateway`, seven banks on real processes | A locked certificate of height 29, when 28 was the last that anyone knew to be final. Three members and the gateway were wiped, and the transfer kept its height and index |
| `early-restart`, once members signed voted OUTCOMEs | The same for a voted certificate, which the gateway presented |
| Seven nodes of release 1.0.0, killed under load, and three wiped | This build's ceremony kept the three decided blocks above the highest certificate, and the next payment applied |
| Three members that withhold FINALIZE under load, and are then wiped | The plan followed the lock 59 blocks above the last final one, and `audit` found the ledger sound. That was 0.2 MB. The 32 MiB of `LargestBacklogTest` are decided blocks, and no test has as much under a lock |

Seed 284 was the checker's fault. A lost member had executed a block of view 3 for which no certificate had left anyone, and the plan rightly followed a survivor's
lock of view 2. The checker still held the lost member's result against the others. It now holds them to the restart's own blocks, and seeds 280 to 399 pass.

## After a fork

The `worst-day` drill with four founders failed three times, each for another reason, and none was in the rules above.

1. Its cheats could not fork, since both honest members were on the side that saw the same chain. It now picks cheats that leave f on each side.
2. It told the branches apart by `state_root`, as the manual said to. Two rival blocks with the same batches have the same root. A report now shows its block,
   and a refusal names every bank on the other branch.
3. One node had executed one branch and then stored the other's blocks, as a diverged node does. Its report looked right, and it could replay nothing. The refusal and the manual
   now say to abandon that data. It would be better if `report` noticed by itself.

With those changes its fork, halt and restart passed, in one run.

## What is not covered

- A gateway's file is synced only after a second. After a power loss its newest certificates are not presented, and rest on their signers.
- A ceremony after a fork is in `BranchesTest` and the `worst-day` drill, and in no seed.
- Where tips part, support could sometimes tell which branch cannot be certified. The plan does not try, and names both.
