"""usage: python3 -m early [--trace] FILE...

Each line is a case: never|occurs GOAL [BOUND=N...] [REMOVED_RULE...]
The files together must remove every rule. For a few cases alone, give `-` and type them.
"""

import fileinput
import sys
import time
from functools import cache
from typing import Callable

from . import ceremony, evidence
from .circuit import Bit, Circuit
from .clocks import Clocks
from .committee import Committee
from .key import Key
from .setting import Setting

OF_A_COMMITTEE: dict[str, Callable[[Committee], Bit]] = {
    "fork": Committee.fork,
    "fork_across_views": Committee.fork_across_views,
    "stuck": Committee.stuck,
    "invented": Committee.invented,
    "framed": Committee.framed,
    "rescue": Committee.rescue,
    "hurried": lambda committee: Clocks(committee).hurried(),
    "refused": lambda committee: Clocks(committee).refused(),
    "unpunished": evidence.unpunished,
    "dropped": ceremony.dropped,
}
OF_A_KEY: dict[str, Callable[[Key], Bit]] = {"offence": Key.offence, "flaw": Key.flaw, "unreported": Key.unreported}


@cache
def build(goal: str, setting: Setting) -> tuple[Committee | Key, Bit]:
    if goal in OF_A_KEY:
        key = Key(Circuit(), setting)
        return key, OF_A_KEY[goal](key)
    committee = Committee(Circuit(), setting)
    return committee, OF_A_COMMITTEE[goal](committee)


def main(arguments: list[str]) -> int:
    files = [argument for argument in arguments if argument != "--trace"]
    if not files:
        print(__doc__, file=sys.stderr)
        return 2
    failures = 0
    rules: set[str] = set()
    removed: set[str] = set()
    for line in fileinput.input(files):
        if not line.strip() or line.startswith("#"):
            continue
        expected, goal, *words = line.split()
        bounds = {name: int(value) for name, value in (word.split("=") for word in words if "=" in word)}
        without = [word for word in words if "=" not in word]
        started = time.monotonic()
        model, reached = build(goal, Setting(**bounds))
        run = model.c.solve(reached, without)
        actual = "never" if run is None else "occurs"
        print(f"{actual:6} {time.monotonic() - started:6.1f} s  early {goal} {' '.join(words)}", flush=True)
        if run is not None and (actual != expected or "--trace" in arguments):
            print("".join(f"    {text}\n" for text in model.describe(run)), end="")
        if actual != expected:
            print(f"model/check: this should be: {line.strip()}", file=sys.stderr)
            failures += 1
        rules.update(model.c.rules)
        removed.update(without)
    if "-" not in files and rules - removed:
        print(f"model/check: no case removes {', '.join(sorted(rules - removed))}", file=sys.stderr)
        failures += 1
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
