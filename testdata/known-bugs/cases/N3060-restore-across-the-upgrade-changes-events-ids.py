#!/usr/bin/env python3
"""A restore may repeat an event, but "always under the same id" (the contract's §5, Events). Readers drop repeats by that id.

A cell of a0470668 releases a dose and is backed up. It is upgraded by one clean stop, and releases two more. A reader has all three events.
Before the next backup every disk is lost, and the runbook is followed. The reader begins again, and must find no release under a new id.
With --blank there is no usable backup, and the cell starts on empty folders.
The control takes a backup just after the upgrade, and restores that.
"""
# also: --blank
from known_kit import *

site = Site(build=release("a0470668"), ahead="1s").up()
ward = site.ward()
expect(ward.order("before", "p1"), "dispensed")
site.back_up()
site.stop(*site.named("shim"))
site.stop(*site.named("replica"))
site.unidose = binary()
site.up()
if CONTROL:
    site.back_up()
for name in "after1", "after2":
    expect(ward.order(name, "p-" + name), "dispensed")


def releases():
    return {event["order_id"]: event["id"] for event in ward.events()[1] if event["kind"] == "released"}


told = releases()
site.lose("a")
if flag("--blank") and not CONTROL:
    site.start()
    site.await_fence("a")
else:
    site.restore("a")
site.restart_systems()
must(site.unfence("a"))
again = releases()
if len(told) != 3 or told.keys() != again.keys():
    no_verdict(f"the events were {told}, and are {again}")
changed = {name: f"{told[name]} is now {again[name]}" for name in told if told[name] != again[name]}
verdict(not changed, f"releases that have a second id: {changed}")
