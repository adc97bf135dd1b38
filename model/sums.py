#!/usr/bin/env python3
"""Every run of one token's sum for one day at two gateways, as journal/token-limits.md states it.

A gateway keeps nothing on disk, so a crash stands for a restart, a wiped disk and an old one. An operation takes effect
when it is ordered, and an id takes only one, so takeovers change nothing but the order. A caller may send any debit to
either gateway at any time, also under an id that it has used with another amount. The model has no clock: the day is
the ledger's. Exits with 0 if the rules hold, and each weakening breaks the promise that it names.
"""
import sys
from collections.abc import Iterator
from typing import NamedTuple

from search import Broken, Finding, Sight, Weakening, check, explore, put

LIMIT = 2
DEAD = 0  # what an id has paid that is declined or cancelled

Debit = tuple[str, int]
Debits = frozenset[Debit]

EXCEEDED = "more than the sum is paid"
TWICE = "what is counted differs from what may be paid"

WEAKENINGS = {
    "row": Weakening("calm", "a claim need not follow the last that its gateway has read", EXCEEDED),
    "amount": Weakening("amounts", "a mark names only the id", EXCEEDED),
    "open": Weakening("amounts", "a debit passes if its id is open, and not yet certified", EXCEEDED),
    "marks": Weakening("calm", "a gateway keeps what it took, whoever has the mark", TWICE),
    "release": Weakening("rejections", "each gateway that hears of a rejection takes the amount back", EXCEEDED),
    "unmarked": Weakening("rejections", "what was never counted is given back", EXCEEDED),
    "pending": Weakening("rejections", "what has no outcome yet is given back", EXCEEDED),
    "hand": Weakening("ceremony", "what a gateway holds outlasts a ceremony", EXCEEDED),
    "admitted": Weakening("ceremony", "what was admitted before a ceremony is signed after it", EXCEEDED),
}


class Scene(NamedTuple):
    debits: tuple[Debit, ...]
    rejects: bool = False
    crashes: int = 0
    has_ceremony: bool = False


SCENES = {
    "calm": Scene((("a", 1), ("b", 2))),
    "amounts": Scene((("a", 1), ("a", 2), ("b", 1)), crashes=1),
    "rejections": Scene((("a", 1), ("b", 1), ("c", 2)), rejects=True),
    "ceremony": Scene((("a", 1), ("b", 2)), has_ceremony=True),
}


class Chain(NamedTuple):
    drawn: int = 0
    marks: Debits = frozenset()
    releases: Debits = frozenset()
    used: Debits = frozenset()  # each id with what it has paid


class Gateway(NamedTuple):
    read: int | None = None  # what the last claim that it has read says is drawn
    is_current: bool = False  # whether the row ends with that claim
    hand: int = 0
    unmarked: Debits = frozenset()
    admitted: Debits = frozenset()  # It may have these signed.
    refunded: Debits = frozenset()  # only for a weakening


class State(NamedTuple):
    chain: Chain = Chain()
    gateways: tuple[Gateway, ...] = (Gateway(), Gateway())
    crashes: int = 0
    kept: Chain | None = None  # where a ceremony will go back to
    had_ceremony: bool = False


class Run:
    def __init__(self, scene: Scene, without: str) -> None:
        self.scene, self.without = scene, without

    def mark_of(self, debit: Debit) -> Debit:
        return (debit[0], 0) if self.without == "amount" else debit

    def claims(self, state: State, at: int) -> Iterator[State]:
        own = state.gateways[at]
        yield state._replace(gateways=put(state.gateways, at, own._replace(read=state.chain.drawn, is_current=True)))
        if own.read is None or not (own.is_current or self.without == "row"):
            return
        for change in range(-min(own.hand, own.read), LIMIT - own.read + 1):
            if change and own.hand + change <= 2 * LIMIT:
                others = tuple(each._replace(is_current=False) for each in state.gateways)
                after = own._replace(read=own.read + change, hand=own.hand + change)
                yield state._replace(chain=state.chain._replace(drawn=own.read + change),
                                     gateways=put(others, at, after))

    def debit_steps(self, state: State, own: Gateway, debit: Debit) -> Iterator[tuple[Chain, Gateway]]:
        chain, (name, amount), mark = state.chain, debit, self.mark_of(debit)
        paid = dict(chain.used).get(name)
        is_open = self.without == "open" and any(name == other for each in state.gateways for other, _ in each.admitted)
        if paid is not None or mark in chain.marks or debit in own.unmarked or is_open:
            yield chain, own._replace(admitted=own.admitted | {debit})
        # Its look at the id and the mark may be out of date.
        if debit not in own.unmarked and amount <= own.hand:
            yield chain, own._replace(hand=own.hand - amount, unmarked=own.unmarked | {debit},
                                      admitted=own.admitted | {debit})
        if debit in own.unmarked:
            back = amount if mark in chain.marks and self.without != "marks" else 0
            yield chain._replace(marks=chain.marks | {mark}), own._replace(hand=own.hand + back,
                                                                           unmarked=own.unmarked - {debit})
        if debit in own.admitted and paid is None:
            yield chain._replace(used=chain.used | {debit}), own
        if self.scene.rejects and paid is None:
            yield chain._replace(used=chain.used | {(name, DEAD)}), own
        if paid == DEAD or (paid is None and self.without == "pending"):
            yield from self.release(chain, own, debit)

    def release(self, chain: Chain, own: Gateway, debit: Debit) -> Iterator[tuple[Chain, Gateway]]:
        if debit in own.unmarked or (self.mark_of(debit) not in chain.marks and self.without != "unmarked"):
            return
        after = own._replace(hand=own.hand + debit[1])
        if self.without == "release" and debit not in own.refunded:
            yield chain, after._replace(refunded=own.refunded | {debit})
        elif self.without != "release" and debit not in chain.releases:
            yield chain._replace(releases=chain.releases | {debit}), after

    def ceremony(self, state: State) -> Iterator[State]:
        if not self.scene.has_ceremony or state.had_ceremony:
            return
        if state.kept is None:
            yield state._replace(kept=state.chain)
            return
        left = tuple(Gateway(hand=each.hand if self.without == "hand" else 0,
                             admitted=each.admitted if self.without == "admitted" else frozenset())
                     for each in state.gateways)
        yield State(state.kept, left, state.crashes, None, True)

    def judge(self, state: State) -> Iterator[Broken | Sight]:
        chain = state.chain
        paid = sum(amount for _, amount in chain.used)
        if paid > LIMIT:
            yield Broken(EXCEEDED)
        if paid == LIMIT:
            yield Sight("the whole sum is paid")
        if paid == LIMIT and chain.releases:
            yield Sight("what was given back is paid")
        is_still = not any(each.hand or each.unmarked for each in state.gateways)
        is_judged = WEAKENINGS[self.without].breaks == TWICE if self.without else True
        if is_judged and is_still and not state.crashes and not state.had_ceremony:
            if chain.drawn != sum(amount for _, amount in chain.marks - chain.releases):
                yield Broken(TWICE)

    def steps(self, state: State) -> Iterator[State | Broken | Sight]:
        yield from self.judge(state)
        yield from self.ceremony(state)
        for at, own in enumerate(state.gateways):
            yield from self.claims(state, at)
            for debit in self.scene.debits:
                for chain, after in self.debit_steps(state, own, debit):
                    yield state._replace(chain=chain, gateways=put(state.gateways, at, after))
            if state.crashes < self.scene.crashes:
                # What it has had signed may still be ordered.
                yield state._replace(gateways=put(state.gateways, at, Gateway(admitted=own.admitted)),
                                     crashes=state.crashes + 1)


def search(scene: str, without: str) -> Finding:
    return explore(State(), Run(SCENES[scene], without).steps)


if __name__ == "__main__":
    whole = frozenset({"the whole sum is paid"})
    sights = {name: whole for name in SCENES} | {"rejections": whole | {"what was given back is paid"}}
    sys.exit(check("sums", search, sights, WEAKENINGS))
