#!/usr/bin/env python3
"""A discharge from a sender that keeps UTC needs no time_zone, and is safe to send again.

The feed gives no offsets, and keeps UTC. Its queue was held up for 40 minutes, so its A03 has an MSH-7 of that age. It sends it again on each AR.
The control's is 10 minutes old.
"""
from user_ward import *

cell = hospital().up()
must(send(cell, rde(cell, "NW", "rx1", f9=ts(-3600))))
then = ts(-600 if CONTROL else -2400, "%Y%m%d%H%M%S")
message = msh(cell, f7=then, f9="ADT^A03") + segment("EVN", f1="A03", f2=then) + patient()
answers = [send(cell, message) for _ in range(3)]
verdict(accepted(answers[-1]), f"its third sending got {answers[-1]}; the prescription is {read(cell, 'prescriptions/rx1')['status']}")
