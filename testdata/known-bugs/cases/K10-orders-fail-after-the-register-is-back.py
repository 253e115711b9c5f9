#!/usr/bin/env python3
"""Once an outside system is back, the orders that need it are served.

A register without `settle` takes calls and loses them, while a hospital places controlled orders, each when the last has left or failed.
It is restarted just after a dose for which the hospital's credit took over 12 s. An order that is placed 3 s later must be dispensed.
In the control the register loses nothing.
"""
import itertools
import socket
import time
import uuid

from controller import controller
from known_kit import CONTROL, PORT, Site, expect, no_verdict, outcome, until, verdict

away = False


def register(asked, send, _):
    if not away:
        send({"call": asked["call"], "reply": {"ref": uuid.uuid4().hex}})


def place(name, wait):
    return ward.order(name, name, "d0003", cabinet=name, wait=wait)


server = controller(PORT + 200, register)
site = Site("--outside", f"register=127.0.0.1:{PORT + 200}", call="1s", deadline="10s").up()
ward = site.ward()
expect(place("before", 10), "dispensed")
away, began = not CONTROL, time.time()
doses = [began]
for name in (f"o{n}" for n in itertools.count()):
    place(name, 0)
    until(lambda name=name: site.released(name) or ward.get(f"orders/{name}", wait=0)[1].get("state") == "failed", 12)
    if site.released(name):
        doses.append(time.time())
        if CONTROL or doses[-1] - doses[-2] > 12:
            break
    if time.time() - began > 90:
        no_verdict("the hospital's credit never slowed its doses")
time.sleep(2)
away = False
for connection in server.connections:
    if connection.request.fileno() >= 0:
        connection.request.shutdown(socket.SHUT_RDWR)
time.sleep(3)
answer = place("after", 15)
verdict(answer[1].get("state") == "dispensed", f"doses left at {[round(at - began) for at in doses[1:]]} s; an order 3 s after the register's restart got {outcome(answer)}")
