"""Members hold the window's clock to their own stopwatches. Every run of two honest members and any lying leaders is tried.

A member's *allowance* is how far beyond the last block that it knows it would back the clock. It grows a little faster than
the member's stopwatch, up to SLACK. Every block takes its step from it, also one that the member did not back, but none leaves
a debt. One honest backer is enough for a block to stay, since an opening can make a view inherit it. A view also inherits blocks
that only liars have backed, if an honest member's reading allows their time. A reading allows no more than the allowance covers.

A tick is the least time between an honest leader's blocks, and TICK units of the clock.
"""
import sys
from collections.abc import Iterator
from typing import NamedTuple

from search import Broken, Finding, Sight, Weakening, check, explore, put

TICK, SHORTEST, LONGEST, RESERVE, SLACK = 2, 1, 4, 4, 12
# What a tick adds to an allowance. The slow stopwatch loses all of the margin.
SLOW, RIGHT, FAST = TICK, TICK + 1, TICK + 2
MEMBERS = range(2)

HURRIED = "the clock gets further ahead of the fastest stopwatch than the slack"
FRAMED = "a vote for an honest leader's block is late"
SHUT_OUT = "a vote waits longer than one step takes to earn"
FROZEN = "an honest leader holds ledger time still for long"


class Scene(NamedTuple):
    gains: tuple[int, int]
    has_liar: bool
    is_timely: bool  # a member learns of a block within a tick
    sights: frozenset[str]


SCENES = {
    "honest": Scene((SLOW, FAST), False, True, frozenset({"outage"})),
    "liar": Scene((RIGHT, RIGHT), True, True, frozenset({"outage", "withheld", "held"})),
    "drift": Scene((SLOW, FAST), True, True, frozenset({"withheld", "held", "late"})),
    "hidden": Scene((RIGHT, FAST), True, False, frozenset({"withheld", "held", "late"})),
}

WEAKENINGS = {
    "none": Weakening("liar", "members vote for any step", HURRIED),
    "saved": Weakening("liar", "an allowance is saved up beyond the slack", HURRIED),
    "wall": Weakening("liar", "a reading allows any time up to the present", HURRIED),
    "own": Weakening("hidden", "only a member's own votes are charged", HURRIED),
    "debt": Weakening("hidden", "blocks that a member missed leave a debt", SHUT_OUT),
    "exact": Weakening("honest", "an allowance grows no faster than its stopwatch", FRAMED),
    "eager": Weakening("liar", "an honest leader stamps the present whatever its allowance", FRAMED),
    "reserve": Weakening("liar", "an honest leader spends its whole allowance", FRAMED),
    "greedy": Weakening("liar", "an honest leader waits for more than the slack", FROZEN),
}


class State(NamedTuple):
    allowances: tuple[int, ...] = (SLACK, SLACK)
    unknown: tuple[int, ...] = (0, 0)  # the steps that each member has yet to learn of
    overdue: bool = False  # some of them are a tick old
    spare: int = SLACK  # what the promise leaves for the clock to gain at once
    lag: int = 0  # of ledger time, as far as it matters
    has_proposed: bool = False  # an honest leader, in this tick
    held: int = 0  # the honest blocks in a row that have kept their parent's time
    holder: int = 0


Step = State | Broken | Sight


class Rules:
    def __init__(self, scene: Scene, weak: str) -> None:
        self.scene, self.weak = scene, weak
        self.gains = tuple(gain - 1 if weak == "exact" else gain for gain in scene.gains)

    def tick(self, s: State) -> State:
        most = 2 * SLACK if self.weak == "saved" else SLACK
        return s._replace(
            allowances=tuple(min(most, each + gain) for each, gain in zip(s.allowances, self.gains)),
            overdue=any(s.unknown), spare=min(SLACK, s.spare + max(self.gains)), lag=min(LONGEST, s.lag + TICK), has_proposed=False)

    def learn(self, s: State, member: int) -> State:
        left = max(-SLACK if self.weak == "debt" else 0, s.allowances[member] - s.unknown[member])
        unknown = put(s.unknown, member, 0)
        return s._replace(allowances=put(s.allowances, member, left), unknown=unknown, overdue=s.overdue and any(unknown))

    def back(self, s: State, member: int, step: int) -> State | Broken:
        if step > s.spare:
            return Broken(HURRIED)
        charged = [member] if self.weak == "own" else MEMBERS
        unknown = tuple(min(2 * SLACK, each + step) if at in charged else each for at, each in enumerate(s.unknown))
        return self.learn(s._replace(unknown=unknown, spare=s.spare - step), member)

    def lie(self, s: State, member: int) -> Iterator[Step]:
        """A liar shows one member a block with any step, and leaves ledger time as far behind as it likes."""
        s = self.learn(s, member)._replace(held=0, holder=0)
        for step in range(SHORTEST, LONGEST + 1):
            if step <= s.allowances[member] or self.weak == "none":
                yield from (self.back(s._replace(lag=lag), member, step) for lag in (0, LONGEST))
            else:
                yield Sight("withheld")

    def bequeath(self, s: State, member: int) -> Iterator[Step]:
        """Liars have a view inherit blocks by this member's reading. An older reading allows no more than the present one."""
        s = self.learn(s, member)._replace(held=0, holder=0)
        for steps in range(SHORTEST, (2 * SLACK if self.weak == "wall" else s.allowances[member]) + 1):
            yield from (self.back(s._replace(lag=lag), member, steps) for lag in (0, LONGEST))

    def lead(self, s: State, leader: int) -> Iterator[Step]:
        """An honest leader stamps the present if that leaves it the reserve, and else its parent's time."""
        for member in MEMBERS:
            s = self.learn(s, member)
        step = max(SHORTEST, s.lag)
        reserve = {"eager": -SLACK, "reserve": 0, "greedy": SLACK}.get(self.weak, RESERVE)
        if s.allowances[leader] - step >= reserve:
            yield from [Sight("outage")] if step == LONGEST else []
            s = s._replace(lag=0, held=0, holder=0)
        else:
            step = SHORTEST
            s = s._replace(held=s.held + 1 if s.holder == leader else 1, holder=leader)
            yield Sight("held")
            if s.held > (LONGEST + RESERVE) // (min(self.scene.gains) - SHORTEST) + 1:
                yield Broken(FROZEN)
        # The ticks until both have voted. The shortest step may take one, as any vote may.
        wait = max(-((each - step) // gain) for each, gain in zip(s.allowances, self.gains))
        if wait > -(-LONGEST // min(self.gains)):
            yield Broken(SHUT_OUT)
        if wait > (step == SHORTEST):
            is_alike = self.scene.is_timely and len(set(self.scene.gains)) == 1
            yield Broken(FRAMED) if is_alike or not self.scene.has_liar else Sight("late")
        for _ in range(wait):
            s = self.tick(s)
        backed = self.back(s._replace(has_proposed=True), leader, step)
        yield backed if isinstance(backed, Broken) else self.learn(backed, 1 - leader)

    def steps(self, s: State) -> Iterator[Step]:
        if not (self.scene.is_timely and s.overdue):
            yield self.tick(s)
        for member in MEMBERS:
            yield self.learn(s, member)
            if self.scene.has_liar:
                yield from self.lie(s, member)
                yield from self.bequeath(s, member)
            if not s.has_proposed:
                yield from self.lead(s, member)


def search(scene: str, weak: str) -> Finding:
    return explore(State(), Rules(SCENES[scene], weak).steps)


if __name__ == "__main__":
    sys.exit(check("stopwatches", search, {name: scene.sights for name, scene in SCENES.items()}, WEAKENINGS))
