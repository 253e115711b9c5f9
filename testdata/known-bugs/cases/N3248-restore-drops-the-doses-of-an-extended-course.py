#!/usr/bin/env python3
"""After a restore no dose leaves past max_doses (P150, P73).

A prescription releases its only dose, and a backup is taken. Its end is then put off. The retention passes after its first end.
The cell is lost and restored by the runbook, with whole logs. The sender sends the latest terms again, and confirms them.
Another dose must not leave. With --whole-since, `unfence` gets that flag too. In the control it has the later end from the start.
"""
# also: --whole-since
from known_kit import *

site = Site(window="5s", ahead="1s", deadline="4s", retention="12s").up()
ward, began = site.ward(), iso(-60)
expect(ward.prescribe("rx", max_doses=1, start=began, end=iso(86400 if CONTROL else 6)), "200")
expect(ward.order("first", prescription="rx"), "dispensed")
site.back_up()
expect(ward.prescribe("rx", max_doses=1, start=began), "200")
time.sleep(22)
expect(ward.order("before", prescription="rx"), "course_complete")
expect(ward.order("recent", "someone"), "dispensed")
must(recover(site, *(["--whole-since", began] if flag("--whole-since") else [])))
time.sleep(1.2)
expect(ward.again("rx"), "200")
counted = ward.status("rx", "active")[1]["doses"]
answer = outcome(ward.order("after", prescription="rx"))
verdict(not site.released("after"), f"the prescription shows {counted} of 1 doses, and the next got {answer}; {len(site.incidents())} incidents")
