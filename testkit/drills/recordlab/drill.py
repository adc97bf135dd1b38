"""Runs the load and the faults, heals everything, and waits for all that is open to end."""
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from loaded_cluster import wait_for
from releases import Build

from .acts import Acts
from .faults import Faults
from .fleet import Fleet
from .payees import PayeeSystem
from .payers import Payers
from .promises import Audit
from .record import CALM, FIFTH, UNASKED, Event, Record

# A pacs.009 or a return may wait 10 s for a second disk, and a lost gateway's claim takes 7 s.
FINAL_WITHIN_S = 60
# A message is repeated after a minute at most, and an inbox hands it out again after 30 s.
DELIVERED_WITHIN_S = 100
TICKETS_ASKED_AGAIN = 50
# The window of credits drains, and with it the participant's quota.
DRAINED_AFTER_S = 11
ALERT_WITHIN_S = 10


def mix(fleet: Fleet, new: Build) -> None:
    """Half of the nodes get the new build, with the writer of some banks and the spare of the others."""
    for name in [*fleet.nodes[::2], fleet.gateways[0], fleet.gateways[-1]]:
        fleet.replace(name, new)


def run_all(tasks: Sequence[Callable[[], object]]) -> None:
    with ThreadPoolExecutor(len(tasks)) as pool:
        for each in [pool.submit(task) for task in tasks]:
            each.result()


class Drill:
    """The last of the builds is this checkout's."""

    def __init__(self, fleet: Fleet, builds: Sequence[Build], record: Record, seed: int, senders: int) -> None:
        self.fleet, self.builds, self.record, self.seed, self.senders = fleet, builds, record, seed, senders
        self.systems = [PayeeSystem(twins, record, seed) for twins in fleet.addresses.values()]
        self.payers = Payers(fleet, record, seed, senders)
        self.acts = Acts(fleet, builds[-1], self.payers, record)

    def play(self, seconds: float, pause_s: float, acts: Sequence[Callable[[], None]]) -> None:
        """The faults are dealt for `seconds` in all: before, between and after the acts. The load never stops for one."""
        def load_and_conclude() -> None:
            try:
                run_all([partial(self.deal_faults, seconds, acts), *[partial(self.payers.tell_stories, pause_s)] * self.senders])
                self.conclude()
            finally:
                for system in self.systems:
                    system.is_over.set()
                    system.is_up.set()

        self.fleet.await_service()
        run_all([load_and_conclude, *(task for system in self.systems for task in system.tasks())])

    def deal_faults(self, seconds: float, acts: Sequence[Callable[[], None]]) -> None:
        faults = Faults(self.fleet, self.systems, self.builds, self.record, self.seed)
        try:
            for act in [*acts, lambda: None]:
                # After the switch no process can go back.
                faults.builds = self.builds[-1:] if self.record.event(FIFTH) else self.builds
                run_all(faults.until(time.monotonic() + seconds / (len(acts) + 1)))
                if not self.fleet.await_service():
                    self.leave("a gateway does not serve")
                act()
        finally:
            self.record.faults.append(Event(time.monotonic(), "heal", ""))
            self.payers.give_up_at = time.monotonic() + FINAL_WITHIN_S
            for system in self.systems:
                system.is_healed.set()

    def conclude(self) -> None:
        for story in self.payers.asides:
            story.result()
        wait_for(lambda: not any(system.open_offers() for system in self.systems), FINAL_WITHIN_S)
        run_all([partial(self.ask_again, system) for system in self.systems])
        time.sleep(DRAINED_AFTER_S)
        self.record.faults.append(Event(time.monotonic(), CALM, "", self.fleet.height()))
        run_all([partial(self.payers.pay_calmly, address, payee) for address in self.fleet.all_addresses() for payee in self.fleet.addresses])
        if self.record.event(FIFTH):
            self.raise_the_alert()
        deadline = time.monotonic() + DELIVERED_WITHIN_S
        while time.monotonic() < deadline:
            time.sleep(5)
            self.record.rows, self.record.unpaid = self.fleet.operations(self.builds[-1])
            if not Audit(self.record).broken:
                break
        for name in self.fleet.found_dead + [name for name in self.fleet.builds if not self.fleet.command_of(name)]:
            self.leave("a process has ended by itself", name)
        self.acts.audit()

    def raise_the_alert(self) -> None:
        """A bank pays unasked what another has paid by acceptance. Both of the payee's gateways must count that, and no false case."""
        first, second, payee = list(self.fleet.addresses)[:3]
        self.record.rows, self.record.unpaid = self.fleet.operations(self.builds[-1])
        earlier, before = Audit(self.record).overtaken(), {each: self.fleet.second_credits(each) for each in self.fleet.all_addresses()}
        self.payers.settle([replace(self.payers.pay_calmly(self.fleet.addresses[first][0], payee), bank=second)], UNASKED)
        wait_for(lambda: all(self.fleet.second_credits(each) > before[each] for each in self.fleet.addresses[payee]), ALERT_WITHIN_S)
        for address, count in before.items():
            if (counted := self.fleet.second_credits(address)) != count + (address.bank == payee) or count > earlier[address.bank]:
                self.leave(f"{address.bank} counts {count} and then {counted} second credits", address.process)

    def ask_again(self, system: PayeeSystem) -> None:
        """Each gateway must know the end of any offer, also of one that it never had."""
        offers = list(system.offers.values())
        asked = [(address, offer) for offer in system.dice.sample(offers, min(len(offers), TICKETS_ASKED_AGAIN)) for address in system.addresses]
        deadline = time.monotonic() + FINAL_WITHIN_S
        while (asked := [each for each in asked if not system.has_outcome(*each)]) and time.monotonic() < deadline:
            time.sleep(1)
        for address, offer in asked:
            self.leave(f"the ticket of {offer.handed} finds no outcome", address.process)

    def leave(self, what: str, process: str = "") -> None:
        self.record.leftovers.append(Event(time.monotonic(), what, process))
