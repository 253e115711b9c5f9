#!/usr/bin/env python3
"""A FHIR cancellation with only its order's FILL identifier gets 422, and the dose leaves.

With --control it has both of the order's identifiers."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, verdict
from runbook import CONTROL
from senders import end_of, post

cell = Cell()
cell.up()
cell.kill("standin-formulary")
placers, fillers = ({"value": value, "type": {"coding": [{"code": kind}]}} for kind, value in (("PLAC", "A"), ("FILL", "F")))
post(cell, [placers, fillers])
status = post(cell, [placers, fillers] if CONTROL else [fillers], "cancelled")
state = end_of(cell, "A")
verdict(state == "failed", f"the cancellation got {status}, and the order is {state}")
