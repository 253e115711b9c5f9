"""Replicas that come back after they have missed something, or on another build."""

import filecmp
import time

from ..network import both_ways


class Returns:
    def missed_upgrade(self):
        """A replica is down all through an upgrade, and comes back on the new build over a slow link. It must stay on that build."""
        late, *others = self._random.sample(self._replicas(), 5)
        self._machine.kill(late)
        self._machine.install_other_build()
        with self._outage([late]):
            for name in others:
                self._machine.stop(name)
                self._machine.start(name)
                self._await_trust(name)
                time.sleep(2)
            self._network.delay(both_ways([late], others), 0.4)
            self._machine.start(late)
            time.sleep(15)
        self._network.heal()
        self._machine.await_ready()
        if not filecmp.cmp(*(f"/proc/{self._machine.pid(name)}/exe" for name in (late, others[0])), shallow=False):
            self._found("recovery", f"{late} missed an upgrade, and has gone back to the old build")

    def crash_onto_build(self, count):
        """Replicas crash after a new build was installed, and so start on it. No machine reboots."""
        self._machine.install_other_build()
        self.crash(count)

    def unheard_claim(self):
        """A rebooted replica is heard by one peer, which goes down. It rejoins from an older disk, and the two must then serve with a third."""
        claimant, witness, *others = self._random.sample(self._replicas(), 5)
        self._machine.back_up(claimant)
        self._machine.kill(claimant)
        self._machine.remove_markers(claimant)
        self._network.cut(both_ways([claimant], others))
        self._machine.start(claimant)
        time.sleep(3)
        self._machine.kill(claimant, witness)
        self._network.heal()
        self._machine.roll_back(claimant)
        self._machine.remove_markers(claimant)
        self._machine.start(claimant)
        self._await_trust(claimant)
        self._machine.kill(*others[:2])
        self._machine.start(witness)
        with self._outage(others[:2]):
            time.sleep(8)
        self._machine.start(*others[:2])

    def unreached_suspect(self, damage, way):
        """A replica comes back damaged, and only its link to the leader is cut. It must be trusted, and then serve as one of three."""
        leader, suspect, other, *_ = self._replicas()
        self._prepare(damage, [suspect])
        self._machine.kill(suspect)
        self._damage(damage, [suspect])
        self._network.cut(self._links([suspect], [leader], way))
        self._machine.start(suspect)
        self._await_trust(suspect)
        self._machine.kill(leader, other)
        with self._outage([leader, other]):
            time.sleep(6)
        self._network.heal()
        self._machine.start(leader, other)

    def vouch_for_old_disks(self, then):
        """Two replicas find their disks rolled back. Then comes a "reboot", another "rollback" or a mere crash ("keep"). No vouch may be taken."""
        replicas = self._random.sample(self._replicas(), 5)
        old = replicas[:2]
        self._prepare("rollback", old)
        self._machine.kill(*replicas)
        with self._outage(replicas):
            self._machine.roll_back(*old)
            self._machine.start(*replicas[:3])
            time.sleep(3)
            self._machine.kill(*old)
            self._damage(then, old)
            self._machine.start(old[0])  # One is vouched for while it runs, and the other while it is stopped.
            time.sleep(2)
            for name in old:
                if "REFUSED" not in self._try("vouch", name):
                    self._found("forgotten", f"a vouch for {name} was taken though it had found its disk rolled back, in {self._line['fault']}")
            self._machine.start(old[1])
            time.sleep(2)
        self._machine.start(*replicas[3:])

    def _await_trust(self, name):
        give_up = time.monotonic() + 40
        while not self._status(name).get("trusted"):
            if time.monotonic() > give_up:
                raise RuntimeError(f"{name} was not trusted within 40 s, beside three trusted peers")
            time.sleep(0.1)
