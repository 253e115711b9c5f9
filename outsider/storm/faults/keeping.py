"""What keeps an order safe: syncs, the peers' copies of its record, and backups."""

import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from driver.record import now_us

from .base import Family, comes_true

HELD_S = 7


class Keeping(Family):
    _slow_syncs: Callable[..., AbstractContextManager[None]]

    def held_syncs(self, whose: str) -> None:
        """No sync returns at three replicas: the leader among them, or only followers. A kill can't show a missing sync, but this can."""
        victims, end_us = self._replicas()[whose == "followers":][:3], now_us() + HELD_S * 10**6
        self._line["excuses"].append("majority")
        with self._slow_syncs(victims, HELD_S):
            if not comes_true(lambda: all(map(self._is_traced, victims)), HELD_S / 2):
                raise OSError("strace was too slow to attach")
            time.sleep(0.5)
            self._line["unsynced"] = {"start_us": now_us(), "end_us": end_us}
            time.sleep(max(0, end_us - now_us()) / 10**6)

    def rot_everywhere(self, among: str) -> None:
        """A bit flips in each replica's largest such file, in another fifth of it on each. None may set its disk aside."""
        time.sleep(8)
        replicas = self._replicas()
        self._machine.kill(*replicas)
        with self._outage(replicas):
            for n, name in enumerate(replicas):
                path = _flip_in_largest(self._state(name), among, (n + self._random.uniform(0.3, 0.7)) / 5)
                self._line.setdefault("rot", []).append([name, path.name])
        self._machine.start(*replicas)
        time.sleep(15)
        self._trial("mending", "the disks that were set aside", [], [name for name in replicas if any(self._state(name).parent.glob("damaged*"))])

    def spoilt_backups(self) -> None:
        """Copies of a backup are damaged, cut short or partial. Each is restored into a copy of the deployment, whose nodes never run."""
        folder = self._deployment.folder
        vault, copy, spare = (folder / "backups" / name for name in ("sound", "spoilt", "spare"))
        self._deployment.command("backup", "--to", vault.as_uri())
        for harm in "flipped", "cut", "deleted", "none":
            for old in copy, spare:
                shutil.rmtree(old, ignore_errors=True)
            shutil.copytree(vault, copy)
            shutil.copytree(folder, spare, ignore=shutil.ignore_patterns("data", "backups", "*.log", "layout-*"))
            if harm != "none":
                path = _flip_in_largest(copy, "*", self._random.random())
                if harm == "cut":
                    path.write_bytes((vault / path.relative_to(copy)).read_bytes()[:-20])
                if harm == "deleted":
                    path.unlink()
            verified = "REFUSED" not in self._try("backup", "--to", copy.as_uri(), "--verify")
            restored = subprocess.run([self._deployment.binary, "restore", spare, "--from", copy.as_uri()], check=False).returncode == 0
            self._trial("backup", f"a backup verifies and is restored, with the harm {harm}", [harm == "none"] * 2, [verified, restored])

    def _state(self, name: str) -> Path:
        return Path(self._deployment.nodes[name]["data"], "state")

    def _is_traced(self, name: str) -> bool:
        return not any("TracerPid:\t0\n" in path.read_text() for path in Path(f"/proc/{self._machine.pid(name)}/task").glob("*/status"))


def _flip_in_largest(folder: Path, among: str, share: float) -> Path:
    path = max((path for path in folder.rglob(among) if path.is_file()), key=lambda path: path.stat().st_size)
    contents = bytearray(path.read_bytes())
    contents[int(len(contents.rstrip(b"\0")) * share)] ^= 1
    path.write_bytes(contents)
    return path
