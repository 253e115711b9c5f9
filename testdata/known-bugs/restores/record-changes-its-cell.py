#!/usr/bin/env python3
"""After the backup a patient gets a dose in cell b, and another once the hospital is back in cell a. A restore of both cells changes the final records.

With --control the hospital stays in cell a."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, await_ready, back_up, lose_site, must, restore, unfence


def place_of(record: dict) -> tuple[str, int]:
    if record.get("state") != "dispensed":
        no_verdict(f"an order is not dispensed: {record}")
    return record["cell"], record["position"]


cells = Cell("--cells", 2)
cells.start()
await_ready(cells)
must(cells.cli("move", "h001", "a"))
cells.put("warm", order("p0", "d0003"))
back_up(cells)
before = {}
for order_id, home in ("first", "a" if CONTROL else "b"), ("second", "a"):
    must(cells.cli("move", "h001", home))
    before[order_id] = place_of(cells.put(order_id, order(), at=f"{home}1")[1])
lose_site(cells)
restore(cells)
for name in "ab":
    must(unfence(cells, name))
await_ready(cells)
after = {order_id: place_of(cells.http("GET", f"/v1/hospitals/h001/orders/{order_id}")[1]) for order_id in before}
verdict(before == after, f"cell and position were {before}, and are {after}")
