"""Reads outages and their backlogs from a benchmark's timeline."""
import itertools
import statistics
from typing import Any, NamedTuple

MIN_OUTAGE_S = 2
NORMAL_MS = 250


class Outage(NamedTuple):
    at_s: float
    seconds: float
    until_normal_s: float
    rate_meanwhile: float
    longest_wait_ms: float

    def row(self) -> str:
        return f"{self.seconds:.1f},{self.until_normal_s:.1f},{self.rate_meanwhile:.0f},{self.longest_wait_ms}"


def outages_in(timeline: list[dict[str, Any]]) -> list[Outage]:
    """Each span without a certificate, and the time from the next one until the last slow transfer is done."""
    served = [step["at_s"] for step in timeline if step["certified_per_second"] > 0]
    gaps = [(began, first) for began, first in itertools.pairwise(served) if first - began >= MIN_OUTAGE_S]
    # Transfers that were due just before an outage wait for its end.
    ends = [began - 1 for began, _ in gaps[1:]] + [float("inf")]
    outages = []
    for (began, first), end in zip(gaps, ends):
        steps = [step for step in timeline if began - 1 < step["at_s"] < end]
        # A step holds the transfers that were due in it, and they are done only once the slowest is.
        normal = max([first, *(step["at_s"] + step["max_ms"] / 1000 for step in steps if step["p99_ms"] > NORMAL_MS)])
        rates = [step["certified_per_second"] for step in steps if first <= step["at_s"] <= normal]
        outages.append(Outage(began, first - began, normal - first, statistics.median(rates or [0]),
                              max(step["max_ms"] for step in steps)))
    return outages
