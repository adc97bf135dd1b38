"""A ledger on this machine, each of whose processes runs this build or the previous release."""
import csv
import json
import os
import shutil
import signal
import threading
from dataclasses import dataclass
from pathlib import Path

from banks import require
from loaded_cluster import Deployment, wait_for
from mixed_load import Door
from pacs008 import cents_of
from releases import Build

from .record import CASES, Row

BANKS, PARTICIPANT = 7, "B07"
SIZE = ("--cores", 4, "--standbys", 2, "--watchers", 0, "--banks", BANKS, "--governors", BANKS - 1, "--gateways", 2, "--spare-gateways",
        "--accounts", 3 * CASES * BANKS)
# The offers of the participant's processes outlast the ledger's window of credits.
USUAL_LIMIT_S, LONG_LIMIT_S = 7, 25
HEALING_S = 120
SECOND_CREDITS = "meridian_gateway_second_credits_total"


@dataclass(frozen=True)
class Address:
    bank: str
    process: str
    door: Door

    def serves(self) -> bool:
        return self.door.ask("GET", "/health/" + self.bank)[0] == 200


class Fleet:
    def __init__(self, folder: Path, base_port: int, founder: Build) -> None:
        self.folder, self.founder = folder, founder
        self.run(founder, "up", *SIZE, "--base-port", base_port)
        self.cluster = cluster = Deployment(folder)
        self.addresses: dict[str, list[Address]] = {}
        for entry in cluster.gateways + cluster.spares:
            self.addresses.setdefault(entry["bank"], []).append(Address(entry["bank"], entry["name"], Door(entry["url"], entry["token"])))
        self.nodes: list[str] = list(cluster.nodes)
        self.gateways = sorted({address.process for address in self.all_addresses()})
        self.builds = dict.fromkeys(self.nodes + self.gateways, founder)
        self.found_dead: list[str] = []
        self.starting = threading.Lock()
        self.patient = [address.process for address in self.addresses[PARTICIPANT]]
        for name in self.patient:
            file = folder / name / "settings.json"
            file.write_text(json.dumps({**json.loads(file.read_text()), "instant_limit_ms": 1000 * LONG_LIMIT_S}))
            self.replace(name, founder)

    def hasty_banks(self) -> list[str]:
        return [bank for bank, twins in self.addresses.items() if twins[0].process not in self.patient]

    def limit_s(self, address: Address) -> int:
        return LONG_LIMIT_S if address.process in self.patient else USUAL_LIMIT_S

    def run(self, build: Build, *words: object) -> str:
        result = build.attempt(*words, "--dir", self.folder)
        require(result.returncode == 0, f"the {build.name} build's {' '.join(map(str, words))}: {result.stderr}")
        return result.stdout

    def all_addresses(self) -> list[Address]:
        return [address for twins in self.addresses.values() for address in twins]

    def command_of(self, name: str) -> str:
        """Empty unless it runs."""
        try:
            command = Path("/proc", self.cluster.pid(name).split()[0], "cmdline").read_text()
        except OSError:
            return ""
        return command if str(self.folder) in command else ""

    def signal(self, name: str, number: int) -> None:
        if self.command_of(name):
            os.kill(int(self.cluster.pid(name).split()[0]), number)
        else:
            self.found_dead.append(name)

    def stop(self, name: str, number: int) -> None:
        self.signal(name, number)
        require(wait_for(lambda: not self.command_of(name)), f"{name} does not end")

    def start(self, name: str, build: Build) -> None:
        with self.starting:
            self.builds[name] = build
            self.run(build, "start", name)
        require(str(build.home / "dist") in self.command_of(name), f"{name} does not run the {build.name} build")

    def replace(self, name: str, build: Build) -> None:
        self.stop(name, signal.SIGTERM)
        self.start(name, build)

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.folder / name / "data")

    def height(self) -> int:
        return max(int(str(self.status(name, "height") or 0)) for name in self.nodes)

    def second_credits(self, address: Address) -> int:
        """The counter behind the alert."""
        lines = address.door.ask("GET", "/metrics")[1].decode().splitlines()
        return sum(int(float(line.split()[-1])) for line in lines if line.startswith(SECOND_CREDITS) and f'"{address.bank}"' in line)

    def status(self, node: str, field: str) -> object:
        """The first try may find its connection closed by a restart."""
        return (self.cluster.status(node) or self.cluster.status(node) or {}).get(field)

    def with_role(self, role: str) -> list[str]:
        return [name for name in self.nodes if self.status(name, "role") == role]

    def leader(self) -> str:
        said = (self.status(name, "leader") for name in self.nodes)
        return next((str(name) for name in said if name in self.nodes), self.nodes[0])

    def writer_and_spare(self, bank: str) -> list[str]:
        writer = self.cluster.writer_of(bank)
        return sorted((address.process for address in self.addresses[bank]), key=lambda name: name != writer)

    def await_service(self) -> bool:
        return bool(wait_for(lambda: all(each.serves() for each in self.all_addresses()), HEALING_S))

    def operations(self, build: Build) -> tuple[list[Row], list[Row]]:
        """Those that paid, and the others."""
        paid: list[Row] = []
        unpaid: list[Row] = []
        for row in csv.DictReader(self.run(build, "export", "transfers", "--node", self.leader()).splitlines()):
            (paid if row["status"] == "applied" else unpaid).append(Row(
                f"{row['height']}/{row['index']}", row["id"].replace("-", ""), row["from"], row["to"], cents_of(row["amount"] or "0"), row["reason"]))
        return paid, unpaid

    def close(self) -> None:
        for name in self.builds:
            if self.command_of(name):
                self.stop(name, signal.SIGKILL)
