"""Banks in separate folders that share only public files, run with the commands of docs/operations.md."""
import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

MERIDIAN = Path(__file__).resolve().parents[2] / "meridian"
FOUNDERS = ["Alder", "Birch", "Cedar", "Elm", "Fir", "Hazel", "Larch"]
ACCOUNTS = 1000
OPENING_CENTS = 100_000_000
PORTS_PER_BANK = 10
PATIENCE_S = 120
# A bank's folder takes the machine to be its own, and here they all share one.
SHARE = "-Xms768m -Xmx2g -XX:ActiveProcessorCount=4"


def options(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder for the banks")
    parser.add_argument("--base-port", type=int, default=9100)
    parser.add_argument("--founders", type=int, choices=[4, 7], default=7)
    return parser


def at_once(action, banks):
    with ThreadPoolExecutor(len(banks)) as threads:
        return list(threads.map(action, banks))


def require(condition, failure):
    if not condition:
        sys.exit(f"FAILED: {failure}")


def wait_for(what, condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        require(time.monotonic() < deadline, f"{PATIENCE_S} s passed before {what}")
        time.sleep(0.2)


@contextmanager
def step(name):
    began = time.monotonic()
    yield
    print(f"{time.monotonic() - began:6.1f} s  {name}", flush=True)


class Bank:
    def __init__(self, consortium, name, folder):
        self.name, self.folder, self.core = name, consortium.root / folder, f"core-{name}"
        self.consortium = consortium
        self.ports = iter(consortium.ports())

    def port(self):
        """A free port, with the next one up for an HTTP server."""
        return next(self.ports)

    def attempt(self, *words):
        return self.consortium.attempt(*words, "--dir", self.folder)

    def run(self, *words):
        result = self.attempt(*words)
        require(result.returncode == 0, f"{self.name}: {' '.join(map(str, words))}: {result.stderr}")
        return result.stdout

    def refuses(self, reason, *words):
        result = self.attempt(*words)
        require(result.returncode == 1 and reason in result.stderr, f"{words} did not fail with '{reason}': {result}")

    def describe(self, *nodes):
        self.run("genesis", "describe", "--bank", self.name, *(f"--node={node}=127.0.0.1:{self.port()}" for node in nodes))
        return self.publish(".bank.json")

    def publish(self, suffix):
        return shutil.copy(self.folder / (self.name + suffix), self.consortium.shared)

    def layout(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def nodes(self):
        return [node["name"] for node in self.layout()["nodes"]]

    def gateway(self):
        return self.layout()["gateways"][0]

    def status(self, name):
        """A node's own report, which is empty while it is down or starting."""
        url = next(node["url"] for node in self.layout()["nodes"] if node["name"] == name)
        try:
            with urllib.request.urlopen(url + "/v1/status", timeout=2) as reply:
                return json.load(reply)
        except OSError:
            return {}

    def await_current(self, name):
        """Until it has caught up, and votes if it has a seat."""
        def is_current():
            status = self.status(name)
            return (status.get("catchup", {}).get("current") and status["certificate_age_ms"] < 1000
                    and (status["role"] != "core" or status.get("voting")))
        wait_for(f"{name} caught up", is_current)

    def kill(self, name):
        os.kill(int((self.folder / name / "pid").read_text()), signal.SIGKILL)
        self.run("down", name)

    def wipe(self, name):
        self.kill(name)
        self.erase(name)

    def erase(self, name):
        shutil.rmtree(self.folder / name / "data")

    def pay_with_receipt(self, payee, *more):
        receipt = self.consortium.shared / f"receipt-{len(self.consortium.receipts)}.json"
        self.run("pay", f"{self.name}-0", f"{payee.name}-0", "1.00", "--timeout", 60, "--receipt", receipt, *more)
        self.consortium.receipts.append(receipt)


class Consortium:
    """Stops every process on leaving. Account 0 of each bank is for single payments, and the others for load."""

    def __init__(self, arguments):
        self.root = arguments.folder.resolve()
        self.shared = self.root / "shared"
        self.shared.mkdir(parents=True)
        self.base_port, self.everyone, self.receipts = arguments.base_port, [], []
        self.founders = [self.bank(name) for name in FOUNDERS[:arguments.founders]]
        self.members = list(self.founders)
        self.admitted = {bank.name for bank in self.founders}

    def __enter__(self):
        subprocess.run([MERIDIAN, "--help"], check=True, stdout=subprocess.DEVNULL)
        return self

    def __exit__(self, *_):
        at_once(lambda bank: bank.attempt("down"), self.everyone)

    def attempt(self, *words):
        environment = {"MERIDIAN_NODE_OPTS": SHARE, "MERIDIAN_GATEWAY_OPTS": SHARE, **os.environ, "MERIDIAN_NO_BUILD": "1"}
        return subprocess.run([MERIDIAN, *map(str, words)], capture_output=True, text=True, env=environment)

    def ports(self):
        first = self.base_port + PORTS_PER_BANK * len(self.everyone)
        return range(first, first + PORTS_PER_BANK, 2)

    def bank(self, name, folder=None):
        self.everyone.append(Bank(self, name, folder or name))
        return self.everyone[-1]

    def found(self):
        accounts = self.shared / "accounts.csv"
        rows = (f"{bank.name}-{n},{OPENING_CENTS // 100}.00\n" for bank in self.founders for n in range(ACCOUNTS + 1))
        accounts.write_text("account,balance\n" + "".join(rows))
        described = at_once(lambda bank: bank.describe(bank.core), self.founders)
        at_once(lambda bank: bank.run("genesis", "build", "--currency=EUR", "--accounts-file", accounts, *described),
                self.founders)
        endorsed = [bank.publish(".endorsement.json") for bank in self.founders]
        at_once(lambda bank: bank.run("genesis", "accept", "--gateway-port", bank.port(), *endorsed), self.founders)

    def supermajority(self):
        return self.members[:len(self.admitted) * 2 // 3 + 1]

    def approved(self, proposer, signers, *words):
        """Each bank signs its own copy of the proposal."""
        name = f"proposal-{time.monotonic_ns()}"
        proposer.run("propose", *words, "--out", self.shared / f"{name}.json")
        copies = {bank: shutil.copy(self.shared / f"{name}.json", self.shared / f"{name}-{bank.name}.json") for bank in signers}
        at_once(lambda bank: bank.run("approve", copies[bank]), signers)
        return list(copies.values())

    def enact(self, proposer, *words):
        proposer.run("enact", *self.approved(proposer, self.supermajority(), *words))

    def join(self, bank, sponsor, *up_options):
        roster = self.shared / f"roster-for-{bank.folder.name}.json"
        sponsor.run("roster", "export", roster)
        genesis, balances = (shutil.copy(sponsor.folder / name, self.shared) for name in ("genesis.json", "opening.balances"))
        bank.run("genesis", "join", "--genesis", genesis, "--opening-balances", balances, "--roster", roster,
                 "--gateway-port", bank.port())
        self.admitted.add(bank.name)
        bank.run("up", *up_options)

    def restart(self, parties, after_a_fork=False, may_void=False, told=0):
        """Holds the restart ceremony, and returns the folder of its files. `told` is the first bank's newest answer."""
        reports = self.shared / f"restart-{time.monotonic_ns()}"
        receipted = max((json.loads(file.read_text())["height"] for file in self.receipts), default=0)
        seen = {bank: max(receipted, told if bank is parties[0] else 0) for bank in parties}
        at_once(lambda bank: bank.run("restart", "report", "--highest-seen", seen[bank], "--out", reports), parties)
        if after_a_fork:
            parties = self.agree_on_a_branch(parties, reports)
        plan = reports / "restart.json"
        consent = ["--void-lost-blocks"] if may_void or after_a_fork else []
        parties[0].run("restart", "plan", *consent, "--out", plan, *reports.glob("*.report.json"))
        # The options excuse absent banks and members. They must not hide the loss of anything that was reported.
        planned = json.loads(plan.read_text())
        require("void" not in planned, f"the plan voids {planned.get('void')}")
        require(planned["last_height"] > max(seen.values()), "the plan ends below a bank's books")
        for bank in parties * 3:
            bank.run("restart", "sign", *consent, *(["--members-gone"] if after_a_fork else []), plan)
        at_once(lambda bank: bank.run("restart", "finish", plan), parties)
        return reports

    def agree_on_a_branch(self, parties, reports):
        """Keeps the branch that most hold, and returns the banks with those first, since they vouch to the others."""
        def abandon(banks):
            for bank in banks:
                bank.run("restart", "report", "--out", reports, "--abandon-branch")
                abandoned.add(bank)

        def trial(bank):
            return bank.attempt("restart", "plan", "--void-lost-blocks", "--out", reports / f"trial-{bank.name}.json",
                                *reports.glob("*.report.json"))

        abandoned = set()
        blocks = {bank: json.loads((reports / f"{bank.name}.report.json").read_text()).get("certified_block") for bank in parties}
        print(f"          the honest banks end in {len(set(blocks.values()))} different blocks")
        refusals = {bank: tried.stderr for bank, tried in zip(parties, at_once(trial, parties))}
        abandon([bank for bank in parties if "of both branches" in refusals[bank]])
        # A bank whose gateway was shown another branch than its node must abandon both, so it holds neither.
        whole = [bank for bank in parties if bank not in abandoned
                 and not re.search(rf"another branch than \S+:[^:]* {bank.name}\b", refusals[bank])]
        chosen = statistics.mode(blocks[bank] for bank in whole)
        planner = next(bank for bank in whole if blocks[bank] == chosen)
        while (tried := trial(planner)).returncode:
            refusal = tried.stderr.splitlines()[-1]
            named = [bank for bank in parties if re.search(rf" {bank.name}\b", refusal)]
            require("--abandon-branch" in refusal and named and abandoned.isdisjoint(named), refusal)
            abandon(named)
            planner = next(bank for bank in whole if blocks[bank] == chosen and bank not in abandoned)
        return sorted(parties, key=lambda bank: (bank is not planner, bank in abandoned))

    def verify_receipts(self):
        genesis = self.members[-1].folder / "genesis.json"
        for result in at_once(lambda receipt: self.attempt("verify", receipt, "--genesis", genesis), self.receipts):
            require(result.returncode == 0, f"a receipt no longer verifies: {result.stderr}")
