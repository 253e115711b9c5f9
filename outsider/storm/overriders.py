"""A ward whose pharmacists race to override what is rejected, while its senders cancel."""

import queue
import threading
import time
from pathlib import Path

from driver.deployment import Deployment

from .cancellers import RACE_S, CancellingWard
from .ward import StrictDoors

PHARMACISTS = 60
FIELDS = ("hospital", "order_id", "patient", "cabinet", "drug", "quantity", "ordered_at")


class OverridingWard(CancellingWard):
    def __init__(self, deployment: Deployment, folder: Path, rate: int, seed: int, regulars: bool, patience_s: float) -> None:
        super().__init__(deployment, folder, rate, seed, regulars, patience_s)
        self._wanted: queue.Queue[dict] = queue.Queue()
        self._unsettled: dict[str, dict] = {}  # By order id: the orders whose last override got no final answer.
        self._cancellers += [threading.Thread(target=self._pharmacist, daemon=True) for _ in range(PHARMACISTS)]

    def finish(self) -> None:
        super().finish()
        self._settle(self._unsettled, self._override)

    def _new_order(self) -> dict:
        """A third are past every drug's limit."""
        return super()._new_order() | ({"quantity": 21} if self._random.random() < 1 / 3 else {})

    def _attempt(self, doors: StrictDoors, door: str, op: str, request: dict, flaw: str | None = None,
                 waits_s: tuple[int, ...] = (0, 1, 3, 3)) -> tuple[int, dict | str | None]:
        """Whoever sees a final record may want it overridden. A few try though its reason does not allow that."""
        status, body = super()._attempt(doors, door, op, request, flaw, waits_s)
        if status == 200 and isinstance(body, dict) and body.get("state") in ("rejected", "dispensed"):
            share = 0.6 if body.get("reason") in ("dose_limit", "interaction") else 0.03
            if self._random.random() < share:
                self._race({name: body[name] for name in FIELDS})
        return status, body

    def _race(self, order: dict) -> None:
        for _ in range(self._random.choice([1, 2, 3])):
            self._wanted.put(order)
        if self._random.random() < 0.3:
            named = order | {"order_id": order["order_id"] + self._random.choice(["", "", "~o"])}
            self._due.put((time.monotonic() + self._random.choice([0, 1, 1]) * self._random.uniform(0, RACE_S), named))

    def _pharmacist(self) -> None:
        doors = StrictDoors(self._deployment.tls)
        while not self._stopping.is_set():
            try:
                order = self._wanted.get(timeout=0.2)
            except queue.Empty:
                continue
            self._override(doors, order)
        doors.close()

    def _override(self, doors: StrictDoors, order: dict) -> None:
        status, _ = self._attempt(doors, "json", "override", order)
        if status in (200, 404, 409, 422, 424):
            self._unsettled.pop(order["order_id"], None)
        else:
            self._unsettled[order["order_id"]] = order
