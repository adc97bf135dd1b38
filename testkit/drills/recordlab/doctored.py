"""Spoils a sound record in one way at a time, to show that the audit notices each."""
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import TypeVar

from .ids import first_reservation_of
from .promises import Audit
from .record import BANK_TRANSFER, FIFTH, OUTCOME, PAYMENT, RECALL, RETURN, Event, Order, Record, Row, case_of, is_payers

T = TypeVar("T")
ONCE = "a payment, its copies and its rivals credit once"


def changed(things: list[T], fits: Callable[[T], object], change: Callable[[T], T]) -> list[T]:
    """With a changed copy of the first that fits."""
    return [*things, change(next(thing for thing in things if fits(thing)))]


def with_a_rival_paid(sound: Record, fits: Callable[[Order, Row], object]) -> Record:
    """The ledger has also paid an offer that was rejected for another bank's credit."""
    paid = {case_of(row.payee): row for row in sound.rows if is_payers(row.payer)}
    order, row = next((each.order, paid[each.order.case]) for each in sound.answers if each.code == "AM05" and each.reason != "id_reused"
                      and each.order.case in paid and not paid[each.order.case].payer.startswith(each.order.bank)
                      and fits(each.order, paid[each.order.case]))
    return replace(sound, rows=[*sound.rows, replace(row, place="0/0", payer=f"{order.bank}-{order.debited}", cents=order.cents)])


def spoilings_of_rivals(sound: Record) -> dict[str, Callable[[], Record]]:
    kinds: dict[str, Callable[[Order, Row], object]] = {
        "of the same amount": lambda order, row: order.uetr and order.cents == row.cents,
        "of twice the amount": lambda order, row: order.cents == 2 * row.cents,
        "of less": lambda order, row: order.cents < row.cents <= 2 * order.cents,
        "by TxId alone": lambda order, _: not order.uetr,
        "of a pacs.009": lambda order, _: order.kind == BANK_TRANSFER}
    return {f"{ONCE}: a rival {kind}": partial(with_a_rival_paid, sound, fits) for kind, fits in kinds.items()}


def spoilings_of_the_fifth(sound: Record) -> dict[str, Callable[[], Record]]:
    last = sound.rows[-1]
    cancel = Row(last.place, "other", "", "", 0)
    return {
        "version 5 reserves nothing": lambda: replace(sound, unpaid=[*sound.unpaid, replace(cancel, id=first_reservation_of(last.id))]),
        "a calm payment is one operation": lambda: replace(sound, unpaid=[*sound.unpaid, cancel]),
    } if sound.event(FIFTH) else {}


def spoilings(sound: Record) -> dict[str, Callable[[], Record]]:
    """By the promise that each must break, and after a colon the way."""
    answers, handed, rows = sound.answers, sound.handed, sound.rows
    offered = {each.ref for each in handed if each.kind == PAYMENT}
    return {
        "nothing is paid that was not sent": lambda: replace(sound, rows=changed(rows, bool, lambda row: replace(row, place="0/0", cents=1))),
        **spoilings_of_rivals(sound),
        **spoilings_of_the_fifth(sound),
        "a bank signs one transfer under an id": lambda: replace(sound, unpaid=[*sound.unpaid, rows[0]]),
        "nothing lapses before its deadline": lambda: replace(sound, answers=changed(
            answers, lambda each: each.code == "AB05", lambda each: replace(each, ended=each.began - 60))),
        ONCE: lambda: replace(sound, rows=changed(
            rows, lambda row: is_payers(row.payer), lambda row: replace(row, place="0/0", id="copy"))),
        "returns never exceed their payment": lambda: replace(sound, rows=changed(
            rows, lambda row: is_payers(row.payee), lambda row: replace(row, place="0/0", cents=10 ** 6))),
        "a return pays once": lambda: replace(sound, rows=changed(rows, lambda row: is_payers(row.payee), lambda row: replace(row, place="0/0"))),
        "ACSC names the transfer that paid it": lambda: replace(sound, answers=changed(
            answers, lambda each: each.status == "RJCT", lambda each: replace(each, status="ACSC"))),
        "RJCT is certified, and never pays": lambda: replace(sound, answers=changed(
            answers, lambda each: each.status == "ACSC", lambda each: replace(each, status="RJCT", code="AB05"))),
        "nothing that its bank has refunded is paid, under any id": lambda: replace(sound, answers=changed(
            answers, lambda each: each.status == "ACSC" and each.order.kind != RETURN,
            lambda each: replace(each, status="RJCT", code="AB05", id="copy"))),
        "a rejection has its cause": lambda: replace(sound, answers=changed(
            answers, lambda each: each.code == "AM09", lambda each: replace(each, code="NOOR"))),
        "resends and requests get one final status": lambda: replace(sound, answers=changed(
            answers, lambda each: each.code == "AC06", lambda each: replace(each, code="AB05"))),
        "only what its payee accepts is paid": lambda: replace(sound, verdicts=[]),
        "an accepted credit comes in an inbox, under its offer's ref alone": lambda: replace(sound, handed=[
            each for each in handed if (each.source, each.status) != ("inbox", "ACSC")]),
        "a payee's ACSC is a credit": lambda: replace(sound, handed=changed(
            handed, lambda each: each.status == "RJCT", lambda each: replace(each, status="ACSC"))),
        "nothing pays that the payee has heard rejected": lambda: replace(sound, handed=changed(
            handed, lambda each: each.status == "ACSC" and each.ref in offered, lambda each: replace(each, status="RJCT"))),
        "both banks hear one rejection": lambda: replace(sound, handed=[
            replace(each, code="AB05") if each.code == "AC06" else each for each in handed]),
        "every offer ends": lambda: replace(sound, handed=[each for each in handed if (each.kind, each.status) != (OUTCOME, "RJCT")]),
        "the message of a paid return or pacs.009 arrives": lambda: replace(sound, handed=[
            each for each in handed if each.kind not in (RETURN, BANK_TRANSFER)]),
        "a recall is delivered only once its page is stored": lambda: replace(sound, handed=[
            replace(each, source="dropped") if each.kind == RECALL else each for each in handed]),
        "all ends once all is healed, and no process ends by itself": lambda: replace(sound, leftovers=[Event(0, "an open ticket", "")]),
    }


def unnoticed(sound: Record) -> list[str]:
    """The promises whose breach the audit misses. A record that lacks the traffic for one misses it too."""
    def is_noticed(promise: str, spoil: Callable[[], Record]) -> bool:
        try:
            return promise.split(":")[0] in Audit(spoil()).broken
        except StopIteration:
            return False

    return [promise for promise, spoil in spoilings(sound).items() if not is_noticed(promise, spoil)]
