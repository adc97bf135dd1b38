"""The banks' systems as senders of payments, their copies, returns, recalls and requests for a status."""
import itertools
import math
import random
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from pacs008 import statuses

from . import documents
from .fleet import PARTICIPANT, Address, Fleet
from .payees import POLICIES, SPLIT
from .record import BANK_TRANSFER, CASES, OFFER, PAYMENT, QUOTA_LOWERED, RETURN, UNASKED, Answer, Event, Order, Recall, Record

TIMEOUTS_MS = (1, 30, 300, 1000, 3000, 3000)
LARGEST_BULK = 300
FLOOD = 70
STRADDLERS = 40
# A stamp that is so far ahead makes an offer outlast a slow switch.
AHEAD_S = 45
# The last cases are kept for the payments that follow the healing.
KEPT_CASES = 1000


class Payers:
    """Any thread may tell a story. Unless a system gives up, it resends until its answer is final."""

    def __init__(self, fleet: Fleet, record: Record, seed: int, threads: int) -> None:
        self.fleet, self.record, self.dice = fleet, record, random.Random(seed)
        self.banks = list(fleet.addresses)
        self.cases = itertools.count(1)
        self.settled: list[Sequence[Order]] = []
        self.helpers = ThreadPoolExecutor(2 * threads)
        self.others = ThreadPoolExecutor(2 * STRADDLERS)
        self.asides: list[Future[object]] = []
        self.give_up_at = math.inf
        self.stories: dict[Callable[[], object], float] = {
            self.single: 40, self.bulk: 3, self.unasked: 6, self.bank_transfer: 6, self.rivals: 60, self.copies: 10, self.correction: 5,
            self.resend: 10, self.rival_of_unasked: 8, self.flood: 0.3}

    def tell_stories(self, pause_s: float) -> None:
        """Until all is healed."""
        while True:
            time.sleep(self.dice.uniform(0, 2 * pause_s))
            if self.give_up_at < math.inf or next(self.cases) > CASES - KEPT_CASES - LARGEST_BULK:
                return
            self.dice.choices(list(self.stories), list(self.stories.values()))[0]()

    def aside(self, story: Callable[[], object]) -> None:
        self.asides.append(self.others.submit(story))

    def bank(self) -> str:
        return self.dice.choices(self.banks, [1 / rank for rank in range(1, len(self.banks) + 1)])[0]

    def uetr(self) -> str:
        return str(uuid.UUID(int=self.dice.getrandbits(128), version=4))

    def order(self, bank: str, names: str = "uetr", kind: str = PAYMENT) -> Order:
        case, policy = next(self.cases), self.dice.choices(list(POLICIES), list(POLICIES.values()))[0]
        overdraws = self.dice.random() < 0.02
        return Order(kind, case, bank, self.bank(), self.dice.randint(1000, 100_000) * (10 ** 5 if overdraws else 1),
                     policy if kind == PAYMENT else "none", self.uetr() * ("uetr" in names), f"T{case}" * ("txid" in names))

    def names(self) -> str:
        return self.dice.choice(["uetr", "uetr", "uetr txid", "txid", "neither"])

    def single(self) -> None:
        self.pay([self.order(self.bank(), self.names())], OFFER)

    def bulk(self) -> None:
        bank, names = self.bank(), self.names()
        self.pay([self.order(bank, names) for _ in range(self.dice.choice([3, 3, 12, 40, LARGEST_BULK]))], OFFER)

    def unasked(self) -> None:
        self.pay([self.order(self.bank(), self.names())], *self.dice.choice([[UNASKED], [UNASKED, OFFER]]))

    def bank_transfer(self) -> None:
        self.pay([self.order(self.bank(), kind=BANK_TRANSFER)], OFFER)

    def rivals(self) -> None:
        """Several banks offer one payment to one payee. Twice the amount is the most that is still the same payment."""
        first = self.contested(self.bank(), self.dice.choice([PAYMENT, PAYMENT, PAYMENT, BANK_TRANSFER]))
        more = self.dice.choice([[0], [0], [0, 0, first.cents // 3], [0, first.cents], [0, 0, first.cents + 1]])
        self.race([partial(self.settle, [replace(first, bank=bank, cents=first.cents + self.dice.choice(more))], OFFER)
                   for bank in self.dice.sample(self.banks, self.dice.randint(2, 4))])

    def contested(self, bank: str, kind: str) -> Order:
        """Those with only a TxId are small, since most come from a bank's default account."""
        order = self.order(bank, self.dice.choice(["uetr", "uetr txid", "txid"]), kind)
        is_split = order.policy == "accept" and self.dice.random() < 0.6
        order = replace(order, policy=SPLIT) if is_split else order
        return order if order.uetr else replace(order, origin=bank, cents=self.dice.randint(100, 2000))

    def rival_of_unasked(self) -> None:
        """A bank offers what another has just paid unasked. That one is never over its quota."""
        payer, rival = self.dice.sample([bank for bank in self.banks if bank != PARTICIPANT], 2)
        first = self.contested(payer, PAYMENT)
        if any(each.status == "ACSC" for each in self.settle([first], UNASKED)):
            self.settle([replace(first, bank=rival)], OFFER)

    def straddle(self, sleeper: str) -> list[Order]:
        """Makes offers at a process that is about to sleep, and that their payees accept meanwhile."""
        payers = [each for each in self.fleet.all_addresses() if each.process == sleeper and each.bank != PARTICIPANT]
        orders = []
        for address in self.dice.choices(payers, k=STRADDLERS):
            order = replace(self.contested(address.bank, PAYMENT), payee=self.dice.choice(self.fleet.hasty_banks()), policy="late")
            path, stamped = "/v1/messages?timeout_ms=20", time.monotonic()
            self.call(address, OFFER, path, documents.message([order], AHEAD_S), [order], stamped)
            orders.append(order)
        return orders

    def rival_of(self, order: Order) -> None:
        """Its payee accepts at once."""
        self.settle([replace(order, bank=self.dice.choice(self.fleet.hasty_banks()), policy="accept")], OFFER)

    def flood(self) -> None:
        if self.record.event(QUOTA_LOWERED):
            self.settle([self.order(PARTICIPANT) for _ in range(FLOOD)], OFFER)

    def copies(self) -> None:
        """A transaction races copies that have gained a UETR or lost its TxId."""
        first = self.order(self.bank(), "txid")
        orders = self.dice.sample([first, replace(first, uetr=self.uetr()), replace(first, name="")], self.dice.randint(2, 3))
        self.race([partial(self.settle, [order], self.dice.choice([OFFER, OFFER, UNASKED])) for order in orders])

    def correction(self) -> None:
        """Two amounts race under one UETR."""
        first = self.order(self.bank())
        self.race([partial(self.settle, [order], OFFER) for order in (first, replace(first, cents=first.cents + 1))])

    def resend(self) -> None:
        if self.settled:
            self.settle(self.dice.choice(self.settled), OFFER)

    def race(self, runners: Sequence[Callable[[], object]]) -> None:
        def run(runner: Callable[[], object]) -> None:
            time.sleep(self.dice.random() * self.dice.choice([0, 0, 0.01, 0.1, 2]))
            runner()

        with ThreadPoolExecutor(len(runners)) as pool:
            list(pool.map(run, runners))

    def pay(self, orders: Sequence[Order], *routes: str) -> None:
        """Then it may return, recall or ask about the first."""
        first, answers = orders[0], self.settle(orders, *routes)
        if answers:
            self.settled.append(orders)
        if answers and answers[0].status == "ACSC" and self.dice.random() < 0.25:
            self.give_back(first, str(uuid.UUID(answers[0].id)))
        if first.uetr and self.dice.random() < 0.3:
            self.ask_status(first)
        if first.uetr and self.dice.random() < 0.1:
            self.recall(first)

    def give_back(self, paid: Order, paid_id: str) -> None:
        """The returns race each other, and together may exceed the payment."""
        tenths = self.dice.sample([1, 2, 3, 4, 6, 10, 11], self.dice.choice([1, 2, 4]))
        self.race([partial(self.settle, [Order(RETURN, paid.case, paid.payee, paid.bank, paid.cents * part // 10, "", paid_id, f"R{paid.case}-{part}")], OFFER)
                   for part in tenths])

    def ask_status(self, order: Order) -> None:
        address = self.dice.choice(self.fleet.addresses[self.dice.choice([order.bank, order.payee])])
        self.call(address, "status", "/v1/messages?timeout_ms=2000", documents.status_request(order), [order], math.inf)

    def recall(self, order: Order) -> None:
        name = f"C{order.case}"
        for _ in range(self.dice.choice([1, 10])):
            http, _ = self.dice.choice(self.fleet.addresses[order.bank]).door.ask("POST", "/v1/messages?timeout_ms=1000", documents.recall(name, order))
            self.record.recalls.append(Recall(name, order.payee, time.monotonic(), http))
            if http == 200:
                return

    def settle(self, orders: Sequence[Order], *routes: str) -> list[Answer]:
        """Gives nothing if its system has given up. It sometimes calls both gateways at once, or stamps its resend anew."""
        dice, stamped, body, twins = self.dice, time.monotonic(), documents.message(orders), self.fleet.addresses[orders[0].bank]
        is_fickle = dice.random() < 0.05

        def send(address: Address) -> list[Answer]:
            route = dice.choice(routes)
            path = f"/v1/{route}?timeout_ms={dice.choice(TIMEOUTS_MS)}" + "&await=commit" * (dice.random() < 0.2)
            answers = self.call(address, route, path, body, orders, stamped)
            if orders[0].waits_for_good and answers[0].reason.startswith("queued"):
                address.door.ask("POST", f"/v1/transfers/{uuid.UUID(answers[0].id)}/cancel", b"")
            return answers

        for attempt in itertools.count():
            for answers in list(self.helpers.map(send, twins)) if dice.random() < 0.25 else [send(dice.choice(twins))]:
                if all(each.is_final or each.reason in ("possible_duplicate", "content_not_compared") for each in answers):
                    return answers
            if time.monotonic() > self.give_up_at:
                self.record.leftovers.append(Event(time.monotonic(), f"no final status for {orders[0]}", ""))
            if is_fickle or time.monotonic() > self.give_up_at:
                break
            if dice.random() < 0.1:
                stamped, body = time.monotonic(), documents.message(orders)
            time.sleep(min(0.5, 0.02 * 2 ** min(attempt, 5)))
        return []

    def pay_calmly(self, address: Address, payee: str) -> Order:
        """With all healed, one call must pay a payee that accepts."""
        order = replace(self.order(address.bank), payee=payee, policy="accept", cents=100)
        stamped = time.monotonic()
        [answer] = self.call(address, OFFER, "/v1/messages?timeout_ms=9000", documents.message([order]), [order], stamped)
        if answer.status != "ACSC":
            self.record.leftovers.append(Event(time.monotonic(), f"after the healing: {answer}", address.process))
        return order

    def call(self, address: Address, route: str, path: str, body: bytes, orders: Sequence[Order], stamped: float) -> list[Answer]:
        began = time.monotonic()
        http, reply = address.door.ask("POST", path, body)
        answers = [Answer(order, route, address.process, began, time.monotonic(), stamped + self.fleet.limit_s(address), http) for order in orders]
        if http == 200:
            answers = [replace(answer, status=said.code, code=said.cause, reason=said.reason, id=said.id, place=said.place)
                       for answer, said in zip(answers, statuses(reply), strict=True)]
        else:
            answers = [replace(answer, reason=reply[:200].decode(errors="replace")) for answer in answers]
        self.record.answers += answers
        return answers
