"""When a voter doubts a distant leader that has fallen silent. Every case within the bounds is tried.

Time passes in milliseconds from the leader's last word. A member of its site beats for it on ticks of any phase, and may
also be heard at any other moments. A site that goes dark does so before the leader's next beat.
"""

import sys
from collections.abc import Iterable
from enum import Enum, auto
from itertools import combinations

TICK, JITTER, SILENCE, GRACE = 10, 6, 30, 70


class Rule(Enum):
    THE_SITE_BEATS = auto()
    THE_FIRST_TICK_SHOWS_NOTHING = auto()
    THE_GRACE_IS_BOUNDED = auto()
    WHAT_WAS_EXCUSED_IS_FORGOTTEN = auto()


class Voter:
    def __init__(self, without: Rule | None) -> None:
        self.without = without

    def beats(self, phase: int) -> list[int]:
        ticks = range(TICK + 1 + phase, SILENCE + GRACE, TICK)
        return [] if self.without is Rule.THE_SITE_BEATS else list(ticks)

    def excused(self, site_heard: Iterable[int]) -> int:
        excused = 0
        for now in site_heard:
            if now < excused + SILENCE and (now > TICK or self.without is Rule.THE_FIRST_TICK_SHOWS_NOTHING):
                excused = now if self.without is Rule.THE_GRACE_IS_BOUNDED else min(now, GRACE)
        return excused

    def limit_after(self, pause: int, phase: int) -> int:
        if self.without is not Rule.WHAT_WAS_EXCUSED_IS_FORGOTTEN:
            pause -= self.excused(beat for beat in self.beats(phase) if beat < pause)
        return max(SILENCE, pause + JITTER)

    def a_pause_within_the_grace_is_doubted(self) -> bool:
        """Notice is given a tick before the limit, and counts for a central voter whose shorter grace is over."""
        return any(self.excused(self.beats(phase)) < GRACE or self.beats(phase)[0] > SILENCE - TICK for phase in range(TICK))

    def a_dark_site_is_waited_for(self) -> bool:
        """Also just after a pause that the grace covered."""
        return any(self.excused([last]) + self.limit_after(pause, phase) > SILENCE + JITTER
                   for last in range(TICK + 1) for pause in range(SILENCE + GRACE) for phase in range(TICK))

    def a_lying_neighbour_keeps_a_dead_leader(self) -> bool:
        return any(self.excused(moments) > GRACE for moments in combinations(range(SILENCE + GRACE), 3))


def main() -> int:
    goals = Voter.a_pause_within_the_grace_is_doubted, Voter.a_dark_site_is_waited_for, Voter.a_lying_neighbour_keeps_a_dead_leader
    failed = False
    for without in (None, *Rule):
        found = next((goal.__name__ for goal in goals if goal(Voter(without))), None)
        print("breaks" if found else "holds ", "pauses", f"WITHOUT={without.name}" if without else "", found or "")
        failed |= (found is None) != (without is None)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
