/*
 * Whose turn it is within a view, and whom a leader may skip.
 *
 * Turns cannot fork the ledger: ordering.pml lets anyone propose anything. This checks that they
 * serve their purpose. At each handover any number of the honest members may want any seat skipped,
 * and every member hears those. Liars sit anywhere, and tell each member what they like.
 */
#ifndef F
#define F 2
#endif

/* -DWITHOUT=NAME removes one rule. */
#define QUORUM_TO_SKIP 1
#define HONEST_WORD_TO_ACCEPT 2
#define VOTERS_CHECK_THE_LINE 3
#define LAST_LEADERS_REST 4
#define NEXT_OPENER_WAITS 5
#include "rules.h"

#define SEATS (3 * F + 1)
#define NEXT_OPENER 1
#define NOBODY 255
#define TO_SKIP (KEPT(QUORUM_TO_SKIP) -> 2 * F + 1 : 2 * F)
#define TO_ACCEPT (KEPT(HONEST_WORD_TO_ACCEPT) -> F + 1 : F)

short liars;
byte leader, seat, honestWords, liarsTurns;
byte before[F] = NOBODY; /* the leaders before this one, the latest first */
bool resting, mustBeAccepted, mayBeAccepted, skippedAWantedSeat;
hidden byte i;

inline findWhetherResting() {
  resting = false;
  for (i : 0 .. F - 2) { resting = resting || (KEPT(LAST_LEADERS_REST) && before[i] == seat) }
}

#define IN_LINE (!resting && NEEDS(NEXT_OPENER_WAITS, seat != NEXT_OPENER))

/* A voter hears at least the honest words, and at most the liars' as well. */
inline passOver() {
  mustBeAccepted = mustBeAccepted && honestWords >= TO_ACCEPT;
  mayBeAccepted = mayBeAccepted && NEEDS(VOTERS_CHECK_THE_LINE, honestWords + F >= TO_ACCEPT);
  skippedAWantedSeat = skippedAWantedSeat || honestWords == 0
}

inline handOver() {
  /* No honest member doubts an honest leader, so liars cannot use a handover to depose it. */
  assert(HAS(liars, leader) || mustBeAccepted);
  if
  :: mayBeAccepted ->
     assert(!skippedAWantedSeat);
     assert(seat != NEXT_OPENER);
     for (i : 1 .. F - 1) { before[F - i] = before[F - i - 1] }
     before[0] = leader;
     leader = seat;
     liarsTurns = (HAS(liars, leader) -> liarsTurns + 1 : 0);
     assert(liarsTurns <= F)
  :: else /* Every honest member doubts it, and the view ends. */
  fi;
  seat = leader
}

init {
  atomic {
    for (leader : 1 .. F) { select (seat : 0 .. SEATS - 1); ADD(liars, seat) }
    leader = 0; seat = 0; liarsTurns = HAS(liars, 0)
  }
  do
  :: atomic {
       WHEN(seat == leader, mustBeAccepted = true; mayBeAccepted = true; skippedAWantedSeat = false);
       seat = (seat + 1) % SEATS;
       findWhetherResting();
       select (honestWords : 0 .. 2 * F + 1);
       if
       :: seat == leader || !IN_LINE
       :: seat != leader && IN_LINE -> handOver()
       :: seat != leader && IN_LINE && (HAS(liars, leader) || honestWords + F >= TO_SKIP) -> passOver()
       fi;
       honestWords = 0; resting = false
     }
  od
}
