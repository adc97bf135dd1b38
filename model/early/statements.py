"""What one key has signed, and which pairs of its statements are an offence."""

from dataclasses import dataclass, field
from enum import Enum, auto

from .circuit import TRUE, Bit
from .tree import NONE, Tree, chosen


class Kind(Enum):
    PROPOSE = auto()
    NOTARIZE = auto()
    FINALIZE = auto()
    LOCKED = auto()
    VOTED = auto()
    COMMIT = auto()


@dataclass(frozen=True)
class Nullify:
    signed: Bit
    covers: list[Bit]
    """The blocks of its epoch, up to its view."""
    lock: list[Bit]
    tip: list[Bit]

    def is_well_formed(self, tree: Tree) -> Bit:
        c = tree.c
        named = [c.some(mark, lambda b: TRUE if b == NONE else self.covers[b]) for mark in (self.lock, self.tip)]
        tip_has_a_lock = c.some(self.tip, lambda tip: c.some(self.lock, lambda lock: -tree.earlier[lock][tip]))
        return c.both(*named, c.under("TIP_NEEDS_LOCK_IN_VIEW", tip_has_a_lock))


@dataclass(frozen=True)
class Statements:
    on: dict[Kind, list[Bit]]
    """For each kind, the blocks. LOCKED and VOTED are the two grades of OUTCOME."""
    nullifies: list[Nullify] = field(default_factory=list)

    def any_of(self, tree: Tree, *kinds: Kind) -> list[Bit]:
        return [tree.c.any(self.on[kind][b] for kind in kinds) for b in tree.all]

    def describe(self, run: set[Bit]) -> str:
        votes = [f"{kind.name} {chosen(bits, run)}" for kind, bits in self.on.items() if chosen(bits, run)]
        nullifies = [
            f"NULLIFY over {chosen(n.covers, run)} lock {chosen(n.lock, run)[0]} tip {chosen(n.tip, run)[0]}"
            for n in self.nullifies
            if n.signed in run
        ]
        return ", ".join(votes + nullifies)


def rivals(tree: Tree, signed: list[Bit], within: list[list[Bit]], has_paths: Bit = TRUE) -> list[Bit]:
    """The signed blocks that conflict with another. Without paths, only blocks of one height can be compared."""
    c = tree.c

    def is_rival(a: int, b: int) -> Bit:
        level = c.both(-tree.lower[a][b], -tree.lower[b][a])
        return c.both(within[a][b], tree.conflict[a][b], c.either(has_paths, level))

    return [c.both(signed[b], c.some(signed[:b], lambda a: is_rival(a, b))) for b in tree.all]


def offences(tree: Tree, key: Statements, has_paths: Bit = TRUE) -> dict[str, list[Bit]]:
    """For each offence but those of COMMITs, the blocks about which the key committed it."""
    c = tree.c

    def denies_lock(n: Nullify, b: int) -> Bit:
        return c.both(n.signed, n.covers[b], c.some(n.lock, lambda lock: tree.ranks_below[lock][b]))

    def denies_tip(n: Nullify, b: int) -> Bit:
        backs = c.some(n.tip, lambda tip: c.either(tree.continues[tip][b], tree.earlier[b][tip]))
        return c.both(n.signed, n.covers[b], -backs)

    votes = key.any_of(tree, Kind.NOTARIZE, Kind.FINALIZE, Kind.LOCKED, Kind.VOTED)
    locks = key.any_of(tree, Kind.FINALIZE, Kind.LOCKED)
    return {
        "TWO_PROPOSALS": rivals(tree, key.on[Kind.PROPOSE], tree.same_view, has_paths),
        "TWO_BRANCHES": rivals(tree, votes, tree.same_view, has_paths),
        "FINALIZE_AND_SKIP": [c.both(locks[b], c.any(denies_lock(n, b) for n in key.nullifies)) for b in tree.all],
        "VOTE_AND_SKIP": [
            c.both(key.on[Kind.VOTED][b], c.any(denies_tip(n, b) for n in key.nullifies)) for b in tree.all
        ],
    }
