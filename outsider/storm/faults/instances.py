"""Trouble at one of the cabinet's two instances. It excuses nothing for the hospitals of the other."""

import json
import shutil
import subprocess
import threading
import time
from pathlib import Path

from driver.faults import NOTICE_S

from ..foreign import EAST, EAST_HOSPITALS, EAST_NODE
from .base import Family


class Instances(Family):
    def sick_instance(self, how: str, for_s: str, rate: str, *company: str) -> None:
        """It hangs or is dead, while its hospitals send so many more orders a second. A hung one is then restarted, or wakes."""
        self._line |= {"excuses": ["cabinet"], "hospitals": EAST_HOSPITALS, "holds_calls": how == "wakes"}
        surge = threading.Thread(target=self._surge, args=(int(rate), int(for_s), _eastern_order))
        with self._sparing(5, "sending"):
            (self._machine.kill if how == "dead" else self._machine.pause)(EAST_NODE)
            surge.start()
            self._meanwhile(company, float(for_s))
            if how == "restarted":
                self._machine.kill(EAST_NODE)
            (self._machine.resume if how == "wakes" else self._machine.start)(EAST_NODE)
            surge.join()
            self._machine.await_ready()
            if not self._settles:
                self._settle_east()

    def restart_shim(self, system: str) -> None:
        """It stops cleanly, which excuses nothing."""
        self._machine.stop("shim-" + system)
        self._machine.start("shim-" + system)

    def _settle_east(self) -> None:
        """Follows the runbook, but first offers logs that are not this instance's whole one. The shim runs on, since both instances have it."""
        listing, fetched = self._deployment.folder / "doubts.json", self._deployment.folder / "fetched.jsonl"
        log = Path(self._deployment.nodes[EAST_NODE]["data"], "cabinet.jsonl")
        reconcile = ["reconcile", "--system", EAST, "--log", fetched]
        time.sleep(NOTICE_S)
        listing.write_text(self._deployment.command("doubts", "--system", EAST, "--json"))
        if not (doubts := {doubt["call"] for doubt in json.loads(listing.read_text())}):
            return
        lines = [line for line in log.read_text().splitlines(keepends=True) if line.endswith("\n") and json.loads(line)["call"] not in doubts]
        for what, text in {"that is empty": "", "that lacks its second half": "".join(lines[:len(lines) // 2]),
                           "that lacks its first half": "".join(lines[len(lines) // 2:]),
                           "of the other instance": self._log("cabinet").read_text(), "of billing": self._log("billing").read_text()}.items():
            fetched.write_text(text)
            said = self._try(*reconcile, "--void-absent", listing)
            left = {doubt["call"] for doubt in json.loads(self._deployment.command("doubts", "--system", EAST, "--json"))}
            self._trial("partial-log", f"a log {what} is refused, and settles nothing", [True, []], ["REFUSED" in said, sorted(doubts - left)])
        self._reconcile_guided(log, fetched)

    def _reconcile_guided(self, log: Path, fetched: Path) -> None:
        argv = [self._deployment.binary, "reconcile", self._deployment.folder, "--system", EAST, "--log", fetched, "--guided"]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
            for line in command.stdout or []:
                if "NOW restart" in line:
                    self._machine.kill(EAST_NODE)
                    self._machine.start(EAST_NODE)
                    print("restarted", file=command.stdin, flush=True)
                elif "NOW copy" in line:
                    shutil.copy(log, fetched)
                    print("copied", file=command.stdin, flush=True)
        if command.returncode:
            raise RuntimeError(f"unidose reconcile failed: {line}")


def _eastern_order(n: int) -> dict[str, str]:
    """Every other one is controlled, and so needs the register that all hospitals share."""
    return {"hospital": EAST_HOSPITALS[n % len(EAST_HOSPITALS)], "drug": ("d0013", "d0001")[n % 2]}
