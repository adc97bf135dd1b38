"""One host: its cores, network, disk and clock, and the processes that the layout puts on it."""
import contextlib
import os
import signal
import struct
import subprocess
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from . import network
from .disk import Disk, Throttle
from .geography import REFERENCE
from .shell import run, wait_for

MERIDIAN = Path(__file__).resolve().parents[3] / "meridian"
PATIENCE_S = 60
DELAY_TICK_US = 1000


class Host:
    def __init__(self, port: network.Port, cores: set[int], work: Path, throttle: Throttle) -> None:
        self.port, self.cores, self.name = port, cores, port.link
        self.disk = Disk(work / "hosts" / self.name, throttle)
        self.folder = self.disk.folder / "cluster"
        self.processes: list[Process] = []
        self._work, self._throttle = work, throttle
        self._clock = self.disk.folder.with_suffix(".clock")
        self._clock.write_bytes(bytes(8))
        self._shim = self.disk.folder.with_suffix(".so")
        run("cc", "-O2", "-shared", "-fPIC", "-o", self._shim, Path(__file__).with_name("wrong_clock.c"))
        network.plug(port)
        network.link_up(port)
        network.delay(port, cores, REFERENCE.round_trips_ms[port.site - 1], DELAY_TICK_US, work)

    def start_all(self) -> subprocess.Popen[bytes]:
        return self._meridian("start-host", self.port.address, "--layout", self._work / "layout")

    def start(self, processes: Iterable["Process"]) -> subprocess.Popen[bytes]:
        return self._meridian("start", *(process.name for process in processes))

    @contextlib.contextmanager
    def clock_wrong_by(self, seconds: int) -> Iterator[None]:
        with self._clock.open("r+b") as clock:
            os.pwrite(clock.fileno(), struct.pack("q", seconds), 0)
            try:
                yield
            finally:
                os.pwrite(clock.fileno(), bytes(8), 0)

    def _meridian(self, *words: object) -> subprocess.Popen[bytes]:
        command = [*self._throttle.joined(), "taskset", "-c", ",".join(map(str, self.cores)), *network.inside(self.port),
                   "env", f"LD_PRELOAD={self._shim}", f"HOST_CLOCK={self._clock}", MERIDIAN, *words, "--dir", self.folder]
        with (self._work / "logs" / f"{self.name}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)


class Process:
    def __init__(self, name: str, host: Host) -> None:
        self.name, self.host = name, host
        self._known_pid = 0

    @property
    def data(self) -> Path:
        return self.host.folder / self.name / "data"

    def is_running(self) -> bool:
        return bool(set(self._states()) - {"Z", "X"})

    def pause(self) -> None:
        """Returns once no thread will run its own code again. One that waits for the disk stops when it has it."""
        self._signal(signal.SIGSTOP)
        self._await("stop", lambda states: set(states) <= {"T", "D"} and ("T" in states or not states))

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)
        self._await("end", lambda states: states in ([], ["Z"]))

    def _await(self, verb: str, has_happened: Callable[[list[str]], bool]) -> None:
        if not wait_for(lambda: has_happened(self._states()), PATIENCE_S):
            raise TimeoutError(f"{self.name} does not {verb}")

    def _signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._pid(), number)

    def _states(self) -> list[str]:
        states = []
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path("/proc", str(self._pid()), "task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    states.append((thread / "stat").read_text().rpartition(") ")[2][0])
        return states

    def _pid(self) -> int:
        """A disk without power cannot be read, so the last answer is kept."""
        try:
            self._known_pid = int((self.host.folder / self.name / "pid").read_text())
        except OSError:
            if not self._known_pid:
                raise
        return self._known_pid
