"""Traffic made to collide: few patients and bins, resends that race, and ids that are fought over."""

import collections
import itertools
import random
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .deployment import OPERATOR
from .doors import Doors
from .record import Journal, now_us
from .stream import Streams

HOSPITALS = ["h001", "h002", "h003", "h004"]
# Free with a low limit, controlled, two that interact, plain, and unlisted.
DRUGS = ["d0000", "d0003", "d0003", "d0003", "d0010", "d0011", "d0004", "d0004", "d0099"]
# The last two lie over a day apart. Doses count from admitted_at, so each is still recent for the other.
AGES_S = [0] * 8 + [24 * 3600 - 180, -240]
CLIENTS = 160
PATIENCE_S = 90


class Ward:
    def __init__(self, deployment, folder, rate, seed):
        self._deployment, self._rate = deployment, rate
        self._prefix = secrets.token_hex(3)
        self._history = Journal(folder / f"history-{self._prefix}.jsonl")
        self._random = random.Random(seed)
        self._numbers = itertools.count()
        self._orders = []
        self._unfinished = collections.deque()
        self._homes = {}
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(CLIENTS)

    def start(self):
        self._deployment.issue_token("ward-" + self._prefix)  # With two senders, placed_by can be wrong.
        self._streams = Streams(self._deployment.tls)
        self._clients = [self._pool.submit(self._client) for _ in range(CLIENTS)]

    def finish(self):
        """Stops new orders, resends each order until it is final, and then reads them all back."""
        self._stopping.set()
        for client in self._clients:
            client.result()
        until = time.monotonic() + PATIENCE_S
        list(self._pool.map(self._read_back, [self._orders[i::CLIENTS] for i in range(CLIENTS)], [until] * CLIENTS))

    def _client(self):
        doors = Doors(self._deployment.tls, self._streams)
        acts = [self._place] * 8 + [self._follow_up] * 4 + [self._resend] * 3 + [self._get] * 4
        acts += [self._read_doses] * 3 + [self._conflict, self._misbehave]
        while not self._stopping.wait(self._random.expovariate(self._rate / CLIENTS)):
            (self._random.choice(acts) if self._orders else self._place)(doors)
        doors.close()

    def _new_order(self):
        """Patients and cabinets are replaced as orders go by, or every order would soon be rejected."""
        number, pick = next(self._numbers), self._random.choice
        ordered_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - pick(AGES_S)))
        return {"hospital": pick(HOSPITALS), "order_id": f"{self._prefix}-{number}",
                "patient": f"{self._prefix}-p{number // 100}-{pick('abc')}",
                "cabinet": f"{self._prefix}-k{number // 700}-{pick('ab')}",
                "drug": pick(DRUGS), "quantity": pick([1, 2, 3, 5]), "ordered_at": ordered_at}

    def _recent(self):
        return self._random.choice(self._orders[-self._random.choice([1, 3, 30, 1000]):])

    def _place(self, doors):
        order = self._new_order()
        self._orders.append(order)
        self._send_and_read(doors, order)

    def _follow_up(self, doors):
        try:
            order = self._unfinished.popleft()
        except IndexError:
            return
        self._send_and_read(doors, order)

    def _send_and_read(self, doors, order):
        """A read right behind an answer, at another replica, is the likeliest to be stale."""
        if not self._send(doors, order):
            self._unfinished.append(order)
        elif self._random.random() < 0.3:
            self._random.choice([self._get, self._read_doses])(doors, order)

    def _resend(self, doors):
        self._send(doors, self._recent())

    def _conflict(self, doors):
        order = self._recent()
        change = self._random.choice([{"quantity": order["quantity"] + 1}, {"drug": "d0001"}, {"patient": "other"},
                                      {"ordered_at": None}])
        self._send(doors, order | change)

    def _misbehave(self, doors):
        flaw, change = self._random.choice([
            ("token", {}), ("quantity", {"quantity": 1001}), ("torn", {"torn": True}), ("undated", {"ordered_at": None}),
            ("too_old", {"ordered_at": "2020-01-01T00:00:00Z"}), ("too_new", {"ordered_at": "2099-01-01T00:00:00Z"})])
        self._send(doors, self._new_order() | change, flaw)

    def _get(self, doors, order=None, door=None):
        order = order or self._recent()
        return self._attempt(doors, door or self._random.choice(["json", "fhir"]), "get",
                             {"hospital": order["hospital"], "order_id": order["order_id"]})

    def _read_doses(self, doors, order=None):
        order = order or self._recent()
        self._attempt(doors, self._random.choice(["json", "json", "fhir"]), "doses",
                      {"hospital": order["hospital"], "patient": order["patient"]})

    def _send(self, doors, order, flaw=None):
        """Sends an order through any door that can carry it, and says whether the answer was final."""
        dated = ["json", "json", "stream", "stream", "stream"] if order["ordered_at"] else []
        door = "stream" if flaw == "torn" else self._random.choice(["fhir", "fhir", "hl7", "hl7-enhanced"] + dated)
        status, body = self._attempt(doors, door, "order", order, flaw)
        if not order["ordered_at"]:  # Its refusal settles nothing about the dated order of that id.
            return False
        if isinstance(body, str):
            return "MSA|AA" in body or "MSA|AE" in body
        return status in (200, 201, 422, 424)

    def _read_back(self, orders, until):
        doors = Doors(self._deployment.tls, self._streams)
        for order in orders:
            while time.monotonic() < until:
                status, record = self._get(doors, order, "json")
                if status == 200 and record["state"] not in ("pending", "in_doubt"):
                    break
                if self._send(doors, order) and status == 404:
                    break
                time.sleep(0.1)
        doors.close()

    def _attempt(self, doors, door, op, request, flaw=None, waits_s=(0, 1, 3, 3)):
        """Asks one replica: mostly of the cell that last served the hospital, but sometimes of any."""
        replicas = self._deployment.entrances
        home = self._homes.get(request["hospital"]) if self._random.random() < 0.8 else None
        replica = self._random.choice([r for r in replicas if home in (None, r["cell"])])
        tokens = self._deployment.tokens
        sender = OPERATOR if self._stopping.is_set() or op == "override" else self._random.choice(list(tokens))  # No other is a pharmacist.
        token = "not-a-token" if flaw == "token" else tokens[sender]
        start_us = now_us()
        status, body = doors.send(replica, token, door, op, request, self._random.choice(waits_s))
        self._history.write(op=op, door=door, replica=replica["name"], cell=replica["cell"], sender=sender, flaw=flaw,
                            request=request, start_us=start_us, end_us=now_us(), http=status, body=body)
        # An order whose record has expired gets only 404 or 422, and those show the hospital's cell too.
        if status in (200, 404, 422) and not isinstance(body, str):
            self._homes[request["hospital"]] = replica["cell"]
        elif status == 307 and home == replica["cell"]:
            self._homes.pop(request["hospital"], None)
        return status, body
