"""A host's disk: ext4 on a loop device, which can lose power and be slowed."""
import contextlib
import os
import signal
import threading
import uuid
from collections.abc import Iterator
from pathlib import Path

from .shell import run, wait_for

SIZE = 32 << 30
MIB = 1 << 20


class Throttle:
    """A control group for block I/O alone. One with a share of the CPU would disable the sessions' weights."""

    def __init__(self) -> None:
        self.group = Path("/sys/fs/cgroup/blkio", f"meridian-hosts-{uuid.uuid4().hex[:8]}")
        self.group.mkdir()

    def joined(self) -> list[str]:
        """The beginning of a command that runs in the group."""
        return ["sh", "-c", f'echo $$ > {self.group}/cgroup.procs && exec "$@"', "sh"]

    def limit(self, device: str, mib_per_s: int) -> None:
        """Zero lifts the limit."""
        number = os.stat(device).st_rdev
        for way in ("read", "write"):
            rule = f"{os.major(number)}:{os.minor(number)} {mib_per_s * MIB}"
            (self.group / f"blkio.throttle.{way}_bps_device").write_text(rule)

    def close(self) -> None:
        """Ends the processes in the group, which are all the drill's."""
        wait_for(lambda: not self._kill_all(), 30, 0.1)
        self.group.rmdir()

    def _kill_all(self) -> int:
        pids = (self.group / "cgroup.procs").read_text().split()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        return len(pids)


class Disk:
    def __init__(self, folder: Path, throttle: Throttle) -> None:
        self.folder, self._throttle = folder, throttle
        self._caps: list[int] = []
        self._lock = threading.Lock()
        folder.mkdir(parents=True)
        image = folder.with_suffix(".img")
        with image.open("wb") as file:
            file.truncate(SIZE)
        run("mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", image)
        # Direct I/O keeps the image out of the page cache, so a disk that is mounted again is cold.
        self._device = run("losetup", "--find", "--show", "--direct-io=on", image).strip()
        # Detached while it is open, the device and its image vanish when the drill ends, however that happens.
        self._keeper = os.open(self._device, os.O_RDONLY)
        run("losetup", "--detach", self._device)
        image.unlink()
        self._mount()

    def cut_power(self) -> None:
        """Nothing more is written, and that includes the journal."""
        (self.folder / "unsynced").write_text("x")
        run("xfs_io", "-x", "-c", "shutdown", self.folder)

    def remount(self) -> bool:
        """Says whether the unsynced write that came just before the cut is gone."""
        run("umount", self.folder)
        self._mount()
        witness = self.folder / "unsynced"
        is_lost = not witness.exists() or witness.read_text() != "x"
        witness.unlink(missing_ok=True)
        return is_lost

    @contextlib.contextmanager
    def capped(self, mib_per_s: int) -> Iterator[None]:
        """Of caps that overlap, the lowest holds."""
        with self._lock:
            self._caps.append(mib_per_s)
            self._throttle.limit(self._device, min(self._caps))
        try:
            yield
        finally:
            with self._lock:
                self._caps.remove(mib_per_s)
                self._throttle.limit(self._device, min(self._caps, default=0))

    def _mount(self) -> None:
        run("mount", "-o", "discard", self._device, self.folder)
