#!/usr/bin/env python3
"""The cancellation of a course stops its waiting doses.

A cell of format 12 admits a dose that names its course in ORC-8, and waits for the formulary. The cell is upgraded by one clean stop.
The course is cancelled, and the formulary returns. The dose must not leave. In the control it is placed after the upgrade.
"""
from known_kit import (
    CONTROL,
    Site,
    binary,
    expect,
    msh,
    no_verdict,
    outcome,
    pid,
    segment,
    send,
    ts,
    until,
    verdict,
)
from running import release

site = Site(build=release("3db4aa1d"), deadline="5m").up()
ward = site.ward()
expect(ward.order("before", "p0"), "dispensed")
site.stop("shim-formulary")


def place():
    dose = segment("ORC", f1="NW", f2="dose", f8="course", f9=ts()) + segment("RXE", f2="d0001", f10=1)
    expect(send(site, msh(site, f15="AL", f16="AL") + pid("p1") + dose), "MSA|CA")


if not CONTROL:
    place()
site.stop(*[name for name in site.named("shim") if name in site.running])
site.stop(*site.named("replica"))
site.unidose = binary()
site.start(*[name for name in site.named("replica shim") if name != "shim-formulary"])
if not site.ready(seconds=40):
    no_verdict("the upgraded cell does not start: " + site.output("a1")[-400:])
if CONTROL:
    place()
answer = send(site, msh(site) + pid("p1") + segment("ORC", f1="DC", f2="course", f9=ts()))
site.start("shim-formulary")
if not until(lambda: ward.get("orders/dose")[1].get("state") in ("dispensed", "rejected", "failed"), 30):
    no_verdict("the dose never ended")
verdict("MSA|AA" not in answer or not site.released("dose"), f"the course's DC got {answer}, and its dose is then {outcome(ward.get('orders/dose'))}")
