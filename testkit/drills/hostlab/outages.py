"""Faults that stop processes or cut them off. Each returns once it is healed and every bank is served again."""
import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from . import network
from .cluster import START_PATIENCE_S, Cluster
from .host import Host, Process
from .plan import Fault
from .record import Record
from .shell import now_ms, run, say, together, wait_for

F = 2
BOOT_S = 2
BARE_QUORUM_S = 15
AGE_OF_COPY_S = 6


class Outages:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self._cluster, self._record = cluster, record
        self._starting: list[subprocess.Popen[bytes]] = []
        self.lost_unsynced_write: list[bool] = []

    def inject(self, fault: Fault) -> None:
        seats = self._cluster.seats()
        say(f"{fault}; seats: " + " ".join(f"{seat.name}@{seat.host.port.number}" for seat in seats))
        members = [seats[target % len(seats)] for target in fault.targets]
        match fault.kind:
            case "total_power_loss":
                with contextlib.ExitStack() as caps:
                    for member, cap in zip(members, fault.amounts):
                        caps.enter_context(self._record.listed(f"{member.host.name}'s disk at {cap} MiB/s", "degraded",
                                                               member.host.processes, member.host.disk.capped(int(cap))))
                    self._power_loss(fault, self._cluster.crowded)
            case "host_power_loss":
                self._power_loss(fault, [members[0].host])
            case "watcher_power_loss":
                self._power_loss(fault, [self._cluster.watching])
            case "kill_to_bare_quorum" | "pause_to_bare_quorum":
                self._bare_quorum(fault, members)
            case "kill_members" | "pause_members":
                self._stop(fault, members)
            case "wipe_member":
                self._stop(fault, members, lambda: shutil.rmtree(members[0].data))
            case "roll_back_member":
                self._stop(fault, members, self._copy(members[0]))
            case "four_gateways":
                self._four_gateways(fault)
            case _:
                self._partition(fault)
        self.require_running()

    def require_running(self) -> None:
        while self._starting:
            if self._starting.pop().wait(START_PATIENCE_S) != 0:
                self._record.fail("a start command failed")
        for process in self._cluster.processes.values():
            if not process.is_running():
                self._record.fail(f"{process.name} ended by itself")
                process.host.start([process]).wait(START_PATIENCE_S)

    def _power_loss(self, fault: Fault, hosts: list[Host]) -> None:
        processes = [process for host in hosts for process in host.processes]
        what = fault.kind if len(hosts) > 1 else f"{fault.kind} {hosts[0].name}"
        with self._record.listed(what, "stopped", processes, _paused(processes)):
            ends = time.monotonic() + fault.seconds
            stopwatch = self._record.stopwatch(what)
            together(self._cut_power, hosts)
            time.sleep(max(0, ends - BOOT_S - time.monotonic()))
            together(network.link_up, [host.port for host in hosts])
            time.sleep(BOOT_S)
        started_ms = now_ms()
        self._starting += [host.start_all() for host in hosts]
        stopwatch(started_ms)

    def _cut_power(self, host: Host) -> None:
        host.disk.cut_power()
        network.unplug(host.port)
        together(Process.kill, host.processes)
        self.lost_unsynced_write.append(host.disk.remount())
        network.plug(host.port)

    def _stop(self, fault: Fault, victims: list[Process], meanwhile: Callable[[], None] = lambda: None) -> None:
        what = " ".join([fault.kind, *(victim.name for victim in victims)])
        with self._stopped(what, victims, is_pause=fault.kind.startswith("pause")):
            stopwatch = self._record.stopwatch(what)
            meanwhile()
            time.sleep(fault.seconds)
            healed_ms = now_ms()
        stopwatch(healed_ms)

    def _bare_quorum(self, fault: Fault, victims: list[Process]) -> None:
        is_pause = fault.kind.startswith("pause")
        beginning_ms = now_ms()
        together(Process.pause if is_pause else Process.kill, victims)
        begun_ms = now_ms()
        stopwatch = self._record.stopwatch(f"{fault.kind} of {len(victims)}")
        time.sleep(fault.seconds)

        def bring_back(some: list[Process]) -> int:
            healed_ms = now_ms()
            self._revive(some, is_pause)
            self._record.add(fault.kind, "stopped", some, beginning_ms, begun_ms, healed_ms, healed_ms)
            return healed_ms

        # A swap may have come between choosing the victims and stopping them.
        seats = self._cluster.seats(silent=victims)
        late = [victim for victim in victims if victim in seats][-F:]
        healed_ms = bring_back([victim for victim in victims if victim not in late])
        stopwatch(healed_ms)
        time.sleep(max(0, BARE_QUORUM_S - (now_ms() - healed_ms) / 1000))
        bring_back(late)

    def _four_gateways(self, fault: Fault) -> None:
        """One is paused, one killed, one wiped and one rolled back. The last two are owed service once they are healthy."""
        gateways = self._cluster.of_kind("gateway")
        paused, killed, wiped, old = (gateways.pop(target % len(gateways)) for target in fault.targets)
        roll_back = self._copy(old)
        with self._stopped("paused gateway", [paused], is_pause=True), \
                self._stopped("killed gateways", [killed, wiped, old], is_pause=False):
            shutil.rmtree(wiped.data)
            roll_back()
            time.sleep(fault.seconds)
            started_ms = now_ms()

        def rebuild(gateway: Process) -> None:
            if not wait_for(lambda: self._cluster.is_healthy(gateway), START_PATIENCE_S, 0.25):
                self._record.fail(f"{gateway.name} is not healthy {START_PATIENCE_S} s after losing data")
            healthy_ms = now_ms()
            self._record.add("lost data", "unreliable", [gateway], started_ms, started_ms, healthy_ms, healthy_ms)
            say(f"{gateway.name} was {'wiped' if gateway == wiped else 'rolled back'}, "
                f"and is healthy after {(healthy_ms - started_ms) / 1000:.1f} s")

        together(rebuild, [wiped, old])

    def _partition(self, fault: Fault) -> None:
        inside = [host for host in self._cluster.hosts if host.port.site - 1 in fault.targets]
        near = [host.port for host in inside]
        far = [host.port for host in self._cluster.hosts if host not in inside]
        outward, inward = network.block(near, far), network.block(far, near)
        rules = {"mute_site": [outward], "deafen_site": [inward]}.get(fault.kind, [outward, inward])
        what = " ".join([fault.kind, *(host.name for host in inside)])
        processes = [process for host in inside for process in host.processes]
        with self._record.listed(what, "cut_off" if len(rules) == 2 else "unreliable", processes, network.filtered(*rules)):
            stopwatch = self._record.stopwatch(what)
            time.sleep(fault.seconds)
            healed_ms = now_ms()
        stopwatch(healed_ms)

    @contextlib.contextmanager
    def _stopped(self, what: str, victims: list[Process], is_pause: bool) -> Iterator[None]:
        """The fault ends with the start command, and not when the processes are up."""
        beginning_ms = now_ms()
        together(Process.pause if is_pause else Process.kill, victims)
        begun_ms = now_ms()
        yield
        healed_ms = now_ms()
        self._revive(victims, is_pause)
        self._record.add(what, "stopped", victims, beginning_ms, begun_ms, healed_ms, healed_ms)

    def _revive(self, victims: list[Process], is_pause: bool) -> None:
        if is_pause:
            for victim in victims:
                victim.resume()
        else:
            self._starting += [host.start(victim for victim in victims if victim.host == host)
                               for host in {victim.host for victim in victims}]

    def _copy(self, process: Process) -> Callable[[], None]:
        """Copies its data, voting key and all, lets the copy grow old, and returns the way to put it back."""
        copy = process.host.disk.folder / "old-copy"
        with self._stopped("paused for a copy", [process], is_pause=True):
            _copy_quickly(process.data, copy)
        time.sleep(AGE_OF_COPY_S)

        def put_back() -> None:
            shutil.rmtree(process.data)
            copy.rename(process.data)
            run("sync", "--file-system", process.data)

        return put_back


@contextlib.contextmanager
def _paused(processes: list[Process]) -> Iterator[None]:
    together(Process.pause, processes)
    yield


def _copy_quickly(data: Path, target: Path) -> None:
    """Links the large files that never change again."""
    sealed = {*data.rglob("*.sst"), *data.glob("snapshots/state-*")}
    for shelf in ("blocks", "backfill"):
        sealed.update(sorted((data / shelf).glob("*.log"))[:-1])

    def copy(source: str, destination: str) -> None:
        if Path(source) in sealed:
            os.link(source, destination)
        else:
            shutil.copy2(source, destination)

    shutil.copytree(data, target, copy_function=copy)
