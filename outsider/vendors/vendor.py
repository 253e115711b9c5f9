"""A vendor's server, which notes every request that reaches it."""

import contextlib
import json
import socket
import threading
import time
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

TOKEN = "Bearer ward-7"
SLOW_S = 3.5  # Longer than a call may take.
SCARCE_DRUG = "d0004"
# What a request gets, having done nothing or all of its work. With None its socket is closed.
BEFORE: dict[str, tuple[int, dict] | None] = {"busy": (429, {}), "denied": (401, {}), "down": (503, {}), "lost-request": None,
                                              "meaningless": (200, {}), "error-in-a-success": (200, {"error": "maintenance"})}
AFTER: dict[str, tuple[int, dict] | None] = {"error": (500, {}), "lost-reply": None}
TROUBLES = [*BEFORE, *AFTER, "slow", "doubled"]

Response = tuple[int, dict] | None


class Vendor(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, name: str, honours_keys: bool, draw_fate: Callable[[], str]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.name, self.honours_keys, self.draw_fate = name, honours_keys, draw_fate
        self.address = f"127.0.0.1:{self.server_port}"
        self.deliveries: list[dict] = []
        self.actions: list[dict] = []  # The lines of an action log.
        self.sockets: set[socket.socket] = set()
        self.lock = threading.Lock()
        self._stock: dict[tuple, int] = {}
        self._responses: dict[str, tuple[int, dict]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def restart(self) -> None:
        """Drops every socket, and every request that has yet to be performed."""
        with self.lock:
            while self.sockets:
                with contextlib.suppress(OSError):
                    self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def dispense(self, station: str, body: str, key: str | None, connection: socket.socket, fate: str) -> Response:
        asked = json.loads(body)
        call = asked["reference"]
        self.deliveries.append({"instance": self.name, "call": call, "key": key, "body": body, "fate": fate, "at": time.time()})
        if fate in BEFORE:
            return BEFORE[fate]
        time.sleep(SLOW_S if fate == "slow" else 0.03)
        with self.lock:
            if connection not in self.sockets:
                return None
            if not (self.honours_keys and key in self._responses):
                self._responses[call] = self._perform(call, station, asked)
            return AFTER.get(fate, self._responses[call])

    def _perform(self, call: str, station: str, asked: dict) -> tuple[int, dict]:
        _, _, hospital, order_id, *_ = call.split(":")
        place, ref = (hospital, station, asked["ndc"]), uuid.uuid4().hex
        stock = self._stock.get(place, 3 if asked["ndc"] == SCARCE_DRUG else 100_000)
        released = stock >= asked["amount"]
        stock = self._stock[place] = stock - asked["amount"] * released
        request = {"hospital": hospital, "order_id": order_id, "cabinet": station, "drug": asked["ndc"], "quantity": asked["amount"]}
        request |= {field: asked[field] for field in ("patient", "daily_total") if field in asked}
        self.actions.append({"call": call, "request": request, "reply": {"ref": ref, "released": released, "remaining": stock},
                             "at_us": time.time_ns() // 1000})
        found = {"id": ref, "onHand": stock}
        return (201, found | {"state": "released"}) if released else (409, found | {"error": "out_of_stock"})

    def look_up(self, call: str) -> Response:
        return (200, self._responses[call][1]) if call in self._responses else (404, {})

    def catalogue(self, drug: str) -> Response:
        entry = {"id": uuid.uuid4().hex, "daily": 4, "conflicts": [], "scheduled": drug.endswith("3"), "price": 100}
        return (BEFORE | AFTER).get(self.draw_fate(), (200, entry))


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Vendor
    _repeat: tuple[str, Response] | None = None  # A doubled response comes again at the worst time: just after the next request on its socket.

    def handle(self) -> None:
        with self.server.lock:
            self.server.sockets.add(self.connection)
        with contextlib.suppress(OSError):  # Its shim was killed.
            super().handle()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        call = json.loads(body)["reference"]
        if self.headers["Authorization"] != TOKEN:
            return self._respond(call, (401, {}))
        if self._repeat:
            self._respond(*self._repeat)
        fate = self.server.draw_fate()
        response = self.server.dispense(self.path.split("/")[4], body, self.headers["Idempotency-Key"], self.connection, fate)
        self._repeat = (call, response) if fate == "doubled" else None
        self._respond(call, response)

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        call = parse_qs(url.query)["reference"][0]
        if url.path.startswith("/api/v2/catalog/"):
            return self._respond(call, self.server.catalogue(url.path.split("/")[4]))
        self._respond(call, self.server.look_up(call))

    def _respond(self, call: str, response: Response) -> None:
        if response is None:
            self.close_connection = True
            return
        body = json.dumps(response[1]).encode()
        self.send_response_only(response[0])
        self.send_header("X-Reference", call)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
