"""Machines whose monotonic clocks are wrong. A time namespace shifts those, but not the wall clock."""

import time
from pathlib import Path


class ClockFaults:
    def wrong_counters(self, count, hours, *company):
        """The counters of the leader's machine and of others jump, with no reboot. They lead in their turn, and later jump back."""
        victims = self._replicas()[:int(count)]
        uptime_s = float(Path("/proc/uptime").read_text().split()[0])
        self._set_counters(victims, int(max(float(hours) * 3600, -0.9 * uptime_s)))  # No counter can be below zero.
        for _ in range(6):
            if (leader := self._replicas()[0]) in victims:
                break
            self._machine.stop(leader)
            self._machine.start(leader)
            self._machine.await_ready()
        self._line["led"] = leader in victims
        with self._outage(victims):
            time.sleep(4)
        self._meanwhile(company, 0)
        self._machine.await_ready()
        self._set_counters(victims, 0)

    def _set_counters(self, names, offset_s):
        self._machine.kill(*names)
        self._machine.counter_offsets_s |= dict.fromkeys(names, offset_s)
        self._machine.start(*names)
        self._machine.await_ready()
