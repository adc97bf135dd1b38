"""Makes processes of the drill limp, as if other tenants took their CPU in bursts."""
import contextlib
import os
import random
import signal
import threading
import time

STOP_S = (0.02, 0.16)
# With these gaps a process is stopped for a quarter of the time.
GAP_S = (0.0, 0.54)


class Limp:
    """Each process is stopped by itself, until `close`."""

    def __init__(self) -> None:
        self._ended = threading.Event()
        self._threads: list[threading.Thread] = []

    def add(self, pid: int) -> None:
        self._threads.append(threading.Thread(target=self._stop_in_bursts, args=(os.pidfd_open(pid),), daemon=True))
        self._threads[-1].start()

    def close(self) -> None:
        """Returns once every process runs again."""
        self._ended.set()
        for thread in self._threads:
            thread.join()

    def _stop_in_bursts(self, process: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            while not self._ended.wait(random.uniform(*GAP_S)):
                signal.pidfd_send_signal(process, signal.SIGSTOP)
                time.sleep(random.uniform(*STOP_S))
                signal.pidfd_send_signal(process, signal.SIGCONT)
        os.close(process)
