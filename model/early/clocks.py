"""Blocks from the future. A clock may have been fast at any moment, and be right again when a view opens."""

from .circuit import FALSE, TRUE, Bit
from .committee import Committee
from .opening import Opening
from .statements import Kind, Nullify
from .tree import NONE


class Clocks:
    """There are two times, now and the future, and a block's is never below its parent's."""

    def __init__(self, committee: Committee) -> None:
        c = self._c = committee.c
        tree = self._tree = committee.tree
        setting = self._setting = committee.setting
        self._committee = committee
        self._ahead = tree.subset()
        self._fast = [c.bit() if seat in setting.honest else TRUE for seat in setting.seats]
        """The seats that sign a reading from the future."""
        for b in tree.real:
            c.require(self._ahead[b], -c.some(tree.parent[b], lambda p: self._ahead[p]))
        for seat in setting.honest:
            self._keep_honest(seat)

    def _keep_honest(self, seat: int) -> None:
        c, tree, key = self._c, self._tree, self._committee.keys[seat]
        for b in tree.real:
            is_timely = c.either(self._fast[seat], c.some(tree.parent[b], lambda p: self._has_time_of(b, p)))
            c.require(-key.on[Kind.NOTARIZE][b], c.under("VOTE_BY_OWN_CLOCK", is_timely))
            c.require(-key.on[Kind.NOTARIZE][b], c.every(tree.continues[b], self._may_follow))
        for nullify in key.nullifies:
            c.require(-nullify.signed, c.under("TIP_NEEDS_READINGS", self._may_be_tip(nullify)))

    def _has_time_of(self, b: int, lower: int) -> Bit:
        return self._c.implies(self._ahead[b], self._ahead[lower])

    def _has_readings(self) -> Bit:
        c, setting = self._c, self._setting
        full = c.under("QUORUM_OF_READINGS", c.at_least(setting.quorum, self._fast))
        return c.both(c.at_least(setting.f + 1, self._fast), full)

    def _may_be_tip(self, nullify: Nullify) -> Bit:
        c = self._c
        as_the_lock = c.some(nullify.tip, lambda tip: c.some(nullify.lock, lambda lock: self._has_time_of(tip, lock)))
        return c.either(as_the_lock, self._has_readings())

    def _shows_its_time(self, opening: Opening) -> Bit:
        c = self._c
        as_the_anchor = c.every(opening.carried, lambda b: c.some(opening.anchor, lambda a: self._has_time_of(b, a)))
        return c.either(as_the_anchor, self._has_readings())

    def _may_follow(self, b: int) -> Bit:
        """A voter has voted for each earlier block of the view, or seen it notarized. The first has the opening."""
        if b == NONE:
            return FALSE
        c, committee = self._c, self._committee
        opens = c.under("BASE_NEEDS_READINGS", self._shows_its_time(committee.openings[b]))
        return c.implies(self._tree.begins_view[b], opens)

    def hurried(self) -> Bit:
        """With at most f fast honest clocks, a block from the future is notarized."""
        c, setting, tree, committee = self._c, self._setting, self._tree, self._committee
        notarized = committee.certified[Kind.NOTARIZE]
        for seat in setting.honest:
            votes = committee.keys[seat].on[Kind.NOTARIZE]
            for b in tree.real:
                backs_parent = c.some(tree.parent[b], lambda p: c.either(votes[p], notarized[p]))
                c.require(-votes[b], tree.begins_view[b], backs_parent)
        many = c.at_least(setting.f + 1, (self._fast[seat] for seat in setting.honest))
        return c.both(-many, c.some(notarized, lambda b: self._ahead[b]))

    def refused(self) -> Bit:
        """Whatever the clocks, a quorum of honest NULLIFYs has a base whose time their readings do not allow."""
        c = self._c

        def is_refused(opening: Opening) -> Bit:
            all_honest = -c.any(opening.senders[: self._setting.liars])
            return c.both(all_honest, opening.is_quorum, opening.has_anchor, -self._shows_its_time(opening))

        return c.any(is_refused(opening) for opening in self._committee.openings.values())
