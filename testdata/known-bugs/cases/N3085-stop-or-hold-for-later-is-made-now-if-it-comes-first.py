#!/usr/bin/env python3
# also: --hold
"""A change that takes effect later is honoured then, or refused by name, and messages may come in any order.

A DC ends a course tomorrow, by ORC-15, and overtakes the course's NW. With --hold it is an HD. If it gets AA, today's dose must be served.
The control sends the NW first.
"""
from user_ward import *

cell = hospital().up()
new, later = rde(cell, "NW", "rx1", f9=ts(-3600)), rde(cell, "HD" if flag("--hold") else "DC", "rx1", f15=ts(DAY))
if CONTROL:
    must(send(cell, new))
answer = send(cell, later)
must(send(cell, new))
dose = take(cell, "d1", "rx1")
verdict(dose == "dispensed", f"the message for tomorrow got {answer}; the prescription is {read(cell, 'prescriptions/rx1')['status']}, and today's dose is {dose}")
