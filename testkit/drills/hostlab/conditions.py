"""Slow disks, packet loss and wrong clocks, which excuse nothing."""
import contextlib

from . import network
from .cluster import Cluster
from .plan import Fault
from .record import Record


def in_force(fault: Fault, cluster: Cluster, record: Record) -> contextlib.AbstractContextManager[None]:
    target, amount = fault.targets[0], fault.amounts[0]
    hosts = [host for host in cluster.hosts
             if (host.port.site if fault.kind == "lossy_site" else host.port.number) == target + 1]
    match fault.kind:
        case "slow_disk":
            condition = hosts[0].disk.capped(int(amount))
        case "wrong_clock":
            condition = hosts[0].clock_wrong_by(int(amount))
        case _:
            condition = network.filtered(network.lose([host.port for host in hosts], amount))
    what = " ".join([fault.kind, str(amount), *(host.name for host in hosts)])
    return record.listed(what, "degraded", [process for host in hosts for process in host.processes], condition)
