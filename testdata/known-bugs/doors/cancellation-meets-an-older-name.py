#!/usr/bin/env python3
"""A site changes from ORC-2 to ORC-3. A new order's ORC-3 is a waiting order's id, and it is cancelled. With --control it is no order's."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, verdict
from runbook import CONTROL
from senders import end_of, name_orders_by, tell

cell = Cell().up()
cell.kill("standin-formulary")
waits = tell(cell, "NW", "1002|1003") == "CA"
name_orders_by(cell, '["ORC-3"]')
if not waits or cell.cli("settings", "--apply", "--why", "ids are in ORC-3").returncode or not cell.ready():
    no_verdict("no order waits through the change")
for control in "NW", "DC":
    tell(cell, control, "2001|7002" if CONTROL else "2001|1002", "d0002")
state = end_of(cell, "1002")
verdict(state == "dispensed", f"the older order is {state}")
