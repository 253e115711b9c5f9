"""A cabinet's controller that is replaced at its own address."""

import json
import time

from ..standin import UNKNOWN
from .base import Family


class Controllers(Family):
    def replaced(self, known_share: str) -> None:
        """It dies with replies unsent. Its successor knows only that share of the calls, the oldest, and so calls the rest void."""
        self._excuse("cabinet")
        self._line["needs_person"] = True
        time.sleep(3)
        self._relays.harm("cabinet", lose=1)
        time.sleep(1)
        self._machine.kill("standin-cabinet")
        self._relays.harm("cabinet")
        log = self._log("cabinet")
        calls = [json.loads(line)["call"] for line in log.read_text().splitlines()]
        log.with_name(UNKNOWN).write_text("\n".join(calls[int(len(calls) * float(known_share)):]))
        self._machine.start("standin-cabinet")
        time.sleep(8)
