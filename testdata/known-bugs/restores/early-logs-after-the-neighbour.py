#!/usr/bin/env python3
"""After the backup a hospital moves to cell b, the logs are copied, and a patient gets a full day's dose. Both cells lose their disks, and the shims live.
Cell b is unfenced with whole logs. Cell a then takes the early copies, and the dose does not count.

With --control cell a is offered those while cell b is still fenced."""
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
    must,
    named,
    restore,
    unfence,
)

cells = Cell("--cells", 2)
cells.start()
await_ready(cells)
must(cells.cli("move", "h001", "a"))
cells.put("warm", order("p0", "d0003"))
back_up(cells)
must(cells.cli("move", "h001", "b"))
early = copy_logs(cells, "early")
if cells.put("lost", order(quantity=8), at="b1")[1].get("state") != "dispensed":
    no_verdict("the first dose is not dispensed")
cells.kill(*named(cells, "replica", "standin"))
for name in named(cells, "replica"):
    shutil.rmtree(cells.data(name))
restore(cells)
time.sleep(1)
if not CONTROL:
    must(unfence(cells, "b"))
taken = unfence(cells, "a", early).returncode == 0
if not taken:
    must(unfence(cells, "a"))
if CONTROL:
    must(unfence(cells, "b"))
await_ready(cells)
more = order(quantity=8)
states = {cells.put("more", more, at=at)[1].get("state") for at in ("a1", "b1")} & {"dispensed", "rejected"}
if not states:
    no_verdict("neither cell finished the second order")
verdict(states == {"rejected"}, f"the early copies were {'taken' if taken else 'refused'}, and a second full dose is {min(states)}")
