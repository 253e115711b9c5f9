"""Faults that overlap at random. Each strand has nodes of its own to harm, and knows nothing of the others."""

import contextlib
import functools
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver.faults import SYSTEMS
from driver.record import now_us
from driver.ward import HOSPITALS

from ..network import between

TRUSTED_WITHIN_S = 40


class Barrage:
    def barrage(self, for_s, *strands):
        """Repeats the steps of each strand, side by side. Only `minority` by itself excuses nothing."""
        if strands != ("minority",):
            self._line |= {"excuses": [*SYSTEMS, "majority"], "holds_calls": True}
        until, steps = time.monotonic() + float(for_s), []
        for strand in strands:
            step = getattr(self, "_strand_" + strand)
            steps += [functools.partial(step, cell) for cell in self._deployment.cells] if strand in ("minority", "replicas") else [step]

        def repeat(step, draw):
            while time.monotonic() < until:
                step(draw)
                time.sleep(draw.uniform(0, 1.5))
        with ThreadPoolExecutor(len(steps)) as pool:
            for done in [pool.submit(repeat, step, random.Random(self._random.random())) for step in steps]:
                done.result()
        for hospital in HOSPITALS if "movers" in strands else []:
            self._end_move(hospital)

    def _strand_minority(self, cell, draw):
        self._strand_replicas(cell, draw, may_stop=False)

    def _strand_replicas(self, cell, draw, may_stop=True):
        """One or two disks are emptied or swapped for a copy of any age, while others pause or crash. It ends once they are trusted."""
        replicas = self._deployment.leader_first(cell)
        self._keep_copy(draw.choice(replicas))
        if draw.random() < 0.4:
            draw.shuffle(replicas)
        count = draw.choice([1, 2, 2])
        victims, others = replicas[:count], draw.sample(replicas[count:], draw.choice([0, 1, 1, 2, 3]) if may_stop else 0)
        harm, mend = draw.choice([(self._machine.pause, self._machine.resume)] * 2 + [(self._machine.kill, self._machine.start)])
        harm(*others)
        time.sleep(draw.choice([0, 0.3]))
        for _ in range(draw.choice([1, 1, 2])):  # The second time, it was catching up.
            self._machine.kill(*victims)
            for name in victims:
                self._swap_disk(name, draw)
            self._machine.remove_markers(*draw.choice([[], [], victims]))
            self._machine.start(*victims)
            time.sleep(draw.uniform(0.05, 2))
        mend(*others)
        give_up = time.monotonic() + TRUSTED_WITHIN_S
        while late := [name for name in replicas if not self._status(name).get("trusted")]:
            if time.monotonic() > give_up:
                raise RuntimeError(f"{late} were not trusted within {TRUSTED_WITHIN_S} s")
            time.sleep(0.02)

    def _strand_shims(self, draw):
        """Shims are paused, or come back on an empty disk or on a copy of any age."""
        self._keep_copy(draw.choice(self._shims))
        victims = {draw.choice([name for name in self._shims if "cabinet" in name]), *draw.sample(self._shims, draw.choice([0, 1, 4]))}
        if draw.random() < 0.3:
            self._machine.pause(*victims)
            time.sleep(draw.uniform(0.2, 4))
            self._machine.resume(*victims)
        else:
            self._machine.kill(*victims)
            for name in sorted(victims):
                self._swap_disk(name, draw)
            time.sleep(draw.choice([0, 0, 1.5]))
            self._machine.start(*victims)
        time.sleep(draw.uniform(0, 3))

    def _strand_links(self, draw):
        nodes = [replica["name"] for replica in self._deployment.replicas] + self._shims
        share = draw.choice([0.05, 0.15, 0.3])
        self._network.cut([link for link in between(nodes, nodes) if draw.random() < share])
        time.sleep(draw.uniform(0.2, 2.5))
        self._network.heal()
        time.sleep(draw.uniform(0, 2))

    def _strand_person(self, draw):
        """Lists the doubts, restarts the system under load, and voids the absent, as the contract says. The command may be killed or late."""
        for system in draw.sample(SYSTEMS[1:], 3):
            listing, log, standin = self._deployment.folder / "listed.json", self._deployment.folder / "read.jsonl", "standin-" + system
            listed = self._run_for(5, "doubts", "--system", system, "--json", "--patience", "2s")
            if not listed.strip().endswith("]") or "call" not in listed and draw.random() < 0.8:
                continue
            listing.write_text(listed)
            if draw.random() < 0.3:
                self._machine.pause(standin)
                time.sleep(draw.uniform(0, 1))
            self._machine.kill(standin)
            self._machine.start(standin)
            time.sleep(draw.choice([0, 0.3]))
            shutil.copy(self._log(system), log)
            for for_s in draw.choice([[4], [4], [draw.uniform(0.02, 0.3), 4], [4, 4]]):
                time.sleep(draw.choice([0, 0, 1]))
                said = self._run_for(for_s, "reconcile", "--system", system, "--log", log, "--void-absent", listing, "--patience", "3s", errors=True)
                self._line.setdefault("person", []).append([now_us(), system, listed.count('"call"'), said[-300:]])

    def _strand_movers(self, draw):
        args = [draw.choice(HOSPITALS), draw.choice(self._deployment.cells), *draw.choice([[], [], [], ["--undo"]])]
        said = self._run_for(draw.choice([draw.uniform(0.05, 0.6), 6]), "move", *args, errors=True)
        self._line.setdefault("moves", []).append([now_us(), *args, said[-200:]])

    def _end_move(self, hospital):
        for cell in self._deployment.cells:
            self._try("move", hospital, cell, "--undo", "--patience", "10s")

    def _run_for(self, for_s, verb, *args, errors=False):
        """Returns what a command printed, or nothing if it had to be killed."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run([self._deployment.binary, verb, self._deployment.folder, *args], capture_output=True, text=True, timeout=for_s)
            return done.stdout + done.stderr * errors
        return ""

    def _copies(self, name):
        """The folder of a node's older disks. Of more than four, one is dropped, but never the oldest."""
        folder = self._deployment.folder / "backups" / "of-any-age" / name
        folder.mkdir(parents=True, exist_ok=True)
        if len(copies := sorted(folder.iterdir())) > 4:
            shutil.rmtree(copies[1])
        return folder

    def _keep_copy(self, name):
        self._machine.back_up(name)
        (self._deployment.folder / "backups" / name).rename(self._copies(name) / str(now_us()))

    def _swap_disk(self, name, draw):
        """A stopped node's disk is kept, emptied or swapped for an older one. One that is taken out may come back later."""
        disk, folder = Path(self._deployment.nodes[name]["data"]), self._copies(name)
        copies = sorted(folder.iterdir())
        how = draw.choice(["keep", "wipe", "rollback", "rollback", "rollback"] if copies else ["keep", "wipe"])
        if how != "keep":
            disk.rename(folder / str(now_us()))
            disk.mkdir(mode=0o700)
        if how == "rollback":
            shutil.copytree(copy := draw.choice(copies), disk, dirs_exist_ok=True)
            how += " to " + copy.name
        self._line.setdefault("disks", []).append([now_us(), name, how])
