#!/usr/bin/env python3
"""A hospital can be moved, with its movements (P140), and no rule rejects a movement (P158).

One hospital's cabinets report 40,000 removals in a day under one patient id, as for floor stock. Their transaction numbers have 64 characters.
The hospital is then moved. The control reports 10,000.
"""
from limits_kit import *

COUNT = 10000 if CONTROL else 40000
d = settings(Deployment("--cells", 2), min_latency="1ms", max_latency="5ms").up()
stored = many(d, (("PUT", f"/v1/hospitals/h001/movements/{os.urandom(32).hex()}", {"kind": "taken", "patient": "floor", "cabinet": f"c{n % 500}", "drug": f"d{n % 280 * 7:04}", "quantity": 1, "at": when(-60), "by": "nurse"})
                  for n in range(COUNT)), lines=100)
if stored.get(200, 0) < COUNT * 0.95:
    no_verdict(f"the removals got {stored}")
moved = d.cli("move", "h001", "b", "--patience", "20s", timeout=90)
answer = d.place("h001", "o1", order())
verdict(moved.returncode == 0, f"with {stored} removals, move exits with {moved.returncode}: {' / '.join(said(moved).splitlines()[-2:])}; an order then gets {answer[0]} in cell {answer[1].get('cell')}")
