"""Asks again about orders that ended long ago, which a replica knows only from its disk or from a snapshot."""

import json
import random

from .doors import Doors
from .record import now_us
from .stream import Streams

GAP_S = 0.02


def latecomer(deployment, replica, folder, history, stopping):
    doors, loads = Doors(deployment.tls, Streams(deployment.tls)), folder / "history-load.jsonl"
    while not stopping.wait(GAP_S):
        if order := _acknowledged(loads):
            door, op, request = random.choice([
                ("json", "order", order), ("json", "order", order), ("stream", "order", order), ("fhir", "order", order),
                ("hl7", "order", order | {"ordered_at": None}), ("hl7", "order", order),
                ("json", "order", order | {"quantity": order["quantity"] + 1}),
                ("json", "get", {"hospital": order["hospital"], "order_id": order["order_id"]}),
                ("json", "doses", {"hospital": order["hospital"], "patient": order["patient"]})])
            start_us = now_us()
            status, body = doors.send(replica, deployment.token, door, op, request, 3)
            history.write(op=op, door=door, replica=replica["name"], cell=replica["cell"],
                          request=request, start_us=start_us, end_us=now_us(), http=status, body=body)


def _acknowledged(path):
    """Draws a line from the whole of a growing history, or from its last tenth. Returns its order, if that ended."""
    if not path.exists():
        return None
    with open(path, "rb") as file:
        file.seek(int(path.stat().st_size * random.uniform(random.choice([0, 0.9]), 1)))
        lines = file.readline(), file.readline()
    if not all(line.endswith(b"\n") for line in lines):
        return None
    attempt = json.loads(lines[1])
    return attempt["request"] if (attempt["op"], attempt["http"]) == ("order", 200) else None
