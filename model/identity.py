#!/usr/bin/env python3
"""Random histories against the identity of a pacs.008 transaction, as docs/resends.md states it.

It models the rules, not the code. On an upgraded ledger, release 3.0.0 and the present one take turns at each bank
until the cut-over, and a gateway may learn of that late. Exits with 0 if the rules hold, and each weakening
breaks them. It covers ids, banks and the cut-over. The names in a seal, which find a copy that has lost an identifier,
are left to CopiesTest.

Usage: identity.py [HISTORIES]
"""
import random
import sys
from typing import NamedTuple

DAY = 8  # ticks
EAST, WEST, GRACE = 4, 4, 1  # the widest offsets from UTC, and how long a message may be under way
EVER = -10**6
LOOK_BACK = 2  # days before a flagged duplicate's date
BANKS = (0, 1, 2)
FOUNDER = "founder"  # always bank 0
NAMES = ("head", "branch", "member")

Agent = tuple[str, ...]
Id = tuple[object, ...]
Content = tuple[object, ...]
AGENTS: list[Agent] = [(FOUNDER,), ("head",), ("branch",), ("member",), ("head", "member"), ("branch", "member")]

WEAKENINGS = {
    "horizon": "a gateway settles beyond the day after its copy of the register",
    "notice": "a move takes effect tomorrow",
    "branch": "a branch's first entry is backdated beside its head office",
    "agree": "bank:NAME overrides the other identifiers",
    "fallback": "an InstgAgt that names no bank is passed over",
    "undated": "a UETR with no settlement date goes by CreDtTm",
    "message": "MsgId is part of a TxId's id",
    "flag": "a flagged duplicate with neither UETR nor TxId is paid",
    "tidy": "the id keeps surplus spaces",
    "fewer": "the ids of an agent's other identifiers are not looked up",
    "midnight": "an undated TxId is not looked up under the day before",
    "west": "an undated TxId is not looked up under the day after",
    "redated": "a flagged TxId is not looked up under earlier dates",
    "gained": "a UETR's TxId is not looked up",
    "race": "the writer does not look again for the other ids when it signs",
    "former": "former ids are not looked up",
    "ahead": "before the cut-over a gateway pays what is stamped after the ledger time that it has proven",
    "named": "before the cut-over a UETR need not wait if any one identifier fixes its bank",
    "behind": "before the cut-over a gateway does not look the new id up",
    "standing": "before the cut-over a bank pays for an agent that it has not won",
    "stamp": "the cut-over ignores CreDtTm",
    "east": "a CreDtTm with no offset is read as UTC for another bank's agent",
    "date": "the cut-over ignores the date",
    "own-old": "the cut-over holds no UETR of an agent that the bank had won",
    "no-uetr": "the cut-over is as lenient with no UETR",
    "under-way": "the cut-over holds such a UETR only if it is surely older",
    "weekend": "the cut-over holds a flagged duplicate only up to the next day",
    "start": "before the cut-over a bank pays what 1.0.0 or 2.0.0 may have paid",
    "own-flag": "the cut-over ignores the duplicate flag",
    "pause": "the cut-over treats a bank's own agents as it does others",
    "own-word": "a bank that only looks reports any cancel",
}


class Tx(NamedTuple):
    key: int
    kind: str  # "uetr", "txid" or "neither"
    message: int
    spacing: int
    place: int  # 0 unless it has twins
    settles: int | None
    stamp: int  # CreDtTm as written
    has_offset: bool
    flagged: bool
    debtor: Agent
    instructing: Agent
    gained: bool = False  # It has a TxId, and was given a UETR on its way.

    def without_uetr(self) -> "Tx":
        return self._replace(kind="txid", gained=False) if self.gained else self

    def date(self) -> int:
        if self.settles is not None:
            return self.settles
        return EVER if self.kind == "uetr" else self.stamp // DAY

    def agent(self) -> Agent:
        return self.instructing or self.debtor

    def terms(self) -> Content:
        return self.key, self.kind, self.date(), self.debtor, self.instructing

    def former_content(self) -> Content:
        return *self.terms(), self.place, self.kind != "uetr" and self.message

    def content(self) -> Content:
        return *self.terms(), 0, self.kind == "neither" and self.message

    def former_id(self) -> Id:
        return (self.key,) if self.kind == "uetr" else (self.key, self.message, self.spacing, max(1, self.place))

    def tidy_id(self) -> Id:
        return self._replace(spacing=0, place=0).former_id()

    def stamps(self) -> tuple[int, int]:
        """The earliest and the latest time that CreDtTm can mean."""
        return (self.stamp, self.stamp) if self.has_offset else (self.stamp - EAST, self.stamp + WEST)


class Stored(NamedTuple):
    kind: str  # "paid", "rejected", "cancel" or "pointer"
    holds: tuple[object, ...]
    is_old: bool


class Paid(NamedTuple):
    tx: Tx
    bank: int
    by_old_rules: bool
    listed: frozenset[str] = frozenset()
    before_claims: bool = False
    is_of_old_build: bool = False


class World:
    def __init__(self, dice: random.Random, without: str):
        self.dice, self.without = dice, without
        self.now = 3 * DAY
        self.is_upgraded = dice.random() < 0.7
        self.cut: int | None = None
        self.started: int | None = None  # when this release began on a ledger of 1.0.0 or 2.0.0
        self.entries: list[tuple[str, int, int]] = []  # identifier, first day, bank
        # What a bank's gateway has proven: how many entries, when, and whether the rules had switched.
        self.copies = {bank: (0, self.now, not self.is_upgraded) for bank in BANKS}
        self.spares = dict(self.copies)  # the same of its other gateway
        self.won: dict[Agent, int] = {}  # the claims of 3.0.0
        self.ids: dict[int, dict[Id, Stored]] = {bank: {} for bank in BANKS}
        self.paid: list[Paid] = []
        self.rejected: set[tuple[int, Content]] = set()

    # The ledger

    def enact(self) -> None:
        name = self.dice.choice(NAMES)
        covering = {name, "head"} if name == "branch" and self.without != "branch" else {name}
        is_move = any(entry[0] in covering for entry in self.entries)
        notice = 1 if self.without == "notice" else 2
        first = self.now // DAY + notice + self.dice.randrange(2) if is_move else EVER
        self.entries.append((name, first, self.dice.choice(BANKS)))

    def store(self, bank: int, id_: Id, kind: str, holds: tuple[object, ...] = ()) -> None:
        self.ids[bank].setdefault(id_, Stored(kind, holds, self.is_upgraded and self.cut is None))

    def bank_of(self, name: str, day: int, count: int) -> int | None:
        if name == FOUNDER:
            return 0
        if name.startswith("bank:"):
            return int(name[5:])
        known = self.entries[:count]
        found = [(first, at, bank) for at, (n, first, bank) in enumerate(known) if n == name and first <= day]
        if found:
            return max(found)[2]
        return self.bank_of("head", day, count) if name == "branch" else None

    # The earlier releases

    def pay_before_claims(self, tx: Tx) -> None:
        """1.0.0 and 2.0.0 paid at any bank that a directory gave, but for a founder's agent."""
        bank = 0 if FOUNDER in tx.debtor else self.dice.choice(BANKS)
        if tx.date() <= self.now // DAY + 1:
            self.store(bank, tx.former_id(), "paid", tx.former_content())
            self.paid.append(Paid(tx, bank, by_old_rules=True, before_claims=True))

    def fixed_payer(self, agent: Agent) -> int | None:
        named = [int(name[5:]) for name in agent if name.startswith("bank:")]
        return named[0] if named else 0 if FOUNDER in agent else None

    def former_payer(self, agent: Agent) -> int | None:
        fixed = self.fixed_payer(agent)
        return self.won.get(agent) if fixed is None else fixed

    def send_to_old(self, bank: int, tx: Tx) -> str:
        """Its directory may say anything, so any bank may claim an agent."""
        ids = self.ids[bank]
        if self.former_payer(tx.debtor) is None:
            self.won[tx.debtor] = bank
        if self.former_payer(tx.debtor) != bank or tx.date() > self.now // DAY + 1:
            return "PDNG"
        if tx.former_id() in ids:
            return self.judge(tx, ids[tx.former_id()], True)
        first = tx._replace(place=min(tx.place, 1))
        if tx.spacing:
            self.store(bank, tx.tidy_id(), "pointer", first.former_id())
            if ids[tx.tidy_id()].holds != first.former_id():
                return "PDNG"
        if tx != first and ids.get(first.former_id(), Stored("", (), True)).holds != first.former_content():
            return "PDNG"
        if any(each.before_claims and each.tx.key == tx.key for each in self.paid):
            return "PDNG"  # Its known issues are not under test.
        return self.settle(bank, tx, tx.former_id(), by_old_rules=True, is_of_old_build=True)

    # The rules

    def new_ids(self, tx: Tx) -> list[Id]:
        """Its own first, and then those of a copy with no UETR, fewer identifiers of its agent, or another date."""
        if tx.gained and self.without != "gained":
            return [tx.tidy_id(), *self.new_ids(tx.without_uetr()), tx.without_uetr().tidy_id()]
        if tx.kind != "txid":
            return [tx.former_id() if self.without == "tidy" else tx.tidy_id()]
        message = tx.message if self.without == "message" else 0
        names = tx.debtor[:1] if self.without == "fewer" else tx.debtor
        shifts = [0]
        if tx.settles is None:
            shifts += [shift for shift, name in ((-1, "midnight"), (1, "west")) if self.without != name]
        if tx.flagged and self.without != "redated":
            shifts += range(-LOOK_BACK, 0)
        return [("txid", tx.key, name, tx.date() + shift, message) for shift in shifts for name in names]

    def is_payer(self, bank: int, tx: Tx) -> bool:
        count, _, is_switched = self.copies[bank]
        if not is_switched:
            return self.former_payer(tx.debtor) == bank or self.without == "standing"
        day = tx.stamp // DAY if self.without == "undated" and tx.date() == EVER else tx.date()
        if self.without == "agree" and tx.agent()[-1].startswith("bank:"):
            return bank == int(tx.agent()[-1][5:])
        banks = {self.bank_of(name, day, count) for name in tx.agent()} - {None}
        if not banks and self.without == "fallback":
            banks = {self.bank_of(name, day, count) for name in tx.debtor} - {None}
        return banks == {bank}

    def is_due(self, bank: int, tx: Tx) -> bool:
        """Whether every gateway that knows more leaves it to this one, or holds it."""
        _, as_of, is_switched = self.copies[bank]
        if is_switched:
            return tx.date() <= as_of // DAY + 1 or self.without == "horizon"
        fixed = [self.fixed_payer((name,)) == bank for name in tx.debtor]
        is_fixed = tx.kind == "uetr" and tx.agent() == tx.debtor and (any if self.without == "named" else all)(fixed)
        return tx.date() <= as_of // DAY + 1 and (is_fixed or tx.stamps()[0] <= as_of or self.without == "ahead")

    def is_surely_older(self, tx: Tx, time: int) -> bool:
        return (self.is_flagged_by(tx, time) or tx.stamps()[1] < time - GRACE
                or EVER < tx.date() < (time - WEST) // DAY)

    def is_flagged_by(self, tx: Tx, time: int) -> bool:
        days = 1 if self.without == "weekend" else 1 + LOOK_BACK
        return tx.flagged and tx.date() <= time // DAY + days and self.without != "own-flag"

    def is_held(self, bank: int, tx: Tx) -> bool:
        is_founders = FOUNDER in tx.debtor and self.former_payer(tx.debtor) == 0 and tx.kind == "uetr"
        if not self.copies[bank][2]:
            return (self.started is not None and not is_founders and self.without != "start"
                    and self.is_surely_older(tx, self.started))
        if self.cut is None:
            return False
        was_own = self.former_payer(tx.debtor) == bank and self.without != "pause"
        if was_own and (tx.kind == "uetr" or self.without == "no-uetr"):
            may_be_older = tx.stamps()[0] <= self.cut and self.without != "under-way"
            return not is_founders and self.without != "own-old" and (may_be_older or self.is_surely_older(tx, self.cut))
        stamp = tx.stamp if self.without == "east" else tx.stamps()[0]
        return (self.is_flagged_by(tx, self.cut) or (stamp <= self.cut and self.without != "stamp")
                or (tx.date() < self.cut // DAY and self.without != "date"))

    def judge(self, tx: Tx, stored: Stored, has_word: bool) -> str:
        if stored.holds in (tx.content(), tx.former_content()):
            return "ACSC" if stored.kind == "paid" else "RJCT"
        if stored.kind == "pointer" or not (has_word or self.without == "own-word"):
            return "PDNG"
        return "RJCT" if stored.kind == "cancel" else "AM05"

    def send(self, bank: int, tx: Tx, racing: Tx | None = None) -> str:
        """The racing copy is settled after this one has looked, and before it reaches the writer."""
        ids, is_switched = self.ids[bank], self.copies[bank][2]
        is_payer = self.is_payer(bank, tx) and self.is_due(bank, tx)
        is_own = is_payer and not self.is_held(bank, tx)
        own, *others = self.new_ids(tx)
        if not is_switched and not tx.gained:
            own, others = tx.tidy_id(), [] if self.without == "behind" else [own]
        if self.is_upgraded and self.without != "former":
            others = [tx.former_id(), tx.tidy_id(), *others]
        found: list[tuple[Id, Stored]] = []
        for candidate in (own, *others):
            while candidate in ids and ids[candidate].kind == "pointer":
                candidate = ids[candidate].holds
            is_kindred = (tx.gained or candidate[0] == "txid") and candidate != own  # It may be another transaction's.
            if candidate in ids and (ids[candidate].kind == "paid" or not is_kindred):
                found.append((candidate, ids[candidate]))
        for _, stored in sorted(found, key=lambda each: each[1].kind != "paid"):
            if stored.holds in (tx.content(), tx.former_content()):
                return self.judge(tx, stored, True)
        if found:
            at, stored = found[0]
            if (tx.gained or (tx.flagged and at[0] == "txid")) and at != own:
                return "PDNG"  # Another stamp or header would not find it, so its own id may yet pay.
            was_alone = self.former_payer(tx.debtor) == bank and (self.started is None or FOUNDER in tx.debtor)
            is_old_word = stored.is_old and at == tx.former_id() and was_alone
            is_binding = not tx.place and at[0] != "txid"  # on a gateway of 3.0.0
            return self.judge(tx, stored, (is_payer and is_old_word) or (is_own and (is_switched or is_binding)))
        if not is_own or (tx.place and not is_switched):
            return "PDNG"
        if tx.flagged and tx.kind == "neither" and self.without != "flag":
            return "PDNG"
        # Release 3.0.0 pays a copy that has gained or lost its UETR, even with no race.
        if racing is not None and (is_switched or (self.cut is None and racing.gained == tx.gained)):
            used = set(ids)
            if is_switched or self.dice.random() < 0.5:
                self.send(bank, racing)
            else:
                self.send_to_old(bank, racing)
            rivals = {own} if self.without == "race" or not is_switched else {own, *others}
            rivals |= {ids[each].holds for each in rivals & used if ids[each].kind == "pointer"}
            if (set(ids) - used) & rivals:
                return self.send(bank, tx)
        while own in ids:
            own = ids[own].holds
        return self.settle(bank, tx, own, by_old_rules=not is_switched, is_flawed=tx.place > 0)

    def settle(self, bank: int, tx: Tx, id_: Id, by_old_rules: bool, is_flawed: bool = False,
               is_of_old_build: bool = False) -> str:
        content = tx.former_content() if by_old_rules else tx.content()
        if is_flawed or self.dice.random() < 0.15:
            self.store(bank, id_, "rejected", content)
            return "RJCT"
        self.store(bank, id_, "paid", content)
        count = self.copies[bank][0]
        listed = frozenset(name for name in tx.agent() if self.bank_of(name, tx.date(), count) is not None)
        payment = Paid(tx, bank, by_old_rules, listed, is_of_old_build=is_of_old_build)
        assert not any(self.repeats(payment, earlier) for earlier in self.paid), "paid twice"
        assert (bank, (*tx.former_content(), tx.spacing)) not in self.rejected, "paid after its rejection"
        self.paid.append(payment)
        return "ACSC"

    # The promises

    def repeats(self, later: Paid, earlier: Paid) -> bool:
        """What is never paid. The rest are the limits that docs/resends.md lists."""
        tx, first = later.tx, earlier.tx
        if tx.key != first.key:
            return False
        if tx.gained != first.gained:
            bare = tx.without_uetr()
            if first.gained or later.bank != earlier.bank or later.is_of_old_build:
                return False
            return first.former_id() == bare.tidy_id() if earlier.by_old_rules else self.finds(bare, first)
        if earlier.before_claims:
            is_same = (later.bank, tx.former_id()) == (earlier.bank, first.former_id())
            return is_same or (tx.date() == first.date() and self.shows_its_age(later))
        if tx == first:
            return True
        is_same_bank = later.bank == earlier.bank
        if is_same_bank and tx.kind != "txid" and tx.tidy_id() == first.tidy_id():
            return not (later.by_old_rules and tx.place and first.place != tx.place)
        if is_same_bank and tx.kind == "txid":
            if earlier.by_old_rules and tx.tidy_id() == first.tidy_id():
                return not (later.by_old_rules and tx.place and first.place != tx.place)
            if not earlier.by_old_rules and later.by_old_rules:
                return (tx.debtor, tx.date()) == (first.debtor, first.date())
            if not earlier.by_old_rules:
                return self.finds(tx, first)
        if tx.date() != first.date():
            is_across = earlier.by_old_rules and not later.by_old_rules
            return is_across and tx.flagged and 0 < tx.date() - first.date() <= LOOK_BACK and self.shows_its_age(later)
        for unaware, other in ((earlier, later), (later, earlier)):
            is_late = self.cut is not None and unaware.tx.stamps()[0] > self.cut
            is_unaware = is_late and unaware.by_old_rules and not unaware.is_of_old_build
            if is_unaware and tx.kind == "uetr" and not other.by_old_rules and other.listed & set(unaware.tx.agent()):
                return True
        if later.by_old_rules:
            return earlier.by_old_rules and tx.debtor == first.debtor and tx.former_id() == first.former_id()
        if tx.kind == "neither" and tx.flagged:
            return True
        if earlier.by_old_rules:
            return self.shows_its_age(later)
        if tx.kind == "neither" and tx.message != first.message:
            return False
        return (tx.debtor, tx.instructing) == (first.debtor, first.instructing) or bool(later.listed & earlier.listed)

    def finds(self, copy: Tx, first: Tx) -> bool:
        days = copy.date() - first.date()
        is_near = days == 0 or (copy.settles is None and abs(days) == 1) or (copy.flagged and 0 < days <= LOOK_BACK)
        return first.debtor[0] in copy.debtor and is_near

    def shows_its_age(self, later: Paid) -> bool:
        tx, time = later.tx, self.started if later.by_old_rules else self.cut
        assert time is not None
        was_flagged = tx.flagged and tx.date() <= time // DAY + 1 + LOOK_BACK
        if not later.by_old_rules and (tx.kind != "uetr" or self.former_payer(tx.debtor) != later.bank):
            return was_flagged or tx.stamps()[0] <= time or tx.date() < time // DAY
        if tx.kind == "uetr" and FOUNDER in tx.debtor and later.bank == 0:
            return False  # No copy gains a founder's name in these histories.
        if not later.by_old_rules and tx.stamps()[0] <= time:
            return True
        return was_flagged or tx.stamps()[1] < time - GRACE or EVER < tx.date() < (time - WEST) // DAY

    def check(self, bank: int, tx: Tx, status: str, is_repeated: bool) -> None:
        """A rejection that is only repeated was checked when it was first given."""
        answer = (bank, (*tx.former_content(), tx.spacing))
        for earlier in self.paid:
            if earlier.tx.former_content() != tx.former_content():
                continue
            if earlier.bank == bank and earlier.tx.former_id() == tx.former_id():
                is_known = self.copies[bank][2] or earlier.by_old_rules
                assert status == "ACSC" or not is_known, "a resend lost its status"
            elif status == "RJCT" and not is_repeated and not (earlier.before_claims and FOUNDER in tx.debtor):
                said = Paid(tx, bank, not self.copies[bank][2])
                assert not self.repeats(said, earlier), "rejected though it was paid"
        if status == "RJCT":
            self.rejected.add(answer)

    def check_no_pause(self, key: int) -> None:
        """What 3.0.0 would pay at once is paid, if it is of today and the register agrees."""
        dice = self.dice
        offset = dice.randint(-WEST, EAST)
        made = self.now - dice.randint(0, GRACE)
        has_offset = dice.random() < 0.5
        tx = self.invent(key)._replace(place=0, instructing=(), settles=(made + offset) // DAY, has_offset=has_offset,
                                       stamp=made if has_offset else made + offset)
        bank = self.former_payer(tx.debtor)
        if bank is None or tx.date() < ((self.cut or self.started or 0) - WEST) // DAY:
            return
        if self.cut is not None and tx.kind != "uetr" and tx.date() < self.cut // DAY:
            return
        if self.cut is not None and tx.stamps()[0] <= self.cut and (tx.kind != "uetr" or FOUNDER not in tx.debtor):
            return  # All but a founder's UETR must show that they are newer than the cut-over.
        self.learn(bank)
        if self.is_payer(bank, tx):
            assert self.send(bank, tx) != "PDNG", "a bank had to pause"

    # The histories

    def learn(self, bank: int) -> None:
        self.copies[bank] = (len(self.entries), self.now, not self.is_upgraded or self.cut is not None)

    def invent(self, key: int) -> Tx:
        dice = self.dice
        kind = dice.choice(("uetr", "txid", "neither"))
        has_offset = dice.random() < 0.6
        spacing, place = (0, 0) if kind == "uetr" else (dice.randrange(2), dice.choice((0, 0, 0, 1)))
        return Tx(key, kind, 0, spacing, place,
                  dice.choice((None, self.now // DAY, self.now // DAY + dice.randint(-1, 3))),
                  self.now - dice.randrange(3) + (0 if has_offset else dice.randint(-WEST, EAST)), has_offset, False,
                  dice.choice(AGENTS), dice.choice(AGENTS) if dice.random() < 0.2 else ())

    def alter(self, tx: Tx) -> Tx:
        dice = self.dice
        if dice.random() < 0.3:
            tx = tx._replace(stamp=self.now)
        if dice.random() < 0.2:
            tx = tx._replace(message=dice.randrange(2))
        if dice.random() < 0.15:
            tx = tx._replace(flagged=True)
        if tx.kind != "uetr" and dice.random() < 0.3:
            tx = tx._replace(spacing=dice.randrange(3))
        if tx.kind != "uetr" and dice.random() < 0.15:
            tx = tx._replace(place=dice.randrange(3))
        if dice.random() < 0.2:
            added = dice.choice(("member", f"bank:{dice.choice(BANKS)}"))
            tx = tx._replace(debtor=(*tx.debtor, added) if dice.random() < 0.7 else ("head", *tx.debtor))
        if dice.random() < 0.1:
            tx = tx._replace(instructing=dice.choice(AGENTS))
        if dice.random() < 0.1:
            tx = tx._replace(settles=self.now // DAY)
        if tx.kind == "txid" and dice.random() < 0.1:
            tx = tx._replace(kind="uetr", gained=True, spacing=0, place=0)
        return tx

    def run(self) -> None:
        dice = self.dice
        sent: list[Tx] = []
        if self.is_upgraded and dice.random() < 0.3:
            for key in range(2):
                sent.append(self.invent(key))
                self.pay_before_claims(sent[-1])
            self.now += GRACE + 1
            self.started = self.now
        for step in range(100):
            choice, bank = dice.random(), dice.choice(BANKS)
            is_before = self.is_upgraded and self.cut is None
            if choice < 0.10:
                self.now += dice.randrange(6)
            elif choice < 0.18:
                if not is_before:
                    self.enact()
                elif dice.random() < 0.4:
                    self.cut = self.now
                    for _ in range(dice.randrange(4)):
                        self.enact()
            elif choice < 0.27:
                self.learn(bank)
                if is_before:
                    self.spares[bank] = self.copies[bank]
            elif choice < 0.33:
                self.copies[bank], self.spares[bank] = self.spares[bank], self.copies[bank]
            elif choice < 0.38 or not sent:
                sent.append(self.invent(len(sent)))
            elif choice < 0.40:
                tx = dice.choice(sent)
                self.store(bank, dice.choice((tx.former_id(), *self.new_ids(tx))), "cancel")
            elif choice < 0.43:
                self.check_no_pause(1000 + step)
            else:
                tx = self.alter(dice.choice(sent))
                if is_before and dice.random() < 0.5:
                    if self.send_to_old(bank, tx) == "RJCT":
                        self.rejected.add((bank, (*tx.former_content(), tx.spacing)))
                else:
                    contents = (tx.content(), tx.former_content())
                    is_repeated = any(each.holds in contents for each in self.ids[bank].values())
                    racing = self.alter(tx) if dice.random() < 0.2 else None
                    self.check(bank, tx, self.send(bank, tx, racing), is_repeated)


def search(without: str, histories: int) -> tuple[bool, str]:
    payments = 0
    for seed in range(histories):
        world = World(random.Random(seed), without)
        try:
            world.run()
        except AssertionError as broken:
            return False, f"seed {seed}: {broken}"
        payments += len(world.paid)
    return True, f"holds in {histories} histories with {payments} payments"


def main(histories: int) -> int:
    is_sound, said = search("", histories)
    print("identity:", said, flush=True)
    for name, meaning in WEAKENINGS.items():
        holds, said = search(name, histories)
        print(f"identity, if {meaning}: {said}", flush=True)
        is_sound &= not holds
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if len(sys.argv) > 1 else 10_000))
