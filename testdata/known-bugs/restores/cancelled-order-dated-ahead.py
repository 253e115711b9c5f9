#!/usr/bin/env python3
"""A sender's clock is 2 minutes fast. Its order is cancelled after the backup, and delivered again after a prompt restore. The dose leaves.

With --control the clock is right."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, await_ready, back_up, lose_site, must, restore, unfence

AHEAD_S = 0 if CONTROL else 120

cell = Cell().up()
back_up(cell)
body = order(ordered_at=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + AHEAD_S)))
if cell.put("o1/cancellation", {"why": "wrong patient"})[0] != 200 or cell.put("o1", body)[0] != 424:
    no_verdict("the order is not cancelled")
lose_site(cell)
restore(cell)
must(unfence(cell))
await_ready(cell)
status = cell.put("o1", body)[0]
doses = cell.performed("cabinet")["o1"]
verdict(doses == 0, f"the cancelled order's resend got {status}, and the cabinet released {doses}")
