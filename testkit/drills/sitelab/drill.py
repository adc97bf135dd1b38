"""One run: the load, the fault in the middle of it, and what one member saw meanwhile."""
import contextlib
import json
import shlex
import signal
import subprocess
import time
import uuid
from argparse import Namespace

from hostlab.geography import SITE_NAMES
from hostlab.shell import say, wait_for
from loaded_cluster import INTO_TURN_S, await_turn

from .cluster import Sites
from .cpu import Sample
from .limp import Limp
from .report import Run

PATIENCE_S = 600
LIE_PATIENCE_S = 5
STATUS_PATIENCE_S = 5
WATCH_EVERY_S = 0.1
# The last sample is taken while the load still runs.
LAST_SAMPLE_EARLY_S = 0.5


class Drill:
    def __init__(self, sites: Sites, options: Namespace) -> None:
        self._sites, self._options = sites, options
        # The last member is in a small site, and is never struck.
        *self._members, self._witness = [name for name in sites.hosts if name.startswith("core")]
        self._run = Run()
        self._began_s = 0.0

    def run(self) -> Run:
        sites, run = self._sites, self._run
        benches = self._start_load()
        self._began_s = time.monotonic()
        say("Measuring")
        with contextlib.closing(Limp()) as limp:
            self._make_limp(limp)
            self._measure()
        say("Checking")
        for bench in benches:
            bench.wait(PATIENCE_S)
        run.check_s = self._now_s() - self._options.seconds
        if not (result := (sites.work / "bench-1.out").read_text()):
            raise SystemExit("sites: bench gave no result: " + sites.notes_of("bench-1"))
        run.result = json.loads(result)
        return run

    def _make_limp(self, limp: Limp) -> None:
        """The members are as far apart in the order of the sites as they can be."""
        options, run = self._options, self._run
        run.standbys = [name for name in self._sites.hosts if name.startswith("standby")]
        run.limping = [self._members[number * len(self._members) // options.limp] for number in range(options.limp)]
        run.limping += run.standbys[:options.limp_standbys]
        for name in run.limping:
            limp.add(self._sites.pids[name])

    def _measure(self) -> None:
        sites, run = self._sites, self._run
        run.samples.append(Sample(sites.pids))
        end_s = self._options.seconds - LAST_SAMPLE_EARLY_S
        if self._options.fault != "none" or self._options.kill_writer:
            run.has_fault = True
            self._watch_until(self._options.at)
            run.samples.append(Sample(sites.pids))
            if self._options.fault != "none":
                self._strike()
            if self._options.kill_writer:
                self._kill_writer()
            if self._now_s() > end_s:
                raise SystemExit("sites: the leader's turn came only after the load; give more --seconds")
        self._watch_until(end_s)
        run.samples.append(Sample(sites.pids))

    def _now_s(self) -> float:
        return time.monotonic() - self._began_s

    def _start_load(self) -> list[subprocess.Popen[bytes]]:
        """Returns when the warm-up ends."""
        sites, options = self._sites, self._options
        if options.via == "sdk":
            # Otherwise bench would stop them itself, and spend time on starting them again at the end.
            for gateway in [name for name in sites.hosts if name.startswith("gateway")]:
                sites.end(gateway, signal.SIGTERM)
        words = ["bench", "--rate", options.rate, "--seconds", options.seconds, "--via", options.via, "--step-ms", 250, "--json"]
        hosts = dict.fromkeys(gateway["host"] for gateway in sites.deployment.gateways)
        benches = {f"bench-{number}": sites.spawn(f"bench-{number}", host, *words, *shlex.split(options.bench))
                   for number, host in enumerate(hosts, 1)}
        sites.pids |= {name: bench.pid for name, bench in benches.items()}

        def is_measuring() -> bool:
            for name, bench in benches.items():
                if bench.poll() is not None:
                    raise SystemExit(f"sites: {name} ended: {sites.notes_of(name)}")
            return "measuring" in sites.notes_of("bench-1")

        say("Warming up")
        if not wait_for(is_measuring, PATIENCE_S):
            raise SystemExit("sites: the load did not begin: " + sites.notes_of("bench-1"))
        return list(benches.values())

    def _strike(self) -> None:
        sites, options, seats = self._sites, self._options, self._sites.geography.members
        is_dark = options.fault == "dark"
        wanted = options.site or [SITE_NAMES[site] for site, count in enumerate(seats) if count == max(seats) or not is_dark]
        leader = await_turn(sites.deployment, self._witness,
                            [name for name in self._members
                             if SITE_NAMES[sites.site_of(name)] in wanted and name not in self._run.limping])
        due_s = self._now_s() + INTO_TURN_S
        site = sites.site_of(leader)
        struck = [name for name in self._members if sites.site_of(name) == site] if is_dark else [leader]
        if options.lie:
            self._lie(next(name for name in (2 * self._members)[self._members.index(leader):] if name not in struck))
        time.sleep(max(0, due_s - self._now_s()))
        leader = (sites.deployment.status(self._witness) or {}).get("leader", "nobody")
        if leader not in struck:
            raise SystemExit(f"sites: the turn passed to {leader} before the fault could be dealt; the machine is too busy")
        if is_dark:
            sites.cut_off(struck)
        else:
            sites.end(leader, signal.SIGKILL)
        self._run.struck = struck
        self._note(f"{' '.join(struck)} of site {SITE_NAMES[site]} {'dark' if is_dark else 'killed'}, with {leader} leading")

    def _kill_writer(self) -> None:
        """The first bank is the largest."""
        deployment = self._sites.deployment
        bank = deployment.gateways[0]["bank"]
        wait_for(lambda: deployment.writer_of(bank), STATUS_PATIENCE_S, WATCH_EVERY_S)
        if not (writer := deployment.writer_of(bank)):
            raise SystemExit(f"sites: no gateway says that it is the writer of {bank}")
        self._sites.end(writer, signal.SIGKILL)
        self._note(f"{writer} killed, the writer of {bank}")

    def _lie(self, liar: str) -> None:
        """It leaves the order as `meridian drill` does, whose start can outlast a turn on a busy machine."""
        folder = self._sites.work / self._sites.hosts[liar] / liar
        (folder / "drill.new").write_text(f"{uuid.uuid4()} {self._options.lie}")
        (folder / "drill.new").rename(folder / "drill")
        if not wait_for((folder / "drill.done").exists, LIE_PATIENCE_S):
            raise SystemExit(f"sites: {liar} did not take the order '{self._options.lie}'; see 'meridian drill --help'")
        self._note(f"{liar} lies: {self._options.lie}")

    def _watch_until(self, end_s: float) -> None:
        run = self._run
        while self._now_s() < end_s:
            if status := self._sites.deployment.status(self._witness):
                seated = sorted(set(status["committee"]) - set(run.committee))
                if run.committee and seated:
                    run.swaps += len(seated)
                    left = sorted(set(run.committee) - set(status["committee"]))
                    run.left_s |= {name: self._now_s() for name in left if name not in run.left_s}
                    if set(run.standbys) - set(run.limping) - set(status["committee"]) - set(run.left_s):
                        run.seated_in_error += [name for name in seated if name in run.limping]
                    self._note(f"epoch {status['epoch']}: {' '.join(seated)} for {' '.join(left)}")
                run.committee = status["committee"]
            time.sleep(WATCH_EVERY_S)

    def _note(self, event: str) -> None:
        self._run.events.append((self._now_s(), event))
