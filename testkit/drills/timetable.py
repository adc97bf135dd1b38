"""Faults at agreed times, on any number of hosts that do not talk to each other.

Every host goes through the same timetable, and acts only on its own nodes. The host of the first gateway also runs the
stopwatches, so every time is taken with one clock and includes the command that starts a process.
"""
import json
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from loaded_cluster import RATE, Deployment, wait_for

# For the benchmark to read the balances and warm up.
LEAD_S = 45
SIGNING_LAG_MS = 100
STOPWATCH_S = 180


class Timetable(Deployment):
    def __init__(self, folder, begin):
        super().__init__(folder)
        self.origin = begin + LEAD_S
        self.observes = self.is_here(self.gateways[0])
        self.bench = None
        self.measuring = None
        self.watches = []
        self.spans = []
        self.misses = []
        # Heights of which a receipt is fetched at the end.
        self.landmarks = []

    def offer_load(self, seconds, *options):
        time.sleep(max(0, self.origin - LEAD_S - time.time()))
        if not any(map(self.is_here, self.gateways)):
            return
        words = self.command("bench", "--rate", RATE, "--seconds", seconds + 20, "--json", *options)
        self.bench = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        threading.Thread(target=self.hear_bench, daemon=True).start()

    def hear_bench(self):
        for line in self.bench.stderr:
            if line.startswith("measuring"):
                self.measuring = time.time()

    def at(self, second):
        time.sleep(max(0, self.origin + second - time.time()))

    def end_part(self, second):
        self.at(second)
        self.origin += second

    def local(self, *names):
        return [name for name in names if self.is_here(self.nodes[name])]

    def data(self, name):
        return self.folder / self.nodes[name]["data"]

    def send(self, number, *names):
        for name in self.local(*names):
            try:
                self.signal(name, number)
            except ProcessLookupError:
                print(name, "is not running", file=sys.stderr)

    def crash(self, *names):
        self.send(signal.SIGKILL, *names)

    def wipe(self, name):
        if self.local(name):
            shutil.rmtree(self.data(name))

    def launch(self, *names):
        if self.local(*names):
            subprocess.Popen(self.command("start", *self.local(*names)), stdout=sys.stderr)

    def corrupt(self, name, *fault):
        if self.local(name):
            self.run("drill", name, *fault)

    def survey(self):
        """The status of the node that is furthest ahead, a voter if there is one."""
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            answers = [status for status in pool.map(self.status, self.nodes) if status]
        return max(answers, key=lambda status: (status["epoch"], status["voting"], status["height"]))

    def signs(self, name, witness):
        lags = (self.status(witness) or {}).get("commit_lag_ms", {})
        return lags.get(name, SIGNING_LAG_MS) < SIGNING_LAG_MS

    def time(self, case, is_over, remark=lambda: "", limit_s=STOPWATCH_S):
        """Starts a stopwatch, and goes on with the timetable."""
        def watch(start):
            ended = False
            try:
                ended = wait_for(is_over, STOPWATCH_S)
            finally:
                self.require(ended and time.time() - start <= limit_s, f"{case}: not over within {limit_s} s")
            self.spans.append((start, time.time(), case, remark() if ended else "NEVER ENDED"))
            print(f"{case}: {self.spans[-1][1] - start:.1f} s {self.spans[-1][3]}", file=sys.stderr, flush=True)

        if self.observes:
            self.watches.append(threading.Thread(target=watch, args=[time.time()]))
            self.watches[-1].start()

    def require(self, holds, miss):
        if not holds:
            self.misses.append(miss)

    def during(self, case, seconds, remark=lambda: ""):
        end = time.time() + seconds
        self.time(case, lambda: time.time() >= end, remark)

    def report(self):
        """Prints CSV on the observing host, and returns the benchmark's exit code."""
        for watch in self.watches:
            watch.join()
        if not self.observes:
            return self.bench.wait() if self.bench else 0
        result = json.load(self.bench.stdout)
        (self.folder / "drill-bench.json").write_text(json.dumps(result))
        print("case,at_s,seconds,mean_worst_bank_p99_ms,highest_worst_bank_p99_ms,max_ms,remark")
        for start, end, case, remark in sorted(self.spans):
            first, last = start - self.measuring, end - self.measuring
            steps = [step for step in result.get("timeline", []) if first - 1 < step["at_s"] < last]
            p99s = [step["worst_bank_p99_ms"] for step in steps] or [float("nan")]
            longest = max((step["max_ms"] for step in steps), default=float("nan"))
            print(f"{case},{first:.0f},{end - start:.1f},{statistics.mean(p99s):.0f},{max(p99s):.0f},{longest:.0f},{remark}")
        print(f"whole run,0,{result.get('seconds')},,,{result.get('max_ms')},"
              f"{result.get('wrong')} wrong; {result.get('unfinished')} unfinished; {result.get('error') or 'checked'}", flush=True)
        return self.bench.wait()
