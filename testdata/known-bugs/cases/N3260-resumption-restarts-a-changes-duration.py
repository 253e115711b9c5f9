#!/usr/bin/env python3
"""A resumption that gives no end lifts none: no dose leaves after a course's end.

A course began three days ago. A change with no start shortens it to two days, so it is over, and a dose is refused.
An RL then repeats the dose and the frequency, with now as its start and no end. No dose must leave.
In the control the two days come with the NW.
"""
from user_ward import *

cell = hospital()
cell.up()


def message(control, at, **timing):
    return (msh(cell) + patient() + segment("ORC", f1=control, f2="rx1", f9=ts(at))
            + segment("RXE", f2="d0003", f3=2, f5="TAB", f10=2, f11="TAB") + segment("TQ1", f1=1, f3="Q6H", **timing))


must(send(cell, message("NW", -3 * DAY, f7=ts(-3 * DAY), **({"f6": "2^d"} if CONTROL else {}))))
if not CONTROL:
    must(send(cell, message("XO", -2 * DAY, f6="2^d")))
end, before = read(cell, "prescriptions/rx1")["end"], take(cell, "d1", "rx1")
if before != "rejected not_prescribed":
    no_verdict(f"before the resumption a dose was {before}")
answer = send(cell, message("RL", -5, f7=ts(-5)))
after = take(cell, "d2", "rx1")
verdict(after != "dispensed", f"the RL got {answer}; the end went from {end} to {read(cell, 'prescriptions/rx1')['end']}, and the next dose is {after}")
