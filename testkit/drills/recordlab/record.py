"""What the banks' systems sent and got, and what the ledger holds in the end.

Each payment has a *case* number, and accounts that no other case uses. So the ledger shows what a payment, its copies
and its returns have moved, with no need to know how a gateway derives ids.
"""
import json
from dataclasses import asdict, dataclass, field, fields
from pathlib import Path
from typing import Any

# Case n is paid from account n, to account CASES + n, or by its payee's verdict to account 2 * CASES + n.
CASES = 40_000
OPENING_CENTS = 10_000_000
PAYMENT, BANK_TRANSFER, RETURN, RECALL, OUTCOME = "pacs.008", "pacs.009", "pacs.004", "camt.056", "pacs.002"
OFFER, UNASKED = "messages", "pacs.008"
# Events that the checks go by.
FIFTH, QUOTA_LOWERED, CALM = "version 5 is in force", "lower a participant's quota", "all is calm"


def case_of(account: str) -> int:
    return (int(account.rsplit("-", 1)[1]) - 1) % CASES + 1


def is_payers(account: str) -> bool:
    return int(account.rsplit("-", 1)[1]) <= CASES


@dataclass(frozen=True)
class Order:
    """One transaction of a message. Two that are equal are resends of one another."""

    kind: str
    case: int
    bank: str
    payee: str  # The bank that is to be credited.
    cents: int  # No two returns of a case have the same.
    policy: str = ""  # What the payee's system is to do with its offer.
    uetr: str = ""
    name: str = ""  # Its TxId or RtrId.
    origin: str = ""  # The debtor's agent, if the bank pays for another. Rivals must share it to share a TxId.

    @property
    def waits_for_good(self) -> bool:
        """The queue keeps a pacs.009 until its account has the funds, so its sender must cancel this one."""
        return self.kind == BANK_TRANSFER and self.cents > OPENING_CENTS

    @property
    def debited(self) -> int:
        """Another agent's customer pays from the bank's default account."""
        return 1 if self.origin not in ("", self.bank) else self.case


@dataclass(frozen=True)
class Answer:
    """What a bank heard of an order, by sending it or by a pacs.028. The status is empty if the call got none."""

    order: Order
    route: str  # messages, pacs.008 or status
    gateway: str
    began: float
    ended: float
    deadline: float  # By the stamp of what was sent.
    http: int
    status: str = ""
    code: str = ""
    reason: str = ""
    id: str = ""
    place: str = ""

    @property
    def is_final(self) -> bool:
        return self.status in ("ACSC", "RJCT")


@dataclass(frozen=True)
class Handed:
    """A message of an inbox, or the outcome that a ticket has found."""

    bank: str
    gateway: str
    at: float
    source: str  # inbox, ticket, or dropped for a page that the system has lost
    kind: str
    ref: str
    payer: str
    id: str
    cents: int
    account: str
    status: str
    code: str
    place: str
    text: str  # An offer's policy, or a recall's name.


@dataclass(frozen=True)
class Verdict:
    bank: str
    gateway: str
    ref: str
    began: float
    http: int
    accepts: bool


@dataclass(frozen=True)
class Recall:
    name: str
    receiver: str
    ended: float
    http: int


@dataclass(frozen=True)
class Row:
    """A transfer or a cancel. A cancel has no accounts."""

    place: str
    id: str
    payer: str
    payee: str
    cents: int
    reason: str = ""

    @property
    def height(self) -> int:
        return int(self.place.split("/")[0])


@dataclass(frozen=True)
class Event:
    at: float
    what: str
    processes: str
    height: int = 0


@dataclass
class Record:
    answers: list[Answer] = field(default_factory=list)
    handed: list[Handed] = field(default_factory=list)
    verdicts: list[Verdict] = field(default_factory=list)
    recalls: list[Recall] = field(default_factory=list)
    # The transfers that applied, and all that paid nothing.
    rows: list[Row] = field(default_factory=list)
    unpaid: list[Row] = field(default_factory=list)
    faults: list[Event] = field(default_factory=list)
    # What had not ended, or had gone wrong, when all was healed and the drill's patience ran out.
    leftovers: list[Event] = field(default_factory=list)

    def event(self, what: str) -> Event | None:
        return next((each for each in self.faults if each.what == what), None)

    def save(self, folder: Path) -> None:
        for part in fields(self):
            entries: list[Any] = list(getattr(self, part.name))
            (folder / f"{part.name}.jsonl").write_text("".join(json.dumps(asdict(entry)) + "\n" for entry in entries))

    @staticmethod
    def load(folder: Path) -> "Record":
        def read(name: str) -> list[dict[str, Any]]:
            return [json.loads(line) for line in (folder / f"{name}.jsonl").read_text().splitlines()]

        return Record([Answer(Order(**each.pop("order")), **each) for each in read("answers")],
                      [Handed(**each) for each in read("handed")], [Verdict(**each) for each in read("verdicts")],
                      [Recall(**each) for each in read("recalls")], [Row(**each) for each in read("rows")],
                      [Row(**each) for each in read("unpaid")],
                      [Event(**each) for each in read("faults")], [Event(**each) for each in read("leftovers")])
