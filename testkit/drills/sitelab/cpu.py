"""Cores in use, by process and by kind of thread."""
import contextlib
import os
import re
import time
from collections import defaultdict
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Sample:
    """The CPU seconds that each process and thread has used by now. A process that has ended is left out."""

    def __init__(self, pids: dict[str, int]) -> None:
        self.at_s = time.monotonic()
        self.stolen_s = int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_S
        self.processes: dict[str, float] = {}
        self.threads: dict[str, dict[tuple[str, str], float]] = defaultdict(dict)
        for name, pid in pids.items():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
                self.processes[name] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    with contextlib.suppress(OSError):
                        kind = re.sub(r"[-#_ ]*B?(?<!C)\d+", "", (thread / "comm").read_text().strip()).strip("-").replace(" ", "_")
                        self.threads[name][thread.name, kind] = int((thread / "schedstat").read_text().split()[0]) / 1e9

    def cores_since(self, earlier: "Sample") -> dict[str, float]:
        return {name: (used - earlier.processes[name]) / (self.at_s - earlier.at_s) for name, used in self.processes.items()}

    def threads_since(self, earlier: "Sample", names: list[str]) -> dict[str, float]:
        """Summed over these processes, the busiest kind first."""
        cores: dict[str, float] = defaultdict(float)
        for name in names:
            for thread, used in self.threads[name].items():
                cores[thread[1]] += (used - earlier.threads[name].get(thread, 0)) / (self.at_s - earlier.at_s)
        return dict(sorted(cores.items(), key=lambda kind: -kind[1]))
