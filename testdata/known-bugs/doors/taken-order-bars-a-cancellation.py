#!/usr/bin/env python3
"""An order is placed through JSON. An HL7 order for another drug under its id is refused as taken.
An HL7 cancellation of that id, with the right patient, is then refused as another order's, and the dose leaves.

With --control the HL7 order is not sent."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL
from senders import end_of, tell

cell = Cell()
cell.up()
cell.kill("standin-formulary")
cell.put("o1", order(), wait=1)
if not CONTROL and tell(cell, "NW", "o1|", drug="d0002") != "CE":
    no_verdict("the second order was not refused")
ack = tell(cell, "DC", "o1|")
state = end_of(cell, "o1")
verdict(ack == "AA" and state == "failed", f"the cancellation got {ack}, and the order is {state}")
