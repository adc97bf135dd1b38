"""How long a bank's call waited for its final answer, and an account of it that needs no folder to survive."""
import json
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

MOST_LOG_LINES = 200


@dataclass(frozen=True)
class Attempt:
    """Its times are those of `time.monotonic`."""

    url: str
    began: float
    ended: float
    failure: str  # Empty for the attempt that ended the wait.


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

    def account(self, steps: list[tuple[str, float]], folder: Path) -> str:
        """Its attempts, the drill's steps and what the folder's processes logged, in seconds from when it was due."""
        events = [(began, f"STEP {name}") for name, began in steps if self.due < began <= self.due + self.seconds]
        for attempt in self.attempts:
            events.append((attempt.began, f"SENT to {attempt.url}"))
            events.append((attempt.ended, f"GOT {attempt.failure or 'its final answer'}"))
        events += sorted(logged(folder, self.due - 1, self.due + self.seconds))[:MOST_LOG_LINES]
        step = [name for name, began in steps if began <= self.due][-1]
        head = f"{self.bank} waited {self.seconds * 1000:.0f} ms for a call ({self.call}) that was due in the step '{step}':"
        return "\n".join([head, *(f"{at - self.due:8.3f}  {what}" for at, what in sorted(events))])


def logged(folder: Path, start: float, end: float) -> list[tuple[float, str]]:
    offset, found = time.time() - time.monotonic(), []
    for log in folder.glob("*/log"):
        for line in log.read_text().splitlines():
            try:
                entry = json.loads(line)
                at = datetime.fromisoformat(entry["time"]).timestamp() - offset
            except ValueError:
                continue  # The JVM's own lines, and one that a kill has cut.
            if start <= at <= end:
                found.append((at, f"{log.parent.name}: {entry['message'][:200]}"))
    return found
