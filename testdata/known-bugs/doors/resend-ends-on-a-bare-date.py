#!/usr/bin/env python3
"""An HL7 order that ends on a date with no time is resent over FHIR. With --control the end has a time and a zone."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, verdict
from runbook import CONTROL
from senders import post, tell

cell, end = Cell().up(), time.gmtime(time.time() + 2 * 86400)
in_hl7, in_fhir = ("%Y%m%d%H%M%S+0000", "%Y-%m-%dT%H:%M:%SZ") if CONTROL else ("%Y%m%d", "%Y-%m-%d")
if tell(cell, "NW", "o1|", more=f"TQ1|1|||||||{time.strftime(in_hl7, end)}\r") != "CA":
    no_verdict("the order is not admitted")
status = post(cell, {"value": "o1"}, validityPeriod={"end": time.strftime(in_fhir, end)})
verdict(status in (200, 202), f"the resend got {status}")
