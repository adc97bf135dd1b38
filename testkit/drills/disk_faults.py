"""What can happen to a node's data folder."""
import os
import shutil


def copy_frozen(data, target):
    """Copies the folder of a frozen node in a moment, by linking the large files that never change again."""
    growing = {max((data / shelf).glob("*.log"), default=None) for shelf in ("blocks", "backfill")}

    def copy(source, destination):
        path = data / os.path.relpath(source, data)
        is_final = path.name.startswith("state-") or (path.parent.name in ("blocks", "backfill") and path not in growing)
        (os.link if is_final else shutil.copy2)(source, destination)

    shutil.copytree(data, target, copy_function=copy)


def damage(data):
    """Overwrites some bytes of the newest snapshot, of the last two files of blocks, and of the voting key."""
    newest_snapshot = max((data / "snapshots").glob("state-*"))
    for path in [newest_snapshot, *sorted((data / "blocks").glob("*.log"))[-2:], data / "signing" / "voting.key"]:
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"\xa5" * 16)


def forget_cache(data):
    """A machine that has lost power reads everything from its disk."""
    for path in filter(lambda path: path.is_file(), data.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
