"""A deployment's sites on this machine. Every member, standby and gateway process has a host, and watchers share theirs."""
import contextlib
import itertools
import os
import shlex
import signal
import subprocess
from argparse import Namespace
from pathlib import Path

from hostlab import network
from hostlab.geography import SITE_NAMES, Geography
from hostlab.host import MERIDIAN
from hostlab.shell import run, wait_for
from loaded_cluster import Deployment

CORES_OF_A_HOST = 8
WATCHERS_OF_A_HOST = 8
DELAY_TICK_US = 500
END_PATIENCE_S = 30


class Sites:
    def __init__(self, work: Path, geography: Geography, options: Namespace) -> None:
        self.work, self.geography, self._options = work, geography, options
        self._meridian = options.checkout / "meridian"
        self._ports: dict[str, network.Port] = {}
        self.pids: dict[str, int] = {}
        self._commands: list[subprocess.Popen[bytes]] = []
        network.open_router()
        self._lay_out()
        self.deployment = Deployment(work / "layout")
        self.hosts: dict[str, str] = {
            entry["name"]: entry["host"]
            for entry in [*self.deployment.nodes.values(), *self.deployment.gateways, *self.deployment.spares]}

    def start(self) -> None:
        commands = {host: self.spawn(host, host, "start-host", host, "--layout", self.work / "layout") for host in self._ports}
        for host, command in commands.items():
            if command.wait():
                raise SystemExit(f"sites: {host} did not start: {self.notes_of(host)}")
        self.pids |= {name: int((self.work / host / name / "pid").read_text()) for name, host in self.hosts.items()}
        run("sync", "--file-system", self.work)

    def close(self) -> None:
        """Returns once nothing writes to the folder."""
        for command in self._commands:
            command.kill()
            command.wait()
        pids = [int(pid) for file in self.work.glob("*/*/pid") for pid in file.read_text().split()]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_for(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids), END_PATIENCE_S)

    def site_of(self, name: str) -> int:
        """From 0."""
        return self._ports[self.hosts[name]].site - 1

    def end(self, name: str, number: signal.Signals) -> None:
        os.kill(self.pids.pop(name), number)

    def cut_off(self, names: list[str]) -> None:
        network.cut_off(self._ports[self.hosts[name]] for name in names)

    def spawn(self, label: str, host: str, *words: object) -> subprocess.Popen[bytes]:
        """Runs a command on a host. Its output goes to `LABEL.out`."""
        # Through the SDK the gateways run inside bench, so that must be of the cluster's build.
        meridian = MERIDIAN if words[0] == "bench" and self._options.via == "messages" else self._meridian
        command = [*network.inside(self._ports[host]), meridian, *words, "--dir", self.work / host]
        with (self.work / f"{label}.out").open("w") as out, (self.work / f"{label}.err").open("w") as notes:
            self._commands.append(subprocess.Popen(list(map(str, command)), stdout=out, stderr=notes, start_new_session=True,
                                                   env=self._environment(host, words[0] == "bench")))
        return self._commands[-1]

    def notes_of(self, label: str) -> str:
        return (self.work / f"{label}.err").read_text()

    def _environment(self, host: str, is_bench: bool) -> dict[str, str]:
        """The caller's own flags come last, and so they win."""
        cores = f"-XX:ActiveProcessorCount={CORES_OF_A_HOST}"
        sized = f"{cores} -Xms{self._options.heap} -Xmx{self._options.heap}"
        has_watchers = any(name.startswith("watcher") and at == host for name, at in self.hosts.items())
        flags = {"MERIDIAN_OPTS": sized if is_bench else cores, "MERIDIAN_GATEWAY_OPTS": sized,
                 "MERIDIAN_NODE_OPTS": "" if has_watchers else f"{cores} -Xms{self._options.node_heap} -Xmx{self._options.node_heap}"}
        return os.environ | {name: f"{ours} {os.environ.get(name, '')}" for name, ours in flags.items()}

    def _lay_out(self) -> None:
        options, seats = self._options, self.geography.members

        def spread(count: int) -> list[int]:
            """From the last site, so that the largest bank is the farthest, and the first standby in a small site."""
            return list(itertools.islice(itertools.cycle(reversed(range(len(seats)))), count))

        sites = {"core": [site for site, count in enumerate(seats) for _ in range(count)],
                 "standby": spread(options.standbys), "gateway": spread(options.gateways or len(seats)),
                 "watcher": spread(-(-options.watchers // WATCHERS_OF_A_HOST))}
        hosts = [f"--{kind}-hosts=" + ",".join(map(self._plug, where)) for kind, where in sites.items() if where]
        run(self._meridian, "layout", "--dir", self.work / "layout", "--banks", options.banks, "--accounts", options.accounts,
            "--cores", sum(seats), "--standbys", options.standbys, "--watchers", options.watchers,
            "--hosts", next(iter(self._ports)), *hosts, *(["--drill"] if options.lie else []),
            "--sites", ",".join(f"{host}={SITE_NAMES[port.site - 1]}" for host, port in self._ports.items()),
            *shlex.split(options.layout))

    def _plug(self, site: int) -> str:
        port = network.Port(len(self._ports) + 1, site + 1)
        network.plug(port)
        network.link_up(port)
        if first := next((other for other in self._ports.values() if other.site == port.site), None):
            network.share_delay(port, first)
        else:
            line = network.delay(port, os.sched_getaffinity(0), self.geography.round_trips_ms[site], DELAY_TICK_US, self.work)
            self.pids[f"delay-{port.site}"] = line.pid
        self._ports[port.address] = port
        return port.address
