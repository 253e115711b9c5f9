"""The storm's faults, beside those of the driver. Each breaks something, mends it, and leaves a line that says what it may excuse."""

import contextlib
import json
import time
from pathlib import Path

from driver.faults import SYSTEMS, Faults
from driver.record import now_us

from ..senders import Senders
from .barrage import Barrage
from .clocks import ClockFaults
from .controllers import Controllers
from .disks import DiskFaults
from .dissent import Dissent
from .doors import Doors
from .edges import Edges
from .healing import Healing
from .instances import Instances
from .keeping import Keeping
from .lanes import LaneFaults
from .links import LinkFaults
from .moves import MoveFaults
from .operations import Operations
from .people import People
from .reserves import Reserves
from .restores import Restores
from .returns import Returns
from .slowness import SlowFaults
from .spares import Spares
from .surfaces import Surfaces
from .systems import SystemFaults
from .vocabularies import Vocabularies
from .wallclocks import WallClocks
from .years import Years


class Storm(Years, Healing, Reserves, Dissent, WallClocks, Instances, Controllers, Surfaces, Keeping, Barrage, LinkFaults, DiskFaults, SlowFaults, SystemFaults,
            LaneFaults, ClockFaults, Operations, MoveFaults, People, Restores, Returns, Spares, Vocabularies, Doors, Edges, Senders, Faults):
    def __init__(self, machine, network, relays, folder, seed):
        super().__init__(machine, folder, seed)
        self._network, self._relays, self._folder = network, relays, folder
        self._shims = [name for name, node in self._deployment.nodes.items() if node["role"] == "shim"]
        self.has_needed_person = False

    def inject(self, fault):
        self._line = line = {"fault": fault, "start_us": now_us(), "excuses": []}
        name, *args = fault.split()
        try:
            getattr(self, name)(*args)
            line["healed_us"] = now_us()
            self._machine.await_ready()
            line["ready_us"] = now_us()
            if name != "person" and (line.get("needs_person") or not self._settles and set(SYSTEMS) & set(line["excuses"])):
                self.has_needed_person = True
                self.person()
        finally:
            self._journal.write(**line, end_us=now_us())

    def mend_all(self):
        self._network.heal()
        for system in SYSTEMS if self._relays else []:
            self._relays.harm(system)
        self._machine.revive()

    def _expect_no_doubt(self):
        if doubts := json.loads(self._deployment.command("doubts", "--json")):
            self._found("needless-doubt", f"{self._line['fault']} left {len(doubts)} calls in doubt, such as {doubts[0]['call']}")

    def calm(self, for_s):
        time.sleep(float(for_s))

    def _try(self, *command):
        try:
            said = self._deployment.command(*command)
        except RuntimeError as error:
            said = f"REFUSED {error}"
        self._line.setdefault("person", []).append([now_us(), *map(str, command), said.strip()[-400:]])
        return said

    def _meanwhile(self, faults, at_least_s):
        """Runs other faults, written with slashes, inside this one. They stand in no line of their own."""
        line, until = self._line, time.monotonic() + at_least_s
        for fault in faults:
            name, *args = fault.split("/")
            self._line = {"fault": fault, "excuses": []}
            time.sleep(self._random.uniform(0, 1))
            getattr(self, name)(*args)
            line["excuses"] = sorted({*line["excuses"], *self._line["excuses"]})
            line["holds_calls"] = line.get("holds_calls") or self._line.get("holds_calls", False)
            line.setdefault("inner", []).append(self._line)
        self._line = line
        time.sleep(max(0, until - time.monotonic()))

    @contextlib.contextmanager
    def _sparing(self, within_s, since="admission"):
        """Notes a time in which each canary must be released so soon after its admission, or after it was first sent."""
        line, start_us = self._line, now_us()
        yield
        line["spared"] = {"start_us": start_us, "end_us": now_us() - 10**6, "within_s": within_s, "since": since}

    def _found(self, rule, sentence):
        """Notes a violation that only the fault itself can see."""
        self._line.setdefault("found", []).append([rule, sentence])

    def _log(self, system):
        return Path(self._deployment.nodes["standin-" + system]["data"], system + ".jsonl")

    def _status(self, name):
        return json.loads(self._deployment.ask(self._deployment.nodes[name], "/v1/status") or "{}")

    @staticmethod
    def _standin(shim):
        return "standin-" + shim.split("-")[1]
