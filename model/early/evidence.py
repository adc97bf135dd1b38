"""Whom two conflicting certificates convict, with no more than what honest parties must have on disk."""

from dataclasses import replace

from .circuit import Bit
from .committee import Committee
from .statements import Kind, Statements, offences, rivals
from .tree import NONE


def unpunished(committee: Committee) -> Bit:
    """Certificates conflict, and the file holds all that is kept for them, yet convicts at most f in each epoch."""
    c, tree, setting = committee.c, committee.tree, committee.setting
    file = [_some_of(committee, key) for key in committee.keys]
    filed = {kind: committee.certificates(file, kind) for kind in committee.certified}
    complete = []

    certified = committee.finalizations(filed)
    for b in tree.real:
        finalization = c.some(certified, lambda d: c.both(tree.extends[d][b], tree.same_epoch[d][b]))
        complete.append(c.under("KEEP_FINALIZATION", c.implies(filed[Kind.COMMIT][b], finalization)))

    for b, opening in committee.openings.items():
        on_chain = c.some(certified, lambda d: tree.extends[d][b])
        handover = c.some(tree.parent[b], lambda p: filed[Kind.COMMIT][p])
        complete.append(c.implies(c.both(on_chain, tree.begins_epoch[b], tree.in_second_epoch[b]), handover))

        kept = c.both(
            on_chain,
            tree.begins_view[b],
            c.either(c.rule("KEEP_VOID_HEADERS"), -tree.void[b]),
            c.either(c.rule("KEEP_EVERY_OPENING"), c.some(certified, lambda d: tree.continues[d][b])),
        )
        anchor = c.either(opening.anchor[NONE], c.some(opening.anchor, lambda a: filed[Kind.NOTARIZE][a]))
        complete.append(c.implies(kept, anchor))
        for seat, key in enumerate(file):
            vote = opening.votes[seat]
            key.nullifies.append(replace(vote, signed=c.both(kept, vote.signed)))
            for a, shown in enumerate(opening.shown):
                proposed = c.both(kept, shown, committee.keys[seat].on[Kind.PROPOSE][a])
                complete.append(c.implies(proposed, key.on[Kind.PROPOSE][a]))

    def is_convicted(key: Statements, epoch: list[Bit]) -> Bit:
        found = offences(tree, key, has_paths=c.rule("KEEP_UNDONE_HEADERS"))
        by_votes = [c.both(c.rule(f"{name}_CONVICTS"), c.some(at, lambda b: epoch[b])) for name, at in found.items()]
        return c.either(*by_votes, c.some(rivals(tree, key.on[Kind.COMMIT], tree.same_epoch), lambda b: epoch[b]))

    epochs = (tree.in_second_epoch, [-bit for bit in tree.in_second_epoch])
    enough = [c.at_least(setting.f + 1, (is_convicted(key, epoch) for key in file)) for epoch in epochs]
    return c.both(committee.conflicting(filed), *complete, -c.any(enough))


def _some_of(committee: Committee, key: Statements) -> Statements:
    c = committee.c
    return Statements({kind: [c.both(bit, c.bit()) for bit in bits] for kind, bits in key.on.items()})
