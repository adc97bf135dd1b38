#!/usr/bin/env python3
"""Every run of one payment that may wait in its payer's queue. journal/queue.md has the rules.

The payer has two gateways, of which one is the writer. Either may lose its disk or go back to an older one, and the
writer may change. The payee may be silent for any time, may forget the offer, and may give each repeat another verdict.
An instant payment or a hold competes for the money, which may arrive late. A restart ceremony keeps any prefix of the
ledger, and may take its time back.
What makes a verdict fresh, and the credit unique, is left to window.py.

Exits with 0 if the rules hold, and each weakening breaks them.
"""
import sys
from collections import deque
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from search import Broken, Finding, Sight, Weakening, check, explore, put

DUE, DEADLINE, END = 1, 3, 4  # in ticks of ledger time
GATEWAYS = (0, 1)

# What the payer's chain can hold. Each debit takes one unit of money, and the others use the payment's id.
PAY, INSTANT, HOLD, CANCEL, REJECT, EXPIRE = "pay", "instant", "hold", "cancel", "reject", "expire"
TOP_UP, DRY, LATE = "top-up", "insufficient_funds", "deadline_passed"
OUTCOMES = (PAY, CANCEL, REJECT, EXPIRE, DRY, LATE)
DEBITS = (PAY, INSTANT, HOLD)

LOST = "a payment that was called queued is lost"
EARLY = "it is offered before it is due"
SHOWN_DRY = "a decline shows that its bank has run dry"
CUT_SHORT = "it runs out before its deadline"
UNCANCELLED = "it pays after its bank has heard that it ended unpaid"
STUCK = "it can never end"
UNPAYABLE = "it can no longer be paid, though nothing has ended it"


class Scene(NamedTuple):
    sights: frozenset[str]
    money: int = 1
    top_ups: int = 0
    instants: int = 0
    rival: str = INSTANT  # what those are
    takeovers: int = 0
    losses: int = 0
    may_cancel: bool = False
    ceremony: bool = False
    rewinds: bool = False  # The ceremony may take ledger time back.


PAID, WAITED, RESTORED, HELD = "it is paid", "it waits for money", "a gateway gets it back", "a ceremony holds it"

SCENES = {
    "disks": Scene(frozenset({PAID, RESTORED}), takeovers=1, losses=2, may_cancel=True),
    "money": Scene(frozenset({PAID, WAITED}), top_ups=1, instants=1, takeovers=1),
    "holds": Scene(frozenset({PAID, WAITED}), top_ups=1, instants=1, rival=HOLD),
    "dry": Scene(frozenset({PAID, WAITED}), money=0, top_ups=2, instants=1, takeovers=1, ceremony=True),
    "ceremony": Scene(frozenset({PAID, HELD}), losses=1, may_cancel=True, ceremony=True, rewinds=True),
}

WEAKENINGS = {
    "one-disk": Weakening("disks", "it is called queued on one disk", LOST),
    "pushed": Weakening("disks", "a twin is sent it only once", LOST),
    "position": Weakening("disks", "a position in the twin's rows outlasts the twin's disk", LOST),
    "deleted": Weakening("ceremony", "its row is deleted at its outcome", LOST),
    "undue": Weakening("disks", "a gateway does not wait until it is due", EARLY),
    "silence": Weakening("disks", "a silent payee ends it", CUT_SHORT),
    "once": Weakening("money", "it is offered only once", UNPAYABLE),
    "endless": Weakening("money", "nobody cancels it at its deadline", STUCK),
    "unchecked": Weakening("money", "the money is looked at only before the offer", SHOWN_DRY),
    "unordered": Weakening("money", "the writer goes by its proof alone", SHOWN_DRY),
    "since": Weakening("money", "it takes off only the debits that it has signed since that proof", SHOWN_DRY),
    "balance": Weakening("holds", "it goes by the balance, and not by what can be spent", SHOWN_DRY),
    "transfers": Weakening("holds", "it takes off only transfers", SHOWN_DRY),
    "resigned": Weakening("money", "a new writer signs a lost transfer again, unchecked", SHOWN_DRY),
    "inherited": Weakening("money", "a new writer takes a proof from before its opening", SHOWN_DRY),
    "voided": Weakening("dry", "a proof of the money outlasts a ceremony", SHOWN_DRY),
    "local": Weakening("disks", "a cancel only deletes the row", UNCANCELLED),
    "unheld": Weakening("ceremony", "the queue goes on by itself after a ceremony", UNCANCELLED),
    "flag": Weakening("ceremony", "only a gateway's disk says that the queue is held", UNCANCELLED),
    "restamped": Weakening("ceremony", "a row counts as new from when a twin has fetched it", UNCANCELLED),
    "rejections": Weakening("ceremony", "the bank does not cancel what it had heard to be rejected", UNCANCELLED),
    "expiries": Weakening("ceremony", "it does not cancel what it had heard to have run out", UNCANCELLED),
}


class Gateway(NamedTuple):
    has_row: bool = False
    is_whole: bool = True  # After the loss of its disk it says so only once it has read its twin's rows.
    is_ahead: bool = False  # Its position is beyond the end of its twin's rows, so it seems to have them all.
    verdict: str = ""  # PAY or REJECT. Like all that follows, it is lost with the process.
    has_offered: bool = False
    is_new: bool = False  # Its row was stored after the ceremony, which therefore does not hold it.


class Proof(NamedTuple):
    """Of the payer's money, at the writer."""
    money: int
    debits: int  # that this writer has signed, and that the proof lacks


class State(NamedTuple):
    now: int = 0
    ledger: tuple[str, ...] = ()
    signed: tuple[str, ...] = ()  # by the writer, in the order in which the ledger will take them
    proof: Proof | None = None
    gateways: tuple[Gateway, ...] = (Gateway(), Gateway())
    was_pushed: bool = False
    is_queued: bool = False  # as the bank's system has heard. It then sends the payment no more.
    unpaid: str = ""  # the outcome by which that system has heard it end unpaid
    is_unsent: bool = False  # A takeover has made its transfer void.
    is_held: bool = False
    instants: int = 0
    takeovers: int = 0
    losses: int = 0
    restarts: int = 0


Step = State | Broken | Sight


def outcome_of(s: State) -> str:
    return next((each for each in s.ledger if each in OUTCOMES), "")


def is_id_free(s: State) -> bool:
    return not outcome_of(s) and not any(each in OUTCOMES for each in s.signed)


def with_gateway(s: State, at: int, gateway: Gateway) -> State:
    return s._replace(gateways=put(s.gateways, at, gateway))


class Rules(NamedTuple):
    scene: Scene
    weak: str

    def money(self, s: State) -> int:
        return self.scene.money + s.ledger.count(TOP_UP) - sum(each in DEBITS for each in s.ledger)

    def debits(self, operations: tuple[str, ...]) -> int:
        return sum(each in DEBITS and (each != HOLD or self.weak != "transfers") for each in operations)

    def sign(self, s: State, operation: str) -> State:
        proof = s.proof and s.proof._replace(debits=s.proof.debits + self.debits((operation,)))
        return s._replace(signed=(*s.signed, operation), proof=proof)

    def prove(self, s: State) -> Proof:
        money = self.money(s) + (s.ledger.count(HOLD) if self.weak == "balance" else 0)
        return Proof(money, 0 if self.weak == "since" else self.debits(s.signed))

    def order(self, s: State) -> Iterator[Step]:
        operation, rest = s.signed[0], s._replace(signed=s.signed[1:])
        if operation == self.scene.rival and self.money(s) < 1:
            yield rest
        elif operation == PAY and s.now > DEADLINE:
            yield rest._replace(ledger=(*s.ledger, LATE), unpaid=s.unpaid or EXPIRE)
        elif operation == PAY and self.money(s) < 1:
            yield Broken(SHOWN_DRY)
        else:
            if operation == PAY:
                yield Broken(UNCANCELLED) if s.unpaid else Sight(PAID)
            if operation == EXPIRE and s.now <= DEADLINE:
                yield Broken(CUT_SHORT)
            unpaid = operation if operation in (CANCEL, REJECT, EXPIRE) else ""
            yield rest._replace(ledger=(*s.ledger, operation), unpaid=s.unpaid or unpaid)

    def store(self, s: State, at: int) -> Iterator[Step]:
        """A row never changes. Each gateway fetches its twin's, from a position that it keeps beside its own rows."""
        own, twin = s.gateways[at], s.gateways[1 - at]
        # The bank's system sends it until it hears that it is queued, or has ended.
        if not s.is_queued:
            if not own.has_row and not s.unpaid:
                yield with_gateway(s, at, own._replace(has_row=True, is_new=s.restarts > 0))
            if own.has_row and (twin.has_row or twin.is_ahead or self.weak == "one-disk"):
                yield s._replace(is_queued=True)
        is_sent = twin.has_row and not own.is_ahead and not (self.weak == "pushed" and s.was_pushed)
        if is_sent and not own.is_whole:
            yield Sight(RESTORED)
        is_new = own.is_new if own.has_row else is_sent and (s.restarts > 0 if self.weak == "restamped" else twin.is_new)
        fetched = with_gateway(s, at, own._replace(has_row=own.has_row or is_sent, is_whole=True, is_new=is_new))
        yield fetched._replace(was_pushed=self.weak == "pushed" and (s.was_pushed or is_sent))
        if self.weak == "deleted" and outcome_of(s):
            yield with_gateway(s, at, own._replace(has_row=False))

    def serve(self, s: State, at: int) -> Iterator[Step]:
        """Any gateway that has the row may offer it. Only the writer signs, and it knows whether the id is free."""
        own = s.gateways[at]
        if not own.has_row or not is_id_free(s):
            return
        if s.now > DEADLINE:
            if self.weak != "endless":
                yield self.sign(s, EXPIRE)
            return
        if s.is_held and not own.is_new:
            yield Sight(HELD)
            return
        if own.verdict:
            yield from self.settle(with_gateway(s, at, own._replace(verdict="")), own.verdict)
        elif (s.now >= DUE or self.weak == "undue") and not own.has_offered and self.money(s) > 0:
            if s.now < DUE:
                yield Broken(EARLY)
            for verdict in (PAY, REJECT, ""):
                yield with_gateway(s, at, own._replace(verdict=verdict, has_offered=self.weak == "once"))
            if self.weak == "silence":
                yield self.sign(s, EXPIRE)

    def settle(self, s: State, verdict: str) -> Iterator[Step]:
        """A verdict that cannot be used at once grows stale, and is asked for again."""
        yield s
        proof = s.proof
        is_covered = proof is not None and proof.money - (0 if self.weak == "unordered" else proof.debits) > 0
        if verdict == REJECT or is_covered or self.weak == "unchecked":
            yield self.sign(s, verdict)
        elif proof is not None:
            yield Sight(WAITED)

    def work(self, s: State) -> Iterator[Step]:
        """What the gateways, the payee and the ledger do by themselves, and an operator after a ceremony."""
        if s.now < END:
            yield s._replace(now=s.now + 1)
        if s.signed:
            yield from self.order(s)
        yield s._replace(proof=self.prove(s))
        if s.is_unsent and is_id_free(s):
            yield self.sign(s, PAY)
        if s.ledger.count(TOP_UP) < self.scene.top_ups:
            yield s._replace(ledger=(*s.ledger, TOP_UP))
        # The operator first has the bank cancel all that it had heard to have ended unpaid.
        must_cancel = s.unpaid not in ("", {"rejections": REJECT, "expiries": EXPIRE}.get(self.weak))
        if s.is_held and must_cancel and is_id_free(s):
            yield self.sign(s, CANCEL)
        if s.is_held and (not must_cancel or outcome_of(s)):
            yield s._replace(is_held=False)
        for at in GATEWAYS:
            yield from self.store(s, at)
            yield from self.serve(s, at)

    def disturb(self, s: State) -> Iterator[State]:
        if s.instants < self.scene.instants:
            yield self.sign(s, self.scene.rival)._replace(instants=s.instants + 1)
        if self.scene.may_cancel and s.is_queued and is_id_free(s):
            if self.weak == "local":
                yield with_gateway(s, 0, Gateway())._replace(unpaid=CANCEL, is_queued=False)
            else:
                yield self.sign(s, CANCEL)
        # A new writer's opening makes void all that has not been ordered by then.
        if s.takeovers < self.scene.takeovers:
            inherited = s.proof and s.proof._replace(debits=0) if self.weak == "inherited" else None
            yield s._replace(signed=(), proof=inherited, takeovers=s.takeovers + 1,
                             is_unsent=self.weak == "resigned" and PAY in s.signed)
        for at in GATEWAYS:
            if s.losses < self.scene.losses and s.gateways[1 - at].is_whole:
                lost = with_gateway(s, 1 - at, s.gateways[1 - at]._replace(is_ahead=self.weak == "position"))
                yield with_gateway(lost, at, Gateway(is_whole=False))._replace(
                    losses=s.losses + 1, is_held=s.is_held and self.weak != "flag")
        if self.scene.ceremony and s.restarts == 0:
            for kept, now in product(range(len(s.ledger) + 1), range(0 if self.scene.rewinds else s.now, s.now + 1)):
                yield s._replace(now=now, ledger=s.ledger[:kept], signed=(), restarts=1, is_held=self.weak != "unheld",
                                 proof=s.proof if self.weak == "voided" else None)

    def steps(self, s: State) -> Iterator[Step]:
        if s.is_queued and not outcome_of(s) and not any(each.has_row for each in s.gateways):
            yield Broken(LOST)
        yield from self.work(s)
        yield from self.disturb(s)

    def dead_end(self, states: set[State]) -> str:
        """With no further fault, each queued payment can still end, and be paid if it has the time and the money."""
        sources: dict[State, list[State]] = {state: [] for state in states}
        for state in states:
            for step in self.work(state):
                if isinstance(step, State):
                    sources[step].append(state)

        def leading_to(goals: set[State]) -> set[State]:
            queue = deque(goals)
            while queue:
                new = set(sources[queue.popleft()]) - goals
                goals |= new
                queue.extend(new)
            return goals

        def has_its_chance(s: State) -> bool:
            to_come = self.scene.top_ups - s.ledger.count(TOP_UP) - s.signed.count(self.scene.rival)
            return is_id_free(s) and not s.unpaid and s.now <= DEADLINE and self.money(s) + to_come > 0

        queued = {state for state in states if state.is_queued}
        if queued - leading_to({state for state in states if outcome_of(state)}):
            return STUCK
        payable = leading_to({state for state in states if outcome_of(state) == PAY})
        return UNPAYABLE if any(map(has_its_chance, queued - payable)) else ""


def search(scene: str, weak: str) -> Finding:
    rules = Rules(SCENES[scene], weak)
    visited: set[State] = set()

    def steps(state: State) -> Iterator[Step]:
        visited.add(state)
        return rules.steps(state)

    found = explore(State(), steps)
    return found if found.broken else found._replace(broken=rules.dead_end(visited))


if __name__ == "__main__":
    sys.exit(check("waiting", search, {name: scene.sights for name, scene in SCENES.items()}, WEAKENINGS))
