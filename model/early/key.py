"""One honest key, step by step, with crashes and an old disk. It is shown anything: all others may lie."""

from dataclasses import dataclass, fields, replace

from .circuit import FALSE, TRUE, Bit, Circuit
from .setting import Setting
from .statements import Kind, Nullify, Statements, offences
from .tree import NONE, Tree


@dataclass(frozen=True)
class Marks:
    view: list[Bit]
    nullified: list[Bit]
    """The current view, once it is nullified."""
    led: list[Bit]
    """The current view, once it has claimed to propose there."""
    chain: list[Bit]
    lock: list[Bit]
    held: list[Bit]
    """The highest lock that is on disk with all its ancestors."""
    tip: list[Bit]
    notarized: list[Bit]
    """The blocks that it has voted for, each stored with its PROPOSE."""
    stored: list[Bit]


@dataclass(frozen=True)
class Turn:
    """What only the running process knows of its proposals in the view."""

    claimed: Bit
    last: list[Bit]
    backs_last: Bit


class Key:
    """In each step it may move on, vote, store blocks, sync, sign what its marks allow, and crash."""

    def __init__(self, c: Circuit, setting: Setting) -> None:
        self.c = c
        tree = self.tree = Tree(c, setting.blocks, setting.views, epochs=1)
        none = self._none = [TRUE] + tree.empty()[1:]
        no_view = self._no_view = [FALSE] * (setting.views + 1)
        self._hands_to_it = tree.subset()
        self.signed = Statements({kind: tree.empty() for kind in Kind})
        self._left = no_view
        self._flaws: list[Bit] = []
        self._gaps: list[Bit] = []

        first_view = [FALSE, TRUE] + no_view[2:]
        memory = disk = backup = Marks(first_view, no_view, no_view, none, none, none, none, tree.empty(), tree.empty())
        turn = Turn(FALSE, none, FALSE)
        restores = c.choice(setting.steps + 1) if setting.restores else [FALSE] * setting.steps
        for restored in restores[: setting.steps]:
            moves, claims, syncs, crashes = c.bits(4)
            memory = self._pick(moves, self._in_later_view(memory, moves), memory)
            c.require(-claims, c.under("LEAD_ONCE", -c.any(memory.led)))
            turn = self._forget(turn, moves)
            turn = replace(turn, claimed=c.either(turn.claimed, claims))
            memory = self._pick(claims, replace(memory, led=memory.view), memory)
            memory, votes = self._vote(memory)
            memory = self._store(memory)

            disk = self._pick(syncs, memory, disk)
            for kind, blocks in votes.items():
                self._sign(kind, [c.both(bit, c.under("SYNC_BEFORE_VOTE", syncs)) for bit in blocks])
            turn = self._propose(turn, memory, disk)
            self._sign_outcomes(self._pick(c.rule("OUTCOME_AFTER_SYNC"), disk, memory))
            self._sign_nullify(self._pick(c.rule("SYNC_BEFORE_NULLIFY"), disk, memory))
            self._flaws.append(self._looks_old(disk))
            self._gaps.append(self._leaves_out_an_outcome(disk))

            backup = self._pick(c.bit(), disk, backup)
            c.require(-restored, crashes)
            c.require(-restored, c.under("FENCE", -self._looks_old(backup)))
            disk = self._pick(restored, backup, disk)
            memory = self._pick(crashes, disk, memory)
            turn = self._forget(turn, crashes)

    def _pick_bits(self, condition: Bit, then: list[Bit], otherwise: list[Bit]) -> list[Bit]:
        return [self.c.branch(condition, a, b) for a, b in zip(then, otherwise)]

    def _pick(self, condition: Bit, then: Marks, otherwise: Marks) -> Marks:
        names = (field.name for field in fields(Marks))
        return Marks(*(self._pick_bits(condition, getattr(then, name), getattr(otherwise, name)) for name in names))

    def _union(self, one: list[Bit], other: list[Bit]) -> list[Bit]:
        return [self.c.either(*pair) for pair in zip(one, other)]

    def _sign(self, kind: Kind, blocks: list[Bit]) -> None:
        self.signed.on[kind] = self._union(self.signed.on[kind], blocks)

    def _is_of(self, b: int, view: list[Bit]) -> Bit:
        return self.c.some(self.tree.view[b], lambda v: view[v])

    def _is_next(self, b: int, end: list[Bit]) -> Bit:
        return self.c.branch(end[NONE], self.tree.begins_view[b], self.c.some(self.tree.parent[b], lambda p: end[p]))

    def _is_whole(self, marks: Marks, top: int) -> Bit:
        return self.c.every(self.tree.extends[top], lambda b: TRUE if b == NONE else marks.stored[b])

    def _can_show(self, marks: Marks, top: int) -> Bit:
        """Whether it has the PROPOSE of each block above its lock, up to this one."""
        c, tree = self.c, self.tree
        return c.every(
            tree.continues[top],
            lambda b: c.either(marks.notarized[b], c.some(marks.lock, lambda lock: -tree.ranks_below[lock][b])),
        )

    def _in_later_view(self, marks: Marks, moves: Bit) -> Marks:
        c = self.c
        view = [FALSE] + c.choice(len(self.tree.views))
        c.require(-moves, c.some(view, lambda v: c.any(marks.view[:v])))
        tip = self._pick_bits(c.rule("TIP_OUTLIVES_VIEW"), marks.tip, self._none)
        return replace(marks, view=view, nullified=self._no_view, led=self._no_view, chain=self._none, tip=tip)

    def _vote(self, marks: Marks) -> tuple[Marks, dict[Kind, list[Bit]]]:
        c, tree = self.c, self.tree
        notarizes, finalizes, follows, nullifies, _ = c.choice(5)
        block = [FALSE] + c.choice(len(tree.real))
        has_readings = c.bit()

        def makes_tip(b: int) -> Bit:
            return c.both(
                c.under("TIP_AFTER_LOCK", c.some(marks.lock, lambda lock: tree.same_view[b][lock])),
                c.under("TIP_ON_HELD_LOCK", c.some(marks.lock, lambda lock: marks.held[lock])),
                c.under("TIP_OVER_OWN_VOTES", c.some(tree.parent[b], lambda p: self._can_show(marks, p))),
                has_readings,
            )

        current = c.some(block, lambda b: self._is_of(b, marks.view))
        may_vote = c.both(current, c.under("SILENT_AFTER_NULLIFY", -c.any(marks.nullified)))
        is_next = c.some(block, lambda b: self._is_next(b, marks.chain))
        on_chain = c.some(block, lambda b: c.some(marks.chain, lambda end: -tree.conflict[b][end]))
        rises = c.some(block, lambda b: c.some(marks.lock, lambda lock: tree.ranks_below[lock][b]))
        c.require(-notarizes, c.both(may_vote, c.under("NOTARIZE_ON_CHAIN", is_next)))
        c.require(-finalizes, c.both(may_vote, c.under("FINALIZE_ON_CHAIN", on_chain), c.under("LOCK_RISES", rises)))
        c.require(-follows, c.both(current, c.either(marks.chain[NONE], is_next)))

        grows = c.some(block, lambda b: c.some(marks.chain, lambda end: tree.extends[b][end]))
        notarized = [c.both(notarizes, bit) for bit in block]
        after = replace(
            marks,
            nullified=self._pick_bits(nullifies, marks.view, marks.nullified),
            chain=self._pick_bits(c.either(notarizes, follows, c.both(finalizes, grows)), block, marks.chain),
            lock=self._pick_bits(finalizes, block, marks.lock),
            tip=self._pick_bits(c.both(notarizes, c.some(block, makes_tip)), block, marks.tip),
            notarized=self._union(marks.notarized, notarized),
            stored=self._union(marks.stored, notarized),
        )
        sent = c.bit()
        return after, {
            Kind.NOTARIZE: [c.both(sent, bit) for bit in notarized],
            Kind.FINALIZE: [c.both(sent, finalizes, bit) for bit in block],
        }

    def _store(self, marks: Marks) -> Marks:
        c = self.c
        marks = replace(marks, stored=self._union(marks.stored, self.tree.subset()))
        is_whole = c.under("HELD_IS_WHOLE", c.some(marks.lock, lambda lock: self._is_whole(marks, lock)))
        before = self._pick_bits(c.rule("HELD_OUTLIVES_LOCK"), marks.held, self._none)
        return replace(marks, held=self._pick_bits(is_whole, marks.lock, before))

    def _forget(self, turn: Turn, lost: Bit) -> Turn:
        c = self.c
        last = self._pick_bits(lost, self._none, turn.last)
        return Turn(c.both(-lost, turn.claimed), last, c.both(-lost, turn.backs_last))

    def _propose(self, turn: Turn, memory: Marks, disk: Marks) -> Turn:
        """On its own last block within a turn, and otherwise on the chain that it backs. It may open any view."""
        c, tree = self.c, self.tree
        proposes, block = c.bit(), [FALSE] + c.choice(len(tree.real))
        backs_last = c.either(turn.backs_last, c.some(turn.last, lambda b: TRUE if b == NONE else memory.chain[b]))
        within_turn = c.some(turn.last, lambda b: self._hands_to_it[b])
        base = self._pick_bits(within_turn, turn.last, memory.chain)
        allowed = c.both(
            turn.claimed,
            c.under("SYNC_BEFORE_PROPOSE", c.some(memory.view, lambda v: disk.led[v])),
            c.either(within_turn, c.under("TURN_ON_OWN_BLOCKS", backs_last)),
            c.some(base, lambda b: TRUE if b == NONE else self._hands_to_it[b]),
            c.some(block, lambda b: c.both(self._is_of(b, memory.view), self._is_next(b, base))),
        )
        c.require(-proposes, allowed)
        self._sign(Kind.PROPOSE, [c.both(proposes, bit) for bit in block])
        return Turn(turn.claimed, self._pick_bits(proposes, block, turn.last), c.both(-proposes, backs_last))

    def _sign_outcomes(self, marks: Marks) -> None:
        c, tree = self.c, self.tree
        for outcome, vote, mark in ((Kind.LOCKED, Kind.FINALIZE, marks.held), (Kind.VOTED, Kind.NOTARIZE, marks.tip)):
            tops = [c.both(mark[b], c.under("OUTCOME_AFTER_VOTE", self.signed.on[vote][b])) for b in tree.all]
            self._sign(outcome, [FALSE] + [c.some(tops, lambda top: tree.continues[top][b]) for b in tree.real])

    def _has_left(self, marks: Marks, view: int) -> Bit:
        return self.c.either(marks.nullified[view], *marks.view[view + 1 :])

    def _sign_nullify(self, marks: Marks) -> None:
        """For the view that it has nullified, or for one that it has left and that is not below its lock's."""
        c, tree = self.c, self.tree
        view = [FALSE] + c.choice(len(tree.views))
        covers = [FALSE] + [c.some(view, lambda v: c.any(tree.view[b][: v + 1])) for b in tree.real]
        in_time = c.under("NO_NULLIFY_BELOW_LOCK", c.some(marks.lock, lambda b: TRUE if b == NONE else covers[b]))
        signed = c.both(c.bit(), in_time, c.some(view, lambda v: self._has_left(marks, v)))
        nullify = Nullify(signed, covers, marks.lock, marks.tip)
        self.signed.nullifies.append(nullify)
        self._left = self._union(self._left, [c.both(signed, bit) for bit in view])
        provable = c.both(nullify.is_well_formed(tree), c.some(marks.tip, lambda tip: self._can_show(marks, tip)))
        self._flaws.append(c.both(signed, -provable))

    def _looks_old(self, marks: Marks) -> Bit:
        """Whether its votes show the other members that these marks are old. They never see its OUTCOMEs."""
        c, tree, on = self.c, self.tree, self.signed.on
        has_led = [c.either(marks.led[v], *marks.view[v + 1 :]) for v in range(len(marks.view))]
        return c.either(
            c.some(on[Kind.PROPOSE], lambda b: -self._is_of(b, has_led)),
            c.some(on[Kind.NOTARIZE], lambda b: -marks.notarized[b]),
            c.some(on[Kind.FINALIZE], lambda b: c.some(marks.lock, lambda lock: tree.ranks_below[lock][b])),
            c.some(self._left, lambda v: -self._has_left(marks, v)),
        )

    def _leaves_out_an_outcome(self, disk: Marks) -> Bit:
        c, tree, on = self.c, self.tree, self.signed.on

        def has_lock(b: int) -> Bit:
            return c.some(disk.held, lambda held: c.both(self._is_whole(disk, held), -tree.ranks_below[held][b]))

        def has_tip(b: int) -> Bit:
            in_view = c.some(disk.held, lambda held: -tree.earlier[held][b])
            later = c.some(disk.held, lambda held: tree.earlier[b][held])
            return c.both(in_view, c.either(later, c.some(disk.tip, lambda tip: tree.continues[tip][b])))

        return -c.both(
            c.every(on[Kind.LOCKED], has_lock),
            c.every(on[Kind.VOTED], has_tip),
            c.every(self.signed.any_of(tree, Kind.LOCKED, Kind.VOTED), lambda b: self._is_whole(disk, b)),
        )

    def offence(self) -> Bit:
        return self.c.any(bit for blocks in offences(self.tree, self.signed).values() for bit in blocks)

    def flaw(self) -> Bit:
        """It signs a NULLIFY that is invalid or that it cannot back, or is fenced with an intact disk."""
        return self.c.any(self._flaws)

    def unreported(self) -> Bit:
        """Its disk lacks what `ceremony.py` expects in the report of a member that signed an OUTCOME."""
        return self.c.any(self._gaps)

    def describe(self, run: set[Bit]) -> list[str]:
        return [self.tree.describe(b, run) for b in self.tree.real] + [self.signed.describe(run)]
