"""The front doors. Each call is one attempt, and returns (HTTP status, body), or (0, None) for no answer."""

import http.client
import json
import socket
import zlib
from datetime import datetime, timezone
from urllib.parse import urlencode

TIMEOUT_S = 4


class Doors:
    """One client's connections. Not for sharing between threads."""

    def __init__(self, tls, streams=None):
        self._tls, self._streams = tls, streams
        self._connections = {}

    def send(self, replica, token, door, op, request, wait_s):
        address = replica["mllp"] if door.startswith("hl7") else replica["url"].removeprefix("https://")
        if door == "stream":
            return self._streams.send(address, token, wait_s, stream_line(request), TIMEOUT_S)
        try:
            if door == "hl7" and op == "cancel":
                return self._mllp(address, hl7_cancellation(request, token))
            if door.startswith("hl7"):
                return self._mllp(address, hl7_message(request, token, enhanced=door == "hl7-enhanced"))
            method, path, body = (fhir_request if door == "fhir" else json_request)(op, request)
            headers = {"Authorization": "Bearer " + token, "Prefer": f"wait={wait_s}",
                       "Content-Type": "application/fhir+json" if door == "fhir" else "application/json"}
            return self._https(address, method, path, body and json.dumps(body).encode(), headers)
        except (OSError, http.client.HTTPException):
            if broken := self._connections.pop(address, None):
                broken.close()
            return 0, None

    def close(self):
        for connection in self._connections.values():
            connection.close()

    def _https(self, address, method, path, body, headers):
        if address not in self._connections:
            self._connections[address] = http.client.HTTPSConnection(address, timeout=TIMEOUT_S, context=self._tls)
        connection = self._connections[address]
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text.startswith(b"{") else None

    def _mllp(self, address, message):
        """MLLP has no status, so any ACK counts as 200."""
        if address not in self._connections:
            host, port = address.rsplit(":", 1)
            plain = socket.create_connection((host, int(port)), TIMEOUT_S)
            self._connections[address] = self._tls.wrap_socket(plain, server_hostname=host)
        connection = self._connections[address]
        connection.sendall(b"\x0b" + message.encode() + b"\x1c\r")
        ack = b""
        while not ack.endswith(b"\x1c\r"):
            if not (more := connection.recv(65536)):
                raise ConnectionError("closed before the ACK")
            ack += more
        return 200, ack[1:-2].decode()


def json_request(op, request):
    base = "/v1/hospitals/" + request["hospital"]
    if op == "doses":
        return "GET", f"{base}/patients/{request['patient']}/doses", None
    if op == "list":
        return "GET", f"{base}/orders?" + urlencode({name: request[name] for name in ("patient", "state", "limit", "after") if name in request}), None
    path = f"{base}/orders/{request['order_id']}"
    if op == "get":
        return "GET", path, None
    if op == "override":
        return "PUT", path + "/override", {"why": "an emergency"}
    if op == "cancel":
        return "PUT", path + "/cancellation", {"why": "no longer needed"}
    return "PUT", path, {name: request[name] for name in ("patient", "cabinet", "drug", "quantity", "ordered_at")}


def stream_line(order):
    """An order that is marked torn loses its end, and so is not JSON."""
    line = {"hospital": order["hospital"], "order_id": order["order_id"], "body": json_request("order", order)[2]}
    return json.dumps(line).encode()[:-1 if order.get("torn") else None]


def fhir_request(op, request):
    base = "/fhir/" + request["hospital"]
    if op == "doses":
        return "GET", f"{base}/MedicationDispense?patient={request['patient']}", None
    if op == "get":
        return "GET", f"{base}/MedicationDispense/{request['order_id']}", None
    if op == "cancel":
        return fhir_cancellation(base + "/MedicationRequest", request)
    resource = {
        "resourceType": "MedicationRequest", "status": "active", "intent": "order",
        "identifier": [{"value": request["order_id"]}],
        "subject": {"reference": "Patient/" + request["patient"]},
        "medicationCodeableConcept": {"coding": [{"code": request["drug"]}]},
        "dispenseRequest": {"performer": {"reference": "Organization/" + request["cabinet"]},
                            "quantity": {"value": request["quantity"]}},
    }
    if request["ordered_at"]:
        resource["authoredOn"] = request["ordered_at"]
    return "POST", base + "/MedicationRequest", resource


def _variant(request: dict, count: int) -> int:
    """Picks one of the ways to say a thing, and the same for each resend."""
    return zlib.crc32(request["order_id"].encode()) % count


def fhir_cancellation(path: str, request: dict) -> tuple[str, str, dict]:
    name = request["order_id"]
    resource = {"resourceType": "MedicationRequest", "id": name, "identifier": [{"value": name}], "intent": "order",
                "status": ["cancelled", "stopped"][_variant(request, 2)]}
    if "patient" in request:
        resource["subject"] = {"reference": "Patient/" + request["patient"]}
    return *[("PUT", f"{path}/{name}"), ("PUT", f"{path}?identifier={name}"), ("POST", path)][_variant(request, 3)], resource


def hl7_cancellation(request: dict, token: str) -> str:
    patient = f"PID|1||{request['patient']}\r" if "patient" in request else ""
    return (f"MSH|^~\\&|outsider|{request['hospital']}|unidose||{datetime.now(timezone.utc):%Y%m%d%H%M%S}+0000|{token}|RDE^O11|1|P|2.5.1\r"
            f"{patient}ORC|{['CA', 'DC'][_variant(request, 2)]}|{request['order_id']}\r")


def hl7_message(order, token, enhanced):
    """Every message has the same MSH-10, which the documents say is no part of an order's identity."""
    def stamp(moment):
        fraction = f".{moment.microsecond // 100:04}" if moment.microsecond else ""
        return f"{moment.astimezone(timezone.utc):%Y%m%d%H%M%S}{fraction}+0000"
    dated = stamp(datetime.fromisoformat(order["ordered_at"])) if order["ordered_at"] else ""
    acks = "|||AL|NE" if enhanced else ""
    return (f"MSH|^~\\&|outsider|{order['hospital']}|unidose||{stamp(datetime.now().replace(microsecond=0))}|{token}|RDE^O11|1|P|2.5.1{acks}\r"
            f"PID|1||{order['patient']}\rPV1|1|I|{order['cabinet']}\r"
            f"ORC|NW|{order['order_id']}|||||||{dated}\rRXE||{order['drug']}||||||||{order['quantity']}\r")
