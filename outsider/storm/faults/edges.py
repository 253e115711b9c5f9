"""Requests on both sides of each limit that the contract gives the JSON door."""

import http.client
import json
import time

from driver.doors import json_request

from ..senders import ODD
from ..watchers import new_order

HOUR_S, LONGEST_BODY = 3600, 64 << 10
GOOD_NAMES, BAD_NAMES = ["x" * 64, "A.b_c-9", ".a", "a..b", "-"], ["x" * 65, ".", "..", "...", "a:b", "a+b"]


def _dated(from_now_s):
    return {"ordered_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + from_now_s))}


class Edges:
    def edges(self):
        changes = [(_dated(-24 * HOUR_S + 60), 200), (_dated(-24 * HOUR_S - 60), 422), (_dated(240), 200), (_dated(360), 422),
                   *(({"quantity": n}, 200) for n in (1, 1000)), *(({"quantity": n}, 400) for n in (0, -1, 1001, 2**64 + 1, "1", None)),
                   *(({"ordered_at": text}, 400) for text in ("", "now", _dated(0)["ordered_at"][:-1], _dated(0)["ordered_at"][:10]))]
        for field in "order_id", "patient", "cabinet", "drug":
            changes += [({field: name}, 200) for name in GOOD_NAMES] + [({field: name}, 400) for name in BAD_NAMES if field != "order_id" or name.strip(".")]
        for n, (change, due) in enumerate(changes):
            self._expect(due, new_order(ODD, f"edge-{n}") | change, change)
        for field in "patient", "cabinet", "drug", "quantity", "ordered_at":
            self._expect(400, new_order(ODD, "lacks-" + field), f"no {field}", lambda body: json.dumps({k: v for k, v in body.items() if k != field}))
            self._expect(400, new_order(ODD, "upper-" + field), field.upper(), lambda body: json.dumps(body).replace(f'"{field}"', f'"{field.upper()}"'))
        for size, due in (LONGEST_BODY, 200), (LONGEST_BODY + 1, 413):
            self._expect(due, new_order(ODD, f"size-{size}"), f"{size} bytes", lambda body: json.dumps(body).ljust(size))
        self._expect(415, new_order(ODD, "text"), "plain text", kind="text/plain")

    def waits(self):
        """The formulary is paused, so each order is answered only when its wait is over."""
        self._excuse("formulary")
        self._machine.pause("standin-formulary")
        for prefer, due_s in ({"Prefer": "wait=0"}, 0), ({"Prefer": "wait=2"}, 2), ({}, 10):
            method, path, body = json_request("order", new_order(ODD, f"wait-{due_s}"))
            connection = http.client.HTTPSConnection(self._random.choice(self._deployment.replicas)["url"][8:], timeout=15, context=self._deployment.tls)
            began = time.monotonic()
            connection.request(method, path, json.dumps(body), prefer | {"Authorization": "Bearer " + self._deployment.token, "Content-Type": "application/json"})
            status, waited_s = connection.getresponse().status, time.monotonic() - began
            if status != 202 or not due_s - 0.1 < waited_s < due_s + 1:
                self._found("edges", f"an order that was to wait {due_s} s got {status} after {waited_s:.1f} s")
        self._machine.resume("standin-formulary")

    def _expect(self, due, order, what, spell=json.dumps, kind="application/json"):
        """An order has a record afterwards if and only if it was to be admitted."""
        method, path, body = json_request("order", order)
        status, text = self._https(method, path, spell(body), kind=kind)
        if status != due or (self._https("GET", path, None)[0] == 200) != (due == 200):
            self._found("edges", f"an order with {what} is due {due}, and got {status}, or its record disagrees: {text[:200]}")
