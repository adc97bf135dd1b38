"""What a run came to, as text. The most telling lines come last."""
import itertools
import math
import statistics
from dataclasses import dataclass, field
from typing import Any

from .cpu import Sample

LIMP_LIMIT_S = 15
SHOWN_BEFORE_S = 0.75
SHOWN_AFTER_S = 2.5
LEAST_CORES_SHOWN = 0.015
TITLES = {"stages_ms": "stages, ms", "certificates": "certificates", "feeds": "feeds", "generator": "generator",
          "troubles": "left open or timed out"}


@dataclass
class Run:
    """`result` is bench's. The samples are from the start, from before any fault, and from the end."""

    result: dict[str, Any] = field(default_factory=dict)
    samples: list[Sample] = field(default_factory=list)
    events: list[tuple[float, str]] = field(default_factory=list)
    committee: list[str] = field(default_factory=list)
    struck: list[str] = field(default_factory=list)
    standbys: list[str] = field(default_factory=list)
    limping: list[str] = field(default_factory=list)
    left_s: dict[str, float] = field(default_factory=dict)
    seated_in_error: list[str] = field(default_factory=list)
    has_fault: bool = False
    swaps: int = 0
    check_s: float = 0


def lines(run: Run) -> list[str]:
    result = run.result
    return [*_processes(run), *_threads(run),
            *(f"{title}: {_listed(result[field])}" for field, title in TITLES.items() if field in result),
            *_phases(result),
            *_timeline(run),
            f"view changes: {_listed(result.get('view_changes', {})) or 'none'}",
            _summary(run)]


def misses(run: Run, limit_ms: int, plain_limit_ms: int) -> list[str]:
    """The second limit is for plain transfers beside messages. Bench itself fails if a message timed out."""
    result = run.result
    found = [f"bench: {result['error']}"] if result.get("error") else []
    if run.struck and not result.get("view_changes"):
        found.append("no view ended, so the fault missed the leader")
    if run.has_fault:
        found += [f"a payment waited {waits['max_ms']} ms, and the limit is {limit}"
                  for waits, limit in ((result, limit_ms), (result.get("plain"), plain_limit_ms))
                  if waits and waits["max_ms"] > limit]
    return found + _misses_of_seats(run)


def _misses_of_seats(run: Run) -> list[str]:
    """Version 4 of the rules allows one swap for slowness in 30 s, so only the first is timed."""
    found = [f"{name} limps, and was seated while a sound standby waited" for name in run.seated_in_error]
    members = [name for name in run.limping if name not in run.standbys]
    if members and set(run.standbys) - set(run.limping) and not any(run.left_s.get(name, math.inf) <= LIMP_LIMIT_S for name in members):
        found.append(f"no member that limps was replaced within {LIMP_LIMIT_S} s")
    if not members and not run.has_fault:
        found += [f"{name} lost its seat with no fault" for name in run.left_s]
    return found


def _listed(figures: dict[str, Any], form: str = "") -> str:
    return ", ".join(f"{name} {figure:{form}}" for name, figure in figures.items())


def _phases(result: dict[str, Any]) -> list[str]:
    phases = {name: f"{waits['p50_ms']:.0f}/{waits['p99_ms']:.0f}" for name, waits in result.get("phases", {}).items()}
    return [f"phases, p50/p99: {_listed(phases)}"] if phases else []


def _processes(run: Run) -> list[str]:
    """A figure for each process, in the order of their numbers."""
    titles = ["cores"] if len(run.samples) == 2 else ["cores before", "cores after"]
    found = []
    for title, (earlier, later) in zip(titles, itertools.pairwise(run.samples)):
        kinds: dict[str, list[float]] = {}
        for name, cores in later.cores_since(earlier).items():
            kinds.setdefault(name.partition("-")[0], []).append(cores)
        kinds["delay"] = [sum(kinds["delay"])]
        found.append(f"{title}: " + "; ".join(" ".join([kind, *(f"{cores:.2f}" for cores in each)]) for kind, each in kinds.items()))
    return found


def _steady_members(run: Run) -> list[str]:
    return [name for name in run.committee
            if name.startswith("core") and name not in run.struck and name in run.samples[-1].processes]


def _threads(run: Run) -> list[str]:
    first, last = run.samples[0], run.samples[-1]

    def unseated(*kinds: str) -> list[str]:
        return [name for name in last.processes if name.startswith(kinds) and name not in run.committee]

    def row(title: str, names: list[str], is_mean: bool) -> list[str]:
        kinds = {kind: cores / (len(names) if is_mean else 1) for kind, cores in last.threads_since(first, names).items()}
        shown = {kind: cores for kind, cores in kinds.items() if cores >= LEAST_CORES_SHOWN}
        return [f"{title} {sum(kinds.values()):.2f}: {_listed(shown, '.2f')}"] if names else []

    return [*row("a watcher", unseated("watcher"), True), *row("a standby", unseated("standby"), True),
            *row("all gateway processes", unseated("gateway"), False), *row("all of bench", unseated("bench"), False),
            *row("a member", _steady_members(run), True)]


def _timeline(run: Run) -> list[str]:
    """The steps around each event, or around the longest wait if there was none."""
    steps = run.result.get("timeline", [])
    if not steps:
        return []
    events = run.events or [(max(steps, key=lambda step: float(step["max_ms"]))["at_s"], "the longest wait")]
    typical = "/".join(f"{statistics.median(step[name] for step in steps):.0f}" for name in ("p50_ms", "p99_ms", "max_ms"))
    found = [f"quarter seconds, p50/p99/longest: typically {typical}"]
    for is_shown, group in itertools.groupby(
            steps, lambda step: any(-SHOWN_BEFORE_S <= step["at_s"] - at_s < SHOWN_AFTER_S for at_s, _ in events)):
        if is_shown:
            shown = list(group)
            found.append(f"  from {shown[0]['at_s']:.2f} s: "
                         + " ".join(f"{step['p50_ms']:.0f}/{step['p99_ms']:.0f}/{step['max_ms']:.0f}" for step in shown))
    return found + [f"  at {at_s:.2f} s: {event}" for at_s, event in events]


def _of_messages(result: dict[str, Any]) -> dict[str, object]:
    gateways = result.get("gateways", {})
    figures = {"worst": f"{result['worst_bank']}/{result['worst_bank_as']}".replace(" ", "_"), "timed_out": result["timed_out"],
               "though_answered": result["timed_out_though_answered"], "resent": result["retried"],
               "gateway_ms": gateways.get("cpu_ms_per_payment", "unknown"),
               "largest_ms": gateways.get("largest_bank", {}).get("cpu_ms_per_payment", "unknown"),
               "generator_late": result["generator"]["was_late"]}
    if files := result.get("lines"):
        figures |= {"lines_p50": files["p50_ms"], "lines_worst": files["worst_bank_p99_ms"],
                    "lines_rate": round(files["certified_per_second"]), "lines_timed_out": files["timed_out"],
                    "lines_unfinished": files["unfinished"]}
    return figures


def _summary(run: Run) -> str:
    result, first, last = run.result, run.samples[0], run.samples[-1]
    cores = last.cores_since(first)
    figures = {"p50": result["p50_ms"], "worst_p99": result["worst_bank_p99_ms"], "longest": result["max_ms"],
               "rate": round(result["certified_per_second"]), "wrong": result["wrong"] if result["checked"] else "unknown",
               "unfinished": result["unfinished"], "views": sum(result.get("view_changes", {}).values()), "swaps": run.swaps,
               "member_cores": f"{statistics.mean([cores[name] for name in _steady_members(run)] or [0]):.2f}",
               "all_cores": f"{sum(cores.values()):.1f}",
               "stolen": f"{(last.stolen_s - first.stolen_s) / (last.at_s - first.at_s):.1f}", "check_s": round(run.check_s)}
    if run.limping:
        figures["limped_s"] = "/".join(f"{run.left_s[name]:.1f}" if name in run.left_s else "on"
                                       for name in run.limping if name not in run.standbys)
    if "timed_out" in result:
        figures |= _of_messages(result)
    if plain := result.get("plain"):
        figures |= {"plain_p50": plain["p50_ms"], "plain_worst": plain["worst_bank_p99_ms"]}
    return " ".join(f"{name}={figure}" for name, figure in figures.items())
