#!/usr/bin/env python3
"""The logs are mirrored with the backup. No order follows, and the site is lost with the shims' disks. The mirror is whole, and is refused.

With --control the logs are copied afresh."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, order, verdict
from runbook import CONTROL, back_up, copy_logs, lose_site, restore, said, unfence

cell = Cell().up()
cell.put("first", order("p", "d0003"))
time.sleep(1)
back_up(cell)
mirror = copy_logs(cell, "mirror")
lose_site(cell)
restore(cell)
lifted = unfence(cell, logs=copy_logs(cell, "fresh") if CONTROL else mirror)
verdict(lifted.returncode == 0, f"unfence of whole logs exits {lifted.returncode}: {said(lifted)[-200:]}")
