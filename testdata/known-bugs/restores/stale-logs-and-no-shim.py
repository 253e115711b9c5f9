#!/usr/bin/env python3
"""The action logs are copied with a backup. Ten more doses leave, and the site is lost with the shims' disks. Unfence takes new copies of the stale ones.

Half of the orders are dated 2 minutes ahead, and their resends release again. With --control unfence is given fresh copies."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import (
    CONTROL,
    await_ready,
    back_up,
    copy_logs,
    lose_site,
    restore,
    said,
    unfence,
)

cell = Cell().up()
cell.put("first", order("p", "d0003"))
back_up(cell)
stale = copy_logs(cell, "stale")
ahead = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
orders = {f"now{n}": order(f"p{n}", "d0003") for n in range(5)}
orders |= {f"ahead{n}": order(f"q{n}", "d0003", ordered_at=ahead) for n in range(5)}
if any(cell.put(*each)[1].get("state") != "dispensed" for each in orders.items()):
    no_verdict("an order was not dispensed")
lose_site(cell)
restore(cell)
lifted = unfence(cell, logs=copy_logs(cell, "fresh") if CONTROL else shutil.copytree(stale, stale.with_name("again")))
if lifted.returncode:
    verdict(not CONTROL, f"unfence refuses: {said(lifted)[-300:]}")
await_ready(cell)
forgotten = sum(cell.http("GET", f"/v1/hospitals/h001/orders/{order_id}")[0] == 404 for order_id in orders)
refused = sum(cell.put(*each)[0] == 422 for each in orders.items())
twice = sum(count > 1 for count in cell.performed("cabinet").values())
verdict(forgotten + refused + twice == 0,
        f"unfence exits 0. Of {len(orders)} dispensed orders {forgotten} read 404, {refused} resends got 422, and {twice} doses left twice")
