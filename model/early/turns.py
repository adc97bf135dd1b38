"""Who may propose each block. Any seat may open a view, and any block may hand the turn to any seat."""

from .circuit import FALSE
from .setting import Setting
from .tree import Tree


class Turns:
    def __init__(self, tree: Tree, setting: Setting) -> None:
        c, seats = tree.c, setting.seats
        nobody = [FALSE] * len(seats)
        opens = [nobody] + [c.choice(len(seats)) for _ in tree.views]
        successor = [nobody] + [c.choice(len(seats)) for _ in tree.real]
        self.opener = [[c.some(tree.view[b], lambda v: opens[v][seat]) for seat in seats] for b in tree.all]
        named = [[c.some(tree.parent[b], lambda p: successor[p][seat]) for seat in seats] for b in tree.all]
        self.proposer = [
            [c.branch(tree.begins_view[b], self.opener[b][seat], named[b][seat]) for seat in seats] for b in tree.all
        ]
        self.proposed = tree.subset()
        """The blocks that the seat in turn has signed. An epoch's first needs no handover for that."""
