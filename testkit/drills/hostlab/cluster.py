"""The ledger on eight hosts: seven with a member, a standby and gateways, and one with the watchers."""
import json
import os
import ssl
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any

from . import network
from .disk import Throttle
from .host import MERIDIAN, Host, Process
from .shell import run, wait_for

SITES = (1, 1, 2, 2, 3, 3, 4, 4)
# Fourteen nodes that keep every block would fill 120 GB in half an hour. Pruning needs five archives.
ARCHIVES = [f"core-{number}" for number in range(1, 6)]
START_PATIENCE_S = 180


class Cluster:
    def __init__(self, work: Path, throttle: Throttle, accounts: int, gateways: int, watchers: int) -> None:
        self.layout, self.logs = work / "layout", work / "logs"
        self.logs.mkdir()
        cores = sorted(os.sched_getaffinity(0))
        share = len(cores) // len(SITES)
        self.hosts = [Host(network.Port(index + 1, site), set(cores[index * share:][:share]), work, throttle)
                      for index, site in enumerate(SITES)]
        *self.crowded, self.watching = self.hosts
        self._lay_out(accounts, gateways, watchers)
        description = json.loads((self.layout / "cluster.json").read_text())
        self._entries = {entry["name"]: entry for entry in description["nodes"] + description["gateways"]}
        self._tls = ssl.create_default_context(cafile=self.layout / description["certificate"])
        at_address = {host.port.address: host for host in self.hosts}
        self.processes = {name: Process(name, at_address[entry["host"]]) for name, entry in self._entries.items()}
        for process in self.processes.values():
            self._prepare(process)

    def start(self) -> None:
        for command in [host.start_all() for host in self.hosts]:
            command.wait(START_PATIENCE_S)
        if not wait_for(lambda: all(map(self.is_healthy, self.processes.values())), START_PATIENCE_S, 1):
            raise TimeoutError(f"the cluster does not start; see {self.logs}")
        run("sync", "--file-system", *(host.disk.folder for host in self.hosts))

    def of_kind(self, *kinds: str) -> list[Process]:
        return [process for process in self.processes.values() if process.name.startswith(kinds)]

    def is_healthy(self, process: Process) -> bool:
        return self._get(process, "/health") is not None

    def seats(self, silent: list[Process] | None = None) -> list[Process]:
        """The newest committee that any node knows, beginning with its leader."""
        asked = [node for node in self.of_kind("core", "standby") if node not in (silent or [])]
        reports: list[Any] = [json.loads(self._get(node, "/v1/status") or "{}") for node in asked]
        newest = max(reports, key=lambda report: (report.get("epoch", -1), report.get("view", -1)))
        members = [self.processes[name] for name in newest["committee"]]
        leader = self.processes.get(newest.get("leader"))
        return sorted(members, key=lambda member: member is not leader)

    def _lay_out(self, accounts: int, gateways: int, watchers: int) -> None:
        crowded = [host.port.address for host in self.crowded]
        sites = ",".join(f"{host.port.address}=site-{host.port.site}" for host in self.hosts)
        run(MERIDIAN, "layout", "--dir", self.layout, "--accounts", accounts, "--hosts", ",".join(crowded),
            "--sites", sites,
            "--gateways", gateways, "--watchers", watchers, "--watcher-hosts", self.watching.port.address)

    def _prepare(self, process: Process) -> None:
        process.host.processes.append(process)
        # The log is kept off the host's disk, so that it tells what happened just before a power loss.
        folder = process.data.parent
        folder.mkdir(mode=0o700, parents=True)
        (folder / "log").symlink_to(self.logs / f"{process.name}.log")
        if process.name.startswith(("core", "standby")):
            file = self.layout / process.name / "settings.json"
            retention = "archive" if process.name in ARCHIVES else "prune"
            file.write_text(json.dumps(json.loads(file.read_text()) | {"retention": retention}))

    def _get(self, process: Process, path: str) -> bytes | None:
        entry = self._entries[process.name]
        request = urllib.request.Request(entry["url"] + path, headers={"Authorization": "Bearer " + entry["token"]})
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=self._tls))
        try:
            with direct.open(request, timeout=1) as reply:
                return bytes(reply.read())
        except (OSError, HTTPException):
            return None
