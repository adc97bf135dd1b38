"""Holds a record against the promises of docs/payments.md, resends.md and returns.md. It uses no code of the product."""
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

from pacs008 import bank_of

from .record import BANK_TRANSFER, CASES, OUTCOME, PAYMENT, RECALL, RETURN, Answer, Handed, Order, Record, Row, case_of, is_payers

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)
LAPSES = ("AB05", "TM01")
OPENING_CENTS = 10_000_000
# 0 is no answer at all.
EXPECTED_HTTP = (0, 200, 202, 404, 429, 503)


def grouped(things: Iterable[T], key: Callable[[T], K]) -> defaultdict[K, list[T]]:
    groups: defaultdict[K, list[T]] = defaultdict(list)
    for thing in things:
        groups[key(thing)].append(thing)
    return groups


def fits(row: Row, order: Order) -> bool:
    return (bank_of(row.payer), bank_of(row.payee), case_of(row.payer), case_of(row.payee), row.cents, is_payers(row.payee)) == (
        order.bank, order.payee, order.case, order.case, order.cents, order.kind == RETURN)


class Audit:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.checked: Counter[str] = Counter()
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        self.rows = {row.place: row for row in record.rows}
        self.by_id = grouped(record.rows, lambda row: (bank_of(row.payer), row.id))
        self.payments = grouped((row for row in record.rows if is_payers(row.payer)), lambda row: case_of(row.payer))
        self.returns = grouped((row for row in record.rows if not is_payers(row.payer)), lambda row: case_of(row.payer))
        self.sendings = grouped((each for each in record.answers if each.route != "status"), lambda each: each.order)
        self.orders = grouped(self.sendings, lambda order: order.case)
        self.offers = {each.ref: each for each in record.handed if each.kind == PAYMENT}
        self.stored = [each for each in record.handed if each.source != "dropped"]
        self.codes = grouped((each for each in record.answers if each.status == "RJCT" and each.route != "status"),
                             lambda each: (each.order.bank, each.id, each.order.cents))
        self.check_ledger()
        self.check_senders()
        self.check_consent()
        self.check_payees()
        self.check_delivery()
        self.hold("all ends once all is healed, and no process ends by itself", not record.leftovers, *record.leftovers[:5])

    def hold(self, promise: str, is_kept: object, *evidence: object) -> None:
        self.checked[promise] += 1
        if not is_kept:
            self.broken[promise].append("\n    ".join(map(str, evidence)))

    def orders_behind(self, row: Row) -> list[Order]:
        return [order for order in self.orders[case_of(row.payer)] if fits(row, order)]

    def check_ledger(self) -> None:
        for row in self.record.rows:
            self.hold("nothing is paid that was not sent", self.orders_behind(row), row)
        for rows in self.payments.values():
            self.hold("a payment, its copies and its rivals credit once", len(rows) == 1, *rows)
        for case, rows in self.returns.items():
            paid = self.payments.get(case, [])
            self.hold("returns never exceed their payment", sum(row.cents for row in rows) <= sum(row.cents for row in paid), *paid, *rows)
            self.hold("a return pays once", len({row.cents for row in rows}) == len(rows), *rows)
            self.hold("a return goes back to the account that paid",
                      {(row.payee, row.payer) for row in rows} == {(row.payer, row.payee) for row in paid}, *paid, *rows)

    def check_senders(self) -> None:
        for answer in self.record.answers:
            self.hold("no call fails with a defect or is called invalid", answer.http in EXPECTED_HTTP, answer)
            if answer.status == "ACSC":
                row = self.rows.get(answer.place)
                self.hold("ACSC names the transfer that paid it", row and fits(row, answer.order) and row.id == answer.id, answer, row)
            elif answer.status == "RJCT":
                paid = [row for row in self.by_id[answer.order.bank, answer.id] if fits(row, answer.order)]
                # Other content under a used id has no operation of its own, and so no place.
                self.hold("RJCT is certified, and never pays", (answer.place or answer.reason == "id_reused") and not paid, answer, *paid)
                self.hold("a rejection has its cause", self.has_cause(answer), answer, *self.payments.get(answer.order.case, []))
            elif answer.reason in ("possible_duplicate", "content_not_compared"):
                self.hold("a copy is held only after its like has paid", self.payments.get(answer.order.case), answer)
        for answers in grouped((each for each in self.record.answers if each.is_final), lambda each: each.order).values():
            distinct = {(each.status, each.code, each.place): each for each in answers}
            self.hold("resends and requests get one final status", len(distinct) == 1, *distinct.values())

    def has_cause(self, answer: Answer) -> bool:
        order, paid = answer.order, self.payments.get(answer.order.case, [])
        if order.kind == RETURN:
            is_too_much = sum(row.cents for row in self.returns.get(order.case, [])) + order.cents > sum(row.cents for row in paid)
            return answer.code == "DS02" or (answer.code == "AM09" and is_too_much)
        if answer.reason == "id_reused":
            return any(other.bank == order.bank and other != order for other in self.orders[order.case] if other.kind != RETURN)
        if answer.code == "AM05":
            return any(other != order and fits(row, other) for row in paid for other in self.orders[order.case])
        return answer.code in LAPSES or (answer.code, order.policy) == ("AC06", "reject") or (answer.code == "AM04" and order.cents > OPENING_CENTS)

    def check_consent(self) -> None:
        accepted = {each.ref for each in self.record.verdicts if each.accepts}
        offers = grouped(self.offers.values(), lambda each: (each.payer, each.id, each.cents))
        told = grouped((each for each in self.stored if each.source == "inbox" and each.kind == OUTCOME), lambda each: (each.bank, each.place))
        for row in (row for rows in self.payments.values() for row in rows):
            orders = self.orders_behind(row)
            if not orders or orders[0].kind != PAYMENT or any(each.route != "messages" for order in orders for each in self.sendings[order]):
                continue
            refs = {offer.ref for offer in offers[bank_of(row.payer), row.id, row.cents]}
            self.hold("only what its payee accepts is paid", refs & accepted, row)
            is_moved = int(row.payee.rsplit("-", 1)[1]) > 2 * CASES
            self.hold("it goes to the account that the verdict names", is_moved == (orders[0].policy == "move"), row)
            heard = {each.ref for each in told[bank_of(row.payee), row.place] if each.status == "ACSC"}
            self.hold("an accepted credit comes in an inbox, under its offer's ref alone", len(heard) == 1 and heard <= refs, row, heard, refs)

    def check_payees(self) -> None:
        for offer in self.offers.values():
            sent = [(order.bank, order.payee, order.cents, order.policy) for order in self.orders[case_of(offer.account)]]
            self.hold("an offer is what was sent", (offer.payer, offer.bank, offer.cents, offer.text) in sent, offer)
        outcomes = [each for each in self.record.handed if each.kind not in (PAYMENT, RECALL)]
        for outcome in outcomes:
            if outcome.status == "RJCT":
                self.check_rejection(outcome)
            else:
                row = Row(outcome.place, outcome.id, "", outcome.account, outcome.cents)
                paid = self.rows.get(outcome.place, row)
                self.hold("a payee's ACSC is a credit", (paid.id, paid.payee, paid.cents) == (row.id, row.payee, row.cents)
                          and (bank_of(paid.payer), bank_of(paid.payee)) == (outcome.payer, outcome.bank), outcome, paid)
        for said in grouped((each for each in outcomes if each.kind == OUTCOME), lambda each: (each.bank, each.ref)).values():
            distinct = {(each.status, each.code, each.place): each for each in said}
            self.hold("an offer has one outcome at both gateways", len(distinct) == 1, *distinct.values())
        ended = {each.ref for each in self.stored if each.kind == OUTCOME}
        for ref in {each.ref for each in self.stored if each.kind == PAYMENT}:
            self.hold("every offer ends", ref in ended, self.offers[ref])

    def check_rejection(self, outcome: Handed) -> None:
        offer = self.offers.get(outcome.ref)
        if offer is None:
            # The page that had it was lost with its connection.
            return
        paid = [row for row in self.by_id[offer.payer, offer.id] if row.cents == offer.cents]
        self.hold("nothing pays that the payee has heard rejected", not paid, outcome, *paid)
        others = [each for each in self.codes[offer.payer, offer.id, offer.cents] if each.code != outcome.code or each.place not in ("", outcome.place)]
        self.hold("both banks hear one rejection", not others, outcome, *others[:1])

    def check_delivery(self) -> None:
        arrived = {(each.bank, each.kind, each.place) for each in self.stored}
        for row in self.record.rows:
            for kind in {order.kind for order in self.orders_behind(row)} & {RETURN, BANK_TRANSFER}:
                self.hold("the message of a paid return or pacs.009 arrives", (bank_of(row.payee), kind, row.place) in arrived, row)
        recalls = grouped((each for each in self.stored if each.kind == RECALL), lambda each: (each.bank, each.text))
        for recall in self.record.recalls:
            times = [each.at for each in recalls[recall.receiver, recall.name]]
            if recall.http == 200:
                self.hold("a recall is delivered only once its page is stored", times and min(times) < recall.ended, recall)
            elif recall.http == 202:
                self.hold("a pending recall arrives", times, recall)
