"""A ward whose senders also cancel: before an order is sent, while it is on its way, and long afterwards."""

import json
import queue
import threading
import time
from collections.abc import Callable
from pathlib import Path

from driver import ward as wards
from driver.deployment import Deployment

from .ward import BusyWard, StrictDoors
from .watchers import CANARY

CANCELLERS = 40
# An order takes up to 200 ms at the formulary and as long at the cabinet, so these delays meet it at every step.
RACE_S = 0.5
# An order that its cancellation has overtaken may wait so long, which is through a fault or a move.
LATE_S = 20


class CancellingWard(BusyWard):
    def __init__(self, deployment: Deployment, folder: Path, rate: int, seed: int, regulars: bool, patience_s: float) -> None:
        super().__init__(deployment, folder, rate, seed, regulars, patience_s)
        self._due: queue.Queue[tuple[float, dict]] = queue.Queue()
        self._overtaken: queue.PriorityQueue[tuple[float, str, dict]] = queue.PriorityQueue()
        self._open: dict[str, dict] = {}  # By order id: the orders whose last cancellation got no final answer.
        self._cancellers = [threading.Thread(target=work, daemon=True) for work in [self._canceller] * CANCELLERS + [self._cancel_doubts]]

    def start(self) -> None:
        super().start()
        for canceller in self._cancellers:
            canceller.start()

    def finish(self) -> None:
        """The open cancellations are sent again only once every order has ended, so that no resend makes up for one that was lost."""
        self._stopping.set()
        for client in self._clients:
            client.result()
        for canceller in self._cancellers:
            canceller.join()
        self._orders += [order for _, _, order in self._overtaken.queue]
        super().finish()
        self._settle(self._open, self._cancel)

    def _settle(self, orders: dict[str, dict], send: Callable[[StrictDoors, dict], object]) -> None:
        """send takes an order out of orders once it has a final answer."""
        doors, until = StrictDoors(self._deployment.tls), time.monotonic() + wards.PATIENCE_S
        while orders and time.monotonic() < until:
            for order in list(orders.values()):
                send(doors, order)
            time.sleep(0.1)
        doors.close()

    def _place(self, doors: StrictDoors) -> None:
        how = self._random.choice(["race"] * 6 + ["overtake", "follow"] + ["leave"] * 8)
        if how == "leave":
            super()._place(doors)
        elif how == "follow" and self._orders:
            self._due.put((0, self._recent()))
        elif how == "overtake":
            self._cancel(doors, order := self._new_order())
            self._overtaken.put((time.monotonic() + self._random.choice([0, self._random.uniform(0, LATE_S)]), order["order_id"], order))
        else:
            self._orders.append(order := self._new_order())
            self._due.put((time.monotonic() + self._random.choice([0, 1, 1, 1]) * self._random.uniform(0, RACE_S), order))
            self._send_and_read(doors, order)
        self._send_overtaken(doors)

    def _send_overtaken(self, doors: StrictDoors) -> None:
        try:
            due, _, order = first = self._overtaken.get_nowait()
        except queue.Empty:
            return
        if due > time.monotonic():
            self._overtaken.put(first)
        else:
            self._orders.append(order)
            self._send_and_read(doors, order)

    def _send(self, doors: StrictDoors, order: dict, flaw: str | None = None) -> bool:
        """A sender that has had no final answer may tire of waiting, so some cancellations meet a call in doubt."""
        is_final = super()._send(doors, order, flaw)
        if not is_final and not flaw and self._random.random() < 0.15:
            self._due.put((0, order))
        return is_final

    def _canceller(self) -> None:
        """Most cancellations that had no answer are sent again, and some that had one."""
        doors = StrictDoors(self._deployment.tls)
        while not self._stopping.is_set():
            try:
                due, order = self._due.get(timeout=0.2)
            except queue.Empty:
                continue
            time.sleep(max(0, due - time.monotonic()))
            if self._random.random() < (0.25 if self._cancel(doors, order) in (200, 202, 409) else 0.7):
                self._due.put((time.monotonic() + self._random.uniform(0, 0.3), order))
        doors.close()

    def _cancel_doubts(self) -> None:
        """Cancels half of the orders whose cabinet call is in doubt, the load's among them. Their 202 must outlast whatever comes before the void."""
        seen = set()
        while not self._stopping.wait(1):
            try:
                doubts = json.loads(self._deployment.command("doubts", "--system", "cabinet", "--json", "--patience", "1s"))
            except RuntimeError:  # A cell is out of reach.
                continue
            for doubt in doubts:
                if doubt["call"] not in seen and not doubt["order_id"].startswith(CANARY) and self._random.random() < 0.5:
                    self._due.put((0, doubt))
                seen.add(doubt["call"])

    def _cancel(self, doors: StrictDoors, order: dict) -> int:
        status = self._send_cancellation(doors, order)
        if status in (200, 409):
            self._open.pop(order["order_id"], None)
        else:
            self._open[order["order_id"]] = order
        return status

    def _send_cancellation(self, doors: StrictDoors, order: dict) -> int:
        request = {"hospital": order["hospital"], "order_id": order["order_id"]}
        return self._attempt(doors, "json", "cancel", request, waits_s=(0, 0, 0, 1))[0]  # One that waits seldom gets a 202.
