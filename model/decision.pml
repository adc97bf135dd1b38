/*
 * Voting rule 7: one member's COMMITs through crashes and an old disk.
 *
 * A COMMIT is never synced itself. The member syncs a decision, its highest final block, while it
 * executes, and signs whatever the decision on disk covers. So that nothing rests on the ordering
 * model, any block of any tree may be shown to it as final, as more than f liars could do.
 *
 * Checked: (1) all its COMMITs lie on one chain, and none is past the end of the epoch; (2) every
 * block beneath a COMMIT is on its disk; (3) an intact disk is never fenced. As in restart.pml, a
 * COMMIT that an old disk has lost and that reached only liars is excused.
 */
#ifndef BLOCKS
#define BLOCKS 5
#endif

#define DECISION_BEFORE_COMMIT 1
#define BLOCKS_WITH_DECISION 2
#define DECISION_ONLY_RISES 3
#define DECIDED_CHAIN_FIRST 4
#define NOTHING_PAST_END 5
#define COMMIT_REVEALS_OLD_DISK 6
#define DECISION_IS_THE_MARK 7
#include "rules.h"

/* Block 0 is the last one before the epoch. A block's chain is the set of it and its ancestors. */
byte parent[BLOCKS + 1], height[BLOCKS + 1], chain[BLOCKS + 1];
byte ending; /* the block that ends the epoch, or 0 */

typedef Record { byte decided; byte blocks; byte lastCommit }
Record memory, disk, backup;
#define copy(from, to) to.decided = from.decided; to.blocks = from.blocks; to.lastCommit = from.lastCommit

/* In memory only: the tips of what execution has been given, and of what has been signed since. */
byte executed, signedTip;

byte committed, committedAtBackup, heldByHonest;
bool fenced, backupTaken, rolledBack;

byte block;
hidden byte i;

#define BUILDS_ON(later, earlier) HAS(chain[later], earlier)
#define PAST_END(b) (ending != 0 && b != ending && BUILDS_ON(b, ending))

#define MAY_EXECUTE (parent[block] == executed && NEEDS(NOTHING_PAST_END, !PAST_END(block)) \
  && NEEDS(DECIDED_CHAIN_FIRST, height[block] > height[memory.decided] || BUILDS_ON(memory.decided, block)))

inline execute() {
  executed = block;
  ADD(memory.blocks, block);
  WHEN(NEEDS(DECISION_ONLY_RISES, height[block] > height[memory.decided]), memory.decided = block)
}

inline sync() {
  disk.decided = memory.decided;
  disk.lastCommit = memory.lastCommit;
  WHEN(KEPT(BLOCKS_WITH_DECISION), disk.blocks = memory.blocks)
}

/* Like the code, it compares only heights. That the blocks agree is what must be shown. */
#define MAY_COMMIT (parent[block] == signedTip && BUILDS_ON(executed, block) \
  && NEEDS(DECISION_BEFORE_COMMIT, height[block] <= height[disk.decided]))

inline commit() {
  for (i : 1 .. BLOCKS) {
    assert(!HAS(committed, i) || BUILDS_ON(block, i) || BUILDS_ON(i, block))
  }
  assert(!PAST_END(block));
  /* Without the sync there is no block either, which must not hide what else goes wrong. */
  assert(!KEPT(DECISION_BEFORE_COMMIT) || HAS(disk.blocks, block));
  ADD(committed, block);
  signedTip = block;
  WHEN(height[block] > height[memory.lastCommit], memory.lastCommit = block)
}

#define MARK height[(KEPT(DECISION_IS_THE_MARK) -> disk.decided : disk.lastCommit)]

inline restart(shown) {
  copy(disk, memory);
  executed = 0;
  signedTip = 0;
  for (i : 1 .. BLOCKS) {
    WHEN(KEPT(COMMIT_REVEALS_OLD_DISK) && HAS(shown, i) && height[i] > MARK, fenced = true)
  }
  assert(rolledBack || !fenced)
}

init {
  atomic {
    chain[0] = BIT(0);
    for (block : 1 .. BLOCKS) {
      /* Parents in rising order still give every shape of tree. */
      parent[block] = parent[block - 1];
      do
      :: parent[block] < block - 1 -> parent[block]++
      :: break
      od;
      height[block] = height[parent[block]] + 1;
      chain[block] = chain[parent[block]] | BIT(block)
    }
    select (ending : 0 .. BLOCKS);
    block = 0
  }
end:
  do
  :: atomic {
       !fenced;
       select (block : 1 .. BLOCKS);
       if
       :: d_step { MAY_EXECUTE -> execute() }
       :: d_step { MAY_COMMIT -> commit() }
       :: d_step { MAY_COMMIT -> ADD(heldByHonest, block); commit() }
       :: else
       fi;
       block = 0
     }
  :: d_step { sync() }
  :: d_step { !backupTaken && !rolledBack -> copy(disk, backup); committedAtBackup = committed; backupTaken = true }
  :: d_step { restart(heldByHonest) }
  :: d_step { restart(committed) }
  :: d_step {
       !rolledBack;
       rolledBack = true;
       copy(backup, disk);
       committed = committedAtBackup | heldByHonest;
       restart(heldByHonest)
     }
  od
}
