"""The runbook's procedures for a cell that runs for years: a backup and its restore, a new version, a new format, and a new address."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from driver.faults import Faults
from driver.record import now_us

from ..builds import ALLERGIC, FORMAT_7, NEXT_VERSION
from ..judge import read_lines
from ..senders import ODD
from ..ward import StrictDoors
from ..watchers import new_order
from .disks import DiskFaults
from .operations import Operations
from .restores import Restores


class Years(DiskFaults, Operations, Restores, Faults):
    # Storm has these.
    _shims: list[str]
    _try: Callable[..., str]
    _found: Callable[[str, str], None]
    _log: Callable[[str], Path]
    _meanwhile: Callable[[list[str], float], None]

    def restore_backup(self, *company: str) -> None:
        """Backups are killed, each beside another. Then every replica and shim loses its disk, and the last backup is restored."""
        for _ in range(3):
            with self._begin("backup", "--to", self._vault()) as doomed, self._begin("backup", "--to", self._vault()) as other:
                time.sleep(self._random.uniform(0.05, 1))
                doomed.kill()
            if other.returncode or "REFUSED" in self._try("backup", "--to", self._vault(), "--verify"):
                self._found("backup", f"beside one that was killed, a backup ended with {other.returncode}: {self._line.get('person')}")
        self.restore("backup", *company, witnesses="lost")

    def new_version(self) -> None:
        """Every node goes to the next version's build, back and forward. The leader is killed as the cell is raised. It excuses nothing."""
        first = self._deployment.binary
        for build in first + NEXT_VERSION, first, first + NEXT_VERSION:
            self._machine.install(build)
            self.rolling_restart()
            self._expect_of_allergic("dispensed", "before the raise")
        laggard = self._replicas()[1]
        self._machine.stop(laggard)
        self._expect_no_raise(f"{laggard} was down")
        self._machine.install(first)
        self._machine.start(laggard)
        self._machine.await_ready()
        self._expect_no_raise(f"{laggard} was rolled back")
        self._machine.stop(laggard)
        self._machine.install(first + NEXT_VERSION)
        self._machine.start(laggard)
        self._machine.await_ready()
        leader, began_us = self._replicas()[0], now_us()
        with self._begin("upgrade", "--why", "the next version") as doomed:
            time.sleep(self._random.uniform(0.02, 0.3))
            self._machine.kill(leader)
            doomed.kill()
        self._machine.start(leader)
        self._machine.await_ready()
        self._deployment.command("upgrade", "--why", "the next version")
        self._expect_of_allergic("rejected", "after the raise")
        self._meanwhile(["crash/2/wipe"], 0)
        self._expect_one_version_each(began_us)

    def convert(self) -> None:
        """A cell of an earlier format is stopped with orders in flight and unbilled. It is started on this build, and killed as it converts."""
        time.sleep(10)
        replicas = self._replicas()
        self._excuse("all")
        self._machine.kill("standin-billing")
        time.sleep(3)
        self._machine.stop(*self._shims)
        stopping_us = now_us()
        self._machine.stop(*replicas)
        if self._deployment.binary.endswith(FORMAT_7):  # That build showed a read up to half a second before it stored it.
            self._line["untrailed"] = [stopping_us - 500_000, now_us()]
        with self._outage(replicas):
            self._deployment.binary = self._deployment.binary.rpartition("-")[0]
            self._machine.install(self._deployment.binary)
        for _ in range(3):
            self._machine.start(*replicas)
            time.sleep(self._random.uniform(0.05, 0.4))
            self._machine.kill(*replicas)
        self._machine.start(*replicas, *self._shims, "standin-billing")
        self._machine.await_ready()
        self._meanwhile(["crash/2/wipe"], 5)

    def new_address(self, address: str, damage: str) -> None:
        """The leader moves, with its disk or without. Its old machine returns during a partition, and is locked out. It excuses nothing."""
        name, *others = self._replicas()
        node = self._deployment.nodes[name]
        self._machine.kill(name)
        home = self._copy_machine(name)
        self._machine.remove_markers(name)
        self._damage(damage, [name])
        self._deployment.command("readdress", f"{name}={address}")
        node |= next(each for each in json.loads(self._deployment.command("nodes", "--json"))["nodes"] if each["name"] == name)
        self._machine.start(name)
        self._machine.await_ready()
        with self._old_machine_returns(name, home, others), self._outage(others[:2]):
            time.sleep(8)  # The cell serves only if the new machine counts.
        self._deployment.command("revoke", name, "--why", "a new address")

    def _prepare(self, damage: str, names: list[str]) -> None:
        if damage != "backup":
            return super()._prepare(damage, names)
        self._deployment.command("backup", "--to", self._vault())

    def _damage(self, damage: str, names: list[str]) -> None:
        if damage != "backup":
            return super()._damage(damage, names)
        self._machine.wipe(*names)
        self._deployment.command("backup", "--to", self._vault(), "--verify")
        self._deployment.command("restore", "--from", self._vault())

    def _vault(self) -> str:
        return (self._deployment.folder / "backups/vault").as_uri()

    def _begin(self, verb: str, *args: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([self._deployment.binary, verb, self._deployment.folder, *args])

    def _expect_no_raise(self, though: str) -> None:
        if "REFUSED" not in (said := self._try("upgrade", "--why", "too early", "--patience", "2s")):
            self._found("version", f"`upgrade` went ahead though {though}: {said}")
        self._expect_of_allergic("dispensed", f"while {though}")

    def _expect_of_allergic(self, state: str, when: str) -> None:
        """Places an order that only the next version rejects. It is of a hospital that the other rules leave alone."""
        order, doors = new_order(ODD, f"allergy-{now_us()}", "d0004", patient=ALLERGIC), StrictDoors(self._deployment.tls)
        answers = (doors.send(replica, self._deployment.token, "json", "order", order, 2) for replica in self._deployment.replicas * 4)
        record: dict[str, object] = next((body for status, body in answers if status == 200), {})
        doors.close()
        if record.get("state") != state:
            self._found("version", f"an order that only the next version rejects was not {state} {when}: {record}")

    def _expect_one_version_each(self, raised_after_us: int) -> None:
        """A call's id shows the version of the rules that made it."""
        is_new: dict[tuple[str, str], bool] = {}
        for line in (line for system in self._deployment.config["system"] for line in read_lines(self._log(system["name"])) if "request" in line):
            order, marked = (line["request"]["hospital"], line["request"]["order_id"]), ":v1:" in line["call"]
            if is_new.setdefault(order, marked) != marked:
                self._found("version", f"{line['call']} is of other rules than its order began with")
            if marked and line["at_us"] < raised_after_us:
                self._found("version", f"{line['call']} was made before the raise")
        if not any(is_new.values()):
            self._found("version", "no call was made under the new rules")
