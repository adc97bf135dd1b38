#!/usr/bin/env python3
"""Every history of three texts at a bank's two gateways, against the rule that copies share one fate.

The texts are an original with a UETR, its copy that has lost the UETR, and a new try under a new UETR. The copy is kin
to both others, which are not kin to each other. Gateways crash, signed operations are lost or declined, a payee says
anything or nothing, an offer is ended by its ticket, and the bank cancels an id. docs/resends.md has the rule.

Exits with 0 if the promises hold, and each weakening breaks one.
"""
import sys
from collections.abc import Iterator
from typing import NamedTuple

ORIGINAL, COPY, RETRY = TEXTS = range(3)
KIN = {ORIGINAL: (COPY,), COPY: (ORIGINAL, RETRY), RETRY: (COPY,)}
GATEWAYS = range(2)

# What an id holds. The first two are signed, and have no certificate yet.
PAYING, REJECTING, FREE, PAID, DECLINED, REJECTED, BARE = range(7)

WEAKENINGS = {
    "rejection": "a rejection takes no names",
    "decline": "a declined transfer frees its names",
    "bare": "a cancel with no names is answered RJCT",
    "blind": "the writer signs a rejection without looking at its rivals",
    "open": "the writer overlooks a rival that has no certificate yet",
    "closing": "the names of a cancelled id are taken without a look at their rivals",
    "spread": "a copy of a rejected payment is rejected too",
}


class World(NamedTuple):
    ids: tuple[int, ...] = (FREE,) * 3
    closings: tuple[int, ...] = (FREE,) * 3  # the second cancel, which takes the names that a bare one could not
    offers: frozenset[tuple[int, int]] = frozenset()  # by gateway and text. Each has looked, and may write at any time
    refunded: frozenset[int] = frozenset()


def put(row: tuple[int, ...], text: int, value: int) -> tuple[int, ...]:
    return (*row[:text], value, *row[text + 1:])


class Rules(NamedTuple):
    without: str

    def holds_names(self, world: World, text: int) -> bool:
        holders = {PAYING, PAID, REJECTING, REJECTED, DECLINED}
        holders -= {"rejection": {REJECTING, REJECTED}, "decline": {DECLINED}, "open": {PAYING, REJECTING}}.get(self.without, set())
        return world.ids[text] in holders or world.closings[text] != FREE

    def has_rival(self, world: World, text: int) -> bool:
        return any(self.holds_names(world, other) for other in KIN[text])

    def is_dead(self, world: World, text: int) -> bool:
        """From its own receipts alone, as a pacs.028, the record and a proof must judge."""
        own = world.ids[text]
        return own in (DECLINED, REJECTED) or (own == BARE and (world.closings[text] == REJECTED or self.without == "bare"))

    def steps(self, world: World) -> Iterator[World]:
        for text in TEXTS:
            yield from self.of_the_ledger(world, text)
            yield from self.of_the_bank(world, text)
        for offer in world.offers:
            yield from self.of_an_offer(world._replace(offers=world.offers - {offer}), offer[1])

    def of_the_ledger(self, world: World, text: int) -> Iterator[World]:
        ends = {PAYING: (PAID, DECLINED, FREE), REJECTING: (REJECTED, FREE), FREE: (BARE,)}
        for end in ends.get(world.ids[text], ()):
            yield world._replace(ids=put(world.ids, text, end))
        if world.closings[text] == REJECTING:
            for end in (REJECTED, FREE):
                yield world._replace(closings=put(world.closings, text, end))

    def of_the_bank(self, world: World, text: int) -> Iterator[World]:
        """A gateway's own look may be stale, so it may offer anything."""
        for gateway in GATEWAYS:
            yield world._replace(offers=world.offers | {(gateway, text)})
        is_spread = self.without == "spread" and any(self.is_dead(world, other) for other in KIN[text])
        if self.is_dead(world, text) or is_spread:
            yield world._replace(refunded=world.refunded | {text})
        if (world.ids[text], world.closings[text]) == (BARE, FREE) and (self.without == "closing" or not self.has_rival(world, text)):
            yield world._replace(closings=put(world.closings, text, REJECTING))

    def of_an_offer(self, world: World, text: int) -> Iterator[World]:
        """Its gateway crashes or lets it wait for its original, or the writer gets its transfer or its rejection."""
        yield world
        if world.ids[text] != FREE:
            return
        if not self.has_rival(world, text):
            yield world._replace(ids=put(world.ids, text, PAYING))
        if self.without == "blind" or not self.has_rival(world, text):
            yield world._replace(ids=put(world.ids, text, REJECTING))


def broken_promise(rules: Rules, world: World) -> str:
    paid = {text for text in TEXTS if world.ids[text] == PAID}
    if any(other in paid for text in paid for other in KIN[text]):
        return "paid twice"
    if any(paid & {text, *KIN[text]} for text in world.refunded):
        return "refunded and paid"
    if rules.is_dead(world, ORIGINAL) and world.ids[RETRY] == FREE and rules.has_rival(world, RETRY):
        return "a new try cannot pay"
    return ""


def search(rules: Rules) -> tuple[bool, str]:
    seen, front = {World()}, [World()]
    while front:
        for world in rules.steps(front.pop()):
            if world in seen:
                continue
            if broken := broken_promise(rules, world):
                return False, broken
            seen.add(world)
            front.append(world)
    return True, f"holds in all {len(seen)} states"


def main() -> int:
    is_sound, said = search(Rules(""))
    print("fates:", said, flush=True)
    for name, meaning in WEAKENINGS.items():
        holds, said = search(Rules(name))
        print(f"fates, if {meaning}: {said}", flush=True)
        is_sound &= not holds
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
