#!/usr/bin/env python3
"""An exhaustive search of certifying a batch on arrival, and ordering it afterwards: see ../two-trips.md.

There are four members, and one account that holds 1. The batches A and B each pay 1 and have the same place in the bank's
chain, so only a cheating bank signs both. C follows A, and pays 1 as well. Ordering is one step that takes a quorum's votes.
A liar signs anything. Exits with 0 if the rules hold, and each weakening breaks them.
"""
import sys
from collections.abc import Iterator
from itertools import combinations, product
from typing import NamedTuple

MEMBERS, QUORUM = 4, 3
CHANGES = ("freeze", "takeover", "swap")

WEAKENINGS = {
    "cover": "a member promises without counting the bank's earlier debits",
    "vote": "a member that promised a batch may vote to order its rival",
    "freeze": "a freeze takes effect with no drain",
    "takeover": "the other gateway's opening takes effect with no drain",
    "swap": "a seat is swapped with no drain",
    "fence": "a member goes on promising after it has reported",
    "two": "a drain keeps only what two members report",
    "majority": "a drain that is shown rivals applies the more reported one",
    "deadline": "a transfer with a deadline is promised",
    "wipe": "a member that lost its disk takes part before the next drain",
}


class State(NamedTuple):
    backs: tuple[str, ...]  # by honest member: "A", "B" or ""
    reports: tuple[str | None, ...]
    has_deadline: bool
    promises: frozenset[tuple[int, str]] = frozenset()
    wiped: int | None = None
    fence: str = ""  # the change that waits for a drain
    change: str = ""  # the one that has taken effect
    is_late: bool = False
    paid: frozenset[str] = frozenset()
    declined: frozenset[str] = frozenset()
    escrowed: frozenset[str] = frozenset()


class Rules(NamedTuple):
    liars: int = 1
    signed: str = "AB"
    without: str = ""

    def honest(self) -> range:
        return range(MEMBERS - self.liars)

    def is_certified(self, state: State, batch: str) -> bool:
        return sum(each == batch for _, each in state.promises) + self.liars >= QUORUM

    def is_broken(self, state: State) -> bool:
        """A certified batch must have paid, or still be able to."""
        is_closed = state.change in ("freeze", "takeover")
        return any(
            batch in state.declined or bool(state.paid) or (is_closed and batch not in state.escrowed)
            for batch in "ABC" if self.is_certified(state, batch) and batch not in state.paid)

    def may_back(self, state: State, member: int, batch: str) -> bool:
        remembers = state.wiped != member or self.without == "wipe"
        return remembers and state.backs[member] in ("", batch)

    def steps(self, state: State) -> Iterator[State]:
        yield state._replace(is_late=state.has_deadline)
        for member in self.honest():
            yield from self.steps_of(state, member)
        if not state.fence and not state.change:
            for change in CHANGES:
                yield take_effect(state, change) if self.without == change else state._replace(fence=change)
        if state.fence:
            yield from self.drains(state)
        elif state.escrowed:
            yield from (state._replace(paid=frozenset(batch), escrowed=frozenset())
                        for batch in state.escrowed if self.is_certified(state, batch))
        elif state.change != "takeover":
            yield from self.orderings(state)

    def steps_of(self, state: State, member: int) -> Iterator[State]:
        """A member may lag, so only its own report stops it from promising."""
        if state.wiped is None:
            yield state._replace(wiped=member, backs=put(state.backs, member, ""))
        if state.fence and state.reports[member] is None and self.may_back(state, member, state.backs[member]):
            reports = state.reports
            yield state._replace(reports=(*reports[:member], state.backs[member], *reports[member + 1:]))
        if state.reports[member] is not None and self.without != "fence":
            return
        if state.has_deadline and (state.is_late or self.without != "deadline"):
            return
        for batch in self.signed:
            if self.may_back(state, member, batch):
                yield state._replace(backs=put(state.backs, member, batch), promises=state.promises | {(member, batch)})
        if (member, "A") in state.promises and self.without == "cover":
            yield state._replace(promises=state.promises | {(member, "C")})

    def orderings(self, state: State) -> Iterator[State]:
        """After a swap the first seat is a newcomer's, who is bound by no promise."""
        for batch, voters in product(self.signed, combinations(self.honest(), QUORUM - self.liars)):
            bound = [member for member in voters if (member, state.change) != (0, "swap")]
            if self.without == "vote" or all(self.may_back(state, member, batch) for member in bound):
                backs = tuple(old or (batch if member in voters else "") for member, old in enumerate(state.backs))
                yield execute(state._replace(backs=backs), batch)

    def drains(self, state: State) -> Iterator[State]:
        """Any quorum's reports end a fence, so the honest members can always do so alone."""
        offers = [[report] for report in state.reports if report is not None] + [["", *self.signed]] * self.liars
        for reporters in combinations(offers, QUORUM):
            for reports in product(*reporters):
                shown = [batch for batch in self.signed if reports.count(batch) > (self.without == "two")]
                if self.without == "majority" and shown:
                    shown = [max(shown, key=reports.count)]
                drained = execute(state, shown[0]) if len(shown) == 1 else state
                if len(shown) > 1 and not state.paid | state.declined:
                    drained = state._replace(escrowed=frozenset(shown))
                yield take_effect(drained, state.fence)


def put(backs: tuple[str, ...], member: int, batch: str) -> tuple[str, ...]:
    return (*backs[:member], batch, *backs[member + 1:])


def execute(state: State, batch: str) -> State:
    if state.paid | state.declined:
        return state
    if state.is_late or state.change == "freeze":
        return state._replace(declined=frozenset(batch))
    return state._replace(paid=frozenset(batch))


def take_effect(state: State, change: str) -> State:
    return state._replace(fence="", change=change)


def search(rules: Rules) -> tuple[bool, int]:
    count = len(rules.honest())
    todo = [State(("",) * count, (None,) * count, has_deadline) for has_deadline in (False, True)]
    seen = set(todo)
    for state in todo:
        if rules.is_broken(state):
            return False, len(seen)
        for after in rules.steps(state):
            if after not in seen:
                seen.add(after)
                todo.append(after)
    return True, len(seen)


def fewest_convicted(members: int, by_majority: bool) -> int:
    """When a drain drops a certified batch, those who promised it and reported otherwise have signed an offence."""
    quorum = members - (members - 1) // 3
    overlaps = (len(set(range(quorum)) & set(reporters)) for reporters in combinations(range(members), quorum))
    return min(overlap - truthful for overlap in overlaps for truthful in range(overlap + 1)
               if (2 * truthful < quorum if by_majority else truthful == 0))


def main() -> int:
    cases = [("as stated", Rules(), True), ("with two liars", Rules(liars=2), False),
             ("by majority, with an honest bank", Rules(signed="A", without="majority"), True),
             ("by majority, with no liar", Rules(liars=0, without="majority"), True)]
    cases += [(f"if {meaning}", Rules(without=name), False) for name, meaning in WEAKENINGS.items()]
    is_as_expected = True
    for name, rules, expected in cases:
        holds, states = search(rules)
        print(f"{name}: {'holds' if holds else 'a certified batch is lost'} ({states} states)")
        is_as_expected &= holds == expected
    for members in (4, 7, 13):
        print(f"a lost batch convicts {fewest_convicted(members, False)} of {members},",
              f"or {fewest_convicted(members, True)} by majority")
    return 0 if is_as_expected else 1


if __name__ == "__main__":
    sys.exit(main())
