"""Load over HTTP that is cheap enough to offer many times what a cluster takes, with a record of every call.

Each transfer moves 0.01 out of the lower half of a bank's accounts into the upper half of another's, so the balances
count what applied. Nothing is sent again.
"""
import asyncio
import gc
import multiprocessing
import os
import random
import re
import subprocess
import time
from collections import Counter
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from loaded_cluster import Deployment

OPENING_CENTS = 10_000_000
TEMPLATES = 8000
LARGEST_ARRAY = 1000
TICK_S = 0.02
MAX_CONNECTIONS = 1500
LOOKUPS_AT_ONCE = 16
PATIENCE_S = 30
EXPORTED_ID = re.compile(rb"-(\w{4})-4000-8000-(\w{12}),")

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(frozen=True)
class Step:
    """What a bank does for so many seconds."""
    seconds: float
    rate: float = 0
    """Transfers a second, whatever comes back."""
    arrays: int = 0
    """Largest arrays that are kept under way."""
    lookups: int = 0
    """For each transfer that applied. Every third is of an unused id."""


class Call(NamedTuple):
    """One request, or several lookups. Its times are seconds into the run, and what it does not count is open."""
    bank: str
    due: float
    end: float
    size: int
    applied: int = 0
    refused: int = 0
    found: int = 0
    is_lookup: bool = False
    tag: bytes = b""
    """The last group of each of its ids. Their second group tells them apart."""
    turned_away: tuple[bytes, ...] = ()
    """That second group of each refused id, unless all were refused."""


class Bank:
    def __init__(self, gateway: dict[str, str], banks: list[str], half: int, began: float) -> None:
        self.name, self.port, self.began = gateway["bank"], urlsplit(gateway["url"]).port, began
        self.headers = f" HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {gateway['token']}\r\n".encode()
        self.templates = [
            f'{{"id":"{random.getrandbits(32):08x}-{i:04x}-4000-8000-@","from":"{self.name}-{random.randint(1, half)}",'
            f'"to":"{random.choice(banks)}-{half + random.randint(1, half)}","amount":"0.01"}}'.encode()
            for i in range(TEMPLATES)]
        self.idle: list[Connection] = []
        self.busy = 0
        self.calls: list[Call] = []
        self.tasks: set[asyncio.Task[None]] = set()

    def now(self) -> float:
        return time.monotonic() - self.began

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def follow(self, steps: list[Step]) -> list[Call]:
        due = end = owed = 0.0
        for step in steps:
            await asyncio.sleep(end - self.now())
            due, end = max(due, end), end + step.seconds
            for _ in range(step.arrays):
                self.spawn(self.keep_paying(end))
            while step.rate and due < end:
                gap = min(TICK_S, LARGEST_ARRAY / step.rate) * random.uniform(0.5, 1.5)
                due += gap
                count, owed = divmod(owed + gap * step.rate, 1)
                await asyncio.sleep(due - self.now())
                if count:
                    self.spawn(self.pay(int(count), due, step.lookups))
        while self.tasks:
            await asyncio.wait(self.tasks)
        return self.calls

    async def keep_paying(self, end: float) -> None:
        while self.now() < end:
            await self.pay(LARGEST_ARRAY, self.now(), 0)

    async def pay(self, count: int, due: float, lookups: int) -> None:
        first = random.randrange(TEMPLATES - count)
        tag = b"%012x" % random.getrandbits(48)
        body = b"[%s]" % b",".join(self.templates[first:first + count]).replace(b"@", tag)
        head = b"POST /v1/transfers%sContent-Length: %d\r\n\r\n" % (self.headers, len(body))
        status, text = (await self.exchange(head + body, 1) or [(0, b"")])[0]
        applied = text.count(b'"applied"')
        statuses = [] if status == 429 or applied == count else re.findall(rb'"status": ?"(\w+)"', text)
        turned_away = tuple(b"%04x" % i for i, each in enumerate(statuses, first) if each in (b"refused", b"unknown"))
        refused = count if status == 429 else len(turned_away)
        self.calls.append(Call(self.name, due, self.now(), count, applied, refused, tag=tag,
                               turned_away=turned_away if refused < count else ()))
        if lookups and applied:
            paid = re.findall(rb'"id":"([^"]+)"', body) * lookups
            ids = [each if i % 3 else each[:-12] + b"0" * 12 for i, each in enumerate(paid)]
            for at in range(0, len(ids), LOOKUPS_AT_ONCE):
                self.spawn(self.look_up(ids[at:at + LOOKUPS_AT_ONCE]))

    async def look_up(self, ids: list[bytes]) -> None:
        due, requests = self.now(), b"".join(b"GET /v1/transfers/%s%s\r\n" % (each, self.headers) for each in ids)
        answers = await self.exchange(requests, len(ids)) if self.busy < MAX_CONNECTIONS // 2 else []
        statuses = Counter(status for status, _ in answers)
        self.calls.append(Call(self.name, due, self.now(), len(ids), 0, statuses[429], statuses[200] + statuses[404], True))

    async def exchange(self, requests: bytes, count: int) -> list[tuple[int, bytes]]:
        """Returns no answer unless all came."""
        if self.busy >= MAX_CONNECTIONS:
            return []
        self.busy += 1
        try:
            async with asyncio.timeout(PATIENCE_S):
                reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.port, limit=1 << 20)
                writer.write(requests)
                answers = []
                for _ in range(count):
                    head = await reader.readuntil(b"\r\n\r\n")
                    length = int(head.partition(b"content-length: ")[2].partition(b"\r")[0])
                    answers.append((int(head[9:12]), await reader.readexactly(length)))
                if b"connection: close" not in head:
                    self.idle.append((reader, writer))
                return answers
        except (OSError, EOFError, TimeoutError):
            return []
        finally:
            self.busy -= 1


class HttpLoad:
    def __init__(self, cluster: Deployment, accounts: int, cores: set[int]) -> None:
        """The load runs on `cores` alone. Each bank has a process, so that none is timed behind another's calls."""
        self.cluster, self.cores = cluster, cores
        self.gateways = {gateway["bank"]: gateway for gateway in cluster.gateways}
        self.half = accounts // len(self.gateways) // 2
        self.calls: list[Call] = []

    def offer(self, plans: dict[str, list[Step]]) -> list[Call]:
        began = time.monotonic() + 1
        parts = [(self.gateways[name], steps, list(self.gateways), self.half, began) for name, steps in plans.items()]
        with multiprocessing.get_context("fork").Pool(len(parts), os.sched_setaffinity, (0, self.cores)) as pool:
            calls = [call for part in pool.starmap(run_bank, parts, 1) for call in part]
        self.calls += calls
        return calls

    def wrong_banks(self) -> list[str]:
        """Those whose books or ids on the ledger lack some of what applied, or hold some of what was refused."""
        name = max(self.cluster.nodes, key=lambda node: (self.cluster.status(node) or {}).get("height", 0))
        export = subprocess.check_output(self.cluster.command("export", "balances", "--node", name), text=True)
        moved: Counter[str] = Counter()
        for bank, number, units, cents in re.findall(r"^(\w+)-(\d+),(\d+)\.(\d\d)", export, re.M):
            if 0 < int(number) <= self.half:
                moved[bank] += OPENING_CENTS - int(units + cents)
        least: Counter[str] = Counter()
        most: Counter[str] = Counter()
        for call in payments(self.calls):
            least[call.bank] += call.applied
            most[call.bank] += call.size - call.refused
        misled = self._banks_with_wrong_ids(name)
        return [bank for bank in self.gateways if bank in misled or not least[bank] <= moved[bank] <= most[bank]]

    def _banks_with_wrong_ids(self, node: str) -> set[str]:
        refused = {(each, call.tag) for call in self.calls for each in call.turned_away}
        used: Counter[bytes] = Counter()
        spoilt: set[bytes] = set()
        command = self.cluster.command("export", "transfers", "--from", 1, "--node", node)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
            while export.stdout and (rows := export.stdout.readlines(1 << 24)):
                ids = EXPORTED_ID.findall(b"".join(rows))
                used.update(tag for _, tag in ids)
                spoilt.update(tag for _, tag in refused.intersection(ids))
        if export.returncode:
            raise subprocess.CalledProcessError(export.returncode, command)
        return {call.bank for call in payments(self.calls)
                if call.tag in spoilt or not call.applied <= used[call.tag] <= call.size - call.refused}


def run_bank(gateway: dict[str, str], steps: list[Step], banks: list[str], half: int, began: float) -> list[Call]:
    random.seed()
    gc.disable()
    return asyncio.run(Bank(gateway, banks, half, began).follow(steps))


def payments(calls: Iterable[Call], start: float = 0, end: float = float("inf")) -> list[Call]:
    """Those that were due in this span."""
    return [call for call in calls if not call.is_lookup and start <= call.due < end]


def applied_per_second(calls: Iterable[Call], start: float, end: float) -> float:
    return sum(call.applied for call in calls if start <= call.end < end) / (end - start)


def wait_ms(calls: Iterable[Call], kind: str, share: float) -> float:
    """The wait from being due that this share of the `applied` or the `refused` did not pass, or NaN, which meets no limit."""
    waits = sorted((call.end - call.due, getattr(call, kind)) for call in calls if getattr(call, kind))
    left = share * sum(count for _, count in waits)
    for wait, count in waits:
        left -= count
        if left <= 0:
            return 1000 * wait
    return float("nan")


def split_cores(for_load: int) -> set[int]:
    """Keeps this process, and all that it starts, off the last few of its cores. Returns those."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-for_load])
    return set(cores[-for_load:])
