"""A person who settles doubts, truly or falsely, and the incidents that proof must raise."""

import collections
import json
import shutil
import time

from driver.faults import NOTICE_S, SYSTEMS
from driver.record import now_us, whole_lines
from driver.ward import HOSPITALS

from ..clerk import performed, resolution


class People:
    def person(self):
        """Settles doubts as the runbook says, until none is left. Returns those that are."""
        for round_ in range(6):
            time.sleep(NOTICE_S)
            doubts = json.loads(self._deployment.command("doubts", "--json"))
            if not doubts:
                return []
            self._line["excuses"] = sorted({*self._line["excuses"], *(d["system"] for d in doubts)})
            self._line["doubts"] = self._line.get("doubts", 0) + len(doubts)
            for system in sorted({d["system"] for d in doubts}):
                self._settle(system, restart=round_ > 0)
        return json.loads(self._deployment.command("doubts", "--json"))

    def void_meanwhile(self, system, how):
        """A person lists the doubts, restarts the system and voids the absent, while a shim is still paused or cut off."""
        self._excuse(system)
        self._line["holds_calls"] = how.startswith("system")
        shims, standin = [s for s in self._shims if s.startswith("shim-" + system)], "standin-" + system
        replicas = [r["name"] for r in self._deployment.replicas]
        for shim in shims:
            if how == "behind-a-hung-system":
                self._machine.pause(standin)
                time.sleep(0.8)
            if how in ("paused", "behind-a-hung-system"):
                self._machine.pause(shim)
            elif how == "hung-system":
                self._machine.pause(standin)
            else:
                whom, way = how.split("-")
                self._network.cut(self._links([shim], {"replicas": replicas, "three": self._replicas()[2:], "system": [standin]}[whom], way))
            time.sleep(4.5)
            self._settle(system, restart=True, shims_too=False)
            time.sleep(self._random.choice([0, 1]))
            self._network.heal()
            self._machine.resume(shim, standin)
            time.sleep(2)

    def settle_alone(self):
        """Cell b is down, and cabinet calls of cell a are in doubt. A person must be able to settle them."""
        sick = [r["name"] for r in self._deployment.replicas if r["cell"] == "b"]
        self._line["excuses"] = ["cabinet", "majority"]
        self._machine.kill(*sick)
        self._relays.harm("cabinet", lose=0.1)
        time.sleep(2)
        self._relays.harm("cabinet")
        time.sleep(4)
        before = self._status("a1").get("in_doubt")
        said = self._try("reconcile", "--system", "cabinet", "--cell", "a", "--log", self._log("cabinet"), "--patience", "5s")
        time.sleep(1)
        if self._status("a1").get("in_doubt"):
            self._found("neighbour", f"with cell b down, reconcile left the {before} doubts of cell a: {said[:200]}")
        self._machine.start(*sick)

    def void_alone(self):
        """Hospitals that have calls of cell a move to cell b, which dies. `reconcile` must void none of the others' absent calls,
        and say so. A person must be able to void each of them."""
        for cell in "ab":
            time.sleep(2)
            for hospital in HOSPITALS:
                self._deployment.command("move", hospital, cell)
        self._line["excuses"] = ["cabinet", "majority"]
        self._machine.kill(*self._members("b"))
        self._relays.harm("cabinet", lose_request=0.1)
        time.sleep(2)
        self._relays.harm("cabinet")
        time.sleep(4)
        listing, asking = self._deployment.folder / "doubts.json", ["doubts", "--system", "cabinet", "--json", "--patience", "2s"]
        listing.write_text(self._run_for(30, *asking))
        self._machine.kill("standin-cabinet")
        self._machine.start("standin-cabinet")
        reconcile = ["reconcile", "--system", "cabinet", "--log", self._log("cabinet"), "--void-absent", listing, "--patience", "5s"]
        before = {doubt["call"] for doubt in json.loads(listing.read_text())}
        absent = before - performed(self._log("cabinet")).keys()
        said = self._try(*reconcile)
        left = before & {doubt["call"] for doubt in json.loads(self._run_for(30, *asking))}
        if not absent or left != absent or "REFUSED" not in said or "no call was voided" not in said:
            self._found("neighbour", f"with cell b down, reconcile left {len(left)} doubts of cell a, where {len(absent)} are absent: {said[:200]}")
        for call in absent:
            said = self._try("resolve", "--call", call, "--never-performed", "--why", "read the log", "--patience", "5s")
        if left := before & {doubt["call"] for doubt in json.loads(self._run_for(30, *asking))}:
            self._found("neighbour", f"with cell b down, resolve left {len(left)} of the {len(before)} doubts of cell a: {said[:200]}")
        self._machine.start(*self._members("b"))

    def reconcile_all(self):
        """The daily check of every log, which must find nothing."""
        for system in SYSTEMS:
            self._try("reconcile", "--system", system, "--log", self._log(system))

    def _settle(self, system, restart, shims_too=True):
        listing, log = self._deployment.folder / "doubts.json", self._deployment.folder / "fetched.jsonl"
        start_us = now_us()
        listing.write_text(self._deployment.command("doubts", "--system", system, "--json"))
        doubts, standin = json.loads(listing.read_text()), "standin-" + system
        self._line.setdefault("listed", []).append({"system": system, "start_us": start_us, "calls": [doubt["call"] for doubt in doubts]})
        if restart and doubts:  # With its shims stopped cleanly, the restart leaves no doubts of its own.
            shims = [s for s in self._shims if s.startswith("shim-" + system) and shims_too]
            self._machine.stop(*shims)
            self._machine.kill(standin)
            self._machine.start(standin, *shims)
        shutil.copy(self._log(system), log)
        done = performed(log)
        for doubt in self._random.sample(doubts, min(3, len(doubts))) if system != "formulary" else []:
            if reply := done.get(doubt["call"]):
                how = resolution(system, reply)
            elif restart:
                how = ["--never-performed"]
            else:
                continue
            self._try("resolve", "--call", doubt["call"], *how, "--why", "read the log")
        self._try("reconcile", "--system", system, "--log", log, *(["--void-absent", listing] if restart else []))

    def lie(self, harm, *company):
        """Cabinet replies are lost or spoilt, and a person settles some falsely. The log is reconciled only after other faults."""
        self._excuse("cabinet")
        self._relays.harm("cabinet", only='"released":true', **self._shares(harm, 0.15))
        time.sleep(2)
        self._relays.harm("cabinet")
        time.sleep(4)
        done, lies = performed(self._log("cabinet")), []
        for doubt in json.loads(self._deployment.command("doubts", "--system", "cabinet", "--json")):
            if reply := done.get(doubt["call"]):
                is_lie = reply["released"] and doubt["hospital"] in HOSPITALS
                how = self._random.choice([["--never-performed"], ["--performed", "--out-of-stock"]]) if is_lie else resolution("cabinet", reply)
                if "REFUSED" not in self._try("resolve", "--call", doubt["call"], *how, "--why", "a guess") and is_lie:
                    lies.append(doubt["call"])
        self._line["lies"] = lies
        self._meanwhile(company, 2)
        self._machine.await_ready()
        self._try("reconcile", "--system", "cabinet", "--log", self._log("cabinet"))
        self._expect_incidents(lies)

    def repeats(self):
        """Something on the way delivers some of the cabinet's calls twice. The second reply is proof, with no `reconcile`."""
        self._relays.harm("cabinet", repeat=0.03)
        time.sleep(5)
        self._relays.harm("cabinet")
        time.sleep(3)
        lines = [line for text in whole_lines(self._log("cabinet")) if "reply" in (line := json.loads(text))]
        released = collections.Counter(line["call"] for line in lines if line["reply"]["released"])
        self._line["lies"] = [call for call, count in collections.Counter(line["call"] for line in lines).items() if count > 1]
        self._expect_incidents([call for call in self._line["lies"] if released[call] > 1])

    def _expect_incidents(self, calls):
        raised = {incident["call"] for incident in json.loads(self._deployment.command("incidents", "--json"))}
        for call in set(calls) - raised:
            self._found("incident", f"the cell has been shown proof against {call}, and has raised no incident")
