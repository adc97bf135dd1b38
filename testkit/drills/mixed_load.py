"""Open-loop load of JSON transfers, pacs.008 and offers through both gateways of each bank, with resends of what is settled.

Each bank is a process. It knows the outcome that each payment must get, and writes those that applied to a file.
"""
import http.client
import json
import multiprocessing
import random
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from ctypes import c_bool, c_double
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from multiprocessing.connection import Connection
from multiprocessing.sharedctypes import RawValue
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from pacs008 import Status, Transaction, by_bic, by_member, decimal, message, statuses
from waits import Attempt, Wait

TICK_S = 0.05
GIVE_UP_S = 40
PROMPT_S = 1
CALM_S = 3
MESSAGES_SHARE = 0.1
KEPT_FOR_RESENDS = 2000
OFFERS_PER_TICK = 0.25
OVERDRAFT_CENTS = 900_000_000_000
FINAL = ("applied", "declined", "cancelled", "conflict", "invalid", "ACSC", "RJCT")
LAPSES = ("payee_silent", "too_late_to_ask", "deadline_passed", "not_paid_in_time")
PAID = ("applied", "ACSC")


def bic_of(bank: str) -> str:
    return f"{bank}XDEFF"


def member_id_of(bank: str) -> str:
    return "90000" + bank[1:]


def directory(banks: list[str]) -> str:
    return "type,identifier,target\n" + "".join(f"bic,{bic_of(b)},{b}\nmember,{member_id_of(b)},{b}\n" for b in banks)


@dataclass(frozen=True)
class Call:
    """An array of transfers, whose ids are in `uetr`, or a message."""

    kind: str
    payments: tuple[Transaction, ...]
    message_id: str = ""
    made: datetime = field(default_factory=lambda: datetime.now(UTC))
    is_offer: bool = False  # It is paid only if its payee accepts it in time.

    def request(self) -> tuple[str, bytes]:
        if self.message_id:
            return "/v1/messages" if self.is_offer else "/v1/pacs.008", message(self.message_id, self.payments, self.made)
        transfers = [{"id": p.uetr, "from": p.payer, "to": p.payee, "amount": decimal(p.cents)} for p in self.payments]
        return "/v1/transfers", json.dumps(transfers).encode()

    def read(self, body: bytes) -> list[Status]:
        if self.message_id:
            return statuses(body)
        return [Status(answer["status"], answer["id"].replace("-", ""), f"{answer['height']}/{answer['index']}",
                       answer["reason"] or "") for answer in json.loads(body)]

    def expected(self, payment: Transaction) -> str:
        pays = payment.cents < OVERDRAFT_CENTS and payment.currency == "EUR"
        return ("ACSC" if pays else "RJCT") if self.message_id else ("applied" if pays else "declined")


def row_of(payment: Transaction, status: Status) -> str:
    """As in `export transfers`, with no dashes in the id."""
    return f"{status.place.replace('/', ',')},{status.id},{payment.payer},{payment.payee},{decimal(payment.cents)}\n"


class Door:
    """One address of a bank. Each thread keeps its connection open."""

    def __init__(self, url: str, token: str) -> None:
        self.address, self.token, self.open = urlsplit(url).netloc, token, threading.local()

    def ask(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """The code is 0 if there was no answer."""
        connection = getattr(self.open, "connection", None) or http.client.HTTPConnection(self.address, timeout=10)
        self.open.connection = connection
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + self.token})
            reply = connection.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return 0, type(failure).__name__.encode()

    def send(self, call: Call, timeout_ms: int = 2000) -> list[Status]:
        path, body = call.request()
        code, answer = self.ask("POST", f"{path}?timeout_ms={timeout_ms}", body)
        if code == 200:
            return call.read(answer)
        return [Status("invalid" if 400 <= code < 429 and code != 408 else "unanswered", "", "", f"{code} {answer[:200]!r}")] * len(call.payments)


@dataclass
class Record:
    """What one bank saw."""

    waits: list[Wait] = field(default_factory=list)
    wrong: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    paid_offers: dict[str, float] = field(default_factory=dict)  # When each was due.
    lapses: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class Plan:
    bank: str
    urls: list[str]
    token: str
    banks: list[str]
    accounts: int  # Of each bank.
    rate: float
    paid_file: Path


class WarmUp:
    """Shared by the banks' processes. Until it is over they pause whenever a call is late, or cold gateways would collapse."""

    def __init__(self) -> None:
        self.last_late, self.is_over = RawValue(c_double, time.monotonic()), RawValue(c_bool, False)

    def note_a_late_call(self) -> None:
        self.last_late.value = time.monotonic()

    def holds_back(self) -> bool:
        return not self.is_over.value and time.monotonic() - self.last_late.value < PROMPT_S

    def try_to_end(self) -> bool:
        """It ends once the full load has been answered promptly for some seconds, and at the first attempt."""
        self.is_over.value = time.monotonic() - self.last_late.value >= PROMPT_S + CALM_S
        return self.is_over.value


class Payer:
    def __init__(self, plan: Plan, warm_up: WarmUp) -> None:
        self.plan, self.record, self.lock, self.warm_up = plan, Record(), threading.Lock(), warm_up
        self.doors = [Door(url, plan.token) for url in plan.urls]
        self.door = 0
        self.settled: list[tuple[Call, list[Status]]] = []
        self.paid = plan.paid_file.open("w")
        self.paid_at: dict[str, Transaction] = {}  # By message.
        self.held: list[tuple[Transaction, str]] = []
        self.dice = random.Random(plan.bank)

    def run(self, orders: Connection) -> None:
        """Until it is told to stop. Then it sends once more all that it has kept."""
        per_tick, due = self.plan.rate * TICK_S, time.monotonic()
        with ThreadPoolExecutor(256) as senders:
            while not orders.poll(max(0, due - time.monotonic())):
                if self.warm_up.holds_back():
                    due += TICK_S
                    continue
                jobs = [senders.submit(self.settle, self.transfers(max(1, round(per_tick * (1 - MESSAGES_SHARE)))), due),
                        senders.submit(self.settle, self.message(max(1, round(per_tick * MESSAGES_SHARE))), due)]
                if self.dice.random() < OFFERS_PER_TICK:
                    jobs.append(senders.submit(self.settle, self.offer(), due))
                if self.settled and self.dice.random() < 0.25:
                    jobs.append(senders.submit(self.resend, *self.dice.choice(self.settled), due))
                for job in jobs:
                    job.add_done_callback(self.note_failure)
                due += TICK_S
        with ThreadPoolExecutor(8) as senders:
            list(senders.map(lambda kept: self.resend(kept[0], kept[1], time.monotonic()), self.settled))
            list(senders.map(lambda kept: self.resend_as_a_hub(*kept), self.settled))
        self.check_what_was_held()
        self.paid.close()
        orders.send(self.record)

    def payment(self) -> Transaction:
        payer, payee = self.dice.sample(range(1, self.plan.accounts + 1), 2)
        cents = OVERDRAFT_CENTS if self.dice.random() < 0.02 else self.dice.randint(1, 99)
        return Transaction(f"{self.plan.bank}-{payer}", f"{self.dice.choice(self.plan.banks)}-{payee}", cents, str(uuid.uuid4()))

    def transfers(self, count: int) -> Call:
        return Call("JSON", tuple(self.payment() for _ in range(count)))

    def message(self, count: int) -> Call:
        agents = {"a founder's name": "", "a bic row": by_bic(bic_of(self.plan.bank)),
                  "a member row": by_member(member_id_of(self.plan.bank))}
        agent, key = self.dice.choice(list(agents)), self.dice.choice(["UETR", "TxId", "EndToEndId"])

        def transaction() -> Transaction:
            return replace(self.payment(), uetr=str(uuid.uuid4()) if key == "UETR" else "", end_to_end=uuid.uuid4().hex,
                           tx_id=uuid.uuid4().hex if key == "TxId" else "", agent=agents[agent],
                           currency="USD" if self.dice.random() < 0.02 else "EUR")

        return Call(f"pacs.008 with {key} and {agent}", tuple(transaction() for _ in range(count)), uuid.uuid4().hex)

    def offer(self) -> Call:
        bank = self.dice.choice([bank for bank in self.plan.banks if bank != self.plan.bank])
        payment = replace(self.payment(), payee=f"{bank}-{self.dice.randint(1, self.plan.accounts)}", cents=self.dice.randint(1, 99),
                          tx_id=uuid.uuid4().hex, end_to_end=uuid.uuid4().hex)
        return Call("offer", (payment,), uuid.uuid4().hex, is_offer=True)

    def finals(self, call: Call, due: float, first_door: int | None = None) -> tuple[Call, list[Status]] | None:
        """Sends it whole until each payment has a final status, at the other gateway after any that is left open.

        A new message that the cut-over holds is stamped again, as docs/upgrading.md tells a bank to. A new payment
        that is held as the like of an earlier one gets both names, as docs/resends.md does.
        """
        known: dict[int, Status] = {}
        door = self.door if first_door is None else first_door
        kind = call.kind + ("" if first_door is None else ", resent")
        attempts: list[Attempt] = []
        while time.monotonic() - due < GIVE_UP_S:
            began = time.monotonic()
            answers = self.doors[door].send(call)
            for index, status in enumerate(answers):
                if status.code in FINAL and not is_same(known.setdefault(index, status), status):
                    self.fault(f"{call.kind}: {call.payments[index]} got {known[index]} and then {status}")
            is_over = len(known) == len(call.payments)
            cause = "" if is_over else next(f"{status.code} {status.reason}" for status in answers if status.code not in FINAL)
            attempts.append(Attempt(self.plan.urls[door], began, time.monotonic(), cause))
            if not is_over or time.monotonic() - due > PROMPT_S:
                self.warm_up.note_a_late_call()
            if is_over:
                if first_door is None:
                    self.door = door
                if not has_lapsed(call, known[0]):
                    self.record.waits.append(Wait(self.plan.bank, kind, due, tuple(attempts)))
                return call, [known[index] for index in range(len(known))]
            if first_door is None and "before_cut_over" in cause:
                call = replace(call, made=datetime.now(UTC))
                self.count("stamped again")
            if first_door is None:
                call = replace(call, payments=tuple(map(self.told_apart, call.payments, answers)))
            door = (door + 1) % len(self.doors)
            if len(attempts) > 1:
                time.sleep(min(0.5, 0.01 * len(attempts)))
        self.fault(f"{kind}: no final status in {GIVE_UP_S} s: {dict(Counter(attempt.failure for attempt in attempts))}")
        return None

    def told_apart(self, payment: Transaction, status: Status) -> Transaction:
        if not status.similar_at or status.code != "PDNG":
            return payment
        if payment.uetr and payment.tx_id:
            self.fault(f"{payment} has both names, and got {status}")
        self.count("told apart from its like")
        self.held.append((payment, status.similar_at))
        return replace(payment, uetr=payment.uetr or str(uuid.uuid4()), tx_id=payment.tx_id or uuid.uuid4().hex)

    def check_what_was_held(self) -> None:
        for payment, place in self.held:
            like = self.paid_at.get(place)
            if not like or (like.payer, like.payee, like.cents) != (payment.payer, payment.payee, payment.cents):
                self.fault(f"{payment} was held for {like} at {place}")

    def settle(self, call: Call, due: float) -> None:
        if not (settled := self.finals(call, due)):
            return
        with self.lock:
            for payment, status in zip(call.payments, settled[1], strict=True):
                self.record.counts[status.code] += 1
                if call.is_offer and status.code in PAID:
                    self.record.paid_offers[status.id] = due
                    self.record.counts["offers paid"] += 1
                if has_lapsed(call, status):
                    self.record.counts["offers lapsed"] += 1
                    self.record.lapses.append(due)
                elif status.code != call.expected(payment):
                    self.fault(f"{call.kind}: {payment} got {status}")
                if status.code in PAID:
                    self.paid.write(row_of(payment, status))
                if status.code == "ACSC":
                    self.paid_at[status.place] = payment
            self.record.counts["calls"] += 1
            # Each call is as likely to be kept, so resends cross every step.
            if (place := self.dice.randrange(self.record.counts["calls"])) < KEPT_FOR_RESENDS // len(self.plan.banks):
                is_full = len(self.settled) >= KEPT_FOR_RESENDS // len(self.plan.banks)
                self.settled[place:place + is_full] = [settled]

    def resend(self, call: Call, first: list[Status], due: float) -> None:
        if again := self.finals(call, due, random.randrange(len(self.doors))):
            self.count("resent calls")
            if not all(map(is_same, first, again[1])):
                self.fault(f"{call.kind}: got {first}, and on a resend {again[1]}")

    def resend_as_a_hub(self, call: Call, first: list[Status]) -> None:
        """Under a new MsgId, what has a UETR or TxId gets its first status or stays open. It never pays again."""
        if not call.message_id or not (call.payments[0].uetr or call.payments[0].tx_id):
            return
        self.count("resent under a new MsgId")
        for was, now in zip(first, self.doors[self.door].send(replace(call, message_id=uuid.uuid4().hex)), strict=True):
            if not is_same(was, now) and now.code != "PDNG" and (was.code, now.code) != ("RJCT", "RJCT"):
                self.fault(f"{call.kind}: got {was}, and under a new MsgId {now}")

    def note_failure(self, job: Future[None]) -> None:
        if failure := job.exception():
            self.fault(repr(failure))

    def count(self, what: str) -> None:
        with self.lock:
            self.record.counts[what] += 1

    def fault(self, what: str) -> None:
        self.record.wrong.append(f"{self.plan.bank}: {what}")


def has_lapsed(call: Call, status: Status) -> bool:
    """An offer may end at its deadline if a gateway stops under it."""
    return call.is_offer and status.code == "RJCT" and any(reason in status.reason for reason in LAPSES)


def is_same(one: Status, other: Status) -> bool:
    return (one.code, one.id, one.place) == (other.code, other.id, other.place)


def pay(plan: Plan, orders: Connection, warm_up: WarmUp) -> None:
    Payer(plan, warm_up).run(orders)


class MixedLoad:
    def __init__(self, plans: list[Plan]) -> None:
        self.orders: dict[str, Any] = {}
        self.warm_up = WarmUp()
        for plan in plans:
            self.orders[plan.bank], theirs = multiprocessing.Pipe()
            multiprocessing.Process(target=pay, args=(plan, theirs, self.warm_up), daemon=True).start()
            theirs.close()

    def stop(self) -> dict[str, Record]:
        for orders in self.orders.values():
            orders.send("stop")
        return {bank: orders.recv() for bank, orders in self.orders.items()}
