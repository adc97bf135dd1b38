"""Spoils a sound record in one way at a time, to show that the audit notices each."""
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from .promises import Audit
from .record import BANK_TRANSFER, OUTCOME, PAYMENT, RECALL, RETURN, Event, Record, is_payers

T = TypeVar("T")


def changed(things: list[T], fits: Callable[[T], object], change: Callable[[T], T]) -> list[T]:
    """With a changed copy of the first that fits."""
    return [*things, change(next(thing for thing in things if fits(thing)))]


def spoilings(sound: Record) -> dict[str, Callable[[], Record]]:
    """By the promise that each must break."""
    answers, handed, rows = sound.answers, sound.handed, sound.rows
    offered = {each.ref for each in handed if each.kind == PAYMENT}
    return {
        "nothing is paid that was not sent": lambda: replace(sound, rows=changed(rows, bool, lambda row: replace(row, place="0/0", cents=1))),
        "a payment, its copies and its rivals credit once": lambda: replace(sound, rows=changed(
            rows, lambda row: is_payers(row.payer), lambda row: replace(row, place="0/0", id="copy"))),
        "returns never exceed their payment": lambda: replace(sound, rows=changed(
            rows, lambda row: is_payers(row.payee), lambda row: replace(row, place="0/0", cents=10 ** 6))),
        "a return pays once": lambda: replace(sound, rows=changed(rows, lambda row: is_payers(row.payee), lambda row: replace(row, place="0/0"))),
        "ACSC names the transfer that paid it": lambda: replace(sound, answers=changed(
            answers, lambda each: each.status == "RJCT", lambda each: replace(each, status="ACSC"))),
        "RJCT is certified, and never pays": lambda: replace(sound, answers=changed(
            answers, lambda each: each.status == "ACSC", lambda each: replace(each, status="RJCT", code="AB05"))),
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
            return promise in Audit(spoil()).broken
        except StopIteration:
            return False

    return [promise for promise, spoil in spoilings(sound).items() if not is_noticed(promise, spoil)]
