/*
 * The handover between two epochs, as a client that knows only the genesis sees it.
 *
 * Members 0 to 3 sit in epoch 0. A swap gives member 3's seat to member 4. ordering.pml shows that
 * each epoch finalizes one chain, so here each epoch simply has one block at every height. Epoch 0
 * keeps finalizing past the swap; those blocks are void. Each committee has one liar, who has
 * signed everything in both epochs, also after leaving office.
 *
 * With SEVERAL two seats change hands at once. With GROW four seats become seven, and with SHRINK
 * seven become four. The committee of seven has two liars.
 *
 * With SWITCH the epoch ends in the switch to new rules, and the same members stay. Each honest one
 * runs the earlier release or this one, and changes between them until it has executed the switch.
 * The earlier release knows of no ending, so its result at that height would be another.
 *
 * Checked: the client never accepts two blocks for one height, or a void block, and no honest key
 * signs "two results" or "past the end". Whatever the client accepts has over f honest signers, so a
 * read that asks any quorum of that committee learns of it, however little the two committees share.
 */
#ifndef HEIGHTS
#define HEIGHTS 4
#endif

#define STOP_AT_END 1
#define SIGNERS_IN_OFFICE 2
#define START_AFTER_END 3
#define END_IS_CERTIFIED 4
#define END_WHERE_EARLIER_STOPS 5
#define QUORUM_OF_ITS_EPOCH 6
#include "rules.h"

#if defined(GROW)
#define MEMBERS 7
#define SEATS(epoch) (epoch == 0 -> 15 : 127)
#define FAULTS(epoch) (epoch + 1)
#elif defined(SHRINK)
#define MEMBERS 7
#define SEATS(epoch) (epoch == 0 -> 127 : 15)
#define FAULTS(epoch) (2 - epoch)
#elif defined(SEVERAL)
#define MEMBERS 6
#define SEATS(epoch) (epoch == 0 -> 15 : 51)
#elif defined(SWITCH)
#define SEATS(epoch) 15
#else
#define SEATS(epoch) (epoch == 0 -> 15 : 23)
#endif
#ifndef MEMBERS
#define MEMBERS 5
#endif
#ifndef FAULTS
#define FAULTS(epoch) 1
#endif
#define KEYS (MEMBERS + 1) /* the last belongs to a liar who never has a seat */
#define SEATED(member, epoch) HAS(SEATS(epoch), member)
/* Without the rule, a certificate is counted by the smaller committee, be that the founding one or the newest. */
#define QUORUM(epoch) (2 * (KEPT(QUORUM_OF_ITS_EPOCH) -> FAULTS(epoch) : 1) + 1)
/* The height at which the earlier release stops. Without the rule the epoch ends just below it. */
#define FIRST_UNKNOWN (KEPT(END_WHERE_EARLIER_STOPS) -> last : last + 1)
#define AT(epoch, height) ((epoch) * (HEIGHTS + 1) + (height))
#define SIGNERS(epoch, height) (commits[AT(epoch, height)] | liars | BIT(MEMBERS))

byte liars;
byte last; /* the height of the block that executes the swap */

byte epochOf[MEMBERS], executed[MEMBERS];
byte commits[2 * (HEIGHTS + 1)]; /* the honest signers of each epoch's block at each height */

byte earlier; /* the members that run the earlier release */

bool clientFollowed; /* the client has accepted the epoch-ending certificate */
byte accepted[2];    /* the heights that the client has accepted from each epoch */

byte m, e, h;
hidden byte i, count, honest;

inline countSigners(epoch, height) {
  count = 0;
  honest = 0;
  for (i : 0 .. KEYS - 1) {
    honest = honest + HAS(commits[AT(epoch, height)], i);
    count = count + (HAS(SIGNERS(epoch, height), i) && NEEDS(SIGNERS_IN_OFFICE, SEATED(i, epoch)))
  }
}

/* A standby executes too, but signs only once it has a seat. */
inline execute() {
  executed[m]++;
  assert(!HAS(earlier, m) || executed[m] < last);
  WHEN(SEATED(m, epochOf[m]),
    assert(epochOf[m] == 1 || executed[m] <= last);
    ADD(commits[AT(epochOf[m], executed[m])], m))
}

/* The member is told that epoch 0 ended at height h, and may be told so by a liar. */
inline enterNextEpoch() {
  countSigners(0, h);
  WHEN(NEEDS(END_IS_CERTIFIED, h == last && count >= QUORUM(0)),
    epochOf[m] = 1;
    executed[m] = (KEPT(START_AFTER_END) -> h : h - 1))
}

inline accept() {
  countSigners(e, h);
  WHEN(count >= QUORUM(e),
    assert(honest > FAULTS(e));
    assert(!HAS(accepted[1 - e], h) && (e == 1 || h <= last));
    ADD(accepted[e], h);
    WHEN(e == 0 && h == last, clientFollowed = true))
}

init {
  atomic {
    select (last : 1 .. HEIGHTS - 1);
    if
#if MEMBERS == 7
    :: liars = BIT(4) | BIT(5)
#else
    :: liars = BIT(0)
#endif
    :: liars = BIT(3) | BIT(4)
    fi;
#ifdef SWITCH
    earlier = BIT(MEMBERS) - 1
#endif
  }
end:
  do
  :: atomic {
       select (m : 0 .. MEMBERS - 1);
       select (h : 1 .. HEIGHTS);
       if
       :: d_step {
            !HAS(liars, m) && executed[m] < HEIGHTS &&
            (!HAS(earlier, m) || executed[m] + 1 < FIRST_UNKNOWN) &&
            NEEDS(STOP_AT_END, epochOf[m] == 1 || executed[m] < last) -> execute()
          }
       :: d_step { !HAS(liars, m) && !HAS(earlier, m) && epochOf[m] == 0 -> enterNextEpoch() }
#ifdef SWITCH
       :: d_step {
            HAS(earlier, m) || executed[m] < last -> earlier = earlier ^ BIT(m)
          }
#endif
       :: else
       fi;
       m = 0; h = 0
     }
  :: atomic {
       select (e : 0 .. clientFollowed);
       select (h : 1 .. HEIGHTS);
       accept();
       e = 0; h = 0
     }
  od
}
