#!/usr/bin/env python3
"""A hospital can be moved to another cell, with its incidents, and a move holds its orders only for a moment.

A hospital's cabinets report 4,096 returns of unknown doses, which is as many incidents as a cell keeps. Its ids are UUIDs.
A pharmacist closes each with a note of 500 characters. The hospital is then moved, while it places 20 orders a second.
The control has 1,000 incidents.
"""
import uuid

from limits_kit import *

COUNT = 1000 if CONTROL else 4096
NOTE = ("Checked against the ward's paper register and the old system's record; the return is genuine, and was credited by hand. " * 5)[:500]
d = Deployment("--cells", 2).up()


def new():
    return str(uuid.uuid4())


returns = many(d, [("PUT", f"/v1/hospitals/h001/movements/{new()}", {"kind": "returned", "order_id": new(), "prescription": new(), "patient": new(), "cabinet": new(),
                                                                       "drug": "d0001", "quantity": 1, "at": when(-60), "by": new()}) for n in range(COUNT)], lines=100)
listed = json.loads(must(d.cli("incidents", "--json")).stdout)
closures = many(d, [("POST", "/v1/incidents/closures", {"call": incident["call"], "why": NOTE}) for incident in listed], lines=20)
if sum(count for status, count in closures.items() if status // 100 == 2) < COUNT * 0.98:
    no_verdict(f"the returns got {returns}, and the closures {closures}")
own = Bystanders(d, hospitals=["h001"]).start()
moved = d.cli("move", "h001", "b", timeout=90)
time.sleep(10)
own.stop()
unserved = [answer for answer in own.answers if answer[0] not in (200, 307)]
verdict(moved.returncode == 0, f"with {len(listed)} closed incidents, move exits {moved.returncode}: {' / '.join(said(moved).splitlines()[-3:])}\n"
        f"its orders meanwhile: {dict(collections.Counter(answer[0] for answer in own.answers))}, longest wait {max(answer[1] for answer in own.answers):.1f} s")
