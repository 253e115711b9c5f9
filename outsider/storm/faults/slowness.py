"""Slow disks, links and processors. An order that conflicts with others may wait out its deadline, but a canary may not."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from driver.record import now_us

from ..network import between
from ..watchers import Lookout, new_order


class SlowFaults:
    def slow_disks(self, sync_s):
        with self._slow_syncs(self._replicas(), float(sync_s)), self._slowness(20):
            time.sleep(20)
            self._expect_no_doubt()

    def slow_restart(self, sync_s):
        """The whole cell crashes and starts on slow disks, while the register's shim stays down."""
        replicas = self._replicas()
        self._line["excuses"] = ["register", "majority"]
        self._machine.kill(*replicas, "shim-register")
        self._machine.start(*replicas)
        with self._slow_syncs(replicas, float(sync_s)):
            until = time.monotonic() + 35
            while self._place(new_order("h001", f"slow-{now_us()}"), 0) not in (200, 202):
                if time.monotonic() > until:
                    self._found("serves", "five replicas on slow disks admitted no order within 35 s of their start")
                    break
                time.sleep(0.5)
        self._machine.start("shim-register")

    def slow_catch_up(self, sync_s):
        """A follower comes back on an empty, slow disk, while the log moves on. It must be trusted, and then serve as one of three."""
        *others, late = self._replicas()
        time.sleep(8)
        self._machine.kill(late)
        self._machine.wipe(late)
        self._machine.start(late)
        with self._slow_syncs([late], float(sync_s)):
            with self._outage([late]):
                self._await_trust(late)
            self._machine.kill(*others[:2])
            with self._slowness(15):
                time.sleep(20)
        self._machine.start(*others[:2])

    def snapshot_senders_die(self, sync_s):
        """Leaders keep dying while a follower on an empty, slow disk takes its snapshot. It must be trusted."""
        time.sleep(5)
        late = self._replicas()[-1]
        self._machine.kill(late)
        self._machine.wipe(late)
        self._machine.start(late)
        with self._slow_syncs([late], float(sync_s)), self._outage([late]):
            for _ in range(4):
                time.sleep(self._random.uniform(0.5, 3))
                leader = next(name for name in self._replicas() if name != late)
                self._machine.kill(leader)
                time.sleep(0.5)
                self._machine.start(leader)
            self._await_trust(late)

    def slow_third(self, sync_s):
        """Three are down for 10 s, and one of them returns on a slow disk. Four more operators run `unidose status` meanwhile."""
        victims = self._replicas()[self._random.choice([0, 1]):][:3]
        self._machine.kill(*victims)
        with self._outage(victims):
            time.sleep(10)
        lookouts = [Lookout(self._deployment, self._folder) for _ in range(4)]
        self._machine.start(victims[0])
        with self._slow_syncs(victims[:1], float(sync_s)):
            for lookout in lookouts:
                lookout.start()
                time.sleep(0.25)
            time.sleep(10)
        for lookout in lookouts:
            lookout.stopping.set()
        self._machine.start(*victims[1:])

    def hung_disk(self, count, *company):
        """The syncs of the leader and count - 1 others take 10 s. It excuses nothing."""
        self._meanwhile(company, 0)
        victims = self._replicas()[:int(count)]
        with self._slow_syncs(victims, 10), self._outage(victims):
            time.sleep(12)

    def hung_disks(self, count, for_s):
        """The syncs of most disks hang, past the deadline of the orders whose calls were just being bound."""
        self._line["excuses"].append("majority")
        with self._slow_syncs(self._replicas()[:int(count)], float(for_s)):
            time.sleep(float(for_s))
        time.sleep(5)

    def slow_links(self, ms, deaf="0"):
        """Every link is slow, and so many replicas can send but hear nothing."""
        nodes = self._replicas() + self._shims
        self._network.cut(between(nodes, nodes[1:][:int(deaf)]))
        self._network.delay(between(nodes, nodes), int(ms) / 1000)
        with self._slowness(20):
            time.sleep(30)
        self._network.heal()

    def slow_return(self, ms):
        """Every link is slow, and the cabinet is away for longer than the deadline. Once it is back, doses must leave again."""
        nodes = self._replicas() + self._shims
        self._line["excuses"] = ["cabinet", "formulary"]
        self._network.delay(between(nodes, nodes), int(ms) / 1000)
        time.sleep(4)
        # No call is out when the cabinet goes. To settle one would end the probation, with no need for a probe.
        self._machine.pause("standin-formulary")
        time.sleep(3)
        self._machine.kill("standin-cabinet")
        time.sleep(1.5)
        self._machine.resume("standin-formulary")
        time.sleep(13)
        self._machine.start("standin-cabinet")
        time.sleep(8)
        with self._sparing(5):
            time.sleep(17)
        self._network.heal()

    def crawl(self, period_s, count="5", for_s="35"):
        """The leader and count - 1 others each run for 20 ms in each period."""
        def hold_back(pid, stall_s, until):
            while time.monotonic() < until:
                for sent, lasts_s in (signal.SIGSTOP, stall_s), (signal.SIGCONT, 0.02):
                    os.kill(pid, sent)
                    time.sleep(lasts_s)
        with self._slowness(25), ThreadPoolExecutor(5) as pool:
            for n, name in enumerate(self._replicas()[:int(count)]):
                pool.submit(hold_back, self._machine.pid(name), float(period_s) - 0.02 + n * 0.007, time.monotonic() + float(for_s))

    @contextlib.contextmanager
    def _slowness(self, within_s):
        """The cell must get through at least half of the canaries of the first seconds, while it is still slow."""
        line, start_us = self._line, now_us()
        line["excuses"].append("slow")
        yield
        line["slow"] = {"start_us": start_us, "end_us": now_us(), "within_s": within_s}

    @contextlib.contextmanager
    def _slow_syncs(self, names, sync_s):
        tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(self._machine.pid(name)), "-e", "trace=fsync,fdatasync",
                                     "-e", f"inject=fsync,fdatasync:delay_exit={int(sync_s * 1e6)}"], stderr=subprocess.DEVNULL) for name in names]
        try:
            yield
            if any(tracer.poll() is not None for tracer in tracers):
                raise OSError("strace could not slow the disks")
        finally:
            for tracer in tracers:
                tracer.kill()
                tracer.wait()
