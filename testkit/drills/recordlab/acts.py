"""What the banks do to their ledger by its commands, while the load goes on."""
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from loaded_cluster import wait_for
from releases import Build

from .fleet import PARTICIPANT, Fleet
from .payers import Payers
from .record import FIFTH, OFFER, QUOTA_LOWERED, Event, Record

# A few of the participant's payments fill it.
QUOTA = 40
SWITCH_IN_S = 8
OFFERED_WITHIN_S, ACCEPTED_WITHIN_S = 2, 7
RIVALS_LEAD_S = 6
LEFT_BEHIND_S = 15
STALLED_AFTER_S = 5


class Acts:
    def __init__(self, fleet: Fleet, build: Build, payers: Payers, record: Record) -> None:
        self.fleet, self.build, self.payers, self.record = fleet, build, payers, record

    def run(self, *words: object) -> str:
        return self.fleet.run(self.build, *words)

    def note(self, what: str, processes: str = "", height: int = 0) -> None:
        self.record.faults.append(Event(time.monotonic(), what, processes, height))

    def lower_the_quota(self) -> None:
        self.run("propose", "quotas", PARTICIPANT, "--credits", QUOTA, "--enact")
        self.note(QUOTA_LOWERED)

    def switch(self) -> None:
        """One gateway still runs the previous release, another sleeps through the switch, and its twin is wiped just after it.

        The sleeper wakes with acceptances of version 4, whose rivals have been offered under version 5 by then. Their payees'
        upgraded gateway has been killed meanwhile, so only the reservations on the ledger can hold them back.
        """
        fleet, previous = self.fleet, self.fleet.founder
        left_behind, forgetful = (name for name in fleet.gateways if name not in fleet.patient)
        for name in fleet.nodes + fleet.gateways:
            build = previous if name == left_behind else self.build
            if fleet.builds[name] is not build:
                fleet.replace(name, build)
                wait_for(lambda: fleet.cluster.is_current(name) if name in fleet.nodes else fleet.await_service())
        papers = self.approved("rules", 5, "--in", f"{SWITCH_IN_S}s")
        sleeper, wiped = fleet.writer_and_spare(PARTICIPANT)
        self.note("leave a gateway behind", left_behind)
        straddlers = self.payers.straddle(sleeper)
        time.sleep(OFFERED_WITHIN_S)
        self.note("pause through the switch", sleeper)
        fleet.signal(sleeper, signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            enacted = pool.submit(self.run, "enact", *papers)
            time.sleep(ACCEPTED_WITHIN_S)
            self.note("kill at the switch", forgetful)
            fleet.stop(forgetful, signal.SIGKILL)
            fleet.start(forgetful, self.build)
            enacted.result()
        self.note(FIFTH, height=fleet.height())
        wait_for(lambda: all(each.serves() for each in fleet.all_addresses() if each.process == forgetful))
        for order in straddlers:
            self.payers.aside(partial(self.payers.rival_of, order))
        time.sleep(RIVALS_LEAD_S)
        fleet.signal(sleeper, signal.SIGCONT)
        time.sleep(OFFERED_WITHIN_S)
        for order in straddlers:
            self.payers.aside(partial(self.payers.settle, [order], OFFER))
        self.note("wipe after the switch", wiped)
        fleet.stop(wiped, signal.SIGKILL)
        fleet.wipe(wiped)
        fleet.start(wiped, self.build)
        self.lower_the_quota()
        time.sleep(LEFT_BEHIND_S)
        fleet.replace(left_behind, self.build)

    def approved(self, *proposal: object) -> list[Path]:
        paper = self.fleet.folder.parent / "proposal.json"
        self.run("propose", *proposal, "--out", paper)

        def approve(bank: str) -> Path:
            copy = Path(shutil.copy(paper, paper.with_stem(f"{paper.stem}-{bank}")))
            self.run("approve", "--bank", bank, copy)
            return copy

        with ThreadPoolExecutor(3) as pool:
            return list(pool.map(approve, [bank for bank in self.fleet.addresses if bank != PARTICIPANT]))

    def ceremony(self) -> None:
        """Half of the members lose their disks. The plan voids no certificate, so every answer must stay true."""
        fleet, reports = self.fleet, self.fleet.folder.parent / f"restart-{len(self.record.faults)}"
        lost = [name for name in fleet.nodes if name not in fleet.with_role("standby")][:2]
        self.note("hold a restart ceremony", " ".join(lost))
        for name in lost:
            fleet.stop(name, signal.SIGKILL)
        for name in lost:
            fleet.wipe(name)
            fleet.start(name, fleet.builds[name])
        time.sleep(STALLED_AFTER_S)
        self.run("restart", "report", "--highest-seen", fleet.height(), "--out", reports)
        plan = reports / "restart.json"
        self.run("restart", "plan", "--out", plan, *reports.glob("*.report.json"))
        for _ in range(3):
            self.run("restart", "sign", plan)
        self.run("restart", "finish", plan)
        for name in fleet.builds:
            if str(self.build.home / "dist") in fleet.command_of(name):
                fleet.builds[name] = self.build

    def audit(self) -> None:
        node = self.fleet.leader()
        self.fleet.stop(node, signal.SIGTERM)
        result = self.build.attempt("audit", "--node", node, "--dir", self.fleet.folder)
        print(result.stdout, end="")
        if result.returncode:
            self.record.leftovers.append(Event(time.monotonic(), f"the audit fails: {result.stdout} {result.stderr}", node))
