#!/usr/bin/env python3
"""After a restore a prescription's doses are counted again from the cabinet's log, and no dose leaves past max_doses (P150, P73).

A prescription's only dose leaves. After the retention its order id is used again, for another patient, as the contract allows.
The cell's disks are lost, with no backup, and `unfence` gets the systems' whole logs. The prescription is sent again and confirmed.
Another dose must not leave. With --whole-since, `unfence` gets that flag too. The control gives the second order an id of its own.
"""
# also: --whole-since
from known_kit import *

site = Site(window="5s", ahead="1s", deadline="4s", retention="12s").up()
ward, began = site.ward(), iso(-60)
expect(ward.prescribe("rx", max_doses=1), "200")
expect(ward.order("1001", prescription="rx"), "dispensed")
time.sleep(18)
expect(ward.order("1002" if CONTROL else "1001", "someone"), "dispensed")
expect(ward.order("before", prescription="rx"), "course_complete")
site.lose("a")
site.start()
site.await_fence("a")
site.restart_systems()
must(site.unfence("a", *(["--whole-since", began] if flag("--whole-since") else [])))
time.sleep(1.2)
expect(ward.again("rx"), "200")
counted = ward.status("rx", "active")[1]["doses"]
answer = outcome(ward.order("after", prescription="rx"))
verdict(not site.released("after"), f"the prescription shows {counted} of 1 doses, and the next got {answer}; {len(site.incidents())} incidents")
