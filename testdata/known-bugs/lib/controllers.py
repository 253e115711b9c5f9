"""Cabinet controllers that take turns at one address, for two cells that share it."""
import contextlib
import json
import socket
import threading
import uuid

from cell import PORT, Cell, order
from runbook import await_ready, must

HOSPITALS = {"a": "h001", "b": "h002"}


class Controller:
    """It has `settle`. Its database has each call's reply, or None for a void."""

    def __init__(self) -> None:
        self.database: dict[str, dict | None] = {}
        self.released: list[str] = []
        self.mute_about = ""  # Its answers about this order are lost.

    def answer(self, asked: dict) -> bytes:
        call = asked.get("call") or asked["settle"]
        if "request" in asked:
            if self.database.get(call, {}) is None:
                return b""
            self.database[call] = {"ref": uuid.uuid4().hex, "released": True, "remaining": 99}
            self.released.append(asked["request"]["order_id"])
        reply = self.database.setdefault(call, None)
        if f":{self.mute_about}:" in call:
            return b""
        return json.dumps({"call": call, "reply": reply} if reply else {"call": call, "void": True}).encode() + b"\n"


class SharedCabinet:
    def __init__(self, first: Controller) -> None:
        self.at_work = first
        self.connections: list[socket.socket] = []
        self.orders: dict[str, dict] = {}
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", PORT + 350))], daemon=True).start()
        self.cells = Cell("--cells", 2, "--outside", f"cabinet=127.0.0.1:{PORT + 350},ordered,settle")
        self.cells.start()
        await_ready(self.cells)
        for cell, hospital in HOSPITALS.items():
            must(self.cells.cli("move", hospital, cell))
            self.place(cell, f"warm-{cell}")

    def accept(self, listener: socket.socket) -> None:
        while True:
            self.connections.append(connection := listener.accept()[0])
            threading.Thread(target=self.serve, args=[connection, self.at_work], daemon=True).start()

    def serve(self, connection: socket.socket, controller: Controller) -> None:
        with contextlib.suppress(OSError):
            for line in connection.makefile("rb"):
                if controller is self.at_work:
                    connection.sendall(controller.answer(json.loads(line)))

    def switch_to(self, controller: Controller) -> None:
        ended, self.connections, self.at_work = self.connections, [], controller
        for connection in ended:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def place(self, cell: str, order_id: str, wait: int = 10) -> int:
        body = self.orders.setdefault(order_id, order(order_id, cabinet=order_id))
        return self.cells.http("PUT", f"/v1/hospitals/{HOSPITALS[cell]}/orders/{order_id}", body, at=f"{cell}1", wait=wait)[0]
