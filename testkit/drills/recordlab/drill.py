"""Runs the load and the faults, heals everything, and waits for all that is open to end."""
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from loaded_cluster import wait_for
from releases import Build

from .faults import Faults
from .fleet import Fleet
from .payees import PayeeSystem
from .payers import Payers
from .promises import Audit
from .record import Event, Record

# A pacs.009 or a return may wait 10 s for a second disk, and a lost gateway's claim takes 7 s.
FINAL_WITHIN_S = 60
# A message is repeated after a minute at most, and an inbox hands it out again after 30 s.
DELIVERED_WITHIN_S = 100
TICKETS_ASKED_AGAIN = 50


def mix(fleet: Fleet, new: Build) -> None:
    """Half of the nodes get the new build, with the writer of some banks and the spare of the others."""
    for name in [*fleet.nodes[::2], fleet.gateways[0], fleet.gateways[-1]]:
        fleet.stop(name, signal.SIGTERM)
        fleet.start(name, new)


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

    def play(self, seconds: float, pause_s: float) -> None:
        def load_and_conclude() -> None:
            try:
                until = time.monotonic() + seconds
                run_all([partial(self.deal_faults, until), *[partial(self.payers.tell_stories, until, pause_s)] * self.senders])
                self.conclude()
            finally:
                for system in self.systems:
                    system.is_over.set()
                    system.is_up.set()

        self.fleet.await_service()
        run_all([load_and_conclude, *(task for system in self.systems for task in system.tasks())])

    def deal_faults(self, until: float) -> None:
        try:
            run_all(Faults(self.fleet, self.systems, self.builds, self.record, self.seed, until).all())
            if not self.fleet.await_service():
                self.leave("a gateway does not serve")
        finally:
            self.record.faults.append(Event(time.monotonic(), "heal", ""))
            self.payers.give_up_at = time.monotonic() + FINAL_WITHIN_S
            for system in self.systems:
                system.is_healed.set()

    def conclude(self) -> None:
        wait_for(lambda: not any(system.open_offers() for system in self.systems), FINAL_WITHIN_S)
        run_all([partial(self.ask_again, system) for system in self.systems])
        run_all([partial(self.payers.pay_calmly, address, payee) for address in self.fleet.all_addresses() for payee in self.fleet.addresses])
        deadline = time.monotonic() + DELIVERED_WITHIN_S
        while time.monotonic() < deadline:
            time.sleep(5)
            self.record.rows = self.fleet.applied_transfers(self.builds[-1])
            if not Audit(self.record).broken:
                break
        for name in self.fleet.found_dead + [name for name in self.fleet.builds if not self.fleet.command_of(name)]:
            self.leave("a process has ended by itself", name)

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
