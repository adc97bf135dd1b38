#!/usr/bin/env python3
"""Every run of "ask, then pay", as docs/payments.md states it, for one payment that two banks offer to a third.

It models the rules, not the code. The relay may lose, delay and repeat any letter, so a letter that was sent once can
arrive at any later time, at any gateway. A payer's gateways keep nothing, so they are not told apart: any of them may
act on any verdict, or give up, at any time. The payee's system may give each of its gateways another verdict. A
resend may have a new stamp, and so a later deadline. An outage is time that passes while nothing else happens.
A second search covers the returns of one payment, of which any number of gateways may hold copies.
Exits with 0 if the rules hold, and each weakening breaks them.
"""
import sys
from collections import deque
from collections.abc import Callable, Iterator
from itertools import product, takewhile
from typing import NamedTuple, TypeVar

DEADLINE, LEASE, END = 2, 1, 3  # in ticks of the ledger's clock
RESTAMPED = END  # the deadline of a copy with a new stamp
PAYERS = GATEWAYS = (0, 1)
LOSSES = 2
NEVER = -1

WEAKENINGS = {
    "sealed": "a relay can make up a verdict",
    "deadline": "a transfer carries no deadline",
    "lapse": "the payee ends an offer once its feed has passed the deadline",
    "own-verdict": "the payee takes its own rejection for the outcome",
    "hearsay": "the payer takes a rejection or silence for the outcome",
    "credits": "the payee does not look among its credits",
    "writer": "each of the payee's gateways keeps its own acceptances",
    "stale": "an acceptance is forgotten once it expires, whatever the feed has shown",
    "lease": "an acceptance outlives its writer's lease",
    "wait": "a new writer accepts at once",
}

T = TypeVar("T")


class Gateway(NamedTuple):
    """One of the payee's. All of this is lost with it."""
    read: int = 0  # Its feed has every block from before this time.
    opened: int = NEVER  # when it became the writer
    proven: int = NEVER  # the last time at which it is proven to have been the writer
    promised: tuple[int, int] | None = None  # a payer, and by when that may pay


class State(NamedTuple):
    now: int = 0
    used: tuple[tuple[bool, int] | None, ...] = (None, None)  # each payer's id: whether it paid, and when
    accepted: tuple[int, ...] = (NEVER, NEVER)  # for each payer, the latest time by which any verdict lets it pay
    gateways: tuple[Gateway, ...] = (Gateway(opened=-LEASE - 1, proven=0), Gateway())
    writer: int | None = 0
    losses: int = 0
    told_rejected: frozenset[int] = frozenset()  # the payers of whose offer either bank's system has heard RJCT


def put(values: tuple[T, ...], at: int, value: T) -> tuple[T, ...]:
    return (*values[:at], value, *values[at + 1:])


def paid_before(state: State, time: int) -> list[int]:
    return [payer for payer, use in enumerate(state.used) if use is not None and use[0] and use[1] < time]


def rejected(state: State, payer: int) -> State:
    return state._replace(told_rejected=state.told_rejected | {payer})


def payer_steps(state: State, payer: int, without: str) -> Iterator[State]:
    """An operation takes effect when it is ordered, however long ago a gateway sent it. An id takes only one.

    Either bank hears RJCT only of an id that is cancelled, be it at the payee's request.
    """
    use = state.used[payer]
    if (use is not None and not use[0]) or without == "hearsay":
        yield rejected(state, payer)
    if use is not None:
        return
    yield state._replace(used=put(state.used, payer, (False, NEVER)))
    pay_by = DEADLINE if without == "sealed" else state.accepted[payer]
    if state.now <= pay_by or (pay_by != NEVER and without == "deadline"):
        yield state._replace(used=put(state.used, payer, (True, state.now)))


def acceptances(state: State, at: int, payer: int, without: str) -> Iterator[State]:
    """The gateway asks any that takes itself for the writer, which may have been deposed."""
    read = state.gateways[at].read
    if paid_before(state, read) and without != "credits":
        return
    for asked, writer in enumerate(state.gateways):
        if writer.proven == NEVER or (read <= writer.opened + LEASE and without != "wait"):
            continue
        keeper = at if without == "writer" else asked
        other, until = state.gateways[keeper].promised or (payer, NEVER)
        if other != payer and until >= (state.now if without == "stale" else read):
            continue
        pay_by = RESTAMPED if without == "lease" else min(RESTAMPED, writer.proven + LEASE)
        kept = state.gateways[keeper]._replace(promised=(payer, max(until, pay_by)))
        yield state._replace(gateways=put(state.gateways, keeper, kept),
                             accepted=put(state.accepted, payer, max(pay_by, state.accepted[payer])))


def payee_steps(state: State, at: int, without: str) -> Iterator[State]:
    gateway = state.gateways[at]

    def becomes(changed: Gateway) -> State:
        return state._replace(gateways=put(state.gateways, at, changed))

    if gateway.read < state.now:
        yield becomes(gateway._replace(read=gateway.read + 1))
    if state.writer == at:
        yield becomes(gateway._replace(proven=state.now))
    if state.losses < LOSSES:
        yield becomes(Gateway())._replace(losses=state.losses + 1, writer=None if state.writer == at else state.writer)
    if state.writer is None or (state.writer != at and state.losses < LOSSES):
        opened = becomes(Gateway(gateway.read, state.now, state.now))
        yield opened._replace(writer=at, losses=state.losses + (state.writer is not None))
    for payer in PAYERS:
        yield from acceptances(state, at, payer, without)
        has_lapsed = without == "lapse" and gateway.read > DEADLINE
        if (has_lapsed or without == "own-verdict") and payer not in paid_before(state, gateway.read):
            yield rejected(state, payer)


def steps(state: State, without: str) -> Iterator[State]:
    if state.now < END:
        yield state._replace(now=state.now + 1)
    for payer in PAYERS:
        yield from payer_steps(state, payer, without)
    for at in GATEWAYS:
        yield from payee_steps(state, at, without)


def flaw(state: State) -> str | None:
    """ACSC is said only of a certified transfer, so the banks disagree exactly if one hears RJCT of a payment."""
    paid = paid_before(state, END + 1)
    if len(paid) > 1:
        return "the payee is credited twice"
    if state.told_rejected.intersection(paid):
        return "the banks disagree"
    if any(state.accepted[payer] == NEVER for payer in paid):
        return "it is paid unaccepted"
    return None


def explore(start: T, successors: Callable[[T], Iterator[T]], flaw_of: Callable[[T], str | None],
            is_goal: Callable[[T], bool]) -> tuple[bool, str]:
    seen = {start}
    queue = deque(seen)
    while queue:
        for state in successors(queue.popleft()):
            if state in seen:
                continue
            if found := flaw_of(state):
                return False, f"{found}, after {len(seen)} states"
            seen.add(state)
            queue.append(state)
    if not any(is_goal(state) for state in seen):
        return False, "no run gets to the end"
    return True, f"holds in all {len(seen)} states"


def search(without: str) -> tuple[bool, str]:
    return explore(State(), lambda state: steps(state, without), flaw,
                   lambda state: bool(state.gateways[1].promised and paid_before(state, END)))


class Row(NamedTuple):
    """From version 4 of the rules on, reservations are on the ledger. Gateways keep nothing, and read any past."""
    now: int = 0
    used: tuple[tuple[bool, int] | None, ...] = (None, None)  # each payer's id: whether it paid, and when
    places: tuple[tuple[int, int], ...] = ()  # a payer and its deadline
    accepted: frozenset[tuple[int, int]] = frozenset()  # the same


ROW_WEAKENINGS = {
    "sent": "an offer is accepted once its reservation is sent, whoever gets the place",
    "clock": "a reservation is passed once it expires, whatever the feed has shown",
    "credits": "a reservation that has paid is passed with no look among the credits",
}


def search_reservations(without: str) -> tuple[bool, str]:
    def row_steps(state: Row) -> Iterator[Row]:
        if state.now < END:
            yield state._replace(now=state.now + 1)
        for offer in product(PAYERS, (DEADLINE, RESTAMPED)):
            payer, deadline = offer
            if state.used[payer] is None:
                for pays in {False, offer in state.accepted and state.now <= deadline}:
                    yield state._replace(used=put(state.used, payer, (pays, state.now)))
            for read in range(state.now + 1):
                seen = {bank: use[0] for bank, use in enumerate(state.used) if use is not None and use[1] < read}
                earlier = takewhile(offer.__ne__, state.places)
                is_free = all(bank == payer or bank in seen or until < (state.now if without == "clock" else read)
                              for bank, until in earlier)
                if is_free and offer not in state.places:
                    yield state._replace(places=(*state.places, offer))
                if (offer in state.places or without == "sent") and (not any(seen.values()) or without == "credits"):
                    if is_free or without == "sent":
                        yield state._replace(accepted=state.accepted | {offer})

    def paid(state: Row) -> int:
        return sum(use is not None and use[0] for use in state.used)

    return explore(Row(), row_steps, lambda state: "the payee is credited twice" if paid(state) > 1 else None,
                   lambda state: paid(state) == 1 and len({payer for payer, _ in state.accepted}) == 2)


class Part(NamedTuple):
    """One copy of a return."""
    name: str
    message: int
    amount: int


ORIGINAL = 5
# A resend under another MsgId, a copy with another amount, and two more parts.
PARTS = (Part("a", 1, 2), Part("a", 2, 2), Part("a", 3, 4), Part("b", 4, 2), Part("c", 5, 3))
# These have no RtrId, so their ids come from their MsgIds.
UNNAMED = (Part("u", 1, 2), Part("u", 2, 2), Part("u", 3, 2), Part("b", 4, 2))

RETURN_WEAKENINGS = {
    "name": "a return's id comes from its MsgId",
    "open": "a claim counts only once it is paid",
    "amount": "a claim covers any amount under its id",
    "place": "a return is paid once its claim is sent, whoever gets the place",
    "twin": "one with no RtrId waits for no twin that is under way",
    "hearsay": "a return of an unknown payment is rejected with no cancel",
}


class Returns(NamedTuple):
    """Gateways keep nothing, so all that is left of a lost one is what it has sent."""
    is_credited: bool = False
    claims: tuple[tuple[str, int], ...] = ()  # by place: an id and an amount
    used: frozenset[tuple[str, int]] = frozenset()  # an id and what it has paid, which may be 0
    sent: frozenset[tuple[str, int]] = frozenset()  # transfers, which may be ordered at any later time
    told_rejected: frozenset[str] = frozenset()  # with no cancel


def return_steps(state: Returns, parts: tuple[Part, ...], without: str) -> Iterator[Returns]:
    """A stale read shows a used id as unused, which only makes a part wait. So reads here are fresh."""
    used = dict(state.used)
    yield state._replace(is_credited=True)
    for part in parts:
        own = part.name + (str(part.message) if without == "name" or part.name == "u" else "")
        claim = (own, part.amount)
        if own in used:
            continue
        rest = frozenset(each for each in state.sent if each[0] != own)
        # Rejected for any cause, declined, or cancelled by a later part that it holds up.
        yield state._replace(used=state.used | {(own, 0)}, sent=rest)
        if claim in state.sent:
            yield state._replace(used=state.used | {claim}, sent=rest)
        if not state.is_credited:
            if without == "hearsay":
                yield state._replace(told_rejected=state.told_rejected | {own})
            continue
        places = [at for at, each in enumerate(state.claims) if each == claim or (without == "amount" and each[0] == own)]
        if not places:
            yield state._replace(claims=(*state.claims, claim))
            if without != "place":
                continue
        earlier = [each for each in state.claims[:min(places, default=None)] if each[0] != own]
        paid = sum(used.get(name, 0) for name in {name for name, _ in earlier})
        unsettled = 0 if without == "open" else sum(amount for name, amount in earlier if name not in used)
        has_twin = any(name[0] == part.name == "u" and used.get(name, without != "twin") for name, _ in earlier)
        if paid + unsettled + part.amount <= ORIGINAL and not has_twin:
            yield state._replace(sent=state.sent | {claim})


def return_flaw(state: Returns) -> str | None:
    paid = [name[0] for name, amount in state.used if amount]
    if sum(amount for _, amount in state.used) > (ORIGINAL if state.is_credited else 0):
        return "more is returned than was paid"
    if len(paid) > len(set(paid)):
        return "a return is paid twice"
    return "a rejected return is paid" if state.told_rejected.intersection(paid) else None


def search_returns(without: str) -> tuple[bool, str]:
    def among(parts: tuple[Part, ...]) -> tuple[bool, str]:
        return explore(Returns(), lambda state: return_steps(state, parts, without), return_flaw,
                       lambda state: sum(amount for _, amount in state.used) == (ORIGINAL if parts is PARTS else 4))

    results = [among(PARTS), among(UNNAMED)]
    return all(holds for holds, _ in results), "; with no RtrId, ".join(said for _, said in results)


class Cover(NamedTuple):
    """One UETR on an announcement (COVE), its cover and a plain pacs.008. Each id holds the first to use it."""
    uetr: str = ""
    aside: str = ""
    sent: frozenset[str] = frozenset()  # after a look that found their ids unused


COVER_WEAKENINGS = {
    "announcement": "an announcement is rejected under its UETR",
    "cover": "the cover, and not the announcement, takes the other id",
}


def search_covers(without: str) -> tuple[bool, str]:
    set_aside = {"": "announcement", "cover": "cover"}.get(without)

    def cover_steps(state: Cover) -> Iterator[Cover]:
        for kind in ("announcement", "cover", "plain"):
            if not state.uetr:
                yield state._replace(sent=state.sent | {kind})
            if kind in state.sent and kind == set_aside:
                yield state._replace(aside=kind)
            elif kind in state.sent:
                yield state._replace(uetr=state.uetr or kind)

    def cover_flaw(state: Cover) -> str | None:
        if state.uetr == "announcement" and set_aside != "cover":
            return "the cover can never be paid"
        return "a UETR pays twice" if {state.uetr, state.aside} == {"cover", "plain"} else None

    return explore(Cover(), cover_steps, cover_flaw, lambda state: (state.uetr, state.aside) == ("cover", "announcement"))


class Naming(NamedTuple):
    """One return that quotes a TxId, which the payments "a" and "b" have. Its id comes from one of them, or its text."""
    credits: str = ""
    used: frozenset[tuple[str, str]] = frozenset()  # an id, and "paid", "rejected" or the id that it points to
    sent: frozenset[tuple[str, str]] = frozenset()  # the same, which may be ordered at any later time


NAMING_WEAKENINGS = {"pointer": "a return takes its payment's id without pointing to it"}


def search_names(without: str) -> tuple[bool, str]:
    def naming_steps(state: Naming) -> Iterator[Naming]:
        used = dict(state.used)
        yield state._replace(credits="ab"[:len(state.credits) + 1])
        yield from (state._replace(used=state.used | {each}) for each in state.sent if each[0] not in used)
        if used.get("text") in ("a", "b"):
            yield from (state._replace(sent=state.sent | {(used["text"], end)}) for end in ("paid", "rejected"))
        elif not state.credits:
            yield state._replace(sent=state.sent | {("text", "rejected")})
        elif "text" not in used:
            for fitting in state.credits:
                yield state._replace(sent=state.sent | {(fitting, "paid") if without else ("text", fitting)})

    def naming_flaw(state: Naming) -> str | None:
        ends = sorted(end for _, end in state.used if end in ("paid", "rejected"))
        return "a return is " + " and ".join(ends) if len(ends) > 1 else None

    return explore(Naming(), naming_steps, naming_flaw, lambda state: ("b", "paid") in state.used)


def main() -> int:
    is_sound = True
    for title, run, weakenings in (("messages", search, WEAKENINGS), ("returns", search_returns, RETURN_WEAKENINGS),
                                   ("reservations", search_reservations, ROW_WEAKENINGS),
                                   ("covers", search_covers, COVER_WEAKENINGS), ("names", search_names, NAMING_WEAKENINGS)):
        holds, said = run("")
        print(f"{title}: {said}", flush=True)
        is_sound &= holds
        for name, meaning in weakenings.items():
            holds, said = run(name)
            print(f"{title}, if {meaning}: {said}", flush=True)
            is_sound &= not holds
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
