"""Any tree of blocks, over any views of up to two epochs."""

from itertools import combinations
from typing import Callable

from .circuit import FALSE, TRUE, Bit, Circuit

NONE = 0
"""The genesis. As a lock, a tip or an anchor it stands for none, which ranks lowest in every epoch."""


class Tree:
    """Blocks are numbered by view, parents first. Views are numbered through both epochs. Relations read `[a][b]`."""

    def __init__(self, c: Circuit, blocks: int, views: int, epochs: int) -> None:
        self.c = c
        self.all = range(blocks + 1)
        self.real = range(1, blocks + 1)
        self.pairs = list(combinations(self.real, 2))
        self.views = range(1, views + 1)

        self.view = [[TRUE] + [FALSE] * views] + [[FALSE] + c.choice(views) for _ in self.real]
        self.earlier = self._order(self.view)
        self.same_view = self._relation(lambda a, b: c.both(-self.earlier[a][b], -self.earlier[b][a]))
        self.parent = [c.choice(b) if b != NONE else [] for b in self.all]
        self.extends = [[TRUE] + [FALSE] * blocks]
        self.height = [[TRUE] + [FALSE] * blocks]
        for b in self.real:
            c.require(-self.earlier[b][b - 1])
            parent = self.parent[b]
            self.extends.append([TRUE if a == b else c.some(parent, lambda p: self.extends[p][a]) for a in self.all])
            self.height.append([FALSE] + [c.some(parent, lambda p: self.height[p][h - 1]) for h in self.real])

        self.lower = self._order(self.height)
        self.ranks_below = self._relation(
            lambda a, b: c.either(self.earlier[a][b], c.both(self.same_view[a][b], self.lower[a][b]))
        )
        self.continues = self._relation(lambda a, b: c.both(self.extends[a][b], self.same_view[a][b]))
        self.conflict = self._relation(lambda a, b: c.both(-self.extends[a][b], -self.extends[b][a]))
        self.begins_view = [c.some(self.parent[b], lambda p: self.earlier[p][b]) for b in self.all]
        self._divide_into(epochs)

    def _divide_into(self, epochs: int) -> None:
        c = self.c
        view_is_second = [FALSE, FALSE] + [c.bit() if epochs > 1 else FALSE for _ in self.views[1:]]
        for view in self.views:
            c.require(-view_is_second[view - 1], view_is_second[view])
        self.in_second_epoch = second = [c.some(self.view[b], lambda v: view_is_second[v]) for b in self.all]
        self.same_epoch = self._relation(lambda a, b: c.branch(second[a], second[b], -second[b]))
        self.ends_epoch = [FALSE] + [c.bit() if epochs > 1 else FALSE for _ in self.real]
        self.void = [
            c.some(self.ends_epoch[:b], lambda end: c.both(self.extends[b][end], self.same_epoch[b][end]))
            for b in self.all
        ]
        self.begins_epoch = [
            c.some(self.parent[b], lambda p: TRUE if p == NONE else -self.same_epoch[b][p]) for b in self.all
        ]
        for b in self.real:
            follows_an_end = c.some(self.parent[b], lambda p: c.both(self.ends_epoch[p], -self.void[p]))
            c.require(-second[b], -self.begins_epoch[b], follows_an_end)

    def _relation(self, holds: Callable[[int, int], Bit]) -> list[list[Bit]]:
        return [[holds(a, b) for b in self.all] for a in self.all]

    def _order(self, value: list[list[Bit]]) -> list[list[Bit]]:
        c = self.c
        return self._relation(lambda a, b: FALSE if a == b else c.some(value[b], lambda v: c.any(value[a][:v])))

    def subset(self) -> list[Bit]:
        """Any set of blocks but the genesis."""
        return [FALSE] + self.c.bits(len(self.real))

    def empty(self) -> list[Bit]:
        return [FALSE] * len(self.all)

    def describe(self, b: int, run: set[Bit]) -> str:
        ending = ", ends it" if self.ends_epoch[b] in run else ""
        epoch = 2 if self.in_second_epoch[b] in run else 1
        (parent,), (view,) = chosen(self.parent[b], run), chosen(self.view[b], run)
        return f"block {b} on {parent}, view {view}, epoch {epoch}{ending}"


def chosen(bits: list[Bit], run: set[Bit]) -> list[int]:
    return [index for index, bit in enumerate(bits) if bit in run]
