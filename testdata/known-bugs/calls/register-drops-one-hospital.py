#!/usr/bin/env python3
"""Under `lanes`, a doubt holds up only its bin and its patient's related drugs (P26). One hospital's trouble stays its own.

The shared register has `settle`. It drops h001's calls, truly voids them when asked, and answers all others at once.
h001 orders two controlled doses, 5 s apart. h002 then orders one every 2 s. No node is touched.
  --control   h001 orders only the first
"""
import json
import socket
import sys
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, order, verdict

ORDERS, LONGEST_WAIT = int(next((word for word in sys.argv if word.isdigit()), 15)), 10
database, waits = {}, []


def serve(connection):
    try:
        for line in connection.makefile("rb"):
            asked = json.loads(line)
            call = asked.get("call") or asked["settle"]
            if "request" in asked:
                if call in database or asked["request"]["hospital"] == "h001":
                    continue
                database[call] = {"ref": uuid.uuid4().hex, "entry": 1}
            reply = database.setdefault(call, None)
            connection.sendall(json.dumps({"call": call, "reply": reply} if reply else {"call": call, "void": True}).encode() + b"\n")
    except OSError:
        pass


def accept(listener):
    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", PORT + 200))], daemon=True).start()
cell = Cell("--outside", f"register=127.0.0.1:{PORT + 200},settle").up()


def place(hospital, name, wait):
    sent = time.time()
    status, answer = cell.http("PUT", f"/v1/hospitals/{hospital}/orders/{name}", order(f"p-{name}", "d0003", cabinet=f"c-{name}"), wait=wait)
    waits.append(time.time() - sent)
    record = answer.get("order", answer)
    return record.get("reason") or record.get("state") or status


if place("h002", "warm", 10) != "dispensed":
    no_verdict("the first order is not dispensed")
place("h001", "first", 0)
time.sleep(5)
if "--control" not in sys.argv:
    place("h001", "second", 0)
time.sleep(5)
with ThreadPoolExecutor(30) as pool:
    orders = []
    for n in range(ORDERS):
        orders.append(pool.submit(place, "h002", f"o{n}", 40))
        time.sleep(2)
    ends = Counter(placed.result() for placed in orders)
verdict(set(ends) == {"dispensed"} and max(waits) < LONGEST_WAIT, f"h002's controlled orders: {dict(ends)}; the longest waited {max(waits):.0f} s")
