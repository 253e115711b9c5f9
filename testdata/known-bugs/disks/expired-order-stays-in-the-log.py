#!/usr/bin/env python3
"""A quiet cell takes one order, and then about one a second. Five retentions later, the first one's patient is still on the disk.

With --control the disk is searched for a patient who had no order, which shows only that the search can come up empty."""
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL

RETENTION_S = 15
PATIENT = "patient-4711"

cell = Cell()
for key, seconds in {"window": 5, "ahead": 2, "deadline": 7, "retention": RETENTION_S}.items():
    cell.config.write_text(re.sub(rf"(?m)^(\s*{key}) = .*$", rf'\1 = "{seconds}s"', cell.config.read_text()))
cell.up()
if cell.put("old", order("other" if CONTROL else PATIENT))[0] != 200:
    no_verdict("the order is not answered")
end = time.time() + 5 * RETENTION_S
while time.time() < end:
    cell.put(f"o{time.time_ns()}", order(f"p{time.time_ns()}"))
    time.sleep(0.7)
if cell.http("GET", "/v1/hospitals/h001/orders/old")[0] != 404:
    no_verdict("the record has not expired")
cell.kill("a1")
disk = cell.data("a1")
holders = [str(path.relative_to(disk)) for path in disk.rglob("*") if path.is_file() and PATIENT.encode() in path.read_bytes()]
verdict(not holders, f"five retentions after the order ended, its patient's id is in {holders}")
