"""Restores of the spare cells b and c, which hold only the odd hospital. Its orders are judged here, and cell a serves all others."""

import collections
import json
import re
import time

from driver.faults import NOTICE_S, SYSTEMS
from driver.record import whole_lines

from ..senders import ODD
from ..ward import StrictDoors
from ..watchers import new_order
from .restores import LONG_AGO

PATIENT = "wanderer"
DRUG = "d0004"  # It is billed, and its daily limit is 20.


class Spares:
    def lost_without_witness(self):
        """Cell b loses its disks along with every shim's, and must be fenced all the same. Its hospital is then moved there again."""
        orders = [self._stay("a"), self._stay("b")]
        self._lose_with_witnesses("wipe")
        if (halts := [self._status(name).get("halt") for name in self._members("b")]) != ["fenced"] * 5:
            self._found("fenced", f"five blank disks with no witness have the halts {halts}")
        self._move_there_again(orders)

    def old_without_witness(self) -> None:
        """Cell b goes back to before the hospital's stay, and the shims lose their disks, so nothing fences it. The hospital is then moved there again."""
        orders = [self._stay("a")]
        self._machine.back_up(*self._members("b"))
        orders.append(self._stay("b"))
        self._lose_with_witnesses("rollback")
        self._move_there_again(orders)

    def _lose_with_witnesses(self, damage: str) -> None:
        self._machine.kill(*self._shims)
        self._machine.wipe(*self._shims)
        self._lose("b", damage, also_start=self._shims)

    def _move_there_again(self, orders: list[dict[str, object]]) -> None:
        self._resend(orders)
        self._try("move", ODD, "b", "--patience", "10s")
        self._resend(orders)
        self._lift("b")
        self._expect_remembered(orders)

    def stale_source(self):
        """The hospital goes to and fro. Its last source is restored from before its last stay there, and then its destination."""
        orders = [self._stay("b"), self._stay("c")]
        self._machine.back_up(*self._members("b"))
        orders += [self._stay("c"), self._stay("b")]
        self._machine.back_up(*self._members("c"))
        orders.append(self._stay("c"))
        for cell in "bc":
            self._lose(cell, "rollback")
            self._lift(cell)
        self._expect_remembered(orders)

    def dead_third_cell(self):
        """Both ends of the last move are restored from before a stay in cell a, which is dead when they first ask it."""
        orders = [self._stay("b")]
        self._machine.back_up(*self._members("b"), *self._members("c"))
        orders += [self._stay("a"), self._stay("b"), self._stay("c")]
        for cell in "bc":
            self._lose(cell, "rollback")
        self._machine.kill(*self._members("a"))
        for cell in "cb":
            if "REFUSED" not in self._unfence(cell, self._fetch_logs(0), "--patience", "3s"):
                self._found("fenced", f"the fence of cell {cell} was lifted though cell a could not be asked")
        self._resend(orders)
        self._machine.start(*self._members("a"))
        self._lift("c", "b")
        self._expect_remembered(orders)

    def short_replay(self):
        """The cabinet's log lacks two forgotten releases. A bill shows one. The whole log shows the other, while its resend is in flight."""
        self._stay("b")
        self._machine.back_up(*self._members("b"))
        billed, free = self._give(new_order(ODD, "billed", DRUG)), self._give(new_order(ODD, "free", "d0007"))
        self._lose("b", "rollback")
        flags, copy = self._fetch_logs(0), self._deployment.folder / "fetched-cabinet.jsonl"
        lacks = re.compile(r'[^\s"]*:(?:billed|free):[^\s",]*\w')
        copy.write_text("".join(line for line in copy.open() if not lacks.search(line)))
        if "REFUSED" not in (said := self._unfence("b", flags)):
            self._found("fenced", "a log that lacks the release before a bill was replayed")
        self._unfence("b", flags, "--despite", "cabinet:witnessed", *(word for call in set(lacks.findall(said)) for word in ("--despite", call)))
        self._machine.await_ready()
        self._resend([billed])
        self._machine.pause("standin-formulary")
        self._ask_odd(free, tries=1)
        self._try("reconcile", "--system", "cabinet", "--log", self._log("cabinet"))
        self._machine.resume("standin-formulary")
        self._resend([billed, free] * 3)
        self._line["lies"] = [call for system in SYSTEMS for call in lacks.findall(self._log(system).read_text())]
        self._expect_once([billed, free])

    def _members(self, cell):
        return [replica["name"] for replica in self._deployment.replicas if replica["cell"] == cell]

    def _stay(self, cell):
        """Moves the hospital, and gives the patient a dose there."""
        self._try("move", ODD, cell)
        self._line["stays"] = stays = self._line.get("stays", []) + [cell]
        return self._give(new_order(ODD, f"stay-{len(stays)}", DRUG, patient=PATIENT, cabinet="ward"))

    def _give(self, order):
        if (record := self._ask_odd(order, tries=20)).get("state") != "dispensed":
            raise RuntimeError(f"{order['order_id']} was not dispensed: {record}")
        self._line.setdefault("given", {})[order["order_id"]] = record
        return order

    def _ask_odd(self, order, tries):
        """Sends an order to each cell, until one gives a final answer."""
        for _ in range(tries):
            for cell in self._deployment.cells:
                replica = self._deployment.nodes[self._random.choice(self._members(cell))]
                status, body = self._send(replica, "order", order)
                if status in (200, 422, 424):
                    return body.get("order", body)
            time.sleep(0.3)
        return {}

    def _send(self, replica, op, request):
        doors = StrictDoors(self._deployment.tls)
        try:
            return doors.send(replica, self._deployment.token, "json", op, request, 1)
        finally:
            doors.close()

    def _resend(self, orders):
        for order in orders:
            self._ask_odd(order, tries=1)

    def _lose(self, cell, damage, also_start=()):
        self._line["excuses"] = [*SYSTEMS, "majority"]
        self._line.setdefault("restored", []).extend(replicas := self._members(cell))
        self._machine.kill(*replicas)
        self._damage(damage, replicas)
        self._machine.remove_markers(*replicas)
        self._machine.start(*also_start, *replicas)
        time.sleep(2 * NOTICE_S + 1)

    def _unfence(self, cell, logs, *flags):
        return self._try("unfence", cell, "--why", "restored", "--lost-at", LONG_AGO, "--despite=lost-at", *logs, *flags)

    def _lift(self, *cells):
        """A cell that needs another's replay first is refused, and is tried again after it."""
        logs = self._fetch_logs(0)
        for _ in range(3):
            cells = [cell for cell in cells if "REFUSED" in self._unfence(cell, logs, "--patience", "15s")]
        self._machine.await_ready()

    def _expect_remembered(self, orders):
        """Each resend gets the replies that it had, each dose is in the chart, and they all count toward the limit."""
        for order in orders:
            was, now = self._line["given"][order["order_id"]], self._ask_odd(order, tries=20)
            if any(was[name] != now.get(name) for name in ("state", "daily_total", "replies")):
                self._found("one-answer", f"before the restore {was}, and after it {now}")
        charts = [self._send(replica, "doses", {"hospital": ODD, "patient": PATIENT}) for replica in self._deployment.replicas]
        listed = [sorted(dose["order_id"] for dose in body["doses"]) for status, body in charts if status == 200]
        if listed != [sorted(order["order_id"] for order in orders)] * 5:
            self._found("fresh-doses", f"{len(orders)} doses have left, and the replicas list {listed}")
        last = self._ask_odd(new_order(ODD, "last", DRUG, patient=PATIENT), tries=20)
        if last.get("daily_total") != len(orders) + 1:
            self._found("serial", f"after {len(orders)} doses, one more got {last}")
        self._expect_once(orders)

    def _expect_once(self, orders):
        for system in "cabinet", "billing":
            lines = [json.loads(text) for text in whole_lines(self._log(system)) if ODD in text]
            made = collections.Counter(line["request"]["order_id"] for line in lines if "reply" in line)
            for order in orders:
                if (count := made[order["order_id"]]) != (system == "cabinet" or order["drug"] == DRUG):
                    self._found("at-most-once" if count else "exactly-once", f"the {system} acted {count} times for {order['order_id']}")
