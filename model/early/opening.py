"""The NULLIFYs that a view's first block carries, and the base that follows from them."""

from itertools import combinations

from .circuit import FALSE, TRUE, Bit
from .setting import Setting
from .statements import Nullify
from .tree import NONE, Tree
from .turns import Turns


class Opening:
    """That of one block, if it begins a view. An epoch's first view gets one too, in which nobody names a lock."""

    def __init__(self, tree: Tree, setting: Setting, turns: Turns, notarized: list[Bit], block: int) -> None:
        c = self._c = tree.c
        self._tree = tree
        self._turns = turns
        covers = [FALSE] + [c.both(tree.earlier[a][block], tree.same_epoch[a][block]) for a in tree.real]
        self.votes = [
            Nullify(c.bit(), covers, c.choice(block), c.choice(block) if setting.tips else [TRUE])
            for _ in setting.seats
        ]
        self.anchor = c.choice(block)
        self.above = [FALSE] + [c.some(self.anchor[:b], lambda a: tree.continues[b][a]) for b in range(1, block)]
        self.senders = [vote.signed for vote in self.votes]
        for sender in self.senders:
            c.require(-sender, tree.begins_view[block])

        self.is_quorum = c.both(
            c.at_least(setting.quorum - 1, self.senders),
            c.under("FULL_OPENING", c.at_least(setting.quorum, self.senders)),
        )
        self.has_anchor = c.both(
            c.some(self.anchor, lambda a: TRUE if a == NONE else covers[a]),
            c.under("ANCHOR_NOTARIZED", c.some(self.anchor, lambda a: TRUE if a == NONE else notarized[a])),
            c.under("ANCHOR_HIGHEST", c.every(self.senders, lambda seat: self._is_under_anchor(self.votes[seat]))),
        )
        self.shown = [c.any(self._shows(vote, b) for vote in self.votes) for b in range(block)]
        """The blocks whose PROPOSE it carries."""
        self._count_support(setting, block)
        self.is_usable = c.both(
            c.every(self.senders, lambda seat: self.votes[seat].is_well_formed(tree)),
            c.every(self.shown, lambda b: turns.proposed[b]),
            c.under("SPLIT_LEAVES_OUT_PROPOSER", c.every(self.senders, lambda seat: -self._is_left_out(seat))),
        )
        self.is_valid = c.both(self.is_quorum, self.has_anchor, self.is_usable, self._starts_at_base(block))

    def _is_under_anchor(self, vote: Nullify) -> Bit:
        c = self._c
        return c.some(vote.lock, lambda lock: c.some(self.anchor, lambda a: -self._tree.ranks_below[a][lock]))

    def _shows(self, vote: Nullify, b: int) -> Bit:
        c = self._c
        every = c.rule("TIP_SHOWS_EVERY_PROPOSE")
        leads_to_tip = c.some(vote.tip, lambda tip: TRUE if tip == b else c.both(every, self._tree.continues[tip][b]))
        return c.both(vote.signed, self.above[b], leads_to_tip)

    def _count_support(self, setting: Setting, block: int) -> None:
        c, tree = self._c, self._tree

        def backs(tip: int, b: int) -> Bit:
            return TRUE if tip == b else c.both(c.rule("DESCENDANTS_SUPPORT"), tree.continues[tip][b])

        def has_support(count: int) -> list[Bit]:
            return [
                c.both(
                    self.above[b],
                    c.at_least(count, (c.both(v.signed, c.some(v.tip, lambda t: backs(t, b))) for v in self.votes)),
                )
                for b in range(block)
            ]

        majority = has_support(setting.f + 1)
        supported = [c.branch(c.rule("SUPPORT_OF_F"), *bits) for bits in zip(has_support(setting.f), majority)]
        self._parting = [FALSE] * block
        for a, b in combinations(range(1, block), 2):
            siblings = c.some(tree.parent[a], lambda p: tree.parent[b][p])
            self._parting[b] = c.either(self._parting[b], c.both(supported[a], supported[b], siblings))
        self.is_split = c.any(self._parting)
        self.carried = [
            c.branch(self.is_split, c.both(c.rule("SPLIT_FOLLOWS_MAJORITY"), most), some)
            for most, some in zip(majority, supported)
        ]
        """The blocks above the anchor that the new view must keep."""

    def _is_left_out(self, seat: int) -> Bit:
        c, turns = self._c, self._turns
        by_turn = c.rule("PROPOSER_OF_THE_TURN")
        return c.some(self._parting, lambda b: c.branch(by_turn, turns.proposer[b][seat], turns.opener[b][seat]))

    def _starts_at_base(self, block: int) -> Bit:
        c, tree = self._c, self._tree

        def is_base(p: int) -> Bit:
            reaches = c.either(self.anchor[p], c.both(self.above[p], c.under("EXACT_BASE", self.carried[p])))
            return c.both(reaches, c.under("BASE_KEEPS_SUPPORTED", c.every(self.carried, lambda b: tree.extends[p][b])))

        return c.branch(self.anchor[NONE], tree.begins_epoch[block], c.some(tree.parent[block], is_base))
