"""Holds a record against the promises of docs/payments.md, resends.md and returns.md. It uses no code of the product."""
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from itertools import combinations
from typing import TypeVar

from pacs008 import bank_of

from .ids import first_reservation_of
from .record import (BANK_TRANSFER, CALM, CASES, FIFTH, OFFER, OPENING_CENTS, OUTCOME, PAYMENT, QUOTA_LOWERED, RECALL, RETURN, UNASKED, Answer,
                     Handed, Order, Record, Row, case_of, is_payers)

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)
LAPSES = ("AB05", "TM01")
# 0 is no answer at all.
EXPECTED_HTTP = (0, 200, 202, 404, 429, 503)
# Ledger time may be a little ahead of the drill's.
EARLY_S = 0.1
# A transfer that is held up for so long after its verdict may be too old for the window.
TOO_OLD_S = 8


def grouped(things: Iterable[T], key: Callable[[T], K]) -> defaultdict[K, list[T]]:
    groups: defaultdict[K, list[T]] = defaultdict(list)
    for thing in things:
        groups[key(thing)].append(thing)
    return groups


def fits(row: Row, order: Order) -> bool:
    return (bank_of(row.payer), bank_of(row.payee), case_of(row.payer), case_of(row.payee), row.cents, is_payers(row.payee)) == (
        order.bank, order.payee, order.debited, order.case, order.cents, order.kind == RETURN)


def is_like(paid: Row, order: Order) -> bool:
    """Whether that credit makes this order of its case a second one."""
    if bank_of(paid.payer) == order.bank:
        return True
    return 2 * paid.cents >= order.cents if order.uetr else paid.cents == order.cents


class Audit:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.checked: Counter[str] = Counter()
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        self.rows = {row.place: row for row in record.rows}
        self.ended_ids = {row.id for row in record.unpaid}
        self.by_id = grouped(record.rows, lambda row: (bank_of(row.payer), row.id))
        self.payments = grouped((row for row in record.rows if is_payers(row.payer)), lambda row: case_of(row.payee))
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
        self.check_operations()
        self.hold("all ends once all is healed, and no process ends by itself", not record.leftovers, *record.leftovers[:5])

    def hold(self, promise: str, is_kept: object, *evidence: object) -> None:
        self.checked[promise] += 1
        if not is_kept:
            self.broken[promise].append("\n    ".join(map(str, evidence)))

    def orders_behind(self, row: Row) -> list[Order]:
        return [order for order in self.orders[case_of(row.payee)] if fits(row, order)]

    def is_second_credit(self, first: Row, second: Row) -> bool:
        """No bank can be kept from paying unasked what another has paid."""
        orders = self.orders_behind(second)
        is_unasked = all(each.route == UNASKED for order in orders for each in self.sendings[order])
        if bank_of(first.payer) == bank_of(second.payer):
            return True
        return not is_unasked and any(is_like(first, order) for order in orders) and not self.is_overtaken(first, second)

    def is_overtaken(self, first: Row, second: Row) -> bool:
        """An acceptance of version 4 does not hold back a rival of over twice its amount, and can still pay after it.

        One that was first offered after the rival was known to be paid has no such excuse.
        """
        fifth, orders = self.record.event(FIFTH), self.orders_behind(second)
        if 2 * second.cents >= first.cents or not any(order.uetr for order in orders) or (fifth and not fifth.height):
            return False
        known = [each.ended for order in self.orders_behind(first) for each in self.sendings[order] if each.status == "ACSC"]
        ends = [*known, fifth.at] if fifth else known
        return any(all(each.began < end for end in ends) for order in orders for each in self.sendings[order])

    def overtaken(self) -> Counter[str]:
        """By the payee's bank."""
        pairs = (pair for rows in self.payments.values() for pair in combinations(rows, 2))
        return Counter(bank_of(second.payee) for first, second in pairs if self.is_overtaken(first, second))

    def contests(self) -> Counter[str]:
        """Shows that the load has reached what it is for."""
        accepted = grouped((each for each in self.record.verdicts if each.accepts and each.http == 200 and each.ref in self.offers),
                           lambda each: case_of(self.offers[each.ref].account))
        fifth, counts = self.record.event(FIFTH), Counter[str]()
        for case, orders in self.orders.items():
            rivals = [order for order in orders if order.kind != RETURN]
            if len({order.bank for order in rivals}) < 2:
                continue
            answers = [each for order in rivals for each in self.sendings[order]]
            is_before = {not fifth or at < fifth.at for each in answers for at in (each.began, each.ended)}
            firsts = {self.offers[each.ref].payer: each.gateway for each in reversed(accepted[case])}
            facts = {f"of {len({order.bank for order in rivals})} banks": True, "of a pacs.009": rivals[0].kind == BANK_TRANSFER,
                     "by TxId alone": not rivals[0].uetr, "with uneven amounts": len({order.cents for order in rivals}) > 1,
                     "accepted at both gateways": len(set(firsts.values())) > 1, "across the switch": len(is_before) > 1,
                     "under version 5": is_before == {False}, "with a copy paid unasked": any(each.route == UNASKED for each in answers)}
            counts.update(f"contests {name}" for name, is_so in facts.items() if is_so)
        counts["acceptances of version 4 paid after a rival of over twice the amount"] = self.overtaken().total()
        counts.update(f"transfers declined as {row.reason}" for row in self.record.unpaid if row.cents)
        return counts

    def check_ledger(self) -> None:
        for row in self.record.rows:
            self.hold("nothing is paid that was not sent", self.orders_behind(row), row)
        for rows in self.payments.values():
            twice = [(first, second) for first, second in combinations(rows, 2) if self.is_second_credit(first, second)]
            self.hold("a payment, its copies and its rivals credit once", not twice, *rows)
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
                copies = [row for row in self.payments.get(answer.order.case, []) if answer.order.kind != RETURN and fits(row, answer.order)]
                self.hold("nothing that its bank has refunded is paid, under any id", not copies, answer, *copies)
                self.hold("a rejection has its cause", self.has_cause(answer), answer, *self.payments.get(answer.order.case, []))
            elif answer.reason in ("possible_duplicate", "content_not_compared"):
                likes = [other for other in self.orders[answer.order.case] if other != answer.order and other.bank == answer.order.bank]
                has_ended = any(each.is_final for other in likes for each in self.sendings[other])
                # A system that gives up may never hear how its text has ended, but the ledger then has its id.
                is_used = any(each.id in self.ended_ids for other in likes for each in self.sendings[other])
                self.hold("a copy is held only behind one that ends", has_ended or is_used or self.payments.get(answer.order.case), answer)
        for answers in self.sendings.values():
            for answer in (each for each in answers if each.code in LAPSES):
                self.hold("nothing lapses before its deadline", answer.ended + EARLY_S >= min(each.deadline for each in answers)
                          or self.may_be_too_old(answer), answer, answers[0])
        for answers in grouped((each for each in self.record.answers if each.is_final), lambda each: each.order).values():
            distinct = {(each.status, each.code, each.place): each for each in answers}
            self.hold("resends and requests get one final status", len(distinct) == 1, *distinct.values())

    def may_be_too_old(self, answer: Answer) -> bool:
        began = min(each.began for each in self.sendings[answer.order])
        is_upset = any(began - TOO_OLD_S < each.at < answer.ended and "pause" in each.what for each in self.record.faults)
        return answer.reason == "acceptance_too_old" and answer.ended - began > TOO_OLD_S and is_upset

    def has_cause(self, answer: Answer) -> bool:
        order, paid = answer.order, self.payments.get(answer.order.case, [])
        if order.kind == RETURN:
            is_too_much = sum(row.cents for row in self.returns.get(order.case, [])) + order.cents > sum(row.cents for row in paid)
            return answer.code == "DS02" or (answer.code == "AM09" and is_too_much)
        if answer.reason == "id_reused":
            return any(other.bank == order.bank and other != order for other in self.orders[order.case] if other.kind != RETURN)
        if answer.code == "AM05":
            return any(other != order and fits(row, other) and is_like(row, order) for row in paid for other in self.orders[order.case])
        if answer.code == "DS02":
            return order.waits_for_good and any(each.reason.startswith("queued") for each in self.sendings[order])
        if answer.reason == "quota_exceeded":
            lowered = self.record.event(QUOTA_LOWERED)
            return lowered is not None and min(each.began for each in self.sendings[order]) < lowered.at
        return answer.code in LAPSES or (answer.code, order.policy) == ("AC06", "reject") or (answer.code == "AM04" and order.cents > OPENING_CENTS)

    def check_consent(self) -> None:
        accepted = {each.ref for each in self.record.verdicts if each.accepts}
        offers = grouped(self.offers.values(), lambda each: (each.payer, each.id, each.cents))
        told = grouped((each for each in self.stored if each.source == "inbox" and each.kind == OUTCOME), lambda each: (each.bank, each.place))
        for row in (row for rows in self.payments.values() for row in rows):
            orders = self.orders_behind(row)
            if not orders or orders[0].kind != PAYMENT or any(each.route != OFFER for order in orders for each in self.sendings[order]):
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

    def check_operations(self) -> None:
        transfers = [row for row in self.record.rows + self.record.unpaid if row.cents]
        for rows in grouped(transfers, lambda row: (bank_of(row.payer), row.id)).values():
            self.hold("a bank signs one transfer under an id", len(rows) == 1, *rows)
        fifth, calm = self.record.event(FIFTH), self.record.event(CALM)
        if not fifth or not calm:
            return
        cancels = {row.id: row for row in self.record.unpaid if not row.cents}
        found = {uetr: cancels.get(first_reservation_of(uetr)) for uetr in {order.uetr for order in self.sendings if order.uetr}}
        # A gateway that wakes with a feed from before the switch may still reserve. It is long awake when the quota is lowered.
        lowered = self.record.event(QUOTA_LOWERED) if fifth.height else None
        early = {each.order.uetr for each in self.record.answers if lowered and each.began < lowered.at}
        for uetr in found.keys() - early:
            self.hold("version 5 reserves nothing", not found[uetr], uetr, found[uetr])
        if fifth.height:
            self.hold("this check knows the reservations of version 4", any(found.values()))
        later = [row for row in self.record.unpaid if row.height > calm.height]
        self.hold("a calm payment is one operation", not later, *later[:5])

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
