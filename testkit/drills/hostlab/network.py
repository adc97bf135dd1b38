"""The router between the hosts. It is the drill's own network namespace, which the callers share and nothing leaves."""
import contextlib
import itertools
import os
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from .shell import run

ROUTER = "10.201.0.1"
MTU = 60000
# Both ends of a link have this address, so neither needs ARP.
MAC = "02:00:00:00:00:01"


@dataclass(frozen=True)
class Port:
    """Where a host is plugged in."""

    number: int
    site: int

    @property
    def link(self) -> str:
        return f"host{self.number}"

    @property
    def address(self) -> str:
        return f"10.201.{self.site}.{self.number}"


def open_router() -> None:
    run("sysctl", "-q", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0")
    _ip("link set lo up", f"address add {ROUTER}/32 dev lo", "route add blackhole 10.201.0.0/16")
    run("mount", "--mkdir", "-t", "tmpfs", "namespaces", "/run/netns")


def delay(port: Port, cores: set[int], round_trips_ms: Sequence[int], tick_us: int, work: Path) -> subprocess.Popen[bytes]:
    """What the host sends to other sites passes a delay line, which runs on its cores as a network card's driver would."""
    program = work / "delay_line"
    if not program.exists():
        run("cc", "-O2", "-o", program, Path(__file__).with_name("delay_line.c"))
    line, table = f"delay{port.number}", _table_of(port)
    _ip(f"tuntap add {line} mode tun", f"link set {line} mtu {MTU} txqueuelen 20000 up",
        f"route add default dev {line} table {table}", f"route add throw 10.201.{port.site}.0/24 table {table}")
    share_delay(port, port)
    one_way_us = [str(round_trip * 500) for round_trip in round_trips_ms]
    process = subprocess.Popen([program, line, str(tick_us), *one_way_us], start_new_session=True)
    os.sched_setaffinity(process.pid, cores)
    os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
    return process


def share_delay(port: Port, neighbour: Port) -> None:
    """The host uses the delay line of one in its site. A line takes CPU for its ticks, however idle it is."""
    _ip(f"rule add iif {port.link} table {_table_of(neighbour)}")


def _table_of(port: Port) -> int:
    return 100 + port.number


def plug(port: Port) -> None:
    """Gives the host a new network stack, which stays silent until `link_up`."""
    both = f"address {MAC} mtu {MTU}"
    _ip(f"netns add {port.link}", f"link add {port.link} {both} type veth peer name eth0 {both} netns {port.link}",
        f"link set {port.link} arp off up", f"route add {port.address} dev {port.link} src {ROUTER}")


def link_up(port: Port) -> None:
    run(*inside(port), "ip", "-batch", "-", stdin=f"""link set lo up
        address add {port.address}/16 dev eth0
        link set eth0 arp off up\n""")


def cut_off(ports: Iterable[Port]) -> None:
    """From now on these hosts hear nobody, and nobody hears them."""
    _ip(*(f"rule add priority 1 {way} blackhole" for port in ports for way in (f"iif {port.link}", f"to {port.address}")))


def unplug(port: Port) -> None:
    """No peer hears that the host's connections close."""
    _ip(f"link delete {port.link}", f"netns delete {port.link}")


def inside(port: Port) -> list[str]:
    """Unlike `ip netns exec` it copies no mounts, which would keep other hosts' disks from being unmounted."""
    return ["nsenter", f"--net=/run/netns/{port.link}"]


def block(senders: Iterable[Port], receivers: Iterable[Port]) -> str:
    return f"ip saddr {_addresses(senders)} ip daddr {_addresses(receivers)} drop"


def lose(senders: Iterable[Port], percent: float) -> str:
    """A packet passes the router again after its delay, and is at risk only the first time."""
    return f'iifname "host*" ip saddr {_addresses(senders)} numgen random mod 10000 < {round(percent * 100)} drop'


_tables = itertools.count()


@contextlib.contextmanager
def filtered(*rules: str) -> Iterator[None]:
    table = f"fault{next(_tables)}"
    chain = "\n".join(["type filter hook prerouting priority 0;", *rules])
    run("nft", "-f", "-", stdin=f"table ip {table} {{\nchain arriving {{\n{chain}\n}}\n}}\n")
    try:
        yield
    finally:
        run("nft", "delete", "table", "ip", table)


def _addresses(ports: Iterable[Port]) -> str:
    return "{ " + ", ".join(port.address for port in ports) + " }"


def _ip(*commands: str) -> None:
    run("ip", "-batch", "-", stdin="\n".join(commands) + "\n")
