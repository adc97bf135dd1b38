"""Who used a drill's cores, and when, so that a long wait can be told from a lack of CPU."""
import contextlib
import multiprocessing
import os
import threading
import time
from collections import Counter
from pathlib import Path

INTERVAL_S = 0.25
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Columns of /proc/stat.
UNUSED = {"idle": 4, "waiting for a disk": 5, "stolen by the host": 8}


class CpuLog:
    """Samples the processes of a cluster's folder, and the drill's own callers, until the drill ends."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.cores = folder, {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self.callers = [os.getpid(), *(child.pid for child in multiprocessing.active_children())]
        self.samples: list[tuple[float, dict[tuple[str, str], int]]] = []
        threading.Thread(target=self.keep_sampling, daemon=True).start()

    def keep_sampling(self) -> None:
        while True:
            self.samples.append((time.monotonic(), self.ticks()))
            time.sleep(INTERVAL_S)

    def ticks(self) -> dict[tuple[str, str], int]:
        """By name, and by process id or core."""
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        found = {(name, row[0]): int(row[column]) for row in rows if row[0] in self.cores for name, column in UNUSED.items()}
        processes = [("the callers", str(pid)) for pid in self.callers]
        for file in self.folder.glob("*/pid"):
            with contextlib.suppress(OSError, IndexError):
                processes.append((file.parent.name, file.read_text().split()[0]))
        for name, pid in processes:
            with contextlib.suppress(OSError):
                found[name, pid] = sum(map(int, Path("/proc", pid, "stat").read_text().rpartition(") ")[2].split()[11:13]))
        return found

    def between(self, start: float, end: float) -> str:
        within = [sample for sample in self.samples if start - INTERVAL_S <= sample[0] <= end + INTERVAL_S]
        if len(within) < 2:
            return "The cores were not sampled meanwhile."
        first, seconds = within[0][1], within[-1][0] - within[0][0]
        last = {key: ticks for _, sample in within for key, ticks in sample.items()}
        cores = Counter[str]()
        for key, ticks in last.items():
            cores[key[0]] += ticks - first.get(key, 0)
        cores["commands and others"] = max(0, round(seconds * TICKS_PER_S * len(self.cores)) - cores.total())
        return f"Of {len(self.cores)} cores: " + ", ".join(
            f"{name} {ticks / TICKS_PER_S / seconds:.1f}" for name, ticks in cores.most_common())
