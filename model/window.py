#!/usr/bin/env python3
"""Every run of the ledger's window of recent credits, for one id at one payee. journal/window.md has the rule.

Banks A and B offer a payment under that id, and any bank may pay unasked. The payee has any number of gateways, which
keep nothing but what the ledger gives them, so each verdict may rest on any earlier height. That covers lag, takeovers
and restores. A verdict may arrive at any later time, and a signed transfer may be ordered at any later time or never.
A payer that is cut off is one that has signed earlier. A block is one tick of the window's clock. A restart ceremony
keeps any prefix of the blocks, may void the switch to version 5, and uses the voided heights again. A transfer from
before it can be ordered again, unless a block that is kept has closed its bank's chain.

Exits with 0 if the rules hold, and each weakening breaks them.
"""
import sys
from collections.abc import Iterator
from typing import NamedTuple

from search import Broken, Finding, Sight, Weakening, check, explore, put

A, B, C, D = 0, 1, 2, 3
FRESH = 1  # A payer signs no verdict whose feed was more ticks behind.
PROMPT = 1  # A transfer that is ordered within so many ticks must not be declined for its age.
WINDOW = FRESH + PROMPT + 1
QUOTA = 2  # entries of one payer
RESERVED = 2  # the longest life of an acceptance under version 4
OUTAGE = 3
OTHER = 0  # in place of an amount: a transfer under another id
NEVER = 99

TWICE = "the payee is credited twice"
SEALED_MISSED = "a sealed copy that was paid unasked is missed"
PLAIN_MISSED = "a plain copy from before the last moment is missed"
BLOCKED = "what is no copy blocks a payment"
TOO_OLD = "a transfer that was ordered promptly is declined as too old"
NO_ROOM = "an honest payer is declined for its quota"
UNBOUNDED = "the window outgrows its bound"
CLOGGED = "an entry never leaves the window"


class Unasked(NamedTuple):
    payer: int
    amount: int
    is_sealed: bool = True  # A plain transfer, a linked one and a posted hold are not.


class Scene(NamedTuple):
    end: int
    sights: frozenset[str]
    amounts: tuple[int, int] = (10, 6)  # Charges may differ between two routes.
    has_uetr: bool = True  # Otherwise its id comes from a TxId, which two banks' agents may share.
    switch: int = 0  # the last height of version 4, or NEVER while that is still to come
    unasked: tuple[Unasked, ...] = ()
    most_unasked: int = 0
    own_others: int = 0  # sealed transfers that A signs beside its offer
    bad_time: bool = False  # Ledger time may leap after an outage, or stand still because it is ahead.
    ceremonies: int = 0
    has_leases: bool = False  # It switches from version 3, whose reservations are only in a writer's memory.
    is_careless: bool = False  # A payer may skip its duties, which may cost it the payment but nothing else.


RACED, LATE, BOTH_PAID = "a rival is declined", "a late transfer is declined", "both are paid"
GIVEN_UP, WAITED, OLD_PAID = "a plain copy is missed", "a payer waits at its quota", "an old acceptance pays after the switch"
UNEVEN, REPEATED = "an old acceptance pays after a far larger one", "a bank's second use of the id is missed"
VOIDED_TWICE = "under version 4, a voided payment is credited beside its rival"
COPIES = (Unasked(C, 1), Unasked(C, 10), Unasked(C, OTHER))

SCENES = {
    "copies": Scene(6, frozenset({RACED, LATE, REPEATED}), unasked=(*COPIES, Unasked(D, 10)), most_unasked=2),
    "careless": Scene(5, frozenset({RACED, LATE}), own_others=2, is_careless=True),
    "cent": Scene(5, frozenset({RACED, BOTH_PAID}), amounts=(10, 4)),
    "plain": Scene(5, frozenset({GIVEN_UP}), unasked=(Unasked(C, 10, False), Unasked(C, 7, False)), most_unasked=1),
    "txid": Scene(5, frozenset({RACED, LATE}), amounts=(10, 10), has_uetr=False, unasked=COPIES[:2], most_unasked=1),
    "txids": Scene(5, frozenset({BOTH_PAID}), has_uetr=False, unasked=(Unasked(C, 7),), most_unasked=1),
    "time": Scene(6, frozenset({RACED, LATE}), unasked=COPIES[2:], most_unasked=1, bad_time=True),
    "flood": Scene(5, frozenset({RACED, WAITED}), unasked=COPIES[2:], most_unasked=3, own_others=2),
    "ceremony": Scene(5, frozenset({RACED, LATE}), ceremonies=2),
    "switch": Scene(7, frozenset({RACED, OLD_PAID}), switch=NEVER),
    "switch-txid": Scene(6, frozenset({RACED, OLD_PAID}), amounts=(10, 10), has_uetr=False, switch=NEVER),
    "switch-cent": Scene(5, frozenset({RACED, UNEVEN}), amounts=(10, 4), switch=NEVER),
    "switch-leases": Scene(6, frozenset({RACED, OLD_PAID}), amounts=(10, 10), switch=NEVER, has_leases=True),
    "switch-ceremony": Scene(5, frozenset({RACED, OLD_PAID, VOIDED_TWICE}), switch=NEVER, ceremonies=1),
    "switch-ceremonies": Scene(4, frozenset({RACED, OLD_PAID, VOIDED_TWICE}), switch=NEVER, ceremonies=2),
}

WEAKENINGS = {
    # The ledger
    "table": Weakening("cent", "the ledger does not look in the window", TWICE),
    "floor": Weakening("cent", "it takes a verdict from before the window", TWICE),
    "exact": Weakening("cent", "with a UETR only an equal amount counts", TWICE),
    "any": Weakening("cent", "any amount counts", BLOCKED),
    "half": Weakening("txids", "with only a TxId half of the amount counts", BLOCKED),
    "first": Weakening("copies", "the window has one entry for a payee and an id", SEALED_MISSED),
    "asked": Weakening("copies", "it lists only accepted credits", SEALED_MISSED),
    "leap": Weakening("time", "entries age by all of an outage", TOO_OLD),
    "still": Weakening("time", "they do not age while ledger time stands still", CLOGGED),
    "rush": Weakening("time", "a leader may make up for lost ledger time in quick blocks", TOO_OLD),
    "count": Weakening("flood", "the window is the last so many entries", TOO_OLD),
    "quota": Weakening("flood", "banks have no quota", UNBOUNDED),
    "pool": Weakening("flood", "banks share one quota", NO_ROOM),
    "unlisted": Weakening("careless", "an accepted transfer over its quota pays, and is not listed", TWICE),
    "branch": Weakening("ceremony", "a height counts whatever its branch", TWICE),
    "open": Weakening("switch-ceremony", "a ceremony under version 5 closes no chain", TWICE),
    "unclosed": Weakening("switch-ceremony", "the switch closes no chain", TWICE),
    # The payee
    "head": Weakening("cent", "a verdict names the newest height, and not the one that was read", TWICE),
    "gap": Weakening("cent", "a restored gateway reads on from the present", TWICE),
    "rewind": Weakening("ceremony", "a gateway names the new branch with its position on the old one", TWICE),
    "unsealed": Weakening("plain", "a gateway counts only sealed credits", PLAIN_MISSED),
    "reserved": Weakening("switch", "it ignores the reservations of version 4", TWICE),
    "early": Weakening("switch", "it ignores those in the first block of version 5", TWICE),
    "holder": Weakening("switch", "it looks only at the first of them", TWICE),
    "lease": Weakening("switch-leases", "it does not wait for the leases of version 3 to end", TWICE),
    "version": Weakening("switch", "it takes the version from elsewhere than its feed", TWICE),
    # The payer
    "stale": Weakening("time", "a payer signs a verdict of any age", TOO_OLD),
    "foreign": Weakening("ceremony", "it signs a verdict of another branch", TOO_OLD),
    "kept": Weakening("switch-ceremony", "it keeps an acceptance of version 4 over a ceremony", TWICE),
    "resign": Weakening("time", "a new writer signs a lost transfer again, with its old verdict", TOO_OLD),
    "hasty": Weakening("flood", "a payer does not wait at its quota", NO_ROOM),
    "unordered": Weakening("flood", "it counts only what has been ordered", NO_ROOM),
}


class Credit(NamedTuple):
    height: int
    payer: int
    amount: int
    is_sealed: bool
    was_accepted: bool
    is_listed: bool
    must_be_seen: bool  # It is sealed, and its payer had room in the window.
    is_repeat: bool  # Its payer has used the id before, which takes a bank that signs without a gateway.
    was_voided: bool


class Reservation(NamedTuple):
    height: int
    payer: int
    until: int


class Acceptance(NamedTuple):
    """One of version 4 has only a deadline. One of version 5 has `seen` and `branch`, and its deadline is far away."""
    until: int = NEVER
    seen: int = NEVER
    branch: int = 0
    signed: int = NEVER  # the height at which the payer signed its transfer
    signed_on: int = 0  # and the branch
    is_voided: bool = False  # It is of version 4, and its transfer is from before a ceremony.
    closed: int = NEVER  # the height at which the chain of such a transfer was closed


class State(NamedTuple):
    height: int  # of the block that is being filled
    switch: int
    branch: int = 0
    leap: int = NEVER  # the first block after an outage
    still: int = NEVER  # the block from which ledger time stands still
    rush: int = NEVER  # the block after which none takes any real time
    log: tuple[Credit, ...] = ()
    row: tuple[Reservation, ...] = ()
    held: tuple[Acceptance | None, ...] = (None, None)  # An id pays once, so each payer needs only one.
    ahead: int = 0  # A's other transfers that are signed, and will be ordered before its payment


Step = State | Broken | Sight


class Rules(NamedTuple):
    scene: Scene
    weak: str

    def covers(self, other: int, payer: int) -> bool:
        """What the manual calls the same payment, if it is sealed. No weakening changes it."""
        amount = self.scene.amounts[payer]
        return other >= amount - amount // 2 if self.scene.has_uetr else other == amount

    def is_copy(self, credit: Credit, payer: int) -> bool:
        return self.covers(credit.amount, payer) if credit.is_sealed else credit.amount == self.scene.amounts[payer]

    # The ledger

    def window(self, s: State) -> tuple[list[Credit], int]:
        """Its entries, and its floor: the greatest height of which it may lack one."""
        def clock(height: int) -> int:
            if self.weak == "still":
                return min(height, s.still)
            return height + (OUTAGE if self.weak == "leap" and height >= s.leap else 0)

        listed = [each for each in s.log if each.is_listed]
        gone = sum(clock(s.height) - clock(each.height) >= WINDOW for each in listed)
        if self.weak == "count":
            gone = max(gone, len(listed) - QUOTA)
        return listed[gone:], max([s.switch] + [each.height for each in listed[:gone]])

    def has_room(self, s: State, payer: int) -> bool:
        taken = sum(each.payer == payer or self.weak == "pool" for each in self.window(s)[0])
        return taken < QUOTA or self.weak in ("quota", "count")

    def credit(self, s: State, paid: Unasked, was_accepted: bool, was_voided: bool = False) -> State:
        def has_its_key(each: Credit) -> bool:
            return OTHER not in (each.amount, paid.amount) and (each.payer == paid.payer or self.weak == "first")

        fits = paid.is_sealed and s.height > s.switch and self.has_room(s, paid.payer)
        is_listed = fits and (was_accepted or self.weak != "asked") and not any(map(has_its_key, self.window(s)[0]))
        is_repeat = any(has_its_key(each) and each.payer == paid.payer for each in s.log)
        new = Credit(s.height, *paid, was_accepted, is_listed, fits, is_repeat, was_voided)
        # No later step depends on the order within a block.
        return s._replace(log=tuple(sorted((*s.log, new))))

    def matches(self, entry: Credit, payer: int) -> bool:
        amount = self.scene.amounts[payer]
        if self.weak == "any":
            return entry.amount != OTHER
        if (self.scene.has_uetr and self.weak != "exact") or self.weak == "half":
            return entry.amount >= amount - amount // 2
        return entry.amount == amount

    def decline(self, s: State, payer: int, terms: Acceptance) -> str:
        entries, floor = self.window(s)
        if self.weak != "table" and any(self.matches(each, payer) for each in entries):
            return "already_credited"
        if (terms.branch != s.branch and self.weak != "branch") or (terms.seen < floor and self.weak != "floor"):
            return "acceptance_too_old"
        return "" if self.has_room(s, payer) or self.weak == "unlisted" else "quota_exceeded"

    def order(self, s: State, payer: int, terms: Acceptance) -> Iterator[Step]:
        """A decline uses the id up, and then that payer does nothing more. So it needs no state of its own."""
        copies = [each for each in s.log if self.is_copy(each, payer)]
        is_old = terms.seen == NEVER
        if s.height > terms.until or terms.closed != NEVER or (not is_old and s.height <= s.switch):
            return
        why = "" if is_old else self.decline(s, payer, terms)
        is_prompt = terms.signed_on == s.branch and min(s.height, s.rush) - terms.signed <= PROMPT
        if why == "already_credited":
            yield Sight(RACED) if copies else Broken(BLOCKED)
        elif why == "acceptance_too_old":
            yield Broken(TOO_OLD) if is_prompt and not self.scene.is_careless else Sight(LATE)
        elif why == "quota_exceeded":
            if not self.scene.is_careless:
                yield Broken(NO_ROOM)
        else:
            yield from self.judge_payment(s, payer, terms, copies)
            has_long_seal = not (is_old and self.scene.has_leases)
            paid = self.credit(s, Unasked(payer, self.scene.amounts[payer], has_long_seal), True, terms.is_voided)
            yield paid._replace(held=put(s.held, payer, None))

    def judge_payment(self, s: State, payer: int, terms: Acceptance, copies: list[Credit]) -> Iterator[Step]:
        is_old = terms.seen == NEVER
        if any(each.was_accepted for each in s.log):
            yield Sight(BOTH_PAID)
        if is_old and s.height > s.switch:
            yield Sight(OLD_PAID)
        for each in copies:
            if each.was_accepted:
                is_voided = (terms.is_voided and s.height <= s.switch) or (each.was_voided and each.height <= s.switch)
                if is_old and not self.covers(self.scene.amounts[payer], each.payer):
                    yield Sight(UNEVEN)
                else:
                    yield Sight(VOIDED_TWICE) if is_old and is_voided else Broken(TWICE)
            elif each.is_repeat:
                yield Sight(REPEATED)
            elif each.must_be_seen:
                yield Broken(SEALED_MISSED)
            elif not self.scene.is_careless:
                yield Broken(PLAIN_MISSED) if each.height < terms.signed - FRESH else Sight(GIVEN_UP)

    # The payee

    def has_read_a_copy(self, s: State, payer: int, read: int) -> bool:
        known = [each for each in s.log if each.height <= read and (each.is_sealed or self.weak != "unsealed")]
        return any(self.is_copy(each, payer) and not each.is_repeat for each in known) and self.weak != "gap"

    def answer(self, s: State, payer: int, read: int) -> Iterator[Step]:
        """What a gateway may do that has every credit through this height."""
        def accepts(terms: Acceptance) -> State:
            return s._replace(held=put(s.held, payer, terms))

        def have_lapsed(row: tuple[Reservation, ...]) -> bool:
            rivals = [each for each in row if each.payer != payer and self.covers(self.scene.amounts[each.payer], payer)]
            return all(each.until <= read for each in rivals)

        if self.has_read_a_copy(s, payer, read):
            return
        knows_of_switch = s.switch == 0 or read > s.switch
        # An old acceptance needs a feed that has come up to its reservation, so none rests on a later block.
        last = s.switch + (0 if self.weak == "early" else 1)
        if self.scene.has_leases:
            is_free = read >= last + RESERVED or self.weak == "lease"
        else:
            row = tuple(each for each in s.row if each.height <= last)
            is_free = self.weak == "reserved" or have_lapsed(row[:1] if self.weak == "holder" else row)
        if knows_of_switch and is_free:
            yield accepts(Acceptance(seen=s.height - 1 if self.weak == "head" else read, branch=s.branch))
        if knows_of_switch and self.weak != "version":
            return
        for place, own in enumerate(s.row):
            if own.payer == payer and have_lapsed(s.row[:place]) and read >= own.height - 1:
                yield accepts(Acceptance(until=own.until))
        if have_lapsed(s.row) and all(each.payer != payer or each.until < s.height for each in s.row) and len(s.row) < 3:
            yield s._replace(row=(*s.row, Reservation(s.height, payer, s.height + RESERVED)))

    # The payer

    def sign(self, s: State, payer: int, terms: Acceptance) -> Iterator[Step]:
        """What it may not sign counts as silence: it repeats the offer, and the payee signs anew."""
        if terms.seen != NEVER and not self.scene.is_careless:
            if terms.branch != s.branch and self.weak != "foreign":
                return
            if terms.seen < s.height - 1 - FRESH and self.weak != "stale":
                return
            floor = self.window(s)[1]
            own = sum(each.payer == payer and each.height > floor for each in s.log)
            if own + (s.ahead if payer == A and self.weak != "unordered" else 0) >= QUOTA and self.weak != "hasty":
                yield Sight(WAITED)
                return
        yield s._replace(held=put(s.held, payer, terms._replace(signed=s.height, signed_on=s.branch)))

    def pay(self, s: State, payer: int) -> Iterator[Step]:
        terms = s.held[payer]
        if terms is None:
            for read in range(s.height):
                yield from self.answer(s, payer, read)
            return
        # It repeats its offer, or a new writer does, whose opening has made the signed transfer void.
        yield s._replace(held=put(s.held, payer, None))
        if terms.signed == NEVER:
            yield from self.sign(s, payer, terms)
            return
        if self.weak == "resign":
            yield s._replace(held=put(s.held, payer, terms._replace(signed=s.height)))
        if payer != A or s.ahead == 0:
            yield from self.order(s, payer, terms)

    def pay_others(self, s: State) -> Iterator[State]:
        """What A signs after its payment is ordered after it, and so cannot take its room."""
        terms = s.held[A]
        made = s.ahead + sum(each.payer == A and each.amount == OTHER for each in s.log)
        if made < self.scene.own_others and (terms is None or terms.signed == NEVER):
            yield s._replace(ahead=s.ahead + 1)
        if s.ahead:
            yield self.credit(s, Unasked(A, OTHER), False)._replace(ahead=s.ahead - 1)

    # The world

    def next_blocks(self, s: State) -> Iterator[State]:
        after = s._replace(height=s.height + 1)
        yield after
        if self.scene.bad_time and s.leap == s.still == NEVER:
            yield after._replace(leap=after.height)
            yield after._replace(still=s.height)
        if self.weak == "rush" and s.rush == NEVER and s.leap < s.height:
            yield after._replace(rush=s.height)
        if s.switch == NEVER:
            yield self.close_chains(after._replace(switch=s.height), s.height, "unclosed")

    def close_chains(self, s: State, height: int, unless: str) -> State:
        """A payer that runs signs its transfer again on a new chain, so only a voided one is gone."""
        def close(terms: Acceptance | None) -> Acceptance | None:
            return terms._replace(closed=min(terms.closed, height)) if terms and terms.is_voided else terms

        return s if self.weak == unless else s._replace(held=tuple(map(close, s.held)))

    def restart(self, s: State, kept: int) -> State:
        def survives(terms: Acceptance | None) -> Acceptance | None:
            if terms is None:
                return None
            if terms.seen == NEVER and terms.signed == NEVER:
                return terms if self.weak == "kept" else None
            if terms.seen == NEVER:
                return terms._replace(is_voided=True, closed=terms.closed if terms.closed <= kept else NEVER)
            is_relabelled = self.weak == "rewind" and terms.signed == NEVER
            return terms._replace(branch=s.branch + 1) if is_relabelled else terms

        after = s._replace(
            height=kept + 1, branch=s.branch + 1, switch=s.switch if s.switch <= kept else NEVER,
            log=tuple(each for each in s.log if each.height <= kept),
            row=tuple(each for each in s.row if each.height <= kept), held=tuple(map(survives, s.held)))
        return after if after.switch == NEVER else self.close_chains(after, after.height, "open")

    def steps(self, s: State) -> Iterator[Step]:
        entries = self.window(s)[0]
        if any(sum(each.payer == bank for each in entries) > QUOTA for bank in (A, B, C)):
            yield Broken(UNBOUNDED)
        if any(s.height - each.height >= WINDOW for each in entries):
            yield Broken(CLOGGED)
        if s.height < self.scene.end:
            yield from self.next_blocks(s)
        if s.branch < self.scene.ceremonies:
            yield from (self.restart(s, kept) for kept in range(s.height))
        if sum(each.payer in (C, D) for each in s.log) < self.scene.most_unasked:
            yield from (self.credit(s, paid, False) for paid in self.scene.unasked)
        yield from self.pay_others(s)
        for payer in (A, B):
            if not any(each.payer == payer and each.was_accepted for each in s.log):
                yield from self.pay(s, payer)


def search(scene: str, weak: str) -> Finding:
    return explore(State(1, SCENES[scene].switch), Rules(SCENES[scene], weak).steps)


if __name__ == "__main__":
    sys.exit(check("window", search, {name: scene.sights for name, scene in SCENES.items()}, WEAKENINGS))
