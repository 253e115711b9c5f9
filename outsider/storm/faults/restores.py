"""A cell that loses all five disks for good, and the runbook's way back."""

import json
import re
import shutil
import subprocess
import time

from driver.faults import FENCED_S, NOTICE_S, SYSTEMS
from driver.record import now_us

# Whole logs need no horizon, so the load is spared its five minutes.
LONG_AGO = "2020-01-01T00:00:00Z"


class Restores:
    def restore(self, damage, *company, lag_us=0, witnesses="kept", short_logs=False):
        """All five disks are rolled back, emptied or filled from a backup, with other faults in the time that is lost. Senders resend all along."""
        replicas = self._replicas()
        time.sleep(3)
        lost = {"start_us": now_us() if damage != "wipe" else 0}
        self._prepare(damage, replicas)
        lost["backed_up_us"] = now_us() if damage != "wipe" else 0
        self._meanwhile(company, 8)
        self._machine.kill(*replicas)
        self._excuse("all")
        with self._outage(replicas):
            self._damage(damage, replicas)
            self._machine.remove_markers(*replicas)
            if witnesses == "lost":
                self._lose_witnesses()
            time.sleep(NOTICE_S)  # The calls that the shims had forwarded end meanwhile.
            self._line["lost"] = lost | {"end_us": (start_us := now_us())}
            self._machine.start(*replicas)
            time.sleep(FENCED_S)
            flags = ["--why", "restored", "--lost-at", LONG_AGO, "--despite=lost-at", *self._fetch_logs(lag_us)]
            self._line["fenced"] = {"start_us": start_us, "end_us": now_us(), "statuses": [self._status(name) for name in replicas]}
        if short_logs:
            self._offer_short_logs(self._deployment.nodes[replicas[0]]["cell"], flags, lost["backed_up_us"] + 3 * 10**6)
        self._lift_fence(replicas, flags)
        self._line["lost"]["lifted_us"] = now_us()
        time.sleep(8)
        self._machine.await_ready()
        self._meanwhile(["crash/2/wipe"], 0)

    def restore_from_slow_logs(self, hours):
        """The outside systems' clocks are so far behind, as in a wrong time zone."""
        self.restore("rollback", lag_us=int(hours) * 3600 * 10**6)

    def restore_unwitnessed(self):
        """Every replica's and every shim's disk is emptied, so only the outside systems know that the cell ever ran."""
        self.restore("wipe", witnesses="lost")

    def restore_from_short_logs(self) -> None:
        self.restore("rollback", short_logs=True)

    def _offer_short_logs(self, cell: str, flags: list[str], copied_us: int) -> None:
        """First the logs are all empty. Then they are all as they were some way into the lost time, so they agree with each other and with the disks."""
        whole = {path: path.read_text() for path in self._deployment.folder.glob("fetched-*.jsonl")}
        for what, until_us in ("empty", 0), ("stale", copied_us):
            for path, text in whole.items():
                path.write_text("".join(line for line in text.splitlines(keepends=True) if json.loads(line).get("at_us", until_us) < until_us))
            self._trial("whole-logs", f"`unfence` refuses {what} logs", True, "REFUSED" in self._try("unfence", cell, *flags))
        for path, text in whole.items():
            path.write_text(text)

    def _fetch_logs(self, lag_us):
        """Restarts the outside systems, and only then copies their logs. Returns the flags that name the copies."""
        standins = ["standin-" + system for system in SYSTEMS]
        self._machine.kill(*standins)
        self._machine.start(*standins)
        time.sleep(1)
        copies = {system: shutil.copy(self._log(system), self._deployment.folder / f"fetched-{system}.jsonl") for system in SYSTEMS}
        for copy in copies.values():
            copy.write_text(re.sub(r'("at_us": ?)(\d+)', lambda found: found[1] + str(int(found[2]) - lag_us), copy.read_text()))
        return [word for system, copy in copies.items() for word in ("--log", f"{system}={copy}")]

    def _lift_fence(self, replicas, flags):
        """The command is killed while it reads the logs, and twice while it replays them, once along with the leader. It is run again."""
        cell = self._deployment.nodes[replicas[0]]["cell"]
        # These logs are whole, and for a system without settle only the operator can say so.
        flags = [*flags, *(f"--despite={system['name']}:{sign}" for system in self._deployment.config["system"] if not system["settle"] for sign in ("pending", "unproven"))]
        for stage, with_leader in ("holding", False), ("replaying", True), ("replaying", False):
            victims = self._replicas()[:with_leader]
            argv = [self._deployment.binary, "unfence", self._deployment.folder, cell, *flags]
            with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
                next((line for line in command.stdout if line.startswith(stage)), None)
                time.sleep(self._random.uniform(0.02, 0.2))
                self._machine.kill(*victims)
                command.kill()
                self._line.setdefault("interrupted", []).append(command.stdout.read()[-300:])
            self._machine.start(*victims)
            time.sleep(2)
            if not any("fenced" in json.dumps(self._status(name)) for name in replicas):
                return
        self._line["lifted"] = self._deployment.command("unfence", cell, *flags)[-600:]
