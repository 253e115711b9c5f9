#!/usr/bin/env python3
"""A site takes an id from ORC-2, or else ORC-3. An order has both, and its cancellation only the second. With --control it has both."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, verdict
from runbook import CONTROL
from senders import end_of, name_orders_by, tell

cell = Cell()
name_orders_by(cell, '["ORC-2", "ORC-3"]')
cell.up().kill("standin-formulary")
if tell(cell, "NW", "P1|F1") != "CA":
    no_verdict("the order does not wait")
ack, state = tell(cell, "DC", "P1|F1" if CONTROL else "|F1"), end_of(cell, "P1")
verdict((ack, state) != ("AA", "dispensed"), f"the cancellation got {ack}, and the order is {state}")
