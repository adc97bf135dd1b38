"""Who may lead beside which opener, when sites go dark and members lie. Every case within the bounds is tried.

Seats are ordered so that neighbours are in different sites. An honest member wishes to skip the next opener's site, by the
roster, and the first opener that it hears. A leader skips on the wish of a quorum: turns.pml covers the handover itself.
"""

import sys
from collections.abc import Iterator
from enum import Enum, auto
from itertools import combinations, combinations_with_replacement

Sites = tuple[int, ...]


class Rule(Enum):
    NEIGHBOURS_APART = auto()
    OPENERS_SITE_RESTS = auto()
    SITES_FROM_THE_ROSTER = auto()
    FIRST_HEARD_OPENER_RESTS = auto()
    NO_REQUEST_FROM_HEARING = auto()


def placements(seats: int, most: int, begun: Sites = ()) -> Iterator[Sites]:
    """Each way to put the seats in sites of at most this size."""
    if len(begun) == seats:
        yield begun
        return
    for site in range(max(begun, default=-1) + 2):
        if begun.count(site) < most:
            yield from placements(seats, most, (*begun, site))


def apart(sites: Sites) -> Sites:
    order: list[int] = []
    moved: list[int] = []
    for site in sites:
        (moved if order and order[-1] == site else order).append(site)
    if len(order) > 1 and order[-1] == order[0]:
        moved.append(order.pop())
    for site in moved:
        gaps = [gap for gap in range(1, len(order) + 1) if site not in (order[gap - 1], order[gap % len(order)])]
        order.insert(max(gaps, default=len(order)), site)
    return tuple(order)


class View:
    """The last seat has opened it, and seat 0 opens the next."""

    def __init__(self, sites: Sites, without: Rule | None) -> None:
        self.sites = sites
        self.without = without
        self.seats = range(len(sites))
        self.faults = len(sites) // 3

    def site_of(self, seat: int) -> set[int]:
        return {other for other in self.seats if self.sites[other] == self.sites[seat]}

    def wishes(self, member: int, first_heard: int, opener_lies: bool) -> set[int]:
        is_needed = len(self.site_of(0).union(range(first_heard))) > self.faults
        wished = set() if is_needed or self.without is Rule.OPENERS_SITE_RESTS else self.site_of(0)
        if self.without is Rule.SITES_FROM_THE_ROSTER and opener_lies:
            wished.add(member)
        if self.without is not Rule.FIRST_HEARD_OPENER_RESTS:
            if first_heard != member or self.without is Rule.NO_REQUEST_FROM_HEARING:
                wished.add(first_heard)
        return wished

    def skipped(self, first_heard: dict[int, int], liars: set[int], liars_agree: bool) -> set[int]:
        """Whom an honest leader passes over. Everybody seconds a member's own request."""
        wishes = {member: self.wishes(member, heard, 0 in liars) for member, heard in first_heard.items()}
        return {0} | {
            seat for seat in self.seats
            if seat in wishes.get(seat, ())
            or sum(seat in wished for wished in wishes.values()) + liars_agree * len(liars) > 2 * self.faults}

    def a_dark_site_fails_two_views(self) -> bool:
        leaders = set(self.seats) - self.skipped(dict.fromkeys(self.seats, 0), set(), False) | {self.seats[-1]}
        return bool(leaders & self.site_of(0))

    def a_liar_follows_itself(self) -> bool:
        """The next opener's site is dark, and the liar is handed the turn although the view will fall to it."""
        up = [seat for seat in self.seats if seat not in self.site_of(0)]
        liar, honest = up[0], up[1:]
        return len(honest) > 2 * self.faults and liar not in self.skipped(dict.fromkeys(honest, liar), {liar}, False)

    def liars_have_others_skipped(self) -> bool:
        """Those that open the next views choose who hears them. That costs one more seat, if f+1 honest members see it."""
        for chosen in combinations(self.seats, self.faults):
            honest = [seat for seat in self.seats if seat not in chosen]
            for heard in combinations_with_replacement(range(honest[0], -1, -1), len(honest)):
                first_heard = dict(zip(honest, heard))
                more = self.skipped(first_heard, set(chosen), True).intersection(honest) - self.site_of(0)
                silence_is_witnessed = heard.count(honest[0]) > self.faults
                if len(more) > silence_is_witnessed:
                    return True
        return False


def breach(seats: int, without: Rule | None) -> str | None:
    views: set[Sites] = set()
    for placed in placements(seats, seats // 3):
        order = placed if without is Rule.NEIGHBOURS_APART else apart(placed)
        for view in range(seats):
            turned = order[view:] + order[:view]
            views.add(tuple(int(site != turned[0]) for site in turned))
    for sites in sorted(views):
        for goal in View.a_dark_site_fails_two_views, View.a_liar_follows_itself, View.liars_have_others_skipped:
            if goal(View(sites, without)):
                return f"{goal.__name__} {sites}"
    return None


def main() -> int:
    failed = False
    for seats, without in [(7, None), (10, None), *((7, rule) for rule in Rule)]:
        found = breach(seats, without)
        print("breaks" if found else "holds ", f"sites SEATS={seats}", f"WITHOUT={without.name}" if without else "", found or "")
        failed |= (found is None) != (without is None)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
