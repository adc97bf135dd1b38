"""How long a bank's call waited for its final answer, and an account of it that needs no folder to survive."""
import json
import re
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

# CI shows only the last 25 lines of a stage that fails, which must hold the digest and the verdict.
ATTEMPTS_IN_DIGEST = 8
WARNINGS_IN_DIGEST = 10


@dataclass(frozen=True)
class Attempt:
    """Its times are those of `time.monotonic`."""

    url: str
    began: float
    ended: float
    failure: str  # Empty for the attempt that ended the wait.

    @property
    def answer(self) -> str:
        return self.failure or "its final answer"


@dataclass(frozen=True, order=True)
class Logged:
    at: float
    process: str
    level: str
    message: str

    def kind(self) -> str:
        return re.sub(r"\d+", "", self.message)[:24]


@dataclass(frozen=True)
class Wait:
    bank: str
    call: str
    due: float
    attempts: tuple[Attempt, ...]

    @property
    def seconds(self) -> float:
        return self.attempts[-1].ended - self.due

    def summary(self) -> str:
        return "; ".join([self.call, *dict.fromkeys(attempt.failure for attempt in self.attempts if attempt.failure)])

    def timeline(self, steps: list[tuple[str, float]], folder: Path) -> str:
        """Its attempts, the drill's steps and all that the folder's processes logged, in seconds from when it was due."""
        events = [(began, f"STEP {name}") for name, began in steps if self.due < began <= self.due + self.seconds]
        for attempt in self.attempts:
            events.append((attempt.began, f"SENT to {attempt.url}"))
            events.append((attempt.ended, f"GOT {attempt.answer}"))
        events += [(line.at, f"{line.process}: {line.message}") for line in self.logged(folder)]
        return "\n".join(f"{at - self.due:8.3f}  {what}" for at, what in sorted(events))

    def digest(self, steps: list[tuple[str, float]], folder: Path, server_of: Callable[[Attempt], str]) -> str:
        """The longest attempts and who served them, and the first warning of each kind, in a bounded number of lines."""
        step, began = [(name, began) for name, began in steps if began <= self.due][-1]
        lines = [f"{self.bank} waited {self.seconds * 1000:.0f} ms for a call ({self.call}) that was due {self.due - began:.1f} s "
                 f"into the step '{step}'. Its attempts were {len(self.attempts)}, and the longest of them:"]
        longest = sorted(self.attempts, key=lambda attempt: attempt.began - attempt.ended)[:ATTEMPTS_IN_DIGEST]
        lines += [f"{attempt.began - self.due:8.3f}  {server_of(attempt)} took {attempt.ended - attempt.began:.3f} s for {attempt.answer}"
                  for attempt in self.attempts if attempt in longest]
        warnings = [line for line in self.logged(folder) if line.level != "info"]
        counts = Counter(line.kind() for line in warnings)
        firsts = sorted({line.kind(): line for line in reversed(warnings)}.values())
        lines += [f"{line.at - self.due:8.3f}  {line.process}: {line.message} ({counts[line.kind()]} like it)"
                  for line in firsts[:WARNINGS_IN_DIGEST]]
        return "\n".join(lines)

    def logged(self, folder: Path) -> list[Logged]:
        offset, found = time.time() - time.monotonic(), []
        for log in folder.glob("*/log"):
            for line in log.read_text().splitlines():
                try:
                    entry = json.loads(line)
                    at = datetime.fromisoformat(entry["time"]).timestamp() - offset
                except ValueError:
                    continue  # The JVM's own lines, and one that a kill has cut.
                if self.due - 1 <= at <= self.due + self.seconds:
                    found.append(Logged(at, log.parent.name, entry["level"], entry["message"][:200]))
        return sorted(found)
