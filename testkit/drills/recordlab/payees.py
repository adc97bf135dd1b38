"""A bank's system as payee, by docs/payments.md. Each offer's own text says what to do with it."""
import json
import math
import random
import re
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from pacs008 import cents_of

from . import documents
from .fleet import Address
from .record import CASES, OUTCOME, PAYMENT, Handed, Record, Verdict, case_of

POLICIES = {"accept": 75, "reject": 10, "move": 6, "slow": 5, "late": 2, "silent": 2}
REJECTION = "AC06"
# Until all is healed, so many pages are lost before they are stored.
DROPPED = 0.1
OVERDUE_S = 8
TICKETS_AT_ONCE = 20
# Rivals with this policy are accepted at one moment, each at a gateway that its payer's number picks. The other gateway hears later.
SPLIT, SPLIT_BEAT_S, SPLIT_OTHER_S = "split", 0.4, 2.5


@dataclass(frozen=True)
class Offer:
    handed: Handed
    ticket: str
    due: float


class PayeeSystem:
    def __init__(self, addresses: Sequence[Address], record: Record, seed: int) -> None:
        self.bank, self.addresses, self.record = addresses[0].bank, addresses, record
        self.dice = random.Random(f"{self.bank} {seed}")
        self.is_up, self.is_healed, self.is_over = threading.Event(), threading.Event(), threading.Event()
        self.is_up.set()
        self.offers: dict[str, Offer] = {}
        self.ended: set[str] = set()
        self.unanswered: dict[Address, dict[str, Offer]] = defaultdict(dict)

    def tasks(self) -> list[Callable[[], None]]:
        def repeating(step: Callable[[Address], None], address: Address) -> Callable[[], None]:
            def task() -> None:
                while self.is_up.wait() and not self.is_over.is_set():
                    step(address)
            return task

        return [repeating(step, address) for address in self.addresses for step in (self.poller(), self.judge, self.chase)]

    def poller(self) -> Callable[[Address], None]:
        ack = 0

        def poll(address: Address) -> None:
            nonlocal ack
            http, body = address.door.ask("GET", f"/v1/inbox?timeout_ms=1000&ack={ack}")
            if http != 200:
                time.sleep(0.2)
                return
            page = json.loads(body)
            is_dropped = not self.is_healed.is_set() and self.dice.random() < DROPPED
            for message in page["messages"]:
                self.take(address, message, "dropped" if is_dropped else "inbox")
            ack = 0 if is_dropped else page["ack"]

        return poll

    def take(self, address: Address, message: dict[str, Any], source: str) -> None:
        text = re.search("<Ustrd>([^<]*)|<Assgnmt><Id>([^<]*)", message["xml"])
        handed = Handed(self.bank, address.process, time.monotonic(), source, message["type"], message["ref"], message["from"],
                        message.get("id", "").replace("-", ""), cents_of(message.get("amount", "0")), message.get("account", ""),
                        message.get("status", ""), message.get("code", ""),
                        f"{message['height']}/{message['index']}" if "height" in message else "", text[1] or text[2] if text else "")
        self.record.handed.append(handed)
        if source == "dropped":
            return
        if handed.kind == OUTCOME:
            self.ended.add(handed.ref)
        if handed.kind == PAYMENT:
            thinking_s = {"slow": self.dice.uniform(0, 4), "late": self.dice.uniform(6, 7.2)}.get(handed.text, 0)
            offer = self.offers.setdefault(handed.ref, Offer(handed, message["ticket"], handed.at + thinking_s))
            if handed.text != "silent":
                self.unanswered[address][handed.ref] = self.timed_for(address, offer) if handed.text == SPLIT else offer

    def timed_for(self, address: Address, offer: Offer) -> Offer:
        is_picked = address is self.addresses[int(offer.handed.payer[1:]) % len(self.addresses)]
        return replace(offer, due=math.ceil(offer.due / SPLIT_BEAT_S) * SPLIT_BEAT_S + (0 if is_picked else SPLIT_OTHER_S))

    def judge(self, address: Address) -> None:
        """An offer whose verdict is lost comes again."""
        time.sleep(0.02)
        began, waiting = time.monotonic(), self.unanswered[address]
        due = [waiting.pop(ref).handed for ref, offer in waiting.copy().items() if offer.due <= began]
        if not due:
            return
        said = [documents.verdict(each.ref, REJECTION * (each.text == "reject"),
                                  f"{self.bank}-{2 * CASES + case_of(each.account)}" * (each.text == "move")) for each in due]
        http, _ = address.door.ask("POST", "/v1/messages?timeout_ms=1000", documents.report(said))
        self.record.verdicts += [Verdict(self.bank, address.process, each.ref, began, http, each.text != "reject") for each in due]

    def chase(self, address: Address) -> None:
        time.sleep(1)
        overdue = [offer for offer in self.open_offers() if time.monotonic() - offer.handed.at > OVERDUE_S]
        for offer in self.dice.sample(overdue, min(len(overdue), TICKETS_AT_ONCE)):
            self.has_outcome(address, offer)

    def open_offers(self) -> list[Offer]:
        return [offer for ref, offer in self.offers.copy().items() if ref not in self.ended]

    def has_outcome(self, address: Address, offer: Offer) -> bool:
        http, body = address.door.ask("GET", "/v1/inbox/" + offer.ticket)
        if http == 200:
            self.take(address, json.loads(body), "ticket")
        return http == 200
