#!/usr/bin/env python3
"""No dose leaves twice. A void is believed only from the database that had the call.

A cabinet has `settle` and `store`, behind a gateway that keeps the shim's connections open and picks a database for each request.
The first database releases a dose, and the reply is lost. The gateway then picks as badly as it can: the questions about that call go to an
empty second database, and all else to the first. The dose must not leave again. In the control everything goes to the first.
"""
import threading
import uuid

from controller import controller
from known_kit import CONTROL, PORT, Site, expect, outcome, verdict

databases, releases, lock = {"first": {}, "second": {}}, [], threading.Lock()


def gateway(asked, send, _):
    with lock:
        swapped = ":dose:" in asked.get("settle", "") and not CONTROL
        name = "second" if swapped else "first"
        calls = databases[name]
        if call := asked.get("settle"):
            reply = {"ref": name} if call.startswith("store:") else calls.setdefault(call, None)
            send({"call": call, "reply": reply} if reply else {"call": call, "void": True})
        elif (call := asked["call"]) not in calls:
            calls[call] = {"ref": uuid.uuid4().hex, "released": True, "remaining": 100}
            releases.append(asked["request"]["order_id"])
            if releases != ["before", "dose"]:
                send({"call": call, "reply": calls[call]})


controller(PORT + 200, gateway)
site = Site("--outside", f"cabinet=127.0.0.1:{PORT + 200},settle,store").up()
ward = site.ward()
expect(ward.order("before", "p0"), "dispensed")
answer = ward.order("dose", wait=20)
verdict(releases.count("dose") == 1, f"the dose left {releases.count('dose')} times, and its order got {outcome(answer)}")
