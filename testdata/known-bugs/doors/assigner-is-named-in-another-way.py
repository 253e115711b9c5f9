#!/usr/bin/env python3
"""A FHIR cancellation's assigner has gained a version in its reference. With --control it has not."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, verdict
from runbook import CONTROL
from senders import end_of, post

cell = Cell().up()
cell.kill("standin-formulary")
if post(cell, {"value": "o1", "assigner": {"reference": "Organization/1"}}) != 202:
    no_verdict("the order does not wait")
status = post(cell, {"value": "o1", "assigner": {"reference": "Organization/1" if CONTROL else "Organization/1/_history/2"}}, "stopped")
state = end_of(cell, "o1")
verdict(state == "failed", f"the cancellation got {status}, and the order is {state}")
