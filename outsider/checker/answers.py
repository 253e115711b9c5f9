"""The answers about each order against each other, and against what was left at the end."""

from .claims import ADMITTED, FINAL
from .evidence import CLOCK_US, instant_us

FIXED_AT_ADMISSION = ("patient", "cabinet", "drug", "quantity", "ordered_at", "admitted_at", "placed_by", "cell")


def durable(evidence):
    """What a client was told is admitted is there after the last fault, once, and unchanged."""
    for order in evidence.orders.values():
        if evidence.has_export and _was_admitted(order) and order.exported != [order.record]:
            yield f"{order}: clients saw {order.record}, but the cells hold {order.exported}"


def one_answer(evidence):
    """Every door and every replica tells one story, and it is of an order that somebody sent."""
    for order in evidence.ended:
        if not any(order.is_(claim.attempt["request"]) for claim in order.sendings):
            yield f"{order}: nobody sent {order.record}"
        for claim in order.claims:
            if claim.state in ADMITTED and (flaw := _contradiction(order, claim)):
                yield f"{order}: {flaw}: {claim.attempt} against {order.record}"


def _contradiction(order, claim):
    record = order.record
    if claim.attempt["op"] == "order" and not order.is_(claim.attempt["request"]):
        return "a different order passed for a resend"
    if claim.state in FINAL and (claim.state, claim.reason) != (record["state"], record.get("reason")):
        return "two outcomes"
    if claim.record and claim.state in FINAL and claim.record != record:
        return "a final record changed"
    if claim.record and (lacking := [name for name in FIXED_AT_ADMISSION if name not in claim.record or name not in record]):
        return f"a record lacks {lacking}"
    if claim.record and any(claim.record[name] != record[name] for name in FIXED_AT_ADMISSION):
        return "an admitted order changed"
    if claim.record and claim.record.get("admission") != record.get("admission"):  # The contract asks for none.
        return "an admission number changed"
    if claim.record and claim.record.get("position", record["position"]) != record["position"]:
        return "a position changed"
    if claim.record and "position" not in claim.record and _must_have_position(order, claim):
        return "a position is missing"
    if claim.record and any(record.get("replies", {}).get(system) != reply
                            for system, reply in claim.record.get("replies", {}).items()):
        return "an agreed reply changed"
    return None


def _must_have_position(order, claim):
    """An order has one once it has called the cabinet, and once it has shown one."""
    called = any(line["at_us"] + CLOCK_US < claim.attempt["start_us"] for line in order.actions.get("cabinet", ()))
    return called or "cabinet" in claim.record.get("replies", {}) or any(
        earlier.record and "position" in earlier.record and earlier.attempt["end_us"] < claim.attempt["start_us"]
        for earlier in order.claims)


def refusals(evidence):
    """A bad order is never admitted, a good one never refused, and an id is taken only by a different order."""
    for order in evidence.orders.values():
        for claim in order.claims:
            attempt = claim.attempt
            if claim.state == "undocumented":
                yield f"{order}: an answer that no document describes: {attempt}"
            elif attempt.get("flaw"):
                if order.record or claim.state not in ("refused", "unknown"):
                    yield f"{order}: a bad order was let in: {attempt}"
            elif attempt["op"] == "order" and not attempt["request"]["ordered_at"]:
                if claim.state not in ("refused", "unknown"):
                    yield f"{order}: an order with no date was not refused: {attempt}"
            elif claim.state == "refused" and not _has_aged(evidence, attempt) and not evidence.may_be_revoked(attempt):
                yield f"{order}: a good request was refused: {attempt}"
            elif claim.state == "taken" and not _is_taken(evidence, order, attempt):
                yield f"{order}: was called taken, by no other order: {attempt}"
    for attempt in evidence.attempts:
        if attempt["op"] == "doses" and attempt["http"] not in (0, 200, 307, 429, 503):
            if not (attempt["http"] == 401 and evidence.may_be_revoked(attempt)):
                yield f"a good read was refused: {attempt}"


def finishes(evidence):
    """Once all is mended, every order that was sent ends, unless it was refused."""
    for order in evidence.orders.values():
        dated = [claim for claim in order.sendings if claim.attempt["request"]["ordered_at"]]
        excused = any(claim.state in ("refused", "denied") or claim.attempt.get("flaw") for claim in dated)
        excused = excused or any(claim.state == "taken" and _is_taken(evidence, order, claim.attempt) for claim in dated)
        if not order.record and (_was_admitted(order) or dated and not excused):
            yield f"{order}: never ended"
    if not any(order.record["state"] == "dispensed" for order in evidence.ended):
        yield "nothing was dispensed, so the record shows nothing"


def _is_taken(evidence, order, attempt):
    """An id with no record is taken only by a cancellation that came first, named another patient, and got 200."""
    if order.record:
        return not order.is_(attempt["request"])
    patient = attempt["request"]["patient"]
    others = [each for each in order.cancellations if each["request"].get("patient", patient) != patient]
    return any(each["start_us"] < attempt["end_us"] + evidence.skew_us for each in others) and any(each["http"] == 200 for each in others)


def _was_admitted(order):
    return any(claim.state in ADMITTED for claim in order.claims)


def _has_aged(evidence, attempt):
    ordered_at = attempt["request"].get("ordered_at")
    return ordered_at and instant_us(ordered_at) < attempt["end_us"] - evidence.window_us
