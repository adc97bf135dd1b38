"""The drill's part of the record: the list of faults, the waits after them, and what else went wrong."""
import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from .host import Process
from .shell import now_ms, say

LIMIT_S = 10
PATIENCE_S = 90


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.failures: list[str] = []
        header = json.loads((folder / "header.json").read_text())
        self.start_ms: int = header["start_epoch_millis"]
        self._banks: list[str] = header["banks"]
        self._lock = threading.Lock()
        self._healed_ms = self.start_ms
        self._append("waits.csv", "at_s,fault,first_bank_s,last_bank_s,last_bank")

    def now_s(self) -> float:
        return (now_ms() - self.start_ms) / 1000

    def since_healing_s(self) -> float:
        return (now_ms() - self._healed_ms) / 1000

    def fail(self, text: str) -> None:
        self.failures.append(text)
        say(f"FAILED: {text}")

    @contextlib.contextmanager
    def listed(self, what: str, effect: str, processes: Iterable[Process],
               fault: contextlib.AbstractContextManager[object]) -> Iterator[None]:
        """Holds the fault in force, and lists it with the times of entering and leaving it."""
        beginning_ms = now_ms()
        with fault:
            begun_ms = now_ms() + 1
            yield
            healing_ms = max(begun_ms, now_ms())
        self.add(what, effect, processes, beginning_ms, begun_ms, healing_ms, max(healing_ms, now_ms()))

    def add(self, what: str, effect: str, processes: Iterable[Process], *times_ms: int) -> None:
        moments = dict(zip(("beginning_ms", "begun_ms", "healing_ms", "healed_ms"), times_ms, strict=True))
        if effect != "degraded":
            self._healed_ms = moments["healed_ms"]
        names = [process.name for process in processes]
        self._append("faults.jsonl", json.dumps({"what": what, "effect": effect, "processes": names} | moments))

    def stopwatch(self, what: str) -> Callable[[int], None]:
        """Call this once a fault is in force, and its result with the time of healing, to wait for every bank's service.

        Only a transfer that was first sent during the fault counts, so that no old outcome can pass for service.
        """
        offset, since_micros = (self.folder / "events.jsonl").stat().st_size, self.now_s() * 1e6

        def stop(healed_ms: int) -> None:
            waits = self._waits(offset, since_micros, (healed_ms - self.start_ms) * 1000)
            bank = max(self._banks, key=lambda name: waits.get(name, PATIENCE_S))
            first, last = min(waits.values(), default=PATIENCE_S), waits.get(bank, PATIENCE_S)
            self._append("waits.csv", f'{since_micros / 1e6:.0f},"{what}",{first:.2f},{last:.2f},{bank}')
            (self.fail if last > LIMIT_S else say)(f"{what}: served after {first:.2f} to {last:.2f} s, {bank} last")

        return stop

    def _waits(self, offset: int, since_micros: float, healed_micros: float) -> dict[str, float]:
        first_new: dict[str, int] = {}
        waits: dict[str, float] = {}
        for line in self._follow(offset):
            if '"Write"' not in line:
                continue
            write = json.loads(line)
            bank, spans = self._banks[write["bank"]], write["answers"]
            if write["call"] == "SEND" and write["sent_micros"] > since_micros:
                first_new[bank] = min(spans[0]["first"], first_new.get(bank, spans[0]["first"]))
            if write["call"] not in ("SEND", "RETRY") or write["at_micros"] < healed_micros or bank not in first_new:
                continue
            if any(span["height"] > 0 and span["first"] >= first_new[bank] for span in spans):
                waits.setdefault(bank, (write["at_micros"] - healed_micros) / 1e6)
                if len(waits) == len(self._banks):
                    break
        return waits

    def _follow(self, offset: int) -> Iterator[str]:
        deadline = time.monotonic() + PATIENCE_S
        with (self.folder / "events.jsonl").open("rb") as events:
            events.seek(offset)
            line, is_first = b"", True
            while time.monotonic() < deadline:
                line += events.readline()
                if not line.endswith(b"\n"):
                    time.sleep(0.2)
                    continue
                if not is_first:
                    yield line.decode()
                line, is_first = b"", False

    def _append(self, name: str, line: str) -> None:
        with self._lock, (self.folder / name).open("a") as file:
            print(line, file=file)
