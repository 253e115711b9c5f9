"""Each override against the order that it repeats. The other rules judge it as the order that it is."""

from collections.abc import Iterator

from .claims import ADMITTED
from .evidence import CLOCK_US, Evidence, Order

OVERRIDABLE = ("dose_limit", "interaction")


def admitted(evidence: Evidence) -> Iterator[str]:
    """An override repeats an order that was rejected for a reason which allows that, and its record says so."""
    for order in evidence.orders.values():
        if not order.first or not order.record:
            continue
        if not _is_overridable(order.first) or not order.first.is_(order.record):
            yield f"{order}: {order.record} can be no override of {order.first.record}"
        elif order.record.get("overrides") != order.first.key[1] or order.record["order_id"] != order.key[1]:
            yield f"{order}: does not name itself and its order: {order.record}"


def denied(evidence: Evidence) -> Iterator[str]:
    """Only a new override is denied, and only for one of the contract's reasons."""
    for order in evidence.orders.values():
        for attempt in (claim.attempt for claim in order.claims if claim.state == "denied"):
            if any(claim.state in ADMITTED and claim.attempt["end_us"] + evidence.skew_us < attempt["start_us"] for claim in order.claims):
                yield f"{order}: denied after it was admitted: {attempt}"
            elif not _may_be_denied(evidence, order.first, attempt):
                yield f"{order}: denied for nothing: {attempt} against {order.first.record}"


def _is_overridable(order: Order) -> bool:
    return bool(order.record) and order.record["state"] == "rejected" and order.record["reason"] in OVERRIDABLE


def _may_be_denied(evidence: Evidence, first: Order, attempt: dict) -> bool:
    start_us, end_us = attempt["start_us"] - evidence.skew_us, attempt["end_us"] + evidence.skew_us
    if attempt["http"] == 404:
        return first.admitted_us > start_us
    if attempt["http"] == 422:
        return bool(first.record) and first.ordered_us < end_us + CLOCK_US - evidence.window_us
    return not _is_overridable(first) or first.ended_us > start_us or any(sent["start_us"] < end_us for sent in first.cancellations)
