/*
 * The voting rules of one epoch, and what a fork proves.
 *
 * Liars have no state: each has signed every statement, so a quorum needs only QUORUM - LIARS
 * honest signatures. Every leader may lie, so a block with any parent appears whenever an honest
 * member is willing to vote for it, and it does not matter whose turn it is. A member may act on
 * any certificate that exists, or never act, which covers every delay, loss, partition and timeout.
 *
 * Steps inside a view interleave freely, but views run one after the other. That loses no
 * behaviour: a member's views never go back, and a step reads only certificates of its own or
 * earlier views, so any run can be sorted by view. restart.pml covers a member that restarts and
 * is asked to sign out of order.
 */
#ifndef F
#define F 1
#endif
#ifndef LIARS
#define LIARS F
#endif
#ifndef VIEWS
#define VIEWS 3
#endif
#ifndef BLOCKS
#define BLOCKS 4
#endif

/* -DWITHOUT=NAME removes one rule. */
#define NOTARIZE_ON_CHAIN 1
#define FINALIZE_ON_CHAIN 2
#define FIRST_VOTE_ONLY 3
#define PARENT_NOTARIZED 4
#define PARENT_AT_LOCK 5
#define FINALIZE_NOTARIZED 6
#define FINALIZE_ABOVE_LOCK 7
#define SILENT_AFTER_NULLIFY 8
#define NULLIFY_NAMES_LOCK 9
#define FULL_QUORUM 10
#define COMMIT_EXTENDS 11
#define TWO_HISTORIES 12
#define FEW_LIARS 13
#include "rules.h"

#define HONEST (3 * F + 1 - LIARS)
#define QUORUM (KEPT(FULL_QUORUM) -> 2 * F + 1 : 2 * F)
#define NEEDED (QUORUM - LIARS)
#define BASE 0
#define NONE 255
#define RANK(b) (viewOf[b] * 16 + heightOf[b])
#define EXTENDS(b, a) HAS(chainOf[b], a)
#define CONFLICT(a, b) (!EXTENDS(a, b) && !EXTENDS(b, a))

/* The tree of blocks. chainOf holds a bit for the block and for each ancestor. */
byte blocks = 1;
byte viewOf[BLOCKS + 1], heightOf[BLOCKS + 1], parentOf[BLOCKS + 1], chainOf[BLOCKS + 1];
byte notarized = 1, finalized = 1;

byte view = 1;
byte floor; /* the lowest "highest lock" of any nullification of the previous view */

/* Each honest member's marks. lastVote is the end of the one chain that it backs in the view. */
byte lastVote[HONEST], lock[HONEST], lastCommit[HONEST];
byte nullifiedWith[HONEST] = NONE;

/* What each honest member has signed, as sets of blocks; the votes are those of this view. */
byte notarizes[HONEST], finalizes[HONEST], commits[HONEST];
byte highestFinalize[HONEST];

byte m, b; /* the member and block of the step being taken */
hidden byte i, j, count, spare;

#define countSigners(signed, block) \
  count = 0; for (i : 0 .. HONEST - 1) { count = count + HAS(signed[i], block) }

/* The offences "two blocks" and "two branches". */
#define checkOneChain() \
  for (i : 1 .. BLOCKS) { assert(!(HAS(notarizes[m] | finalizes[m], i) && CONFLICT(i, b))) }

inline checkFinalizeAndSkip() {
  assert(nullifiedWith[m] == NONE || nullifiedWith[m] >= highestFinalize[m])
}

inline checkAgreement() {
  for (i : 1 .. BLOCKS) {
    assert((LIARS > F && KEPT(FEW_LIARS)) || !HAS(finalized, i) || !CONFLICT(i, b))
  }
}

/* Honest members are interchangeable, so keeping them sorted merges states that differ only in names. */
#define KEY(x) (((lock[x] * 256 + nullifiedWith[x]) * 128 + notarizes[x] / 2) * 128 + finalizes[x] / 2)
#define SWAP(field) spare = field[j]; field[j] = field[j + 1]; field[j + 1] = spare
inline sortMembers() {
  for (i : 1 .. HONEST - 1) {
    for (j : 0 .. HONEST - 2) {
      WHEN(KEY(j) > KEY(j + 1),
        SWAP(lastVote); SWAP(lock); SWAP(nullifiedWith);
        SWAP(notarizes); SWAP(finalizes); SWAP(highestFinalize))
    }
  }
  skip
}

#define CONTINUES_CHAIN(p) (viewOf[p] == view && NEEDS(NOTARIZE_ON_CHAIN, p == lastVote[m]))
#define OPENS_VIEW(p) (viewOf[p] < view \
  && NEEDS(FIRST_VOTE_ONLY, lastVote[m] == BASE) \
  && NEEDS(PARENT_NOTARIZED, HAS(notarized, p)) \
  && NEEDS(PARENT_AT_LOCK, RANK(p) >= floor))
#define MAY_EXTEND(p) (nullifiedWith[m] == NONE && (CONTINUES_CHAIN(p) || OPENS_VIEW(p)))

inline proposeChild() {
  viewOf[blocks] = view;
  heightOf[blocks] = heightOf[b] + 1;
  parentOf[blocks] = b;
  chainOf[blocks] = chainOf[b] | BIT(blocks);
  b = blocks;
  blocks++
}

inline notarize() {
  checkOneChain();
  ADD(notarizes[m], b);
  lastVote[m] = b;
  countSigners(notarizes, b);
  WHEN(count >= NEEDED, ADD(notarized, b))
}

#define JOINS_ABOVE (lastVote[m] == BASE || EXTENDS(b, lastVote[m]))
#define MAY_FINALIZE (viewOf[b] == view \
  && NEEDS(FINALIZE_ON_CHAIN, JOINS_ABOVE || EXTENDS(lastVote[m], b)) \
  && NEEDS(SILENT_AFTER_NULLIFY, nullifiedWith[m] == NONE) \
  && NEEDS(FINALIZE_NOTARIZED, HAS(notarized, b)) \
  && NEEDS(FINALIZE_ABOVE_LOCK, RANK(b) > lock[m]))

inline finalize() {
  checkOneChain();
  WHEN(JOINS_ABOVE, lastVote[m] = b);
  ADD(finalizes[m], b);
  lock[m] = RANK(b);
  WHEN(RANK(b) > highestFinalize[m], highestFinalize[m] = RANK(b));
  checkFinalizeAndSkip();
  countSigners(finalizes, b);
  WHEN(count >= NEEDED, checkAgreement(); finalized = finalized | chainOf[b])
}

inline nullify() {
  nullifiedWith[m] = (KEPT(NULLIFY_NAMES_LOCK) -> lock[m] : 0);
  checkFinalizeAndSkip()
}

/*
 * A block that is neither notarized nor an ancestor of a notarized one cannot affect later views,
 * so the same run without it stands for this one.
 */
inline stopIfAnyBlockIsDead() {
  spare = 0;
  for (i : 0 .. blocks - 1) { WHEN(HAS(notarized, i), spare = spare | chainOf[i]) }
  WHEN(KEPT(PARENT_NOTARIZED) && spare != BIT(blocks) - 1, floor = NONE)
}

/* A lock that no notarization reaches would leave the next view nothing to start from. */
inline checkSomeStartExists() {
  count = 0;
  for (i : 0 .. blocks - 1) { count = count + (HAS(notarized, i) && RANK(i) >= floor) }
  assert(floor == NONE || count > 0)
}

/* The liars claim the base as their lock, and pick the honest NULLIFYs with the lowest locks. */
inline openNextView() {
  floor = NONE;
  for (j : 0 .. HONEST - 1) {
    count = 0;
    for (i : 0 .. HONEST - 1) { count = count + (nullifiedWith[i] <= nullifiedWith[j]) }
    WHEN(count >= NEEDED && nullifiedWith[j] < floor, floor = nullifiedWith[j])
  }
  checkSomeStartExists();
  stopIfAnyBlockIsDead();
  view++;
  forgetVotes();
  sortMembers()
}

inline forgetVotes() {
  for (i : 0 .. HONEST - 1) {
    lastVote[i] = BASE; nullifiedWith[i] = NONE; notarizes[i] = 0; finalizes[i] = 0
  }
}

/* Two COMMITs by one key for these blocks are the offence "two results" or "two histories". */
#define PROVABLE(x, y) (CONFLICT(x, y) && (heightOf[x] == heightOf[y] || KEPT(TWO_HISTORIES)))

/* A member that restarted or caught up may skip heights, so any finalized block can be next. */
#define MAY_COMMIT (HAS(finalized, b) && heightOf[b] > heightOf[lastCommit[m]] \
  && NEEDS(COMMIT_EXTENDS, EXTENDS(b, lastCommit[m])))

/*
 * Two quorums share f+1 signers. If the certified blocks conflict, each of those has signed a
 * provable pair, and none of them may be honest.
 */
inline commit() {
  for (j : 1 .. BLOCKS) { assert(!(HAS(commits[m], j) && PROVABLE(j, b))) }
  ADD(commits[m], b);
  lastCommit[m] = b;
  countSigners(commits, b);
  WHEN(count >= NEEDED,
    for (j : 1 .. BLOCKS) {
      countSigners(commits, j);
      assert(count < NEEDED || !CONFLICT(j, b) || (PROVABLE(j, b) && 2 * NEEDED <= HONEST))
    }; skip)
}

init {
  chainOf[BASE] = BIT(BASE);
  do
  :: atomic {
       view <= VIEWS && floor != NONE;
       select (m : 0 .. HONEST - 1);
       select (b : 0 .. blocks - 1);
       if
       :: d_step { blocks <= BLOCKS && MAY_EXTEND(b) -> proposeChild(); notarize() }
       :: d_step { viewOf[b] == view && MAY_EXTEND(parentOf[b]) -> notarize() }
       :: d_step { MAY_FINALIZE -> finalize() }
       :: d_step { viewOf[b] == view && HAS(finalized, b) && JOINS_ABOVE -> lastVote[m] = b }
       :: d_step { b == BASE && nullifiedWith[m] == NONE -> nullify() }
       :: else
       fi;
       d_step { sortMembers(); m = 0; b = 0 }
     }
  :: d_step { view <= VIEWS && floor != NONE -> openNextView() }
  :: view > VIEWS || floor == NONE -> break
  od;
  skip;

  /* Nothing reads a COMMIT, so they can all come last. With few liars agreement has settled them. */
  d_step {
    view = 0; floor = 0; notarized = 0;
    for (i : 0 .. HONEST - 1) { lock[i] = 0; highestFinalize[i] = 0 }
    for (i : 0 .. BLOCKS) { viewOf[i] = 0 }
    skip
  }
  skip;
end:
  do
  :: atomic {
       LIARS > F;
       select (m : 0 .. HONEST - 1);
       select (b : 0 .. blocks - 1);
       if
       :: d_step { MAY_COMMIT -> commit() }
       :: else
       fi;
       m = 0; b = 0
     }
  od
}
