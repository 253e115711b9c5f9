#!/usr/bin/env python3
"""A mistake in the rules stops only its own task.

An application's rules never return for one payer. After one such task, another payer's must still be served within 15 s.
In the control the rules panic for that payer.
"""
import access_debits
from access_debits import CONTROL, build, deploy, no_verdict, submit, verdict

RUN = "func run(t *once.Task, r request) error {\n"
mistake = 'panic("a mistake")' if CONTROL else "for { time.Sleep(time.Second) }"
access_debits.SOURCE = access_debits.SOURCE.replace(RUN, RUN + f'if r.Payer == "odd" {{ {mistake} }}\n')
d = deploy(build()).up()
if (status := submit(d, "before", "ann")[0]) != 200:
    no_verdict(f"the first task got {status}")
submit(d, "mistaken", "odd", wait=2)
status = submit(d, "after", "bob", wait=15)[0]
verdict(status == 200, f"another payer's task got {status or 'no answer'}")
