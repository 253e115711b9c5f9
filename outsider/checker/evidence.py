"""A record, sorted by order."""

import math
from collections import defaultdict
from datetime import datetime
from functools import cached_property

from .claims import ADMITTED, FINAL, OVERRIDE, claim_of, with_status

# How far a cell's time may be from the clients'.
CLOCK_US = 5 * 10**6


def instant_us(rfc3339):
    return round(datetime.fromisoformat(rfc3339).timestamp() * 10**6)


def sender(attempt):
    """The name of an attempt's token. `unidose load` gives none, and uses the one that `init` wrote."""
    return attempt.get("sender", "operator")


def rank(body):
    """Where a record or a read stands among its hospital's: positions start afresh with each move."""
    return body.get("moves", 0), body["position"]


class Order:
    """All that is known of one id. record is the first final record seen, and None if there was none."""

    def __init__(self, key):
        self.key, self.claims, self.record, self.exported = key, [], None, []
        self.actions, self.cancellations = defaultdict(list), []
        self.misdirected = []  # The cancellations that name another patient. They are not among the others.
        self.first = None  # The order that it overrides.

    def __str__(self):
        return "/".join(self.key)

    def is_(self, request):
        """Says whether a request is this order, and not another under the same id."""
        fields = ("patient", "cabinet", "drug", "quantity")
        return (all(request[name] == self.record[name] for name in fields)
                and bool(request["ordered_at"]) and instant_us(request["ordered_at"]) == self.ordered_us)

    @cached_property
    def sendings(self):
        return [claim for claim in self.claims if claim.attempt["op"] == "order"]

    @cached_property
    def sent_us(self):
        return min((claim.attempt["start_us"] for claim in self.sendings), default=-math.inf)

    @cached_property
    def admitted_us(self):
        return self._first_seen_us(ADMITTED)

    @cached_property
    def ended_us(self):
        return self._first_seen_us(FINAL)

    @cached_property
    def released_us(self):
        """When a client first heard that the dose had left, which can be long before it is billed."""
        return min([self.ended_us] + [claim.attempt["end_us"] for claim in self.claims if claim.released])

    @cached_property
    def heard_us(self):
        """When a client or an outside system first showed that the order had been admitted."""
        return min([self.admitted_us] + [line["at_us"] for lines in self.actions.values() for line in lines])

    @cached_property
    def ordered_us(self):
        return instant_us(self.record["ordered_at"])

    @cached_property
    def counts_from_us(self):
        """The cell's own word for when it admitted the order. admitted_us is when a client first heard so."""
        return instant_us(self.record["admitted_at"])

    @property
    def waived(self) -> list[str | None]:
        """The reasons for which the orders that it overrides were rejected."""
        return [*self.first.waived, (self.first.record or {}).get("reason")] if self.first else []

    @property
    def patient(self):
        return self.key[0], self.record["patient"]

    @property
    def bin(self):
        return self.key[0], self.record["cabinet"], self.record["drug"]

    def _first_seen_us(self, states):
        return min((claim.attempt["end_us"] for claim in self.claims if claim.state in states), default=math.inf)


class Evidence:
    def __init__(self, record):
        self.setup, self.logs, self.faults = record.setup, record.logs, record.faults
        self.attempts, self.has_export = list(map(with_status, record.attempts)), record.export is not None
        self.skew_us, self.window_us = record.setup["skew_us"], record.setup["window_s"] * 10**6
        self.revocations = {f["revoked"]["sender"]: f["revoked"] for f in record.faults if "revoked" in f}
        self.orders, self.dose_reads, self.lists = {}, [], []
        for attempt in self.attempts:
            if attempt["op"] == "cancel":
                self.order(attempt["request"]).cancellations.append(attempt)
            elif attempt["op"] == "list":
                self.lists.append(attempt)
                for listed in attempt["body"]["orders"] if attempt["http"] == 200 else []:
                    self.order(listed).claims.append(claim_of(attempt | {"op": "get", "body": listed}))
            elif attempt["op"] != "doses":
                claim = claim_of(attempt)
                self.order(claim.attempt["request"]).claims.append(claim)
            elif attempt["http"] == 200:
                self.dose_reads.append(attempt)
        for line in record.export or []:
            self.order(line).exported.append({name: value for name, value in line.items() if name != "slot"})
        for system, log in record.logs.items():
            for line in log:
                if "request" in line:
                    self.order(line["request"]).actions[system].append(line)
        for order in self.orders.values():
            finals = [claim.record for claim in order.claims if claim.record and claim.state in FINAL]
            order.record = next(iter(finals + order.exported), None)
            self._set_misdirected_aside(order)
            if order.first and order.heard_us < math.inf:  # A cancellation covers the override, and answers for it.
                order.cancellations, order.first.cancellations = order.first.cancellations + order.cancellations, []
        self.ended = sorted((order for order in self.orders.values() if order.record), key=lambda o: rank(o.record))

    def _set_misdirected_aside(self, order: Order) -> None:
        """One that may have come before its order had no patient to differ from, unless it was told so."""
        sent, order.cancellations = order.cancellations, []
        for attempt in sent:
            differs = order.record and attempt["request"].get("patient", order.record["patient"]) != order.record["patient"]
            came_after = attempt["http"] == 422 or order.admitted_us + self.skew_us < attempt["start_us"]
            (order.misdirected if differs and came_after else order.cancellations).append(attempt)

    def may_be_revoked(self, attempt):
        """Says whether the revocation of an attempt's token had begun by the time that the attempt ended."""
        revocation = self.revocations.get(sender(attempt))
        return bool(revocation) and revocation["start_us"] < attempt["end_us"] + self.skew_us

    def order(self, fields):
        key = fields["hospital"], fields["order_id"]
        if key not in self.orders:
            order = Order(key)
            if key[1].endswith(OVERRIDE):  # So each order comes before its override.
                order.first = self.order({"hospital": key[0], "order_id": key[1].removesuffix(OVERRIDE)})
            self.orders[key] = order
        return self.orders[key]
