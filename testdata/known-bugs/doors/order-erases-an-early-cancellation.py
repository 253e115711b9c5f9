#!/usr/bin/env python3
"""The cancellations 205|310 and |205 overtake the orders 205|310 and 100|205. Both get AA, and the second order's dose leaves.

With --control the orders come the other way round."""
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
acks = [tell(cell, "DC", numbers) for numbers in ("205|310", "|205")]
for numbers in ["205|310", "100|205"][::-1 if CONTROL else 1]:
    tell(cell, "NW", numbers)
state = end_of(cell, "100")
verdict(acks[1] != "AA" or state != "dispensed", f"the cancellations got {acks}, and the order 100|205 is {state}")
