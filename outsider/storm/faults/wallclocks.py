"""Wall clocks that step while their nodes run. These need the rigged build."""

import contextlib
import time
from collections.abc import Iterator

from ..builds import set_dial
from .base import Family, comes_true

NOTICED_WITHIN_S = 5


class WallClocks(Family):
    def two_clocks(self, hours: str, whose: str, *company: str) -> None:
        """The clocks of the leader and one more are wrong, and perhaps those of the shims. That excuses nothing, and both must be named."""
        replicas = self._replicas()
        log = self._deployment.folder / f"{replicas[-1]}.log"
        since = log.stat().st_size
        with self._clocks_off(replicas[:2] + self._shims * (whose == "shims"), float(hours)):
            with self._outage(replicas[:2]), self._sparing(5):
                time.sleep(7)
            said = [line for line in log.read_bytes()[since:].decode().splitlines() if "a clock disagrees" in line]
            named = [name for name in sorted(replicas) if any(f"={name}" in line.partition("disagrees")[2] for line in said) and name != replicas[-1]]
            self._trial("clocks", f"the clocks that {replicas[-1]} names", sorted(replicas[:2]), named)
            self._meanwhile(company, 0)
            time.sleep(3 * bool(company))

    def most_clocks(self, count: str, hours: str, *company: str) -> None:
        """Most clocks step, and are mended. Over an hour, the cell must halt meanwhile. Under an hour, it must go on."""
        victims = self._replicas()[:int(count)]
        with self._clocks_off(victims, float(hours)):
            if halts := abs(float(hours)) > 1:
                halted = comes_true(lambda: all(self._status(name).get("halt") for name in victims), NOTICED_WITHIN_S)
                self._trial("clocks", f"a cell halts with {count} clocks off by {hours} hours", True, halted)
            with self._outage(victims if halts else victims[:1]):
                time.sleep(3 if halts else 7)
            self._meanwhile(company, 0)
            time.sleep(3 * bool(company))

    @contextlib.contextmanager
    def _clocks_off(self, names: list[str], hours: float) -> Iterator[None]:
        for name in names:
            set_dial(self._deployment.folder, name, skew_s=round(hours * 3600))
        try:
            yield
        finally:
            for name in names:
                set_dial(self._deployment.folder, name)
            time.sleep(1)
