"""A cluster of 15 million accounts and a load on it, for the drills that time faults."""
import http.client
import json
import os
import shutil
import signal
import ssl
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from pathlib import Path
from urllib.parse import urlsplit

MERIDIAN = Path(__file__).resolve().parents[2] / "meridian"
ACCOUNTS = 15_000_000
RATE = 60_000
BEHIND_S = 5_000_000 / RATE
PATIENCE_S = 60
AUDIT_LAG_LIMIT_MS = 2000
PROOF_LIMIT_S = 30
RESUME_LIMIT_S = 10
NEVER = float("inf")
# A member that has led for this long is not taking turns.
STEADY_S = 2
INTO_TURN_S = 0.3
LONGEST_ROUND_S = 25


class Deployment:
    """A running cluster, seen from one host's folder."""

    def __init__(self, folder):
        self.folder = folder
        layout = json.loads((folder / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in layout["nodes"]}
        self.gateways = layout["gateways"]
        self.spares = layout.get("spares", [])
        self.host = layout.get("this_host")
        certificate = layout.get("certificate")
        self.tls = ssl.create_default_context(cafile=folder / certificate) if certificate else None
        self.connections = threading.local()

    def is_here(self, process):
        return self.host in (None, process["host"])

    def get(self, process, path):
        """The body of a node's or gateway's answer, or None. Each thread keeps its connections open."""
        url, open_to = urlsplit(process["url"]), vars(self.connections)
        if url.netloc not in open_to:
            open_to[url.netloc] = (http.client.HTTPSConnection(url.netloc, timeout=1, context=self.tls) if self.tls
                                   else http.client.HTTPConnection(url.netloc, timeout=1))
        try:
            open_to[url.netloc].request("GET", path, headers={"Authorization": "Bearer " + process["token"]})
            reply = open_to[url.netloc].getresponse()
            body = reply.read()
            return body if reply.status == 200 else None
        except (OSError, http.client.HTTPException):
            open_to.pop(url.netloc).close()
            return None

    def command(self, *words):
        return [MERIDIAN, *map(str, words), "--dir", self.folder]

    def run(self, *words):
        subprocess.run(self.command(*words), check=True, stdout=sys.stderr)

    def pid(self, name):
        return (self.folder / name / "pid").read_text().strip()

    def signal(self, name, number):
        os.kill(int(self.pid(name)), number)

    def status(self, name):
        return json.loads(self.get(self.nodes[name], "/v1/status") or "null")

    def writer_of(self, bank: str) -> str | None:
        twins = [entry for entry in self.gateways + self.spares if entry["bank"] == bank]
        states = {entry["name"]: json.loads(self.get(entry, "/v1/status") or "{}").get("state") for entry in twins}
        return next((name for name, state in states.items() if state == "writing"), None)

    def is_current(self, name):
        status = self.status(name)
        return status is not None and status["catchup"]["current"] and status["certificate_age_ms"] < 500

    def metric(self, name, metric):
        """The sum over all its labels."""
        lines = (self.get(self.nodes[name], "/metrics") or b"").decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))

    def cpu_seconds(self, names):
        times = (Path("/proc", self.pid(name), "stat").read_text().split()[13:15] for name in names)
        return sum(int(user) + int(system) for user, system in times) / os.sysconf("SC_CLK_TCK")

    def peak_mb(self, name):
        lines = Path("/proc", self.pid(name), "status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) * 1024 // 1_000_000

    def resident_mb(self, name):
        return int(subprocess.check_output(["ps", "-o", "rss=", "-p", self.pid(name)])) // 1024

    def kill(self, name, wipe=False):
        self.signal(name, signal.SIGKILL)
        time.sleep(0.5)
        if wipe:
            shutil.rmtree(self.folder / self.nodes[name]["data"])

    def start(self, name):
        """Returns as soon as the new JVM exists."""
        old = self.pid(name)
        subprocess.Popen(self.command("start", name), stdout=sys.stderr)
        wait_for(lambda: self.pid(name) not in (old, ""))


class Cluster(Deployment):
    """A new cluster on this machine."""

    def __init__(self, folder, base_port, *options):
        self.folder = folder
        size = () if "--accounts" in options else ("--accounts", ACCOUNTS)
        self.run("up", *size, "--base-port", base_port, *options)
        super().__init__(folder)


class Load:
    """One benchmark, and the spans of it in which something happened."""

    def __init__(self, cluster, seconds, *options, rate=RATE):
        self.seconds = seconds
        words = cluster.command("bench", *(("--rate", rate) if rate else ()), "--seconds", seconds, "--json", *options)
        self.bench = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        next(line for line in self.bench.stderr if line.startswith("measuring"))
        threading.Thread(target=self.bench.stderr.read, daemon=True).start()
        self.began = time.monotonic()
        self.spans = []
        self.misses = []

    def now(self):
        return time.monotonic() - self.began

    def until(self, second):
        time.sleep(max(0, second - self.now()))

    def span(self, name, is_over, limit_s=PATIENCE_S):
        start = self.now()
        if not wait_for(is_over) or self.now() - start > limit_s:
            self.misses.append(f"{name}: over {limit_s} s")
        self.spans.append((name, start, self.now()))

    def report(self):
        result = json.load(self.bench.stdout)
        if result.get("error"):
            print(f"the benchmark failed: {result['error']}", file=sys.stderr)
        print("case,at_s,seconds,median_p99_ms,worst_p99_ms,max_ms")
        for name, start, end in self.spans:
            steps = [step for step in result["timeline"] if start - 1 < step["at_s"] < end]
            p99s = [step["p99_ms"] for step in steps] or [float("nan")]
            longest = max((step["max_ms"] for step in steps), default=float("nan"))
            print(f"{name},{start:.0f},{end - start:.1f},{statistics.median(p99s):.1f},{max(p99s):.1f},{longest:.1f}")
        print(f"whole run with {result['wrong']} wrong and {result['unfinished']} unfinished,0,{self.seconds},"
              f"{result['p99_ms']},{result['worst_bank_p99_ms']},{result['max_ms']}")
        print(f"p50 {result['p50_ms']} ms, checked {result['checked']}, seed {result['seed']}", file=sys.stderr)
        return self.bench.wait() | verdict(self.misses)


def verdict(misses: list[str]) -> int:
    """Prints what a drill has missed, and returns its exit code."""
    for miss in misses:
        print("FAILED:", miss, file=sys.stderr)
    return 1 if misses else 0


def watch_audits(cluster, seconds):
    """Prints a line about this host's watchers, if it has any, and says whether one fell behind or gave no answer."""
    watchers = [name for name, node in cluster.nodes.items() if name.startswith("watcher") and cluster.is_here(node)]
    if not watchers:
        return False
    began, cpu_before = time.monotonic(), cluster.cpu_seconds(watchers)
    lags, unanswered, worst_by_round = [], 0, []
    while (now := time.monotonic()) < began + seconds:
        answers = [(cluster.status(name) or {}).get("audit_lag_ms") for name in watchers]
        known = [lag for lag in answers if lag is not None]
        unanswered += len(answers) - len(known)
        lags += known
        worst_by_round.append(max(known, default=0))
        time.sleep(max(0, now + 1 - time.monotonic()))
    cores = (cluster.cpu_seconds(watchers) - cpu_before) / (time.monotonic() - began) / len(watchers)
    print(f"{len(watchers)} watchers: audit lag ms: median {statistics.median(lags or [0]):.0f},",
          f"most {max(worst_by_round)}, in every tenth round {worst_by_round[::10]}, last {worst_by_round[-1]};",
          f"{unanswered} unanswered; {cores:.2f} cores each, at most {max(map(cluster.peak_mb, watchers))} MB", flush=True)
    return unanswered > 0 or max(worst_by_round) > AUDIT_LAG_LIMIT_MS


def time_proofs(cluster: Cluster, watchers: list[str]) -> dict[str, float]:
    """One member shows another a conflicting vote."""
    order = cluster.folder / "core-2" / "drill.new"
    order.write_text(f"{uuid.uuid4()} whisper core-3")
    order.rename(order.with_suffix(""))
    began, took = time.monotonic(), dict.fromkeys(watchers, NEVER)
    while NEVER in took.values() and time.monotonic() - began < PROOF_LIMIT_S:
        for name in watchers:
            if took[name] == NEVER and (cluster.status(name) or {}).get("proofs"):
                took[name] = time.monotonic() - began
        time.sleep(0.1)
    return took


def certifies(cluster, gateway=None):
    """Whether a new transfer gets a certified outcome. It overdraws, so the benchmark's balances stay as they are."""
    gateway = gateway or cluster.gateways[-1]
    transfer = {"id": str(uuid.uuid4()), "from": gateway["bank"] + "-1", "to": "B01-1", "amount": "9000000000.00"}
    request = urllib.request.Request(gateway["url"] + "/v1/transfers?timeout_ms=1000", json.dumps(transfer).encode(),
                                     {"Authorization": "Bearer " + gateway["token"]})
    try:
        with urllib.request.urlopen(request, timeout=2, context=cluster.tls) as reply:
            return json.load(reply)["status"] == "declined"
    except (OSError, http.client.HTTPException):
        return False


def await_turn(cluster: Deployment, witness: str, members: list[str]) -> str:
    """Returns the first of these members whose turn begins, as it does. Every host sees the same turn."""
    start = time.monotonic()
    led = set()
    while time.monotonic() - start < LONGEST_ROUND_S:
        leader = (cluster.status(witness) or {}).get("leader")
        led.add(leader)
        if leader in members and (len(led) > 1 or time.monotonic() - start >= STEADY_S):
            return leader
        time.sleep(0.05)
    raise SystemExit(f"{' and '.join(members)} had no turn, so nothing was made to fail")


def wait_for(condition, patience_s=PATIENCE_S):
    """Says whether it came true."""
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.1)
    return True


def come_back(cluster, load, case, name):
    cluster.start(name)
    load.span(case, lambda: cluster.is_current(name))
