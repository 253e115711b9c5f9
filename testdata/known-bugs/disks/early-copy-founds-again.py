#!/usr/bin/env python3
"""A new deployment is installed from a copy that was made in another place. The site is later lost and installed so again, so a resend releases its dose again.

With --control the second copy has no data folder."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import SCRATCH, Cell, no_verdict, order, verdict
from runbook import CONTROL, lose_site

cell = Cell()
for origin in cell.home.glob("data/.charters/*/origin"):  # It is as if init had run in the other place.
    origin.write_text(origin.read_text().replace(str(cell.home), str(SCRATCH / "copy")))
shutil.copytree(cell.home, SCRATCH / "copy")
cell.up()
body = order()
if cell.put("o1", body)[0] != 200:
    no_verdict("the order is not answered")
lose_site(cell)
shutil.copytree(SCRATCH / "copy", cell.home, dirs_exist_ok=True, ignore=shutil.ignore_patterns("data") if CONTROL else None)
cell.start()
cell.ready()
status = cell.put("o1", body)[0]
doses = cell.performed("cabinet")["o1"]
verdict(doses == 1, f"the resend got {status}, and the cabinet released {doses}")
