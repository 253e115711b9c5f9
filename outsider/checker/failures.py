"""Out of reach means delayed or refused, and an order fails only for a cause that the contract permits."""

import itertools
import json
from collections import defaultdict

from . import cancellations
from .claims import claim_of
from .evidence import rank
from .record import SYSTEMS

# A fault excuses failures for this long after it was mended.
HEALING_US = 5 * 10**6
# A cell that ends no order for this long is not serving.
STALL_US = 5 * 10**6


def no_guess(evidence):
    """While a cell has no trusted majority, it admits no order, stores no cancellation and answers no read."""
    for outage in (fault["outage"] for fault in evidence.faults if "outage" in fault):
        def inside(attempt):
            return (attempt.get("cell") == outage["cell"] and outage["start_us"] + evidence.skew_us < attempt["start_us"]
                    and attempt["end_us"] < outage["end_us"] - evidence.skew_us)
        for attempt in evidence.attempts:
            if attempt["op"] not in ("order", "cancel") and attempt["http"] in (200, 404) and inside(attempt):
                yield f"a read was answered without a majority: {attempt}"
        for order in evidence.orders.values():
            stored = [attempt for attempt in order.cancellations if attempt["http"] in (200, 202) and inside(attempt)]
            if stored and all(outage["start_us"] + evidence.skew_us < attempt["start_us"] for attempt in order.cancellations):
                yield f"{order}: cancelled without a majority: {stored[0]}"
        for order in evidence.ended:
            if (order.record["cell"] == outage["cell"] and outage["start_us"] + evidence.skew_us < order.sent_us
                    and order.admitted_us < outage["end_us"] - evidence.skew_us):
                yield f"{order}: admitted without a majority"


def fenced(evidence):
    """A cell that has forgotten something says so, answers every good request with 503, and makes no call."""
    for span in (fault["fenced"] for fault in evidence.faults if "fenced" in fault):
        def inside(time_us):
            return span["start_us"] + evidence.skew_us < time_us < span["end_us"] - evidence.skew_us
        answered = [a for a in evidence.attempts if a["http"] and inside(a["end_us"])]
        if not answered or not any("fenced" in json.dumps(status) for status in span["statuses"]):
            yield f"the cell never showed that it was fenced: {span}"
        for attempt in answered:
            state = claim_of(attempt).state if attempt["op"] != "doses" or attempt["http"] != 200 else "read"
            delayed = state == "unknown" if isinstance(attempt.get("body"), str) else attempt["http"] == 503
            if not delayed and not (state == "refused" and (attempt.get("flaw") or evidence.may_be_revoked(attempt))):
                yield f"a fenced cell answered: {attempt}"
        for system, log in evidence.logs.items():
            for line in log:
                if "request" in line and inside(line["at_us"]):
                    yield f"{system} acted for a fenced cell: {line}"


def serves(evidence):
    """While three trusted replicas reach each other, new orders keep being acknowledged."""
    for span in (fault["three_up"] for fault in evidence.faults if "three_up" in fault):
        ends = sorted(order.ended_us for order in evidence.ended
                      if order.record["cell"] == span["cell"] and order.record["state"] != "failed"
                      and span["start_us"] < order.sent_us and order.ended_us < span["end_us"])
        for since_us, until_us in itertools.pairwise([span["start_us"], *ends, span["end_us"]]):
            if until_us - since_us > STALL_US:
                yield f"cell {span['cell']} had a majority, but acknowledged no new order from {since_us} to {until_us}"


def fair_failure(evidence):
    neighbours = defaultdict(list)
    for order in evidence.ended:
        neighbours[order.patient].append(order)
        neighbours[order.bin].append(order)
    for order in evidence.ended:
        if order.record["state"] == "failed":
            ahead = [other for other in neighbours[order.patient] + neighbours[order.bin]
                     if rank(other.record) < rank(order.record) and other.ended_us > order.sent_us]
            if not _has_cause(evidence, order, ahead):
                yield f"{order}: failed for no permitted cause, between {order.sent_us} and {order.ended_us}: {order.record}"


def _has_cause(evidence, order, ahead):
    reason, troubles = order.record.get("reason"), _troubles(evidence, order)
    listing = order.record.get("replies", {}).get("formulary", {})
    listed = listing.get("listed")
    needs = {"formulary": not listing, "cabinet": listed,
             "billing": listed and listing.get("price_cents"), "register": listed and listing.get("controlled")}
    if any(reason == system + "_unavailable" and needs[system] for system in troubles & set(SYSTEMS)):
        return True
    if reason == "cancelled":
        return cancellations.may_have_ended(evidence, order)
    if reason == "blocked":
        doubtful = [order] if evidence.setup["ordering"] == "total" else ahead
        return any(_troubles(evidence, other) & set(SYSTEMS) for other in doubtful)
    if reason == "fenced":  # It was in flight when the disks were copied.
        return any(order.sent_us < f["lost"]["backed_up_us"] and f["lost"]["end_us"] < order.ended_us for f in evidence.faults if "lost" in f)
    if reason == "deadline":
        deadline_us = evidence.setup["deadline_s"] * 10**6
        waited = order.ended_us - order.sent_us + evidence.skew_us >= deadline_us
        return waited and (bool(troubles) or _busy_us(order, ahead) >= deadline_us / 2)
    return False


def _troubles(evidence, order):
    """What was out of reach at some time in an order's life. A minority excuses nothing, nor does a deferred system."""
    troubles = set(evidence.setup["lossy"]).union(*(
        _excuses(fault, order) for fault in evidence.faults
        if fault["start_us"] < order.ended_us and order.sent_us < fault["end_us"] + HEALING_US))
    return troubles - set(evidence.setup["deferred"])


def _excuses(fault, order):
    """An outage shorter than half the deadline excuses only an order whose reply it may have lost. An instance's excuses only its hospitals'."""
    if order.key[0] not in fault.get("hospitals", order.key):
        return []
    if fault.get("brief"):
        return [span["system"] for span in fault.get("away", []) if order.sent_us < span["start_us"]]
    return fault["excuses"]


def _busy_us(order, ahead):
    """How long the cabinet spent on the orders ahead in the same bin."""
    return sum(line["latency_ms"] * 1000 for other in set(ahead) if other.bin == order.bin
               for line in other.actions.get("cabinet", []))
