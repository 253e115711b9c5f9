"""A stale answer is a wrong answer."""

from collections import defaultdict

from .claims import ADMITTED
from .evidence import CLOCK_US, instant_us, rank
from .serial import Frontier


def fresh_records(evidence):
    """No answer shows an order less far on than an answer that had come before it was asked for."""
    finished = _finished_by_cell(evidence) if evidence.setup["ordering"] == "total" else {}
    for order in evidence.orders.values():
        agreed = Frontier((c.attempt["end_us"], len(c.record.get("replies", {}))) for c in order.claims if c.record)
        for claim in order.claims:
            start_us, is_get = claim.attempt["start_us"] - evidence.skew_us, claim.attempt["op"] == "get"
            unfinished = claim.state in ("pending", "in_doubt")
            if claim.state == "absent" and order.admitted_us < start_us:
                yield f"{order}: not found after it was admitted: {claim.attempt}"
            elif unfinished and order.ended_us < start_us:
                yield f"{order}: unfinished after it had ended: {claim.attempt}"
            elif is_get and claim.record and len(claim.record.get("replies", {})) < agreed.before(start_us, 0):
                yield f"{order}: a reply went missing: {claim.attempt}"
            elif claim.state in ADMITTED and claim.attempt["end_us"] + evidence.skew_us < order.sent_us:
                yield f"{order}: found before it was sent: {claim.attempt}"
            elif finished and is_get and unfinished and order.record:
                if finished[order.record["cell"]].before(start_us, 0) > order.record["position"]:
                    yield f"{order}: unfinished after a later position had ended, under total: {claim.attempt}"


def _finished_by_cell(evidence):
    ends = defaultdict(list)
    for order in evidence.ended:
        ends[order.record["cell"]].append((order.ended_us, order.record["position"]))
    return {cell: Frontier(pairs) for cell, pairs in ends.items()}


def fresh_doses(evidence):
    """A read lists exactly the doses up to its position, and so every one that a client knew to have left."""
    charts = defaultdict(list)
    for order in evidence.ended:
        if order.record["state"] == "dispensed":
            charts[order.patient].append(order)
    for read in evidence.dose_reads:
        chart = charts[read["request"]["hospital"], read["request"]["patient"]]
        listed, due = _fhir_search(read, chart, evidence.skew_us) if read.get("door") == "fhir" else _json(read, chart)
        known = [order for order in chart if order.released_us < read["start_us"] - evidence.skew_us]
        oldest_us = 0 if read.get("door") == "fhir" else read["start_us"] - evidence.window_us - CLOCK_US
        may = {order.key[1] for order in due if order.counts_from_us > oldest_us}
        must = {o.key[1] for o in due + known if o.counts_from_us > read["end_us"] - evidence.window_us + CLOCK_US}
        if len(set(listed)) < len(listed) or not must <= set(listed) <= may:
            yield f"should list {sorted(must)}: {read}"


def _json(read, chart):
    """Returns the ids that a read lists, with None for a dose that is not as ordered, and the orders it should."""
    true = {(o.key[1], o.record["drug"], o.record["quantity"], o.ordered_us, o.counts_from_us) for o in chart}
    doses = [(d["order_id"], d["drug"], d["quantity"], instant_us(d["ordered_at"]), instant_us(d["admitted_at"]))
             for d in read["body"]["doses"]]
    return [dose[0] if dose in true else None for dose in doses], [o for o in chart if rank(o.record) <= rank(read["body"])]


def _fhir_search(read: dict, chart: list, skew_us: int) -> tuple[list[str], list]:
    """A search names no position. It shows each dispense as it stands, with a quantity once its dose has left.

    So it must be a prefix of the chart that has all that had ended, but for those that it shows as under way.
    """
    dispenses = [entry["resource"] for entry in read["body"].get("entry", [])]
    listed = [dispense["identifier"][0]["value"] for dispense in dispenses if "quantity" in dispense or dispense["status"] == "completed"]
    under_way = {dispense["identifier"][0]["value"] for dispense in dispenses} - set(listed)
    reached = [i for i, o in enumerate(chart) if o.key[1] in listed or o.ended_us < read["start_us"] - skew_us]
    due = [o for i, o in enumerate(chart[:max(reached, default=-1) + 1]) if i in reached or o.key[1] not in under_way]
    return listed, [o for o in due if o.sent_us < read["end_us"] + skew_us]
