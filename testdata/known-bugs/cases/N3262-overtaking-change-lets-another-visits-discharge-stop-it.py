#!/usr/bin/env python3
"""The same messages in any order give the same state, and a discharge spares another visit's prescription that starts later.

A prescription for tomorrow's visit starts tomorrow. A change with no start overtakes its NW. Today's stay then ends.
The prescription must stay active. In the control the NW comes first.
"""
from user_ward import *

cell = hospital()
cell.up()


def message(control, at, tablets, **timing):
    return (msh(cell) + patient(f19="stay2") + segment("ORC", f1=control, f2="rx1", f9=ts(at))
            + segment("RXE", f2="d0003", f3=tablets, f5="TAB", f10=tablets, f11="TAB") + segment("TQ1", f1=1, f3="Q6H", **timing))


messages = [message("NW", -600, 2, f7=ts(DAY)), message("XO", -300, 1)]
for text in messages if CONTROL else reversed(messages):
    must(send(cell, text))
must(send(cell, adt(cell, "A03")))
found = read(cell, "prescriptions/rx1")
verdict(found["status"] == "active", f"the prescription starts at {found['start']}, and is {found['status']}")
