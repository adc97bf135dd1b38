"""Running the system's tools, and waiting."""
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

T = TypeVar("T")


def run(*words: object, stdin: str = "") -> str:
    """Returns what the command printed. Its complaints go to standard error."""
    return subprocess.run(list(map(str, words)), input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout


def isolate() -> NoReturn:
    """Runs this program again with --isolated, in namespaces with which every process, mount and link ends."""
    # The shell is their init, and reaps the orphans.
    os.execvpe("unshare", ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit',
                           "init", sys.executable, *sys.argv, "--isolated"], os.environ | {"MERIDIAN_NO_BUILD": "1"})


def together(action: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(max_workers=64) as pool:
        list(pool.map(action, items))


def wait_for(condition: Callable[[], object], patience_s: float, pause_s: float = 0.01) -> bool:
    """Says whether it came true."""
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(pause_s)
    return True


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')}  {text}\n", end="", flush=True)
