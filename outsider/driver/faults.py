"""The faults. Each breaks something, mends it, and leaves a line that says what it may excuse."""

import contextlib
import json
import random
import threading
import time
from pathlib import Path

from .record import Journal, now_us, seconds
from .ward import HOSPITALS

SYSTEMS = ["formulary", "cabinet", "billing", "register"]
# Twice the time for which a shim may be silent before its calls are in doubt.
NOTICE_S = 2
# Well past the 3 s for which a cell that starts waits for its witnesses.
FENCED_S = 8
# For a backlog to clear, so that two outages don't add up to a long one.
CALM_S = 6


class Faults:
    def __init__(self, machine, folder, seed):
        self._machine, self._deployment = machine, machine.deployment
        self._journal = Journal(folder / "faults.jsonl")
        self._random = random.Random(seed)
        self._settles = all(system["settle"] for system in self._deployment.config["system"])

    def inject(self, fault):
        """Runs a fault given as "method argument...", and waits until the replicas have recovered."""
        name, *args = fault.split()
        self._line = {"fault": fault, "start_us": now_us(), "excuses": []}
        getattr(self, name)(*args)
        self._machine.await_ready()
        if not self._settles and (systems := [s for s in SYSTEMS if s in self._line["excuses"]]):
            self._reconcile(systems)
        self._journal.write(**self._line, end_us=now_us())

    def crash(self, count, damage="keep", more_s="0"):
        """Kills the leader and count - 1 others. Up to two come back with the damage done to their disks."""
        victims = self._replicas()[:int(count)]
        self._prepare(damage, victims[:2])
        self._machine.kill(*victims)
        with self._outage(victims):
            self._damage(damage, victims[:2])
            self._linger()
            time.sleep(float(more_s))
        self._machine.start(*victims)

    def relapse(self, count, damage="keep"):
        """Crashes replicas, and then again and again while they start and catch up."""
        victims = self._replicas()[:int(count)]
        self._machine.kill(*victims)
        with self._outage(victims):
            self._damage(damage, victims[:2])
        for _ in range(5):
            self._machine.start(*victims)
            time.sleep(self._random.uniform(0.05, 1.5))
            self._machine.kill(*victims)
        self._machine.start(*victims)

    def freeze(self, count, whom="leader", more_s="0"):
        """Pauses replicas: the leader among them, or only followers, which leaves it leading nobody."""
        victims = self._replicas()[whom == "followers":][:int(count)]
        self._machine.pause(*victims)
        with self._outage(victims):
            self._linger()
            time.sleep(float(more_s))
        self._machine.resume(*victims)

    def blackout(self, damage="keep"):
        """Reboots a whole cell, and damages the leader's disk and one more."""
        replicas = self._replicas()
        self._prepare(damage, replicas[:2])
        self._machine.kill(*replicas)
        with self._outage(replicas):
            self._machine.remove_markers(*replicas)
            self._damage(damage, replicas[:2])
            self._machine.start(*replicas[:4])
            self._linger()
        self._machine.start(replicas[4])

    def vouch(self):
        """Reboots a whole cell, and restarts it on three disks, none of them the leader's."""
        replicas = self._replicas()
        self._machine.kill(*replicas)
        with self._outage(replicas):
            self._machine.remove_markers(*replicas)
            self._machine.start(*replicas[2:])
            self._linger()
        self._deployment.command("vouch", *replicas[2:])
        self._linger()
        self._machine.start(*replicas[:2])

    def stale_majority(self):
        """Three replicas commit orders alone. One returns with an older disk, to the two that missed them."""
        replicas = self._replicas()
        holders, old, behind = replicas[:2], replicas[2], replicas[3:]
        self._machine.back_up(old)
        self._machine.kill(*behind)
        self._linger()
        self._machine.pause(*holders)
        self._machine.kill(old)
        with self._outage(replicas):
            self._machine.roll_back(old)
            self._machine.start(old, *behind)
            time.sleep(3)
        self._machine.resume(*holders)

    def shutdown(self):
        """Stops a whole cell cleanly, with orders in flight, and starts it again."""
        replicas = self._replicas()
        self._machine.stop(*replicas)
        with self._outage(replicas):
            self._linger()
        self._machine.start(*replicas)

    def upgrade(self):
        """Follows the runbook's rolling upgrade, the leader first. It excuses nothing."""
        replicas = self._replicas()
        self._machine.install_other_build()
        with self._outage(replicas[:1]):
            for name in replicas + ["shim-" + system for system in SYSTEMS]:
                self._machine.stop(name)
                self._machine.start(name)
                self._machine.await_ready()
                self._linger()

    def amnesia(self, damage, witnesses="kept"):
        """Damages all five disks, while the shims run or lose all that they knew. Later it puts the true ones back, as the runbook says."""
        replicas = self._replicas()
        self._prepare(damage, replicas)
        self._machine.kill(*replicas)
        with self._outage(replicas), self._machine.disks_kept_safe(*replicas):
            self._damage(damage, replicas)
            self._machine.remove_markers(*replicas)
            if witnesses == "lost":
                self._lose_witnesses()
            time.sleep(NOTICE_S)  # The calls that the shims had forwarded end meanwhile.
            start_us = now_us()
            self._machine.start(*replicas)
            time.sleep(FENCED_S)
            statuses = [self._deployment.ask(self._deployment.nodes[name], "/v1/status") for name in replicas]
            self._machine.kill(*replicas)
            self._line["fenced"] = {"start_us": start_us, "end_us": now_us(),
                                    "statuses": [json.loads(status) for status in statuses if status]}
            self._machine.remove_markers(*replicas)
            if witnesses == "lost":  # They now remember the blank cell, so the runbook has them emptied first.
                self._lose_witnesses()
        self._machine.start(*replicas)

    def revoke(self, whom="nobody"):
        """Issues a token, and revokes it while it is in use: in peace, or while the leader and one more are paused."""
        sender = f"guest-{now_us()}"
        self._deployment.issue_token(sender)
        self._linger()
        behind = self._replicas()[:2] if whom == "leader" else []
        self._machine.pause(*behind)
        self._linger()
        start_us = now_us()
        self._deployment.revoke_token(sender)
        self._line["revoked"] = {"sender": sender, "start_us": start_us, "end_us": now_us()}
        self._linger()
        self._machine.resume(*behind)

    def shim(self, system, damage="keep", company=None):
        """Kills a shim, alone or in the same instant as the leader."""
        shims = ["shim-" + name for name in self._excuse(system)]
        victims = shims + (self._replicas()[:1] if company == "leader" else [])
        self._prepare(damage, shims)
        self._machine.kill(*victims)
        self._damage(damage, shims)
        self._linger()
        self._machine.start(*victims)

    def hang(self, role, system):
        """Pauses a shim or a stand-in for longer than it takes to be given up."""
        victims = [f"{role}-{name}" for name in self._excuse(system)]
        self._machine.pause(*victims)
        time.sleep(3.5)
        self._machine.resume(*victims)

    def restart(self, system, away_s="1"):
        with self._away(self._excuse(system)):
            time.sleep(float(away_s))

    def briefly(self, name, *args):
        """Runs another fault. If that is over within half the deadline, it excuses only a lost reply."""
        getattr(self, name)(*args)
        self._machine.await_ready()
        deadline_s = seconds(self._deployment.config["orders"]["deadline"])
        if now_us() - self._line["start_us"] > deadline_s / 2 * 10**6:
            raise RuntimeError(f"{self._line['fault']} lasted over half the deadline")
        self._line["brief"] = True
        time.sleep(CALM_S)

    def stutter(self, for_s):
        """Makes every replica's processor slow, by letting it run for only a part of the time. It excuses nothing."""
        replicas, until = self._replicas(), time.monotonic() + float(for_s)
        with self._outage(replicas[:1]):
            while time.monotonic() < until:
                victims = self._random.sample(replicas, self._random.randint(3, 5))
                self._machine.pause(*victims)
                time.sleep(self._random.uniform(0.01, 0.3))
                self._machine.resume(*victims)
                time.sleep(self._random.uniform(0.02, 0.1))

    def unbilled(self, leaving, *faults):
        """Takes billing away for longer than the deadline, and runs other faults, written with commas, meanwhile.

        If billing leaves "cleanly", its shim stops first, so that no call is in doubt and hospitals can move.
        """
        line, shims = self._line, ["shim-billing"] if leaving == "cleanly" else []
        self._machine.stop(*shims)
        with self._away(self._excuse("billing")):
            until = time.monotonic() + seconds(self._deployment.config["orders"]["deadline"]) + CALM_S
            self._machine.start(*shims)
            for fault in faults:
                time.sleep(2 * NOTICE_S)
                self.inject(fault.replace(",", " "))
            time.sleep(max(NOTICE_S, until - time.monotonic()))
            self._line = line

    def move(self, cell, company=None):
        """Moves the colliding hospitals, in peace or while both cells lose their leaders."""
        leaders = [self._deployment.leader_first(each)[0] for each in self._deployment.cells if company == "leaders"]
        killer = threading.Timer(self._random.uniform(0.02, 0.3), self._machine.kill, leaders)
        killer.start()
        for hospital in HOSPITALS:
            self._deployment.command("move", hospital, cell)
        killer.join()
        self._machine.start(*leaders)

    def _lose_witnesses(self):
        """Starts every shim again, on an empty disk."""
        shims = ["shim-" + system for system in self._excuse("all")]
        self._machine.kill(*shims)
        self._machine.wipe(*shims)
        self._machine.start(*shims)

    def _reconcile(self, systems):
        """A restart under load leaves doubts of its own, so the second round is made with the shims down."""
        shims = ["shim-" + system for system in systems]
        self._void_absent(systems)
        self._machine.kill(*shims)
        self._void_absent(systems)
        self._machine.start(*shims)

    def _void_absent(self, systems):
        """Follows the runbook: list the doubts, restart the system, and only then read its log."""
        time.sleep(NOTICE_S)
        for system in systems:
            listing, standin = self._deployment.folder / "doubts.json", "standin-" + system
            listing.write_text(self._deployment.command("doubts", "--system", system, "--json"))
            self._line["doubts"] = self._line.get("doubts", 0) + len(json.loads(listing.read_text()))
            self._machine.kill(standin)
            self._machine.start(standin)
            log = Path(self._deployment.nodes[standin]["data"], system + ".jsonl")
            self._deployment.command("reconcile", "--system", system, "--log", log, "--void-absent", listing)

    @contextlib.contextmanager
    def _outage(self, victims):
        """Notes a time all through which a cell certainly had no trusted majority, or certainly had one."""
        start_us = now_us() + 50_000  # A signal is delivered after kill(2) returns.
        yield
        span = {"cell": self._deployment.nodes[victims[0]]["cell"], "start_us": start_us, "end_us": now_us()}
        if len(victims) > 2:
            self._line["excuses"].append("majority")
            self._line["outage"] = span
        else:
            self._line["three_up"] = span

    @contextlib.contextmanager
    def _away(self, systems):
        """Kills stand-ins, starts them afterwards, and notes the time all through which they were away."""
        victims = ["standin-" + system for system in systems]
        self._machine.kill(*victims)
        start_us = now_us()
        yield
        self._line["away"] = [{"system": system, "start_us": start_us, "end_us": now_us()} for system in systems]
        self._machine.start(*victims)

    def _excuse(self, system):
        self._line["excuses"] = SYSTEMS[:] if system == "all" else [system]
        return self._line["excuses"]

    def _replicas(self):
        leader, *followers = self._deployment.leader_first(self._random.choice(self._deployment.cells))
        return [leader, *self._random.sample(followers, len(followers))]

    def _prepare(self, damage, names):
        if damage == "rollback":
            self._machine.back_up(*names)
            self._linger()

    def _damage(self, damage, names):
        if damage != "keep":
            {"wipe": self._machine.wipe, "rollback": self._machine.roll_back,
             "reboot": self._machine.remove_markers}[damage](*names)

    def _linger(self):
        time.sleep(self._random.uniform(1, 2))
