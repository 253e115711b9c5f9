#!/usr/bin/env python3
"""A cabinet over `http` loses one call, and then takes 2 s for each `settle`, in turn. The order stays in doubt. The control is 0.3."""
import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, order, verdict

SETTLE_S = float((sys.argv[1:] or [2])[0])
PATIENCE_S = 28
replies: dict[str, dict[str, object] | None] = {}
turn, has_lost = threading.Lock(), threading.Event()


class Cabinet(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        call = asked.get("call") or asked["settle"]
        if "settle" in asked:
            with turn:
                time.sleep(SETTLE_S if has_lost.is_set() else 0)
        elif ":lost:" in call and not has_lost.is_set():
            has_lost.set()
            self.close_connection = True
            return
        else:
            replies.setdefault(call, {"ref": call, "released": True, "remaining": 9})
        reply = replies.setdefault(call, None)
        body = json.dumps({"call": call, "reply": reply} if reply else {"call": call, "void": True}).encode()
        self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)


class Server(ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_: object) -> None:
        """The shim closes the sockets of the questions that it gives up."""


threading.Thread(target=Server(("127.0.0.1", PORT + 301), Cabinet).serve_forever, daemon=True).start()
cell = Cell("--outside", f"cabinet=127.0.0.1:{PORT + 301},http,settle").up()
if cell.put("earlier", order())[0] != 200:
    no_verdict("the first order was not dispensed")
lost, began = order(patient="p2"), time.time()
while (status := cell.put("lost", lost, wait=1)[0]) != 200 and time.time() - began < PATIENCE_S:
    time.sleep(0.1)
verdict(status == 200, f"the order whose call was lost has {status} after {time.time() - began:.0f} s")
