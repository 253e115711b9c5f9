"""Each walk through the pages of a list against the orders that there were. The other rules judge each record on a page as a read."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .evidence import Evidence, Order, instant_us


def pages(evidence: Evidence) -> Iterator[str]:
    """A page has only what was asked for. A walk has the latest admitted first, and no order twice."""
    for attempt in evidence.lists:
        if attempt["http"] not in (0, 200, 307, 429, 503):
            yield f"a good list was refused: {attempt}"
    for walk in _walks(evidence):
        asked, records = walk[0]["request"], _records(walk)
        times = [instant_us(record["admitted_at"]) for record in records]
        if any(record[name] != asked[name] for record in records for name in ("hospital", "patient", "state") if name in asked):
            yield f"lists what was not asked for: {walk}"
        if any(len(page["body"]["orders"]) > asked["limit"] for page in walk):
            yield f"a page is past its limit: {walk}"
        if times != sorted(times, reverse=True):
            yield f"is not in the order of admission: {walk}"
        if len({record["order_id"] for record in records}) < len(records):
            yield f"lists an order twice: {walk}"


def complete(evidence: Evidence) -> Iterator[str]:
    """As far down as a walk went, it has every order that a client had heard of before it began."""
    kept = defaultdict(list)
    for order in evidence.ended:
        kept[order.patient].append(order)
        kept[order.key[0], None].append(order)
    for walk in _walks(evidence):
        asked, records = walk[0]["request"], _records(walk)
        floor_us = min((instant_us(record["admitted_at"]) for record in records), default=math.inf) if "next" in walk[-1]["body"] else -math.inf
        due = {order.key[1] for order in kept[asked["hospital"], asked.get("patient")]
               if order.counts_from_us > floor_us and _known_us(order, asked.get("state")) < walk[0]["start_us"] - evidence.skew_us}
        if missing := due - {record["order_id"] for record in records}:
            yield f"leaves out {sorted(missing)}: {walk}"


def _known_us(order: Order, state: str | None) -> float:
    """From when the order was known to belong in a list of that state, for good."""
    if state is None:
        return order.admitted_us
    return order.ended_us if order.record["state"] == state else math.inf


def _walks(evidence: Evidence) -> list[list[dict]]:
    walks = defaultdict(list)
    for attempt in evidence.lists:
        if attempt["http"] == 200:
            walks[attempt["request"]["walk"]].append(attempt)
    return list(walks.values())


def _records(walk: list[dict]) -> list[dict]:
    return [record for page in walk for record in page["body"]["orders"]]
