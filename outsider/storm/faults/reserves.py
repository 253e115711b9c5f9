"""Faults that are aimed by the follower in reserve. From outside, that is the one which writes least often."""

import time
from pathlib import Path

from driver.faults import Faults

LOOK_S, LOOKS = 0.3, 20
# A follower is taken to be in reserve if it writes less than this share as often as any other.
SHARE = 0.8


class Reserves(Faults):
    _aimed: list[str] | None = None

    def reserve(self, place: str, name: str, *args: str) -> None:
        """Runs another fault with the reserve at that place among its victims: 1 is next to the leader, and 4 is the last."""
        leader, *followers = self._replicas()
        for _ in range(LOOKS):
            before = {follower: self._writes(follower) for follower in followers}
            time.sleep(LOOK_S)
            writes = {follower: self._writes(follower) - count for follower, count in before.items()}
            least, *prompt = sorted(followers, key=writes.__getitem__)
            if writes[least] < SHARE * writes[prompt[0]]:
                self._line["reserve"] = least
                break
        self._line["writes"] = writes
        self._aimed = [leader, *prompt]
        self._aimed.insert(int(place), least)
        getattr(self, name)(*args)

    def _replicas(self) -> list[str]:
        aimed, self._aimed = self._aimed, None
        return aimed or super()._replicas()

    def _writes(self, name: str) -> int:
        counters = dict(line.split(": ") for line in Path(f"/proc/{self._machine.pid(name)}/io").read_text().splitlines())
        return int(counters["syscw"])
