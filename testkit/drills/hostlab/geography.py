"""Where each deployment's members are, and how far apart."""
from typing import NamedTuple

SITE_NAMES = "abcde"


class Geography(NamedTuple):
    members: list[int]
    round_trips_ms: list[list[int]]


REFERENCE = Geography([2, 2, 2, 1], [[0, 20, 20, 20],
                                     [20, 0, 20, 20],
                                     [20, 20, 0, 20],
                                     [20, 20, 20, 0]])
NATIONAL = Geography([3, 3, 3, 2, 2], [[0, 12, 25, 55, 65],
                                       [12, 0, 30, 50, 64],
                                       [25, 30, 0, 30, 40],
                                       [55, 50, 30, 0, 25],
                                       [65, 64, 40, 25, 0]])
BY_NAME = {"reference": REFERENCE, "national": NATIONAL}
