"""This checkout's build and the previous release's, for a drill that runs both. Run by itself, it builds the previous one."""
import os
import re
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PREVIOUS_COMMIT = "3d290248"


@dataclass(frozen=True)
class Build:
    name: str
    home: Path

    def attempt(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.home / "meridian", *map(str, words)], capture_output=True, text=True,
                              env={**os.environ, "MERIDIAN_NO_BUILD": "1"})

    def newest_rules(self) -> int:
        return int(re.findall(r"versions 1 to (\d+) of the rules", self.attempt("--version").stdout)[0])


def compiled(home: Path) -> Path:
    subprocess.run([home / "meridian", "--help"], check=True, stdout=subprocess.DEVNULL)
    return home


def this_build() -> Build:
    return Build("new", compiled(ROOT))


def previous_build(home: Path | None) -> Build:
    """The one in `home`, or else one that is built from the repository's history and kept in the user's cache."""
    if home:
        return Build("old", home.resolve())
    cache = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "meridian")
    home = cache / f"release-{PREVIOUS_COMMIT}"
    if not home.exists():
        cache.mkdir(parents=True, exist_ok=True)
        sources = subprocess.run(["git", "archive", PREVIOUS_COMMIT], cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
        with tempfile.TemporaryDirectory(dir=cache) as draft:
            subprocess.run(["tar", "-x", "--one-top-level=release"], cwd=draft, check=True, input=sources)
            shutil.move(Path(draft, "release"), home)
    return Build("old", compiled(home))


def typescript_verifier() -> list[str]:
    """The command, which is compiled first."""
    home = ROOT / "typescript"
    if not (home / "node_modules").exists():
        subprocess.run(["npm", "ci", "--no-audit", "--no-fund"], cwd=home, check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["npm", "run", "build"], cwd=home, check=True, stdout=subprocess.DEVNULL)
    return ["node", str(home / "build/src/main.js")]


if __name__ == "__main__":
    previous_build(None)
