#!/usr/bin/env python3
"""Billing's first ten calls come after the backup. The site is lost with billing's machine, and `unfence` is given the blank spare's log.

With --control billing keeps its disk, and the copy of its log comes out empty."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, back_up, copy_logs, lose_site, restore, said, unfence

cell = Cell().up()
back_up(cell)
if any(cell.put(f"o{n}", order(f"p{n}"))[1].get("state") != "dispensed" for n in range(10)):
    no_verdict("an order was not dispensed")
lose_site(cell)
if not CONTROL:
    shutil.rmtree(cell.data("standin-billing"))
restore(cell)
logs = copy_logs(cell, "copies")
(logs / "billing.jsonl").write_text("")
lifted = unfence(cell, logs=logs)
if lifted.returncode:
    verdict("billing:empty" in said(lifted), f"unfence refuses: {said(lifted)[-200:]}")
time.sleep(5)
again = sum(cell.performed("billing").values())
verdict(again == 0, f"unfence exits 0, and {again} of 10 orders are billed again")
