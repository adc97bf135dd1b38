"""All that a committee may sign. Liars sign anything. Honest members keep to what `key.py` shows of one key."""

from .circuit import FALSE, TRUE, Bit, Circuit
from .opening import Opening
from .setting import Setting
from .statements import Kind, Statements, offences
from .tree import NONE, Tree
from .turns import Turns

CERTIFYING = (Kind.LOCKED, Kind.VOTED, Kind.COMMIT)


class Committee:
    def __init__(self, c: Circuit, setting: Setting) -> None:
        self.c = c
        self.setting = setting
        tree = self.tree = Tree(c, setting.blocks, setting.views, setting.epochs)
        self.turns = Turns(tree, setting)
        self.keys = [self._any_statements(seat) for seat in setting.seats]
        self.certified = {kind: self.certificates(self.keys, kind) for kind in Kind if kind != Kind.PROPOSE}
        self.openings = {b: Opening(tree, setting, self.turns, self.certified[Kind.NOTARIZE], b) for b in tree.real}
        self.deserves_vote = [self._deserves_vote(b) for b in tree.all]
        for seat, key in enumerate(self.keys):
            key.nullifies.extend(opening.votes[seat] for opening in self.openings.values())
            if seat in setting.honest:
                self._keep_honest(key)

    def _any_statements(self, seat: int) -> Statements:
        c, tree, turns = self.c, self.tree, self.turns
        on = {Kind.PROPOSE: [c.both(turns.proposed[b], turns.proposer[b][seat]) for b in tree.all]}
        for kind in Kind:
            if kind not in on:
                on[kind] = tree.subset() if kind != Kind.VOTED or self.setting.tips else tree.empty()
        return Statements(on)

    def certificates(self, keys: list[Statements], kind: Kind) -> list[Bit]:
        """The blocks on which these statements make a certificate."""
        c, quorum = self.c, self.setting.quorum

        def is_certified(b: int) -> Bit:
            signers = [key.on[kind][b] for key in keys]
            if kind == Kind.VOTED:
                return c.both(c.at_least(quorum, signers), c.under("ALL_BUT_ONE", c.at_least(len(keys) - 1, signers)))
            if kind == Kind.LOCKED:
                mixed = [c.either(key.on[kind][b], c.both(-c.rule("ONE_GRADE"), key.on[Kind.VOTED][b])) for key in keys]
                return c.both(c.at_least(quorum - 1, mixed), c.under("FULL_QUORUM", c.at_least(quorum, mixed)))
            return c.at_least(quorum, signers)

        return [is_certified(b) for b in self.tree.all]

    def finalizations(self, certified: dict[Kind, list[Bit]]) -> list[Bit]:
        """A member that is shown an early certificate takes it for a finalization."""
        kinds = (Kind.FINALIZE, Kind.LOCKED, Kind.VOTED)
        return [self.c.any(certified[kind][b] for kind in kinds) for b in self.tree.all]

    def _deserves_vote(self, b: int) -> Bit:
        c, tree = self.c, self.tree

        def is_sound(a: int) -> Bit:
            if a == NONE:
                return FALSE
            handed_over = c.some(tree.parent[a], lambda p: TRUE if p == NONE else self.certified[Kind.COMMIT][p])
            return c.both(
                self.turns.proposed[a],
                c.under("CHECK_OPENING", c.implies(tree.begins_view[a], self.openings[a].is_valid)),
                c.under("ENTER_ON_HANDOVER", c.implies(tree.begins_epoch[a], handed_over)),
            )

        return c.every(tree.continues[b], is_sound)

    def _keep_honest(self, key: Statements) -> None:
        c, tree, on = self.c, self.tree, key.on
        notarized, finalized = self.certified[Kind.NOTARIZE], self.finalizations(self.certified)
        for name, blocks in offences(tree, key).items():
            c.require(c.under(f"NO_{name}", -c.any(blocks)))
        for nullify in key.nullifies:
            c.require(-nullify.signed, nullify.is_well_formed(tree))
            c.require(-nullify.signed, c.some(nullify.lock, lambda b: TRUE if b == NONE else notarized[b]))
            c.require(-nullify.signed, c.some(nullify.tip, lambda b: TRUE if b == NONE else self.deserves_vote[b]))
        for b in tree.real:
            c.require(-on[Kind.NOTARIZE][b], self.deserves_vote[b])
            c.require(-on[Kind.FINALIZE][b], c.under("LOCK_NOTARIZED", notarized[b]))
            c.require(-on[Kind.COMMIT][b], -tree.void[b])
            is_final = c.some(finalized, lambda d: c.both(tree.extends[d][b], tree.same_epoch[d][b]))
            c.require(-on[Kind.COMMIT][b], is_final)
            for outcome, vote in ((Kind.LOCKED, Kind.FINALIZE), (Kind.VOTED, Kind.NOTARIZE)):
                c.require(-on[outcome][b], c.some(on[vote], lambda d: tree.continues[d][b]))
                c.require(-on[outcome][b], c.under("STOP_AT_END", c.both(-tree.ends_epoch[b], -tree.void[b])))

    def conflicting(self, certified: dict[Kind, list[Bit]]) -> Bit:
        c, tree = self.c, self.tree
        final = [c.any(certified[kind][b] for kind in CERTIFYING) for b in tree.all]
        return c.any(c.both(final[a], final[b], tree.conflict[a][b]) for a, b in tree.pairs)

    def fork(self) -> Bit:
        """Two certificates conflict. One for a void block conflicts with the next epoch's first."""
        return self.conflicting(self.certified)

    def fork_across_views(self) -> Bit:
        """A gateway adds up locks on a block and its descendants, whatever their views, and that conflicts."""
        c, tree = self.c, self.tree

        def backs(key: Statements, b: int) -> Bit:
            return c.some(
                key.on[Kind.LOCKED], lambda d: c.both(tree.extends[d][b], c.under("ONE_VIEW", tree.same_view[d][b]))
            )

        added = [FALSE] + [c.at_least(self.setting.quorum, (backs(key, b) for key in self.keys)) for b in tree.real]
        return self.conflicting(self.certified | {Kind.LOCKED: added})

    def stuck(self) -> Bit:
        """A quorum of honest NULLIFYs is no opening, or its base has no honest member's vote."""
        c, tree = self.c, self.tree

        def is_stuck(opening: Opening) -> Bit:
            all_honest = -c.any(opening.senders[: self.setting.liars])
            has_base = c.every(
                opening.carried,
                lambda a: c.both(self.deserves_vote[a], c.every(opening.carried, lambda b: -tree.conflict[a][b])),
            )
            return c.both(all_honest, opening.is_quorum, opening.has_anchor, -c.both(opening.is_usable, has_base))

        return c.any(is_stuck(opening) for opening in self.openings.values())

    def invented(self) -> Bit:
        """A notarized block has an ancestor that its proposer never signed."""
        c, tree = self.c, self.tree
        unsigned = [FALSE] + [-self.turns.proposed[b] for b in tree.real]
        return c.some(self.certified[Kind.NOTARIZE], lambda b: c.some(unsigned, lambda a: tree.extends[b][a]))

    def framed(self) -> Bit:
        """An honest member is convicted by holding an OUTCOME to what only a COMMIT promises."""
        c, tree = self.c, self.tree

        def would_convict(outcome: int, commit: int) -> Bit:
            past_the_end = c.both(tree.ends_epoch[commit], tree.lower[commit][outcome])
            same_height = c.both(-tree.lower[commit][outcome], -tree.lower[outcome][commit])
            return c.both(
                tree.same_epoch[outcome][commit],
                c.either(
                    c.both(-c.rule("PAST_THE_END_IS_FOR_COMMITS"), past_the_end),
                    c.both(-c.rule("TWO_RESULTS_IS_FOR_ONE_BLOCK"), same_height, tree.conflict[outcome][commit]),
                ),
            )

        def is_framed(key: Statements) -> Bit:
            outcomes = key.any_of(tree, Kind.LOCKED, Kind.VOTED)
            return c.some(outcomes, lambda a: c.some(key.on[Kind.COMMIT], lambda b: would_convict(a, b)))

        return c.any(is_framed(self.keys[seat]) for seat in self.setting.honest)

    def rescue(self) -> Bit:
        """No fault, but proof that the model is not empty: a split opening saves a block that nobody had locked."""
        c = self.c
        unlocked = [
            c.both(self.certified[Kind.VOTED][b], *(-key.on[Kind.FINALIZE][b] for key in self.keys))
            for b in self.tree.all
        ]
        return c.any(
            c.both(opening.is_split, self.certified[Kind.COMMIT][b], c.some(opening.carried, lambda a: unlocked[a]))
            for b, opening in self.openings.items()
        )

    def describe(self, run: set[Bit]) -> list[str]:
        blocks = [self.tree.describe(b, run) for b in self.tree.real]
        return blocks + [
            f"{'honest' if seat in self.setting.honest else 'liar'} {seat}: {key.describe(run)}"
            for seat, key in enumerate(self.keys)
        ]
