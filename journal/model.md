# Checking the voting rules before trusting them

## The problem

For latency, a view became a leader's whole term, with blocks streamed ahead of their notarization. That brought in
locks, three ways to justify a NOTARIZE, and a signing record of only five high-water marks. The short safety argument
of one-block-per-view Simplex no longer applied, and an error here either forks the ledger or convicts an honest bank.

## What was tried

| Approach | Result |
|---|---|
| Liars as processes that send messages | Not built. Letting liars have signed everything covers more and has no state: a quorum is just fewer honest signatures |
| Views in sequence, blocks made when first voted for | 1.4 million states for 3 blocks; 4 blocks did not finish in 60 s |
| The same, with members sorted and runs with dead blocks cut | 7.0 million states for 4 blocks in about 20 s; 232 million for 5 |

Three blocks would have fitted the time without the last step, but the interesting runs need a pipeline of two blocks
on each side of a fork. Both reductions are argued in the model's comments, not checked by spin.

Running views in sequence assumes that a member's view never goes back, which a restart can break. So `restart.pml`
drops that assumption for one member: its guard is asked to sign anything in any order.

## What it showed

No counter-example to the rules. All 31 removals of one rule are caught. Four things were not obvious beforehand:

- With more than f liars, finalizations can conflict without any ordering offence: the liars vote for blocks of
  different heights in one view, which an honest member does too. Only COMMITs convict then, and only because an honest
  member refuses a COMMIT that does not extend its last (`COMMIT_EXTENDS`).
- Without the offence "two histories", certificates at different heights on two branches convict nobody.
- A restart check that fences on a signature *equal* to a mark lets a liar fence everyone (`ONLY_ABOVE_MARK`).
- A wrong guess: that peers must keep a statement of each kind for the restart check. Keeping only the last one signed
  also held, since an old disk lacks a suffix of the history. What breaks is keeping the last to *arrive*, because a
  liar can replay an old one. That became the removal `PEERS_KEEP_HIGHEST`.

## The decision record

`restart.pml` treats a COMMIT like any other statement, with a mark that is synced before it leaves. The code does less, to save a
sync on every block: it syncs only a *decision*, while the block executes, and compares only heights when it signs. That
was argued and not modelled, so `decision.pml` now models it, with any block of any tree offered as final.

It holds, and each of its seven rules is needed. The least obvious is that the decision may only rise. After a restart a member
executes its decided chain again from below; if that lowered the decision, one more crash would leave it free to take another
branch, or fenced by its own COMMIT.

## Limits

A rollback whose lost statements reached only liars is excused in the model: no check can see it, and it counts
against f. In `restart.pml` the peers are one set of statements, so the count of 2f answers is not modelled. The
handover model takes each epoch's single chain from the ordering model, and has one swap. The decision model has no state transfer: a member that loads a
fetched state does not prove that this history holds its last COMMIT, which matters only beyond f liars.
