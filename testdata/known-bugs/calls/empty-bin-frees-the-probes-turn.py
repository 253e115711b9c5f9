#!/usr/bin/env python3
"""P28: while the register is away, a probe that is stuck passes its turn at waits that double from 6 s, and at once to one dose of another instance.

The register hangs. h001's own controller releases controlled doses but loses those replies, and so is silent.
h001 orders a controlled dose every second. So does h002, at a bin that is empty.
  --control   h002's bins are stocked
"""
import json
import re
import signal
import socket
import sys
import threading
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, order, verdict

SECONDS, BOUND = 40, 4  # Turns begin at 0, 6, 18 and 42 s.
unanswered = []


def serve(connection):
    try:
        for line in connection.makefile("rb"):
            asked = json.loads(line)
            if asked["request"]["drug"] == "d0003":
                unanswered.append(asked["request"]["order_id"])
                continue
            connection.sendall(json.dumps({"call": asked["call"], "reply": {"ref": uuid.uuid4().hex, "released": True, "remaining": 99}}).encode() + b"\n")
    except OSError:
        pass


def accept(listener):
    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", PORT + 200))], daemon=True).start()
cell = Cell()
cell.config.write_text(re.sub(r"stock = \d+", "stock = 1", cell.config.read_text()) + f"""
[[system]]
name = "cabinet"
instance = "east"
hospitals = ["h001"]
address = "127.0.0.1:{PORT + 200}"
settle = false
""")
cell.up()


def place(hospital, name, cabinet, drug="d0003", wait=0):
    return cell.http("PUT", f"/v1/hospitals/{hospital}/orders/{name}", order(f"p-{name}", drug, cabinet=cabinet), wait=wait)[1].get("state")


if place("h002", "warm", "empty", wait=10) != "dispensed":  # That empties its bin.
    no_verdict("the first order is not dispensed")
cell.running["standin-register"].send_signal(signal.SIGSTOP)
place("h003", "first", "c-first")  # That finds the register away.
time.sleep(5)
place("h001", "plain", "c-plain", "d0001")
for n in range(SECONDS):
    place("h001", f"x{n}", f"c-x{n}")
    time.sleep(0.5)
    place("h002", f"y{n}", f"c-y{n}" if "--control" in sys.argv else "empty")
    time.sleep(0.5)
actions = map(json.loads, cell.log("cabinet").open())
doses = unanswered + [a["request"]["order_id"] for a in actions if a.get("reply", {}).get("released") and a["request"]["order_id"] not in ("warm", "first")]
verdict(len(doses) <= BOUND, f"{len(doses)} controlled doses left in {SECONDS} s while the register was away: {doses}")
