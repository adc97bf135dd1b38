"""Deals faults to the gateways, the nodes and the payees' systems. Each of the three has one at a time."""
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from releases import Build

from .fleet import Fleet
from .payees import PayeeSystem
from .record import Event, Record

T = TypeVar("T")
# Some end before a takeover or a change of view, and some after an offer's deadline.
LENGTHS_S = (0.2, 1, 3, 9)
# It outlasts the ledger's window of credits.
LONG_S = 12


class Faults:
    def __init__(self, fleet: Fleet, systems: Sequence[PayeeSystem], builds: Sequence[Build], record: Record, seed: int) -> None:
        self.fleet, self.systems, self.builds, self.record, self.seed = fleet, systems, builds, record, seed
        self.dealers = [self.at_gateways(), self.at_nodes(), self.at_payees()]

    def until(self, end: float) -> list[Callable[[], None]]:
        """Each goes on where it had stopped."""
        def deal(dealer: Iterator[None]) -> None:
            while time.monotonic() < end:
                next(dealer)

        return [partial(deal, dealer) for dealer in self.dealers]

    def in_turn(self, kinds: Sequence[T], dice: random.Random) -> Iterator[T]:
        """Each comes once before any comes again."""
        while True:
            for kind in dice.sample(kinds, len(kinds)):
                time.sleep(dice.uniform(2, 6))
                yield kind

    def at_gateways(self) -> Iterator[None]:
        dice = random.Random(f"gateways {self.seed}")
        kinds = [(how, whom) for how in ("kill", "pause") for whom in ("writer", "spare", "both")] + [("stop", "writer")]
        kinds += [("long pause", "writer"), ("long pause", "both"), ("wipe", "writer"), ("wipe", "spare")]
        kinds += [("switch", "writer"), ("switch", "spare")] * 2 * (len(self.builds) > 1)
        for how, whom in self.in_turn(kinds, dice):
            twins = self.fleet.writer_and_spare(dice.choice(list(self.fleet.addresses)))
            if how != "switch" or len(self.builds) > 1:
                self.upset(how, whom, {"writer": twins[:1], "spare": twins[1:], "both": twins}[whom], dice.choice(LENGTHS_S))
            yield

    def at_nodes(self) -> Iterator[None]:
        dice = random.Random(f"nodes {self.seed}")
        for how, whom in self.in_turn([(how, whom) for how in ("kill", "pause") for whom in ("leader", "relay", "relays", "quorum")], dice):
            relays = self.fleet.with_role("standby")
            members = [name for name in self.fleet.nodes if name not in relays]
            names = {"leader": [self.fleet.leader()], "relay": dice.sample(relays, min(1, len(relays))), "relays": relays,
                     "quorum": dice.sample(members, len(members) // 2)}[whom]
            # The former standbys may both have seats by now.
            if names:
                self.upset(how, whom, names, LONG_S if whom == "quorum" else dice.choice(LENGTHS_S))
            yield

    def at_payees(self) -> Iterator[None]:
        dice = random.Random(f"payees {self.seed}")
        for system in self.in_turn(self.systems, dice):
            self.record.faults.append(Event(time.monotonic(), "take down a payee's system", system.bank))
            system.is_up.clear()
            time.sleep(dice.choice(LENGTHS_S))
            system.is_up.set()
            yield

    def upset(self, how: str, whom: str, names: Sequence[str], seconds: float) -> None:
        fleet = self.fleet
        self.record.faults.append(Event(time.monotonic(), f"{how} {whom}", " ".join(f"{name} ({fleet.builds[name].name})" for name in names)))
        for name in names:
            if how.endswith("pause"):
                fleet.signal(name, signal.SIGSTOP)
            else:
                fleet.stop(name, signal.SIGKILL if how in ("kill", "wipe") else signal.SIGTERM)
            if how == "wipe":
                fleet.wipe(name)
        time.sleep({"switch": 0, "long pause": LONG_S}.get(how, seconds))
        for name in names:
            if how.endswith("pause"):
                fleet.signal(name, signal.SIGCONT)
            elif how == "switch":
                fleet.start(name, next(each for each in self.builds if each is not fleet.builds[name]))
            else:
                fleet.start(name, fleet.builds[name])
