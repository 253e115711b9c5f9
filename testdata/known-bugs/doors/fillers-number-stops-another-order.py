#!/usr/bin/env python3
"""A patient has the orders 100|101 and 101|. The cancellation |101 gets AA and stops the second, and the first one's dose leaves.

With --control the second is 102|."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, verdict
from runbook import CONTROL
from senders import end_of, name_orders_by, tell

cell = Cell()
name_orders_by(cell, '["ORC-2", "ORC-3"]')
cell.up()
cell.kill("standin-formulary")
tell(cell, "NW", "100|101")
tell(cell, "NW", "102|" if CONTROL else "101|", drug="d0002")
ack = tell(cell, "DC", "|101")
state = end_of(cell, "100")
verdict(state == "failed", f"the cancellation got {ack}, and its order is {state}")
