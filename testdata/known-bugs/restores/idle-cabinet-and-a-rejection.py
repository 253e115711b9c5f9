#!/usr/bin/env python3
"""An idle cabinet lacks settle, and five of its hospital's orders are rejected for their doses. The site is lost with the shims' disks, and unfence refuses whole copies of the logs.

With --control the cabinet has settle."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, back_up, copy_logs, lose_site, restore, said, unfence

cell = Cell("--cabinets", 2, settle=CONTROL).up()
cell.put("o1", order())
back_up(cell)
for n in range(5):
    if cell.http("PUT", f"/v1/hospitals/h002/orders/r{n}", order(quantity=9))[1].get("reason") != "dose_limit":
        no_verdict("an order is not rejected for its dose")
lose_site(cell)
restore(cell)
lifted = unfence(cell, logs=copy_logs(cell, "whole"))
verdict(lifted.returncode == 0, f"unfence exits {lifted.returncode}: {said(lifted)[-300:]}")
