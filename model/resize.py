"""Which committee a change of size seats. Every case within the bounds is tried.

Each node tells those who hear it whether its disk syncs, and whom it hears. Each member chooses seats from what it was
told, and the ledger takes a choice that f+1 members have signed. A liar tells each member what it likes, signs anything,
and falls silent once the seats have changed. Faults stay as they are while that happens.
"""

import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from functools import lru_cache
from itertools import combinations, permutations, product

Nodes = frozenset[int]
Link = tuple[int, int]  # The first does not hear the second.


class Rule(Enum):
    MEMBERS_SIGN_THE_SEATS = auto()
    ONE_SIGNER_IS_HONEST = auto()
    DISKS_ARE_TRIED = auto()
    LINKS_OF_OTHERS_COUNT = auto()
    ONE_WAY_IS_NO_LINK = auto()
    ROOM_FOR_THE_LIARS = auto()
    GROWTH_NEEDS_NOT_ALL = auto()
    THE_DEAF_END_GOES_FIRST = auto()
    THE_OTHER_END_IS_TRIED = auto()


def faults(size: int) -> int:
    return (size - 1) // 3


def subsets(of: list[int], most: int) -> Iterator[Nodes]:
    return (frozenset(some) for count in range(most + 1) for some in combinations(of, count))


@dataclass(frozen=True)
class World:
    """The first `size` nodes sit."""

    without: Rule | None
    size: int
    ordered: int
    nodes: int
    liar: int
    down: Nodes = frozenset()
    hung: Nodes = frozenset()
    cuts: frozenset[Link] = frozenset()

    @lru_cache(maxsize=16)
    def heard_by(self, node: int) -> Nodes:
        return frozenset(other for other in range(self.nodes) if other not in self.down and (node, other) not in self.cuts)

    def needed(self) -> int:
        if self.without is Rule.GROWTH_NEEDS_NOT_ALL:
            return self.ordered
        liars = 0 if self.without is Rule.ROOM_FOR_THE_LIARS else faults(min(self.size, self.ordered))
        return 2 * faults(self.ordered) + 1 + liars

    def seats_among(self, sound: Nodes) -> Nodes | None:
        members = sorted(range(self.size), key=lambda member: member not in sound)
        seats = frozenset((members + sorted(node for node in sound if node >= self.size))[:self.ordered])
        return seats if len(seats) == self.ordered and len(seats & sound) >= self.needed() else None

    def search(self, sound: Nodes, missing: list[Link]) -> Nodes | None:
        seats = self.seats_among(sound)
        missing = [link for link in missing if sound.issuperset(link)]
        if seats is None or not missing:
            return seats
        ends = Counter(end for link in missing for end in link)
        deaf = Counter(link[self.without is Rule.THE_DEAF_END_GOES_FIRST] for link in missing)
        worst = max(ends, key=lambda node: (ends[node], deaf[node], node))
        found = self.search(sound - {worst}, missing)
        if found or self.without is Rule.THE_OTHER_END_IS_TRIED:
            return found
        return self.search(sound - {end for link in missing if worst in link for end in link if end != worst}, missing)

    def choice(self, member: int, tale: Nodes | None) -> Nodes | None:
        """The tale is whom the liar claims to hear, or nothing if it says that it is not ready."""
        told = {node: self.heard_by(node) for node in self.heard_by(member) - {self.liar}
                if node not in self.hung or self.without is Rule.DISKS_ARE_TRIED}
        if tale is not None and self.liar in self.heard_by(member):
            told[self.liar] = tale
        missing = [(one, other) for one, other in permutations(told, 2) if other not in told[one]]
        if self.without is Rule.LINKS_OF_OTHERS_COUNT:
            missing = [link for link in missing if member in link]
        if self.without is Rule.ONE_WAY_IS_NO_LINK:
            missing = [(one, other) for one, other in missing if (other, one) in missing]
        return self.search(frozenset(told), missing)

    def choices(self) -> list[set[Nodes | None]]:
        """For each honest member, all that the liar can make it choose."""
        everyone = frozenset(range(self.nodes))
        tales = [None, *(everyone - unheard for unheard in subsets(sorted(everyone - {self.liar}), 1))]
        return [{self.choice(member, tale) for tale in tales}
                for member in range(self.size) if member != self.liar and member not in self.down]

    def works(self, seats: Nodes) -> bool:
        able = seats - self.down - self.hung - {self.liar}
        return any(self.cuts.isdisjoint(product(quorum, quorum)) for quorum in combinations(able, 2 * faults(len(seats)) + 1))

    def may_stop(self) -> bool:
        """One honest signature is taken to suffice, as it does beside f liars."""
        valid = {seats for each in self.choices() for seats in each if seats}
        if self.without is Rule.ONE_SIGNER_IS_HONEST or (valid and self.without is Rule.MEMBERS_SIGN_THE_SEATS):
            valid = {frozenset(seats) for seats in combinations(range(self.nodes), self.ordered)}
        return not all(map(self.works, valid))

    def may_wait(self) -> bool:
        return any(all(count <= faults(self.size) for seats, count in Counter(chosen).items() if seats)
                   for chosen in product(*self.choices()))


SHRINK, GROWTH, GROWTH_WITH_A_SPARE = (7, 4, 7), (4, 7, 7), (4, 7, 8)


def cuts_among(nodes: int) -> Iterator[frozenset[Link]]:
    """Any link that fails one way or both, and cuts between two groups of neighbours."""
    groups = [range(first, first + count) for count in (1, 2, 3) for first in range(nodes - count + 1)]
    for one, other in permutations(groups, 2):
        if len(one) == len(other) and set(one).isdisjoint(other):
            yield frozenset(product(one, other))
            if one[0] < other[0]:
                yield frozenset((*product(one, other), *product(other, one)))


def a_resize_stops_the_ledger(without: Rule | None) -> bool:
    """Beside the liar: any two nodes that are down or hang, or one such node and a cut."""
    for size, ordered, nodes in SHRINK, GROWTH:
        for cuts, liar in product((frozenset[Link](), *cuts_among(nodes)), range(nodes)):
            for failed in subsets([node for node in range(nodes) if node != liar], 1 if cuts else 2):
                if any(World(without, size, ordered, nodes, liar, down, failed - down, cuts).may_stop()
                       for down in subsets(sorted(failed), 2)):
                    return True
    return False


def one_liar_keeps_the_size(without: Rule | None) -> bool:
    """All else is well, and the liar is silent to whom it likes. A standby that nobody can replace does have a veto."""
    return any(World(without, size, ordered, nodes, liar, cuts=frozenset(product(deaf, [liar]))).may_wait()
               for size, ordered, nodes in (SHRINK, GROWTH, GROWTH_WITH_A_SPARE)
               for liar in range(nodes if nodes > ordered else size)
               for deaf in subsets([node for node in range(nodes) if node != liar], nodes))


def main() -> int:
    failed = False
    for without in (None, *Rule):
        found = next((goal.__name__ for goal in (one_liar_keeps_the_size, a_resize_stops_the_ledger) if goal(without)), None)
        print("breaks" if found else "holds ", "resize", f"WITHOUT={without.name}" if without else "", found or "")
        failed |= (found is None) != (without is None)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
