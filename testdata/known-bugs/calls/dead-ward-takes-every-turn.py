#!/usr/bin/env python3
"""Under `lanes`, a doubt holds up only its bin and its patient's related drugs (P26, P24).

A hospital's controller serves two cabinets. The one on the ward "dark" has lost power, so its calls get no reply. The controller
answers at once for the ward "well". The dark ward orders one dose a second, each of another drug for another patient.
From the 20th second the well ward orders one every 2 s. No node is touched.
  --settle           the controller has `settle`, and truly voids the calls that it could not pass on
  --control          the well ward orders from the start, so that the controller is never silent for long
  --other-hospital   the well ward is another hospital's, behind the same controller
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

SECONDS, LONGEST_WAIT = 60, 10
WELL = "h002" if "--other-hospital" in sys.argv else "h001"
database, waits = {}, []


def serve(connection):
    try:
        for line in connection.makefile("rb"):
            asked = json.loads(line)
            call = asked.get("call") or asked["settle"]
            if "request" in asked:
                if call in database or asked["request"]["cabinet"] == "dark":
                    continue
                database[call] = {"ref": uuid.uuid4().hex, "released": True, "remaining": 99}
            reply = database.setdefault(call, None)
            connection.sendall(json.dumps({"call": call, "reply": reply} if reply else {"call": call, "void": True}).encode() + b"\n")
    except OSError:
        pass


def accept(listener):
    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", PORT + 200))], daemon=True).start()
cell = Cell("--outside", f"cabinet=127.0.0.1:{PORT + 200}" + ",settle" * ("--settle" in sys.argv)).up()


def place(hospital, ward, n, wait):
    sent = time.time()
    status, answer = cell.http("PUT", f"/v1/hospitals/{hospital}/orders/{ward}{n}", order(f"p-{ward}{n}", f"d{n * 10 + 1:04}", cabinet=ward), wait=wait)
    if ward == "well":
        waits.append(time.time() - sent)
    record = answer.get("order", answer)
    return record.get("reason") or record.get("state") or status


if place(WELL, "well", 99, 10) != "dispensed":
    no_verdict("the first order is not dispensed")
with ThreadPoolExecutor(2 * SECONDS) as pool:
    orders = []
    for n in range(SECONDS):
        place("h001", "dark", n, 0)
        time.sleep(0.5)
        if "--control" in sys.argv or n >= 20 and n % 2 == 0:
            orders.append(pool.submit(place, WELL, "well", n, 40))
        time.sleep(0.5)
    ends = Counter(placed.result() for placed in orders)
verdict(set(ends) == {"dispensed"} and max(waits) < LONGEST_WAIT, f"the well ward's orders: {dict(ends)}; the longest waited {max(waits):.0f} s")
