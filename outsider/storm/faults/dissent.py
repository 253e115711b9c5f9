"""Calls that fewer than three replicas ask for, and replicas that ask for different ones. Most of these need the rigged build."""

import json
import shutil
import time

from driver.record import now_us

from ..builds import CHANGED, DISPUTED, set_dial
from ..network import both_ways
from ..senders import ODD
from ..ward import StrictDoors
from ..watchers import new_order
from .base import Family, comes_true

# Replicas compare their states once a second.
FOUND_WITHIN_S = 20


class Dissent(Family):
    _disputes = 0

    def two_votes(self, system: str) -> None:
        """A shim hears only the leader and one more."""
        self._excuse(system)
        self._network.cut(both_ways(self._replicas()[2:], ["shim-" + system]))
        start_us = now_us()
        time.sleep(5)
        self._line["two_votes"] = {"system": system, "start_us": start_us, "end_us": now_us()}
        self._network.heal()

    def outvoted(self, *miscounts: str) -> None:
        """The leader, and perhaps one more, get one order's cabinet call wrong. They must stop, and are replaced as the runbook says."""
        replicas = self._replicas()
        wrong = replicas[:len(miscounts)]
        with self._outage(wrong):
            self._dispute(dict(zip(wrong, map(int, miscounts))), replicas[-1])
            stopped = self._all_end(wrong)
        self._replace_diverged(wrong, stopped)

    def no_three(self, leaders_miscount: str = "0") -> None:
        """No three replicas ask for the same cabinet call. The cell must halt, and is brought back on its leader's disk as the runbook says."""
        replicas = self._replicas()
        self._line["excuses"] = ["majority"]
        pair = int(leaders_miscount)
        miscounts = dict(zip(replicas, (pair, pair, 1 - pair, 1 - pair, 2)))
        dispute = self._dispute(miscounts, replicas[0])
        halted = comes_true(lambda: any("diverged" in json.dumps(self._status(name)) for name in replicas), FOUND_WITHIN_S)
        self._trial("diverged", "a cell in which no three agree halts", True, halted)
        time.sleep(2)
        with self._outage(replicas):
            time.sleep(2)
        replicas = self._replicas()
        self._machine.stop(*replicas)
        dispute["end_us"] = now_us()
        self._start_afresh(replicas, replicas[1:])
        # The build is the same and the log is whole, so the four decide it all again, and rightly.
        if miscounts[replicas[0]]:
            self._replace_diverged(replicas[:1], self._all_end(replicas[:1]))

    def changed_request(self) -> None:
        """A call is out when the cell is stopped, and started on a build that would have made another. Then it goes back."""
        replicas, changed = self._replicas(), str(self._deployment.folder / f"unidose{CHANGED}")
        with open(shutil.copy(self._deployment.binary, changed), "ab") as file:
            file.write(b"\0")
        self._line["excuses"] = ["cabinet", "majority"]
        self._relays.harm("cabinet", lose=1, only=":dispute-")
        dispute = self._dispute({}, replicas[0])
        if not comes_true(lambda: f":{dispute['order_id']}:" in self._log("cabinet").read_text(), FOUND_WITHIN_S):
            raise RuntimeError("the disputed order did not call the cabinet")
        self._machine.stop(*replicas)
        self._machine.install(changed)
        self._machine.start(*replicas)
        stopped = comes_true(lambda: len(self._machine.ended(replicas)) > 2, FOUND_WITHIN_S)
        self._trial("diverged", "a build that would change a call that was made ends", True, stopped)
        self._relays.harm("cabinet")
        time.sleep(1)
        self._machine.kill(*replicas, may_have_ended=True)
        self._machine.install(self._deployment.binary)
        self._machine.start(*replicas)

    def _dispute(self, miscounts: dict[str, int], at: str) -> dict[str, object]:
        """Places the first order of a drug for the disputed patient, and notes the daily total that each replica is to ask for."""
        for name, miscount in miscounts.items():
            set_dial(self._deployment.folder, name, miscount=miscount)
        time.sleep(1)
        self._disputes += 1
        order = new_order(ODD, f"dispute-{self._disputes}", f"d{self._disputes:02}04", patient=DISPUTED)
        dispute = self._line["dispute"] = {"order_id": order["order_id"], "votes": [1 + miscounts.get(name, 0) for name in self._replicas()],
                                           "dissenters": list(miscounts)}
        doors, replica = StrictDoors(self._deployment.tls), self._deployment.nodes[at]
        if not comes_true(lambda: doors.send(replica, self._deployment.token, "json", "order", order, 0)[0] in (200, 202), FOUND_WITHIN_S):
            raise RuntimeError(f"{at} admitted no order")
        return dispute

    def _all_end(self, names: list[str]) -> bool:
        return comes_true(lambda: self._machine.ended(names) == names, FOUND_WITHIN_S)

    def _replace_diverged(self, wrong: list[str], stopped: bool) -> None:
        self._trial("diverged", f"{wrong} differ from three peers, and stop", True, stopped)
        self._machine.kill(*wrong, may_have_ended=True)
        self._start_afresh(wrong, wrong)

    def _start_afresh(self, names: list[str], emptied: list[str]) -> None:
        for name in names:
            set_dial(self._deployment.folder, name)
        self._machine.wipe(*emptied)
        self._machine.start(*names)
