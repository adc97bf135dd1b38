"""Draws every fault and its time from the seed. Which node holds a drawn seat is decided when the fault comes."""
import random
from collections.abc import Iterator
from dataclasses import dataclass, field

ROUND_S = 600
WARM_UP_S = 30
SEATS = HOSTS = 7
SITES = 4
VERY_SLOW_MIB_PER_S = 18


@dataclass
class Fault:
    """`targets` are seats, hosts or sites, according to the kind. Seat 0 is the leader's."""

    kind: str
    seconds: float
    targets: list[int] = field(default_factory=list)
    amounts: list[float] = field(default_factory=list)
    at_s: float = 0

    def __str__(self) -> str:
        return f"{self.at_s:6.0f} s  {self.kind} {self.targets or ''} {self.amounts or ''} for {self.seconds:.0f} s"


def rest_s(fault: Fault) -> float:
    """The least time from an outage's end to the next one."""
    return 22 if fault.kind in ("total_power_loss", "wipe_member", "roll_back_member") else 13


def outages(seed: int, seconds: float) -> list[Fault]:
    """They come one after another, in rounds of ten minutes. A shorter plan is the beginning of a longer one."""
    dice, planned = random.Random(f"outages {seed}"), []
    for number in range(int(seconds // ROUND_S) + 1):
        faults = _round(dice, number)
        spare_s = ROUND_S - WARM_UP_S - sum(_length_s(fault) for fault in faults)
        at_s: float = number * ROUND_S + WARM_UP_S
        for fault in faults:
            fault.at_s = at_s
            at_s += _length_s(fault) + spare_s / len(faults)
        planned += faults
    return [fault for fault in planned if fault.at_s + fault.seconds < seconds]


def conditions(seed: int, seconds: float) -> Iterator[Fault]:
    """They come one after another too, and overlap the outages freely."""
    dice, at_s = random.Random(f"conditions {seed}"), float(WARM_UP_S)
    while True:
        kinds = ["slow_disk"] * 2 + ["lossy_host"] * 2 + ["lossy_site"] + ["wrong_clock"] * 4
        for kind in dice.sample(kinds, len(kinds)):
            amount = {"slow_disk": dice.randint(60, 100),
                      "wrong_clock": dice.choice((-1, 1)) * round(2 * 60 ** dice.random())
                      }.get(kind, round(0.5 * 22 ** dice.random(), 1))
            target = dice.randrange(SITES if kind == "lossy_site" else HOSTS)
            fault = Fault(kind, dice.uniform(30, 60), [target], [amount], at_s + dice.uniform(5, 30))
            at_s = fault.at_s + fault.seconds
            if at_s >= seconds:
                return
            yield fault


def _round(dice: random.Random, number: int) -> list[Fault]:
    def some(count: int, of: int = SEATS) -> list[int]:
        return dice.sample(range(of), count)

    def power_loss() -> Fault:
        return Fault("host_power_loss", dice.uniform(8, 15), some(1))

    def blackout(slow: int, very_slow: int) -> Fault:
        caps: list[float] = [*[VERY_SLOW_MIB_PER_S] * very_slow, *(dice.randint(60, 100) for _ in range(slow))]
        return Fault("total_power_loss", dice.uniform(9, 12), some(len(caps)), caps)

    # Each total power loss follows that of one host, so it finds the seats wherever the swaps have left them.
    groups = [[power_loss(), blackout(0, 0)], [power_loss(), blackout(*((2, 1), (2, 0), (6, 1))[number % 3])]]
    groups += [[fault] for fault in (
        power_loss(),
        Fault(dice.choice(("kill_to_bare_quorum", "pause_to_bare_quorum")) if number else "kill_to_bare_quorum",
              dice.uniform(8, 12), some(dice.randint(4, SEATS))),
        Fault("four_gateways", dice.uniform(4, 8), some(4, 30)),
        Fault("wipe_member", dice.uniform(2, 5), some(1)),
        Fault("roll_back_member", dice.uniform(2, 5), some(1)),
        Fault("lose_site", dice.uniform(12, 20), some(1, SITES)),
        Fault("split_sites", dice.uniform(8, 15), some(2, SITES)),
        Fault("mute_site", dice.uniform(8, 15), some(1, SITES)),
        Fault("deafen_site", dice.uniform(8, 15), some(1, SITES)),
        Fault("kill_members", dice.uniform(3, 12), [0]),
        Fault("pause_members", dice.uniform(3, 12), [0]),
        Fault(dice.choice(("kill_members", "pause_members")), dice.uniform(3, 12), some(2)),
        Fault("watcher_power_loss", dice.uniform(5, 10)))]
    dice.shuffle(groups)
    return [fault for group in groups for fault in group]


def _length_s(fault: Fault) -> float:
    further_s = {"four_gateways": 25, "roll_back_member": 8, "kill_to_bare_quorum": 15, "pause_to_bare_quorum": 15}
    return fault.seconds + further_s.get(fault.kind, 2) + rest_s(fault)
