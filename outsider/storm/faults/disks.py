"""Disks that are lost, damaged or full, and a replaced machine that returns."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from driver.faults import SYSTEMS

from ..network import between, both_ways
from . import aim


class DiskFaults:
    def rolling_loss(self, for_s):
        """Two disks are lost or rolled back, and two others the moment that those are trusted, with cuts and crashes meanwhile."""
        self._line["excuses"].append("majority")
        replicas, until, victims = self._replicas(), time.monotonic() + float(for_s), []
        self._machine.back_up(*replicas)
        while time.monotonic() < until:
            victims = self._random.sample([name for name in replicas if name not in victims], 2)
            crashed = self._random.sample([name for name in replicas if name not in victims], self._random.choice([0, 0, 1, 3]))
            self._machine.kill(*victims, *crashed)
            for name in victims:
                self._damage(self._random.choice(["wipe", "rollback"]), [name])
            self._machine.remove_markers(*self._random.choice([[], victims, victims + crashed]))
            self._network.cut([link for link in between(replicas, replicas) if self._random.random() < 0.25])
            self._machine.start(*victims, *crashed)
            healing, give_up = time.monotonic() + self._random.uniform(0, 1.5), time.monotonic() + 60
            while not all(self._status(n).get("trusted") for n in victims + crashed):
                if healing and time.monotonic() > healing:
                    healing = self._network.heal()
                if time.monotonic() > give_up:
                    raise RuntimeError(f"{victims} were not trusted within a minute")
                time.sleep(0.005)
            self._network.heal()
            self._line["rounds"] = self._line.get("rounds", 0) + 1
            if self._random.random() < 0.3:
                self._machine.back_up(self._random.choice(replicas))

    def twin(self, disk="empty"):
        """a1 is given up for lost, and replaced, on an empty disk or on a copy that is vouched for. It was only cut off, and returns during a partition."""
        others = ["a2", "a3", "a4", "a5"]
        self._line["excuses"] = [*SYSTEMS, "majority"]
        self._machine.kill("a1")
        home = self._copy_machine("a1")
        text = (home / "unidose.toml").read_text()
        for address in (self._deployment.config["cell"][0]["replica"][0][door] for door in ("api", "peer", "mllp")):
            text = text.replace(address, f"127.0.0.1:{int(address.split(':')[1]) + 300}")
        (home / "unidose.toml").write_text(text)
        self._machine.remove_markers("a1")
        if disk == "empty":
            self._machine.wipe("a1")
            self._machine.start("a1")
        else:
            self._network.cut(both_ways(["a1"], others))  # Or they would catch it up before the vouch.
            self._machine.start("a1")
            time.sleep(2)
            self._deployment.command("vouch", "a1")
            self._network.heal()
            time.sleep(3)
        self._machine.await_ready()
        with self._old_machine_returns("a1", home, others):
            time.sleep(10)

    def _copy_machine(self, name: str) -> Path:
        """Returns a deployment's folder with all that a stopped replica's machine has: its keys, its disk and its marker."""
        folder, home = self._deployment.folder, self._deployment.folder.with_name("twin")
        shutil.rmtree(home, ignore_errors=True)
        shutil.copytree(folder, home, ignore=shutil.ignore_patterns("data", "*.log"))
        shutil.copytree(self._deployment.config["marker_dir"], home / "markers")
        shutil.copytree(folder / "data" / name, home / "data" / name)
        config = home / "unidose.toml"
        config.write_text(re.sub(r"(?m)^marker_dir = .*$", f'marker_dir = "{home}/markers"', config.read_text()))
        return home

    @contextlib.contextmanager
    def _old_machine_returns(self, name: str, home: Path, others: list[str]) -> Iterator[None]:
        """It reaches the first two of the others, and the new machine of that name reaches the last two."""
        folder = self._deployment.folder
        self._network.cut(both_ways(["twin", *others[:2]], [name, *others[2:]]))
        argv = [str(home) if word == str(folder) else word for word in self._deployment.nodes[name]["command"]]
        with open(folder / "twin.txt", "a") as log, subprocess.Popen(argv, stdout=log, stderr=log, group=self._network.gids["twin"]) as old:
            yield
            old.kill()
        self._network.heal()

    def rot(self, count, when, among="*"):
        """Damages one file on each of one or two replicas' disks, while they are stopped or running. Either may stop."""
        victims = self._random.sample(self._replicas(), int(count))
        for set_aside in self._deployment.folder.glob("data/*/damaged*"):
            shutil.rmtree(set_aside)
        if when == "stopped":
            self._machine.kill(*victims)
        for name in victims:
            self._spoil_kept_builds(name)
            with contextlib.suppress(FileNotFoundError):  # A running replica may rename or remove the file.
                self._strike(name, *aim.target(Path(self._deployment.nodes[name]["data"]), among, self._random))
        if when == "stopped":
            self._machine.start(*victims)
        for _ in range(3):
            time.sleep(1.5)
            self._line["stopped"] = self._line.get("stopped", []) + self._machine.restart_ended(victims)
        if when == "running":  # Damage that lies unnoticed would add up to more than two disks.
            self._machine.kill(*victims, may_have_ended=True)
            self._machine.start(*victims)
            time.sleep(1.5)
            self._machine.restart_ended(victims)
        self._line["set_aside"] = [name for name in victims if any(Path(self._deployment.nodes[name]["data"]).glob("damaged*"))]

    def _strike(self, name: str, path: Path, among: range) -> None:
        how, at = self._random.choice(["flip", "flip", "zero", "cut", "delete"]), self._random.choice(among)
        with open(path, "r+b") as file:
            file.seek(at)
            byte = file.read(1)
            file.seek(at)
            {"flip": lambda: file.write(bytes([byte[0] ^ 4])), "zero": lambda: file.write(bytes(512)),
             "cut": lambda: file.truncate(at), "delete": path.unlink}[how]()
        self._line.setdefault("rot", []).append([name, str(path.relative_to(self._deployment.folder)), how, at])

    def _spoil_kept_builds(self, name):
        """Flips a bit in each copy that a replica keeps of its executable."""
        for path in Path(self._deployment.nodes[name]["data"]).glob("builds/*"):
            with open(path, "r+b") as file:
                file.seek(at := self._random.randrange(path.stat().st_size))
                byte = file.read(1)[0]
                file.seek(at)
                file.write(bytes([byte ^ 4]))

    def bad_table(self, among="*.sst"):
        """One bit flips in the leader's largest such file, while two followers are down for so long that they need a snapshot."""
        time.sleep(12)
        self.crash(5)  # A replica writes a table as it starts.
        self._machine.await_ready()
        time.sleep(4)
        leader, *followers = self._replicas()
        self._machine.kill(*followers[:2])
        time.sleep(4)
        files = Path(self._deployment.nodes[leader]["data"], "state").glob(among)
        table = max(files, key=lambda path: path.stat().st_size)
        with table.open("r+b") as file:
            file.seek(at := table.stat().st_size * 7 // 10)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1]))
        self._line["rot"] = [[leader, table.name, "flip", at]]
        self._machine.start(*followers[:2])
        for second in range(15):
            time.sleep(1)
            self._machine.restart_ended([leader, *followers])
            if second == 8:  # It reads the table again.
                self._machine.kill(leader, may_have_ended=True)
                self._machine.start(leader)

    def full_disk(self, whom, count="1"):
        """Fills nodes' disks. A node may stop, and is started again once there is room."""
        victims = self._replicas()[:int(count)] if whom == "replica" else ["shim-" + name for name in self._excuse(whom)]
        ballast = [Path(self._deployment.nodes[name]["data"], "ballast") for name in victims]
        for path in ballast:
            room = os.statvfs(path.parent)
            with open(path, "w") as file, contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, room.f_bavail * room.f_frsize - self._random.choice([0, 4096, 65536, 1 << 20]))
        with self._outage(victims[:1]) if whom == "replica" and len(victims) < 3 else contextlib.nullcontext():
            if len(victims) > 2 and whom == "replica":
                self._line["excuses"].append("majority")
            for _ in range(2):  # The second time, it starts on a full disk.
                time.sleep(4)
                self._line["stopped"] = self._line.get("stopped", []) + self._machine.restart_ended(victims)
            time.sleep(1)
        for path in ballast:
            path.unlink()
        time.sleep(1)
        self._machine.restart_ended(victims)
