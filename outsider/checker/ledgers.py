"""While billing or the register is away, doses either go on and are billed later, or are held back."""

import itertools
from collections import defaultdict

from .failures import HEALING_US, STALL_US

# A system that has gone is found to be away within this time, and the doses that were on their way have left.
NOTICE_US = 4 * 10**6
# A hospital's second dose waits for twice `timing.call`.
FIRST_WAIT_US = 6 * 10**6
NEEDED_FOR = {"billing": "price_cents", "register": "controlled"}


def deferred(evidence):
    """Doses go on while a deferred system is away. One that is shown as deferred has left, and is billed in the end."""
    outages = [(f["start_us"], f["end_us"] + HEALING_US) for f in evidence.faults if "majority" in f["excuses"]]
    for span in _absences(evidence):
        if span["system"] in evidence.setup["deferred"]:
            times = sorted(at_us for at_us, _ in _releases(evidence, span))
            for since_us, until_us in itertools.pairwise([span["start_us"], *times, span["end_us"]]):
                excused_us = sum(max(0, min(until_us, end_us) - max(since_us, start_us)) for start_us, end_us in outages)
                if until_us - since_us - excused_us > STALL_US:
                    yield f"no dose that needs {span['system']} was released from {since_us} to {until_us}"
    for order in evidence.ended:
        for claim in order.claims:
            if claim.record and "deferred" in claim.record:
                if claim.state not in ("pending", "in_doubt") or not claim.released or order.record["state"] != "dispensed":
                    yield f"{order}: was called released and not yet billed: {claim.attempt} against {order.record}"


def held_back(evidence):
    """Once any other system is found to be away, each hospital releases one dose that needs it, and more at waits that double."""
    for span in _absences(evidence):
        if span["system"] not in evidence.setup["deferred"]:
            late = defaultdict(list)
            for at_us, order in _releases(evidence, span):
                if at_us > span["start_us"] + NOTICE_US:
                    late[order.record["hospital"]].append(at_us)
            for hospital, times in late.items():
                for earlier, at_us in enumerate(sorted(times)):
                    if at_us < span["start_us"] + FIRST_WAIT_US * (2**earlier - 1):
                        yield f"{hospital} had released {earlier + 1} doses by {at_us}, in {span}"


def _absences(evidence):
    return [span for fault in evidence.faults for span in fault.get("away", []) if span["system"] in NEEDED_FOR]


def _releases(evidence, span):
    """Yields the time and order of each dose that needs the span's system, and left during the span."""
    for order in evidence.ended:
        if order.record.get("replies", {}).get("formulary", {}).get(NEEDED_FOR[span["system"]]):
            for line in order.actions.get("cabinet", []):
                if line["reply"]["released"] and span["start_us"] < line["at_us"] < span["end_us"]:
                    yield line["at_us"], order
