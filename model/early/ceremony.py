"""What a restart ceremony keeps, when any members have lost their disks and liars report as they like."""

from .circuit import FALSE, Bit
from .committee import CERTIFYING, Committee
from .statements import Kind


def dropped(committee: Committee) -> Bit:
    """The plan loses a certificate that was presented, or one that an honest reporter signed.

    It may lose a voted one that was not presented, if a proposer signed two branches and the plan names the block.
    """
    c, tree, setting = committee.c, committee.tree, committee.setting
    certified = committee.certified
    reports = {seat: c.bit() for seat in setting.honest}
    ranked, tips = tree.subset(), tree.subset()
    presented = [c.both(c.bit(), c.any(certified[kind][b] for kind in CERTIFYING)) for b in tree.all]
    finalized = committee.finalizations(certified)
    as_told = []

    for b in tree.real:
        proved = c.either(certified[Kind.NOTARIZE][b], finalized[b])
        as_told.append(c.implies(ranked[b], c.under("REPORT_NEEDS_PROOF", proved)))
        as_told.append(c.implies(tips[b], c.every(tree.continues[b], lambda a: committee.turns.proposed[a])))
        early = c.both(presented[b], c.either(certified[Kind.LOCKED][b], certified[Kind.VOTED][b]))
        as_told.append(c.under("PRESENTED_CERTIFICATES_RANK", c.implies(early, ranked[b])))
        finalization = c.some(ranked, lambda d: c.both(finalized[d], tree.extends[d][b]))
        as_told.append(c.implies(c.both(presented[b], -early), finalization))
        for seat, reporting in reports.items():
            on = committee.keys[seat].on
            # A later held lock or tip may have taken the place of the one that the OUTCOME rested on.
            held = c.some(ranked, lambda d: -tree.ranks_below[d][b])
            held_in_view = c.some(ranked, lambda d: -tree.earlier[d][b])
            tip = c.either(c.some(tips, lambda t: tree.continues[t][b]), c.some(ranked, lambda d: tree.earlier[b][d]))
            as_told += [
                c.implies(c.both(reporting, on[Kind.COMMIT][b]), finalization),
                c.implies(c.both(reporting, on[Kind.LOCKED][b]), c.under("REPORT_HELD_LOCK", held)),
                c.implies(c.both(reporting, on[Kind.VOTED][b]), c.both(held_in_view, c.under("REPORT_TIP", tip))),
            ]

    def is_beaten(b: int, other: int) -> Bit:
        return c.branch(c.rule("PLAN_BY_RANK"), tree.ranks_below[b][other], tree.lower[b][other])

    anchor = c.choice(len(tree.all))
    as_told.append(c.some(anchor, lambda a: c.either(ranked[a], -c.any(ranked))))
    as_told.append(c.some(anchor, lambda a: -c.some(ranked, lambda other: is_beaten(a, other))))
    above = [FALSE] + [
        c.both(c.some(anchor[:b], lambda a: tree.continues[b][a]), c.some(tips, lambda t: tree.continues[t][b]))
        for b in tree.real
    ]

    def has_reporter(kind: Kind, b: int) -> Bit:
        return c.any(c.both(reporting, committee.keys[seat].on[kind][b]) for seat, reporting in reports.items())

    def is_lost(b: int) -> Bit:
        disputed = c.both(above[b], c.some(above, lambda a: tree.conflict[a][b]))
        kept = c.either(c.some(anchor, lambda a: tree.extends[a][b]), c.both(above[b], -disputed))
        signed = {kind: c.both(certified[kind][b], has_reporter(kind, b)) for kind in CERTIFYING}
        named = c.both(c.rule("PLAN_NAMES_DISPUTED"), disputed)
        owed = c.either(presented[b], signed[Kind.LOCKED], signed[Kind.COMMIT], c.both(signed[Kind.VOTED], -named))
        return c.both(owed, -kept)

    return c.both(*as_told, c.any(is_lost(b) for b in tree.real))
