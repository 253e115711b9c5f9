#!/usr/bin/env python3
"""An incident stays open until a person closes it. A movement's is the only notice of a waste that had no witness.

A controlled drug is wasted with no witness. Then the hospital's cabinets report 4,200 returns that fit no dose, and nobody closes anything.
The waste's incident must still be listed. In the control there are 200 returns.
"""
from known_kit import CONTROL, Site, expect, iso, no_verdict, until, verdict
from limits_kit import many

site = Site().up()


def listed():
    return "unwitnessed_waste" in str(site.incidents())


def returned(n):
    body = {"kind": "returned", "patient": f"p{n}", "cabinet": f"c{n}", "drug": "d0001", "quantity": 1, "at": iso(), "by": "nurse", "order_id": f"gone{n}"}
    return "PUT", f"/v1/hospitals/h001/movements/r{n}", body


ward = site.ward()
expect(ward.order("dose", "first", "d0003"), "dispensed")
expect(ward.movement("waste", "wasted", "first", "d0003", order_id="dose"), "200")
if not until(listed, 10):
    no_verdict("the waste raised no incident")
count = 200 if CONTROL else 4200
answers = many(site, map(returned, range(count)), lines=60)
if answers.get(200, 0) < count - 100:
    no_verdict(f"the returns got {answers}")
still = listed()
verdict(still, f"the returns got {answers}; {len(site.incidents())} incidents are open, and the waste's is {'among them' if still else 'gone'}")
