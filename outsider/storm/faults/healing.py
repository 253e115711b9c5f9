"""Machines whose names go to spares, and that return. Hospitals that `balance` and `retire` move meanwhile."""

import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterator

from driver.record import seconds
from driver.ward import HOSPITALS

from ..network import both_ways
from ..roll import has_disk, look_at
from .base import Family, comes_true
from .links import HOLD_S

# Every spare's links are this slow while a handover is watched, so that its stages last long enough to aim at.
SLOW_S = 0.25
HANDED_WITHIN_S = 40


class Healing(Family):
    def handover(self, how: str, stage: str, then: str) -> None:
        """A replica falls silent. At a stage of its name's handover comes another trouble, which is one of the methods _then_*."""
        old, *others = self._random.sample(self._replicas(), 5)
        spares, name = self._spares_beside(old), self._deployment.names[old]
        self._line["handover"] = {"name": name, "from": old}
        self._network.delay(both_ways(spares, [old, *others]), SLOW_S)
        with contextlib.ExitStack() as absence:
            absence.enter_context(self._silent(how, old, others, spares))
            with self._outage([old]):
                new = self._await_stage(stage, name, old, others[0])
            self._line["handover"]["to"] = new
            getattr(self, "_then_" + then)(absence, old, new, others)
        self._network.heal()

    def _then_returns(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str]) -> None:
        absence.close()
        with self._outage([old]):
            time.sleep(3)

    def _then_spare_dies(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str]) -> None:
        """The old machine returns. It may erase nothing until some successor has caught up, and one must."""
        name, nodes = self._line["handover"]["name"], self._deployment.nodes
        self._machine.kill(new)
        had_disk = has_disk(nodes[old])
        absence.close()

        def is_served() -> bool:
            is_erased = had_disk and not has_disk(nodes[old])
            looks = [look_at(self._deployment, nodes[machine]) for machine in [old, *self._spares_beside(old)]]
            served = any(look["name"] == name and look["trusted"] for look in looks)
            if is_erased and not served:
                self._found("erased", f"{old} erased its disk before a successor had caught up: {looks}")
            return served or is_erased
        with self._outage([old]):
            self._trial("healing", f"{name} is served again, though {new} died as it caught up", True, comes_true(is_served, HANDED_WITHIN_S))
        self._machine.start(new)

    def _then_restart(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str], damage: str = "keep") -> None:
        """Every other machine of the cell crashes too, and all start again."""
        rest = [*others, *self._spares_beside(old)]
        self._machine.kill(*rest)
        with self._outage(rest):
            self._damage(damage, rest)
            self._linger()
        absence.close()
        self._machine.start(*rest)

    def _then_blackout(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str]) -> None:
        self._then_restart(absence, old, new, others, "reboot")

    def _then_two_more(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str], damage: str = "keep") -> None:
        """Two more crash as the old machine returns. Unless the successor has caught up, the cell may wait for one of them."""
        is_caught_up = self._status(new).get("trusted")
        self._machine.kill(*others[:2])
        absence.close()
        if is_caught_up:  # The cell must serve, and needs the successor for each commit. Slow links are no part of that fault.
            self._network.heal()
        self._line["excuses"] += ["majority"] * (not is_caught_up)
        with self._outage(others[:2]) if is_caught_up else contextlib.nullcontext():
            time.sleep(HOLD_S)
        self._damage(damage, others[:2])
        self._machine.start(*others[:2])

    def _then_two_wiped(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str]) -> None:
        """With the successor's, three disks may then be blank. Nothing may be lost, and nobody needed."""
        self._then_two_more(absence, old, new, others, "wipe")

    def _then_three_more(self, absence: contextlib.ExitStack, old: str, new: str, others: list[str]) -> None:
        """Three machines are left, the old one among them, and they have two names. They may do nothing."""
        self._machine.kill(*others[:3])
        with self._outage(others[:3]):
            absence.close()
            time.sleep(HOLD_S)
        self._machine.start(*others[:3])

    def attrition(self, *company: str) -> None:
        """A zone is lost, and then machines one by one, while a spare is left. Other faults follow. Only then do they return, on any disks."""
        leader, *followers = self._replicas()
        nodes = self._deployment.nodes
        zone = [name for name in (leader, *followers) if nodes[name]["zone"] == nodes[leader]["zone"]]
        rest = [name for name in followers if name not in zone]
        lost, witness = [*zone, *rest[:-1]][:len(self._spares_beside(leader))], rest[-1]
        self._machine.back_up(*lost)
        with self._outage([leader]):
            for victims in [[name for name in lost if name in zone], *([name] for name in lost if name not in zone)]:
                self._machine.kill(*victims)
                for machine in victims:
                    self._await_stage("done", self._deployment.names[machine], machine, witness)
        self._machine.find_holders()
        self._meanwhile(company, 0)
        if nodes[leader]["cell"] in self._deployment.retired:
            return
        for machine in lost:
            self._damage(self._random.choice(["keep", "reboot", "rollback", "wipe"]), [machine])
        self._machine.start(*lost)

    def balanced(self, *company: str) -> None:
        """The busiest hospitals are put in one cell. Two balancers run at once, and are killed amid other faults. A third must even the cells out."""
        deployment, crowded = self._deployment, self._random.choice(self._deployment.cells)
        for hospital in HOSPITALS:
            deployment.command("move", hospital, crowded)
        with self._running("balance", "--every", "1s"), self._running("balance", "--every", "1.5s"):
            self._meanwhile(company, self._random.uniform(2, 8))
        self._machine.await_ready()
        with self._running("balance", "--every", "1s"):
            has_left = comes_true(lambda: set(self._homes().values()) - {crowded}, HANDED_WITHIN_S)
        self._trial("balance", "a hospital leaves the crowded cell", True, has_left)
        deployment.command("balance", "--apply")

    def retired(self, cell: str, *company: str) -> None:
        """`retire` is killed amid other faults, and run again. The cell's machines stay up, since they redirect its clients."""
        deployment = self._deployment
        kept = deployment.folder.with_name("before-retiring")
        shutil.copytree(deployment.folder, kept, ignore=shutil.ignore_patterns("data", "backups", "*.log"))
        # Its last step takes the cell out of the file, from which a fault may yet have to start a machine. So it works on a copy.
        copy = shutil.copytree(kept, kept.with_name("retiring"))
        with self._running("retire", cell, folder=str(copy)):
            self._meanwhile(company, self._random.uniform(0.5, 3))
        deployment.command("retire", cell)
        deployment.retired[cell] = kept
        time.sleep(3)
        self._trial("retire", f"hospitals that are left in {cell}", [], [hospital for hospital in HOSPITALS if self._answers_for(cell, hospital)])
        has_left = comes_true(lambda: [home != cell for home in self._homes().values()] == [True] * len(HOSPITALS), HANDED_WITHIN_S)
        self._trial("retire", f"another cell than {cell} answers for each hospital", True, has_left)

    def _homes(self) -> dict[str, str]:
        """The ward's hospitals, each with the cell that answers for it."""
        return {hospital: cell for hospital in HOSPITALS for cell in self._deployment.cells if self._answers_for(cell, hospital)}

    def _answers_for(self, cell: str, hospital: str) -> bool:
        return self._ask(cell, "get", {"hospital": hospital, "order_id": "none"}) == 404

    @contextlib.contextmanager
    def _running(self, verb: str, *args: str, folder: str = "") -> Iterator[None]:
        with open(self._deployment.folder / f"{verb}.log", "a") as log:
            process = subprocess.Popen([self._deployment.binary, verb, folder or self._deployment.folder, *args], stdout=log, stderr=log)
        try:
            yield
        finally:
            process.kill()
            process.wait()

    def _spares_beside(self, replica: str) -> list[str]:
        """The machines of its cell that held no name when the cell was last whole."""
        deployment = self._deployment
        return [m["name"] for m in deployment.machines if m["cell"] == deployment.nodes[replica]["cell"] and m not in deployment.replicas]

    @contextlib.contextmanager
    def _silent(self, how: str, old: str, others: list[str], spares: list[str]) -> Iterator[None]:
        """how is "pause", "cut" from all, "hidden" from all but the shims, or what befalls the disk of a machine that is killed."""
        if how == "pause":
            self._machine.pause(old)
            yield
            self._machine.resume(old)
        elif how in ("cut", "hidden"):
            self._network.cut(both_ways([old], others + spares + self._shims * (how == "cut")))
            yield
            self._network.rejoin()
        else:
            self._prepare(how, [old])
            self._machine.kill(old)
            self._damage(how, [old])
            yield
            self._machine.start(old)

    def _await_stage(self, stage: str, name: str, old: str, witness: str) -> str:
        """Returns the name's holder once a handover is "due", "given" in the log, "taken" up by the spare, or "done"."""
        def holder() -> str:
            return str(self._status(witness).get("holders", {}).get("machines", {}).get(name, old))

        def is_reached() -> bool:
            status = self._status(new) if (new := holder()) != old else {}
            return new != old and (stage == "given" or status.get("name") == name and (stage == "taken" or bool(status.get("serving"))))
        if stage == "due":
            time.sleep(seconds(self._deployment.config["timing"]["replace_after"]) + self._random.uniform(-0.3, 0.3))
        elif not comes_true(is_reached, HANDED_WITHIN_S):
            raise RuntimeError(f"the handover of {name} was not {stage} after {HANDED_WITHIN_S} s: {json.dumps(self._status(witness))}")
        return holder()
