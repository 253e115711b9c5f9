#!/usr/bin/env python3
"""One instance's doubts or backlog get only its own hospitals' orders refused (P78).

h001 to h020 share a cabinet controller that has `settle`. It stops answering calls for a controlled drug, and answers all others.
h900 has another cabinet. The systems speak HTTP, and the register has over twice the sockets that its rate of calls needs.
  --control        nothing goes wrong
  --control-hung   the controller answers nothing at all, which is B83 and is mended
  --no-settle      the controller lacks `settle`
"""
import json
import re
import socket
import sys
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, REPLICAS, SCRATCH, Cell, order, verdict

RATE, SOCKETS, SECONDS = 130, 32, 60  # A tenth of the orders call the register, for 1 s each.
HOSPITALS = [f"h{n:03}" for n in range(1, 21)]
jammed, database = False, {}


def serve(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        for line in connection.makefile("rb"):
            asked = json.loads(line)
            call = asked.get("call") or asked["settle"]
            if jammed and "--control-hung" in sys.argv:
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
cell = Cell("--standin-protocol", "http")
cell.config.write_text(re.sub(r'(name = "register"\n(?:.+\n)*?sockets = )\d+', rf"\g<1>{SOCKETS}", cell.config.read_text()) + f"""
[[system]]
name = "cabinet"
instance = "east"
hospitals = {json.dumps(HOSPITALS)}
address = "127.0.0.1:{PORT + 200}"
settle = {json.dumps("--no-settle" not in sys.argv)}
""")
head, register = cell.config.read_text().split('name = "standin-register"')
cell.config.write_text(head + 'name = "standin-register"' + re.sub(r'(m.._latency = )".*"', r'\1"1s"', register, count=2))
cell.up()
trace = SCRATCH / "trace.jsonl"
trace.write_text("".join(
    json.dumps({"at_ms": n * 1000 // RATE, "hospital": HOSPITALS[n // 10 % 20], "order_id": f"o{n}", "patient": f"p{n}", "cabinet": f"c{n % 97}", "drug": f"d{n % 10:04}", "quantity": 1}) + "\n"
    for n in range(RATE * (SECONDS + 10))))
cell.load("--trace", trace)
time.sleep(8)
jammed = "--control" not in sys.argv


def place(n):
    status, answer = cell.http("PUT", f"/v1/hospitals/h900/orders/b{n}", order(f"p{n}", f"d{n % 10:04}", cabinet=f"c{n}"), at=REPLICAS[n % 5])
    return f"{status} {answer.get('cause') or answer.get('state')}"


with ThreadPoolExecutor(40) as pool:
    orders = []
    for n in range(SECONDS * 10):
        orders.append(pool.submit(place, n))
        time.sleep(0.1)
answers = [placed.result() for placed in orders]
refused = [n for n, answer in enumerate(answers) if answer.startswith("429")]
verdict(not refused, f"h900's orders: {dict(Counter(answers))}" + (f"; refused from {refused[0] / 10:.0f} s to {refused[-1] / 10:.0f} s" if refused else ""))
