/*
 * How long a leader may keep a batch waiting, and who can cut a turn short.
 *
 * A member urges the leader to hand over once a batch has waited too long, whatever the excuse. An honest leader
 * obeys f+1 members. A voter doubts one that has ignored a quorum. Congestion lengthens that last wait, by more for
 * each leader under whom it has lasted.
 *
 * Time passes in trips. Liars lead in any order, tell each member what they like, and can congest the ledger in their
 * own turns. A hostile bank can make its batches late at any members. The run is shorter than the members' memory.
 */
#ifndef F
#define F 2
#endif

/* -DWITHOUT=NAME removes one rule. */
#define MORE_THAN_LIARS_TO_OBEY 1
#define OBEY_BEFORE_A_QUORUM 2
#define QUORUM_TO_DOUBT 3
#define CONGESTION_SILENCES_NOBODY 4
#define ALLOWANCE_IS_EARNED 5
#define A_BANK_IS_LATE_BY_ITSELF 6
#define LEADERS_COUNT_ONCE 7
#include "rules.h"

#define HONEST (2 * F + 1)
#define TO_OBEY (KEPT(MORE_THAN_LIARS_TO_OBEY) -> (KEPT(OBEY_BEFORE_A_QUORUM) -> F + 1 : F + 2) : F)
#define TO_DOUBT (KEPT(QUORUM_TO_DOUBT) -> 2 * F + 1 : 2 * F)

#define TO_FINALITY 3
#define PATIENCE 7
#define GRACE 8
#define FIRST_ALLOWANCE 3
#define LONGEST_ALLOWANCE 60
#define TURN 46
#define NEVER 255

/* Liars have the first F seats. Only one honest member's memory is kept, since all follow one rule. */
byte leader, congestedUnder, victimLateUnder, victimLateTurns, hostileLateUnder, urgedForTheHostile;
byte now, urging, heard, handedOver, quorumSeen, allowance;
bool holdsBack, congests, hostileIsLate, allUrge;

#define LIES (leader < F)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))

inline beginTurn() {
  select (leader : 0 .. 2 * F);
  if :: LIES -> holdsBack = true :: skip fi;
  if :: LIES -> congests = true; ADD(congestedUnder, leader) :: congestedUnder = 0 fi;
  if :: hostileIsLate = true; ADD(hostileLateUnder, leader) :: skip fi;
  WHEN(congests,
       allowance = (KEPT(ALLOWANCE_IS_EARNED) -> FIRST_ALLOWANCE << (COUNT(congestedUnder) - 1) : LONGEST_ALLOWANCE));
  WHEN(holdsBack, ADD(victimLateUnder, leader));
  victimLateTurns = (KEPT(LEADERS_COUNT_ONCE) -> COUNT(victimLateUnder) : victimLateTurns + holdsBack);
  allUrge = holdsBack && victimLateTurns <= F && (KEPT(CONGESTION_SILENCES_NOBODY) || !congests);
  hostileIsLate = hostileIsLate && NEEDS(A_BANK_IS_LATE_BY_ITSELF, COUNT(hostileLateUnder) <= F);
  WHEN(hostileIsLate, ADD(urgedForTheHostile, leader));
  /* One bank has a member urge at most F leaders. */
  assert(COUNT(urgedForTheHostile) <= F);
  handedOver = NEVER; quorumSeen = NEVER
}

inline trip() {
  heard = urging;
  if
  :: now >= PATIENCE && allUrge -> urging = HONEST
  :: now >= PATIENCE && !allUrge && hostileIsLate -> select (urging : heard .. HONEST)
  :: else
  fi;
  /* Everybody has heard what was sent a trip ago, and may have heard the rest and the liars. */
  if
  :: !LIES && handedOver == NEVER && urging + F >= TO_OBEY ->
     /* Liars alone cut no turn short. */
     assert(urging > 0);
     handedOver = now
  :: LIES || handedOver != NEVER || heard < TO_OBEY
  fi;
  if
  :: quorumSeen == NEVER && urging + F >= TO_DOUBT -> quorumSeen = now
  :: quorumSeen != NEVER || heard < TO_DOUBT
  fi;
  now++
}

#define IS_DOUBTED (quorumSeen != NEVER && now > quorumSeen + GRACE + allowance)
#define IS_OVER (now >= TURN || IS_DOUBTED || (handedOver != NEVER && now > handedOver + TO_FINALITY))

init {
  do
  :: atomic { beginTurn() }
     do
     :: atomic { !IS_OVER -> trip() }
     :: else -> break
     od;
     atomic {
       /* No honest member doubts an honest leader, whatever liars and a hostile bank do together. */
       assert(LIES || !IS_DOUBTED);
       /* A liar keeps a batch waiting for a few timeouts, and only its accomplices' turns add to that. */
       assert(!holdsBack || now <= PATIENCE + 2 + GRACE + (FIRST_ALLOWANCE << COUNT(congestedUnder)) / 2);
       now = 0; urging = 0; heard = 0; allowance = 0; handedOver = 0; quorumSeen = 0; leader = 0;
       holdsBack = false; congests = false; hostileIsLate = false; allUrge = false
     }
  od
}
