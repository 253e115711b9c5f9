"""Long queues in a few lanes, and what goes wrong meanwhile."""

import contextlib
import threading
import time

from driver.record import now_us

HOSPITAL = "h777"


class LaneFaults:
    def chain(self, rate, doses, bins, *company):
        """Each patient has so many doses in a row, from so many bins, so that waits chain. Orders may be refused, but none may fail."""
        name, self._line["fails_none"] = f"chain{now_us()}", True
        with self._surging(int(rate), 8, lambda n: {"cabinet": f"{name}-{n % int(bins)}", "patient": f"{name}-{n // int(doses)}", "drug": "d0004"}):
            time.sleep(self._random.uniform(1, 5))
            self._meanwhile(company, 0)
        time.sleep(10)

    def long_lane(self, system, drug, *company):
        """A system hangs under a hot bin, and is then restarted, so that a long lane of calls is void."""
        name, standin = f"lane{now_us()}", "standin-" + system
        with self._surging(200, 6, lambda n: {"cabinet": name if n % 7 else f"{name}-{n // 50}", "drug": drug}):
            time.sleep(0.3)
            self._excuse(system)
            self._machine.pause(standin)
            time.sleep(3)
            self._machine.kill(standin)
            self._machine.start(standin)
            self._meanwhile(company, 0)
        time.sleep(8)

    @contextlib.contextmanager
    def _surging(self, rate, for_s, fields):
        surge = threading.Thread(target=self._surge, args=(rate, for_s, lambda n: fields(n) | {"hospital": HOSPITAL}))
        surge.start()
        try:
            yield
        finally:
            surge.join()
