"""A breadth-first search of a model's states, and the check that each rule of the model is needed."""
import sys
from collections import deque
from collections.abc import Callable, Hashable, Iterator, Mapping
from multiprocessing import Pool
from os import cpu_count
from typing import NamedTuple, TypeVar

S = TypeVar("S", bound=Hashable)
T = TypeVar("T")


class Broken(NamedTuple):
    """A step has broken this promise."""
    promise: str


class Sight(NamedTuple):
    """A step has done something that a scene must reach, or it would hold for want of trying."""
    name: str


class Finding(NamedTuple):
    broken: str  # empty if all promises hold
    states: int
    sights: frozenset[str]


def put(values: tuple[T, ...], at: int, value: T) -> tuple[T, ...]:
    return (*values[:at], value, *values[at + 1:])


def explore(start: S, steps: Callable[[S], Iterator[S | Broken | Sight]]) -> Finding:
    """Visits every state, or stops at the first broken promise. With `--trace` it prints the shortest run to that."""
    parents: dict[S, S | None] = {start: None}
    queue = deque([start])
    sights: set[str] = set()
    while queue:
        state = queue.popleft()
        for step in steps(state):
            if isinstance(step, Broken):
                if "--trace" in sys.argv:
                    print_run(parents, state)
                return Finding(step.promise, len(parents), frozenset(sights))
            if isinstance(step, Sight):
                sights.add(step.name)
            elif step not in parents:
                parents[step] = state
                queue.append(step)
    return Finding("", len(parents), frozenset(sights))


def print_run(parents: Mapping[S, S | None], last: S) -> None:
    parent = parents[last]
    if parent is not None:
        print_run(parents, parent)
    print("  ", last)


class Weakening(NamedTuple):
    scene: str
    change: str
    breaks: str


def check(model: str, search: Callable[[str, str], Finding], sights: Mapping[str, frozenset[str]],
          weakenings: Mapping[str, Weakening]) -> int:
    """Each scene must hold and reach its sights, and each weakening must break the promise that it names.

    Words on the command line pick scenes and weakenings. It returns the exit code.
    """
    picked = [word for word in sys.argv[1:] if not word.startswith("-")]
    jobs = [(scene, "") for scene in sights] + [(each.scene, name) for name, each in weakenings.items()]
    jobs = [(scene, weak) for scene, weak in jobs if not picked or (weak or scene) in picked]
    with Pool(min(4, cpu_count() or 1)) as pool:
        findings = pool.starmap(search, jobs, chunksize=1)
    is_sound = bool(jobs)
    for (scene, weak), found in zip(jobs, findings):
        case = f"{model} {scene}" + (f", if {weakenings[weak].change}" if weak else "")
        print(f"{'breaks' if found.broken else 'holds':6} {found.states:>10,} states  {case}"
              + (f": {found.broken}" if found.broken else ""))
        expected = weakenings[weak].breaks if weak else ""
        unseen = frozenset() if weak or found.broken else sights[scene] - found.sights
        if found.broken != expected:
            print(f"{case} should {'break: ' + expected if expected else 'hold'}", file=sys.stderr)
        if unseen:
            print(f"{case} never reaches: {', '.join(sorted(unseen))}", file=sys.stderr)
        is_sound &= found.broken == expected and not unseen
    return 0 if is_sound else 1
