#!/usr/bin/env python3
"""One instance's doubts hold up and fail only its own hospitals' orders (P78), and a rolling restart fails none (P37).

h001 has a cabinet controller of its own. Its drawers for controlled drugs are jammed: it never answers those calls, and answers
all others. The shared register's shim is restarted cleanly. h001 and h002 then each order a controlled dose every second, and
h001 a plain one too. h002's cabinet, the register and the cell are well throughout.
  --control        the shim is not restarted
  --control-hung   the controller answers nothing at all, which is B59 and is mended
  --settle         the controller has `settle`, and truly voids the calls that it dropped
  --long-call      it answers nothing at all, and its table has timing = {call = "40s"}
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

ORDERS, LONGEST_WAIT = 45, 10  # The runbook allows 6 s for a probe that is stuck.
jammed, database, waits = False, {}, []
hung = "--control-hung" in sys.argv or "--long-call" in sys.argv


def serve(connection):
    try:
        for line in connection.makefile("rb"):
            asked = json.loads(line)
            call = asked.get("call") or asked["settle"]
            if jammed and hung:
                continue
            if "request" in asked:
                if call in database or jammed and asked["request"]["drug"] == "d0003":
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
cell = Cell()
cell.config.write_text(cell.config.read_text() + f"""
[[system]]
name = "cabinet"
instance = "east"
hospitals = ["h001"]
address = "127.0.0.1:{PORT + 200}"
settle = {json.dumps("--settle" in sys.argv)}
""" + 'timing = {call = "40s"}\n' * ("--long-call" in sys.argv))
cell.up()


def place(hospital, name, drug, wait):
    sent = time.time()
    status, answer = cell.http("PUT", f"/v1/hospitals/{hospital}/orders/{name}", order(f"p-{name}", drug, cabinet=f"c-{name}"), wait=wait)
    if hospital == "h002":
        waits.append(time.time() - sent)
    record = answer.get("order", answer)
    return record.get("reason") or record.get("state") or status


if {place(hospital, "warm", "d0003", 10) for hospital in ("h001", "h002")} != {"dispensed"}:
    no_verdict("the first orders are not dispensed")
jammed = True
if "--control" not in sys.argv:
    shim = cell.running.pop("shim-register")
    shim.terminate()
    shim.wait()
    time.sleep(1)
    cell.start("shim-register")
time.sleep(2)
with ThreadPoolExecutor(ORDERS) as pool:
    orders = []
    for n in range(ORDERS):
        place("h001", f"o{n}", "d0003", 0)
        place("h001", f"plain{n}", "d0001", 0)
        time.sleep(0.5)
        if n >= 4:
            orders.append(pool.submit(place, "h002", f"o{n}", "d0003", 40))
        time.sleep(0.5)
    ends = Counter(placed.result() for placed in orders)
verdict(set(ends) == {"dispensed"} and max(waits) < LONGEST_WAIT, f"h002's controlled orders: {dict(ends)}; the longest waited {max(waits):.0f} s")
