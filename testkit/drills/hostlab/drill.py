"""One run: starts the cluster and the callers, deals the faults, and has the record checked."""
import contextlib
import os
import subprocess
import threading
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import conditions, leaks, network, plan
from .cluster import Cluster
from .disk import Throttle
from .host import MERIDIAN, Process
from .outages import Outages
from .record import Record
from .shell import say, together, wait_for

LONGEST_RECORDING_S = 3600
CHECK_PATIENCE_S = 1800
NODES_COMPARED = 4


def drill(options: Namespace) -> int:
    network.open_router()
    throttle = Throttle()
    try:
        return _run(Cluster(options.dir, throttle, options.accounts, options.gateways, options.watchers), options)
    finally:
        throttle.close()


def _run(cluster: Cluster, options: Namespace) -> int:
    all_cores = os.sched_getaffinity(0)
    cluster.start()
    # Started on four cores, the callers would do without the optimising compiler.
    recorder = _start_recorder(cluster, options)
    for pid in (recorder.pid, os.getpid()):
        _pin(pid, cluster.watching.cores)
    record = Record(options.dir / "record")
    outages = Outages(cluster, record)
    is_over = threading.Event()
    with ThreadPoolExecutor() as pool:
        weather = pool.submit(_deal_conditions, cluster, record, options, is_over)
        try:
            _deal_outages(outages, record, options)
        finally:
            is_over.set()
        weather.result()
    (record.folder / "stop").touch()
    say("The faults are over. Settling, exporting and checking")
    _pin(recorder.pid, all_cores)
    log = cluster.logs / "recorder.log"
    wait_for(lambda: recorder.poll() is not None or "Checking the record" in log.read_text(), CHECK_PATIENCE_S, 1)
    outages.require_running()
    secrets = leaks.secrets(cluster)
    for leak in leaks.leaks(cluster, secrets):
        record.fail(leak)
    together(Process.kill, cluster.processes.values())
    if recorder.wait(CHECK_PATIENCE_S) != 0:
        record.fail(log.read_text().splitlines()[-1])
    lost = outages.lost_unsynced_write
    if lost and not any(lost):
        record.fail("no power loss lost an unsynced write")
    print((options.dir / "verdict.txt").read_text(), (record.folder / "waits.csv").read_text(),
          f"{sum(lost)} of {len(lost)} disks that lost power lost the write made just before.",
          f"The logs were searched for {len(secrets)} keys and tokens.",
          *(f"FAILED: {failure}" for failure in record.failures), sep="\n")
    return 1 if record.failures else 0


def _start_recorder(cluster: Cluster, options: Namespace) -> subprocess.Popen[bytes]:
    log = cluster.logs / "recorder.log"
    words = [MERIDIAN, "chaos", "--dir", cluster.layout, "--outside-faults", "--seed", options.seed, "--rate", options.rate,
             "--seconds", LONGEST_RECORDING_S, "--compare", NODES_COMPARED, "--out", options.dir / "record"]
    with log.open("w") as notes, (options.dir / "verdict.txt").open("w") as verdict:
        recorder = subprocess.Popen(list(map(str, words)), stdout=verdict, stderr=notes, start_new_session=True,
                                    env=os.environ | {"MERIDIAN_OPTS": "-XX:ActiveProcessorCount=8"})
    # The callers share their cores with the watchers, and must not be the ones who wait.
    Path("/proc", str(recorder.pid), "autogroup").write_text("-10")
    wait_for(lambda: recorder.poll() is not None or "recording" in log.read_text(), CHECK_PATIENCE_S, 0.2)
    if recorder.poll() is not None:
        raise ChildProcessError(f"the callers did not start; see {log}")
    return recorder


def _deal_outages(outages: Outages, record: Record, options: Namespace) -> None:
    """One that comes late, because service was, is not left out."""
    for fault in plan.outages(options.seed, options.seconds):
        time.sleep(max(0, fault.at_s - record.now_s()))
        outages.require_running()
        outages.inject(fault)
        time.sleep(max(0, plan.rest_s(fault) - record.since_healing_s()))
    time.sleep(max(0, options.seconds - record.now_s()))


def _deal_conditions(cluster: Cluster, record: Record, options: Namespace, is_over: threading.Event) -> None:
    for fault in plan.conditions(options.seed, options.seconds):
        if is_over.wait(fault.at_s - record.now_s()):
            return
        say(str(fault))
        with conditions.in_force(fault, cluster, record):
            is_over.wait(fault.seconds)


def _pin(pid: int, cores: set[int]) -> None:
    """The second pass finds the threads that were made during the first."""
    for _ in range(2):
        for thread in Path("/proc", str(pid), "task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
