#!/usr/bin/env python3
"""The order P5|F5 is held, and placed anew as |F5. A cancellation of P5|F5 gets AA, and the dose leaves.

With --control the cancellation is of |F5."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, verdict
from runbook import CONTROL
from senders import end_of, name_orders_by, tell

cell = Cell()
name_orders_by(cell, '["ORC-2", "ORC-3"]')
cell.up()
cell.kill("standin-formulary")
acks = [tell(cell, "NW", "P5|F5"), tell(cell, "HD", "P5|F5"), tell(cell, "NW", "|F5")]
if acks != ["CA", "AA", "CA"]:
    no_verdict(f"the order, its hold and the new order got {acks}")
ack = tell(cell, "DC", "|F5" if CONTROL else "P5|F5")
state = end_of(cell, "F5")
verdict(ack != "AA" or state != "dispensed", f"the cancellation got {ack}, and the order is {state}")
