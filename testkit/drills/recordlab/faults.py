"""Deals faults to the gateways, the nodes and the payees' systems. Each of the three has one at a time."""
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from releases import Build

from .fleet import Fleet
from .payees import PayeeSystem
from .record import Event, Record

T = TypeVar("T")
# Some end before a takeover or a change of view, and some after an offer's deadline.
LENGTHS_S = (0.2, 1, 3, 9)


class Faults:
    def __init__(self, fleet: Fleet, systems: Sequence[PayeeSystem], builds: Sequence[Build], record: Record, seed: int, until: float) -> None:
        self.fleet, self.systems, self.builds, self.record, self.seed, self.until = fleet, systems, builds, record, seed, until

    def all(self) -> list[Callable[[], None]]:
        return [self.at_gateways, self.at_nodes, self.at_payees]

    def in_turn(self, kinds: Sequence[T], dice: random.Random) -> Iterator[T]:
        """Each comes once before any comes again."""
        while True:
            for kind in dice.sample(kinds, len(kinds)):
                time.sleep(dice.uniform(2, 6))
                if time.monotonic() >= self.until:
                    return
                yield kind

    def at_gateways(self) -> None:
        dice = random.Random(f"gateways {self.seed}")
        kinds = [(how, whom) for how in ("kill", "pause") for whom in ("writer", "spare", "both")] + [("stop", "writer")]
        kinds += [("switch", "writer"), ("switch", "spare")] * 2 * (len(self.builds) > 1)
        for how, whom in self.in_turn(kinds, dice):
            twins = self.fleet.writer_and_spare(dice.choice(list(self.fleet.addresses)))
            self.upset(how, whom, {"writer": twins[:1], "spare": twins[1:], "both": twins}[whom], dice.choice(LENGTHS_S))

    def at_nodes(self) -> None:
        dice = random.Random(f"nodes {self.seed}")
        for how, whom in self.in_turn([(how, whom) for how in ("kill", "pause") for whom in ("leader", "relay", "relays")], dice):
            relays = self.fleet.with_role("standby")
            names = {"leader": [self.fleet.leader()], "relay": dice.sample(relays, min(1, len(relays))), "relays": relays}[whom]
            # The former standbys may both have seats by now.
            if names:
                self.upset(how, whom, names, dice.choice(LENGTHS_S))

    def at_payees(self) -> None:
        dice = random.Random(f"payees {self.seed}")
        for system in self.in_turn(self.systems, dice):
            self.record.faults.append(Event(time.monotonic(), "take down a payee's system", system.bank))
            system.is_up.clear()
            time.sleep(dice.choice(LENGTHS_S))
            system.is_up.set()

    def upset(self, how: str, whom: str, names: Sequence[str], seconds: float) -> None:
        fleet = self.fleet
        self.record.faults.append(Event(time.monotonic(), f"{how} {whom}", " ".join(f"{name} ({fleet.builds[name].name})" for name in names)))
        for name in names:
            if how == "pause":
                fleet.signal(name, signal.SIGSTOP)
            else:
                fleet.stop(name, signal.SIGKILL if how == "kill" else signal.SIGTERM)
        time.sleep(0 if how == "switch" else seconds)
        for name in names:
            if how == "pause":
                fleet.signal(name, signal.SIGCONT)
            else:
                fleet.start(name, next(each for each in self.builds if (each is fleet.builds[name]) != (how == "switch")))
