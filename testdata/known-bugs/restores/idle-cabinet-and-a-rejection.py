#!/usr/bin/env python3
"""An idle cabinet's hospital has one order, which is rejected for its dose. The site is lost with the shims' disks, and unfence refuses whole copies of the logs.

--control leaves out the rejected order."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, back_up, copy_logs, lose_site, restore, said, unfence

cell = Cell("--cabinets", 2).up()
cell.put("o1", order())
back_up(cell)
if not CONTROL and cell.http("PUT", "/v1/hospitals/h002/orders/r", order(quantity=9))[1].get("reason") != "dose_limit":
    no_verdict("the order is not rejected for its dose")
lose_site(cell)
restore(cell)
lifted = unfence(cell, logs=copy_logs(cell, "whole"))
verdict(lifted.returncode == 0, f"unfence exits {lifted.returncode}: {said(lifted)[-300:]}")
