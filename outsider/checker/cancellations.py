"""Each answer to a cancellation against the cabinet's log and the order's final record."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .evidence import Evidence, Order

STOPPED, STORED, TOO_LATE = 200, 202, 409
NO_ANSWER, ELSEWHERE = (0, 429, 503), 307


def stopped(evidence: Evidence) -> Iterator[str]:
    """After a 200, no dose was or is released under that id. An order that was still undecided ends as cancelled."""
    for order, attempt in _answers(evidence, STOPPED):
        after_us, record = attempt["end_us"] + evidence.skew_us, order.record or {}
        acted_since = any(line["at_us"] > after_us for lines in order.actions.values() for line in lines)
        if _release_us(order) < math.inf or record.get("state") == "dispensed":
            yield f"{order}: cancelled, and released anyway: {attempt} against {order.actions.get('cabinet')} and {order.record}"
        elif record and record.get("reason") != "cancelled" and (order.sent_us > after_us or acted_since and record["state"] != "failed"):
            yield f"{order}: was taken further after it was cancelled: {attempt} against {record}"


def too_late(evidence: Evidence) -> Iterator[str]:
    """A 409 means that the dose had left by then."""
    for order, attempt in _answers(evidence, TOO_LATE):
        if _release_us(order) > attempt["end_us"] + evidence.skew_us:
            yield f"{order}: called released, and the cabinet's log has {order.actions.get('cabinet')}: {attempt}"


def stored(evidence: Evidence) -> Iterator[str]:
    """After a 202, the one cabinet call that was out decides: it is answered, or it is void and the order is cancelled."""
    unanswered = _unanswered_calls(evidence)
    for order, attempt in _answers(evidence, STORED):
        before_us, after_us = attempt["start_us"] - evidence.skew_us, attempt["end_us"] + evidence.skew_us
        settled_us = min([order.released_us] + [a["end_us"] for a in order.cancellations if a["http"] in (STOPPED, TOO_LATE)])
        if not any(line["at_us"] < after_us for line in order.actions.get("formulary", [])):
            yield f"{order}: can have had no cabinet call out yet: {attempt}"
        elif settled_us < before_us:
            yield f"{order}: called undecided after its outcome was told: {attempt}"
        elif order.record and "cabinet" not in order.record.get("replies", {}) and order.record.get("reason") != "cancelled":
            yield f"{order}: its call was void, and it did not end as cancelled: {attempt} against {order.record}"
        for line in order.actions.get("cabinet", []):
            if earlier := [call for call, at_us in unanswered[order.key[1]].items() if call != line["call"] and at_us > after_us]:
                yield f"{order}: {earlier} was still out after {attempt}, and a further attempt was made: {line}"


def answered(evidence: Evidence) -> Iterator[str]:
    """A good cancellation gets only the contract's answers, and a final one once all is mended."""
    for order in evidence.orders.values():
        for attempt in order.cancellations:
            is_revoked = attempt["http"] == 401 and evidence.may_be_revoked(attempt)
            if attempt["http"] not in (STOPPED, STORED, TOO_LATE, ELSEWHERE, *NO_ANSWER) and not is_revoked:
                yield f"{order}: an answer that the contract does not give to a good cancellation: {attempt}"
        if order.cancellations and not any(attempt["http"] in (STOPPED, TOO_LATE) for attempt in order.cancellations):
            yield f"{order}: its cancellation never got a final answer: {order.cancellations[-1]}"


def misdirected(evidence: Evidence) -> Iterator[str]:
    """A cancellation that names another patient is refused. It excuses no failure, so fair-failure shows that it stopped nothing."""
    for order in evidence.orders.values():
        for attempt in order.misdirected:
            if attempt["http"] not in (422, ELSEWHERE, *NO_ANSWER):
                yield f"{order}: a cancellation for another patient was taken: {attempt} against {order.record}"


def may_have_ended(evidence: Evidence, order: Order) -> bool:
    """Says whether a cancellation that was not turned away had been sent by the time that the order was seen to have ended."""
    return any(attempt["http"] in (STOPPED, STORED, *NO_ANSWER) and attempt["start_us"] < order.ended_us + evidence.skew_us
               for attempt in order.cancellations)


def _answers(evidence: Evidence, status: int) -> Iterator[tuple[Order, dict]]:
    return ((order, attempt) for order in evidence.orders.values() for attempt in order.cancellations if attempt["http"] == status)


def _release_us(order: Order) -> float:
    return min((line["at_us"] for line in order.actions.get("cabinet", []) if line["reply"]["released"]), default=math.inf)


def _unanswered_calls(evidence: Evidence) -> dict[str, dict[str, int]]:
    """By order id: each cabinet call, and a time at which it was not yet known to be void.

    That is when a person listed it as in doubt, or when the line before its first void was written, since a void has no time.
    """
    times: dict[str, int] = {}
    last_us = 0
    for line in evidence.logs["cabinet"]:
        last_us = line.get("at_us", last_us)
        if line.get("void"):
            times.setdefault(line["call"], last_us)
    for listing in (listing for fault in evidence.faults for listing in fault.get("listed", []) if listing["system"] == "cabinet"):
        times |= dict.fromkeys(listing["calls"], listing["start_us"])
    calls: dict[str, dict[str, int]] = defaultdict(dict)
    for call, at_us in times.items():
        for word in call.split(":")[1:-1]:  # A call's id contains :ORDER_ID:.
            calls[word][call] = at_us
    return calls
