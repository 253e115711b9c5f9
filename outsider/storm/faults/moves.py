"""Moves of hospitals whose movers are killed."""

import contextlib
import re
import subprocess
import threading
import time

from driver.deployment import Deployment
from driver.record import now_us
from driver.ward import HOSPITALS


class MoveFaults:
    def torn_move(self, *company):
        """Movers are killed at random moments, and run again, or undone, perhaps during another fault."""
        self._line["moves"] = notes = []
        threads = [threading.Thread(target=self._torn_move, args=(hospital, notes)) for hospital in HOSPITALS]
        for thread in threads:
            thread.start()
        self._meanwhile(company, 0)
        for thread in threads:
            thread.join()

    def grow(self, *company: str) -> None:
        """A cell is added, and takes hospitals. No other node is restarted for that, and nor is the load."""
        deployment = self._deployment
        deployment.command("grow")
        grown = Deployment(deployment.binary, deployment.folder)
        added = [name for name in grown.nodes if name not in deployment.nodes]
        self._network.gids |= dict.fromkeys(added)
        deployment.nodes, deployment.config = grown.nodes, grown.config
        self._machine.start(*added)
        deployment.replicas[:], deployment.cells[:] = grown.replicas, grown.cells
        self._machine.await_ready()
        time.sleep(2)  # A new cell needs a moment to meet the shims.
        for hospital in HOSPITALS:
            deployment.command("move", hospital, grown.cells[-1])
        self._meanwhile(company, 8)

    def cut_retention(self, to_s: str, *company: str) -> None:
        """The retention is shortened. Other faults follow once the first records are older than that, though they were promised longer."""
        config = self._deployment.folder / "unidose.toml"
        time.sleep(5)
        config.write_text(re.sub(r"(?m)^retention = .*", f'retention = "{to_s}s"', config.read_text()))
        self._deployment.command("settings", "--apply", "--why", "a shorter retention")
        time.sleep(int(to_s) + 5)
        self._meanwhile(company, 0)

    def _torn_move(self, hospital, notes):
        def run(*args, for_s=100):
            argv = [self._deployment.binary, "move", self._deployment.folder, hospital, *args]
            try:
                done = subprocess.run(argv, capture_output=True, text=True, timeout=for_s)
                notes.append([now_us(), hospital, *args, done.returncode, (done.stdout + done.stderr).strip()[-300:]])
                return done.returncode == 0
            except subprocess.TimeoutExpired:
                notes.append([now_us(), hospital, *args, "killed"])
                return False
        for cell in self._random.sample(self._deployment.cells, 2):
            for _ in range(3):
                run(cell, *self._random.choice([[], [], ["--undo"]]), for_s=self._random.uniform(0.05, self._random.choice([0.5, 2])))
                time.sleep(self._random.choice([0, 0, 0.5, 6]) * self._random.random())
            if not (self._random.random() < 0.3 and run(cell, "--undo")):
                run(cell) or run(cell, "--undo") or run(cell)

    def dead_mover(self):
        """Movers die at all stages, and for 10 s nobody runs them again. Their hospitals must be served by then."""
        def owner(hospital):
            """The cell that answers a read, to a client that follows redirects from either cell."""
            said = {cell: self._ask(cell, "get", {"hospital": hospital, "order_id": "none"}) for cell in self._deployment.cells}
            return next((cell for cell in said if sorted(said.values()) == [307, 404] and said[cell] == 404), None), said

        hospitals = [f"h{n:03}" for n in range(10, 40)]
        away = {hospital: "b" if owner(hospital)[0] == "a" else "a" for hospital in hospitals}
        began = time.monotonic()
        self._deployment.command("move", hospitals[0], away[hospitals[0]])
        whole_s = time.monotonic() - began
        for hospital in hospitals[1:]:
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([self._deployment.binary, "move", self._deployment.folder, hospital, away[hospital]],
                               capture_output=True, timeout=whole_s * self._random.uniform(0.4, 1.1))
        time.sleep(10)
        for hospital in hospitals:
            if not owner(hospital)[0] and not (last := owner(hospital))[0]:
                self._found("mover", f"10 s after its mover died, a read for {hospital} gets {last[1]}")
            self._try("move", hospital, away[hospital])
