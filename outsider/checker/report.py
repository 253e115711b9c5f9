"""A verdict, for people."""

from collections import Counter

from .claims import FINAL

SHOWN = 3


def lines(evidence, verdict):
    outcomes = Counter(order.record.get("reason", "dispensed") for order in evidence.ended)
    claims = [claim for order in evidence.orders.values() for claim in order.claims]
    doors = Counter(c.attempt.get("door", "load") for c in claims if c.attempt["op"] == "order" and c.state in FINAL)
    actions = sum("request" in line for log in evidence.logs.values() for line in log)
    yield (f"{len(evidence.faults)} faults, {len(evidence.attempts)} attempts, {len(evidence.ended)} orders, "
           f"{len(evidence.dose_reads)} doses reads, {actions} actions")
    yield "outcomes: " + _counts(outcomes)
    yield "final answers by door: " + _counts(doors)
    yield "answers: " + _counts(Counter(claim.state for claim in claims))
    if overrides := Counter(order.record["state"] for order in evidence.ended if order.first):
        yield "overrides by outcome: " + _counts(overrides)
    if cancels := Counter(attempt["http"] for order in evidence.orders.values() for attempt in order.cancellations):
        yield "cancellations by status: " + _counts(cancels)
    if deferred := sum(any(c.record and "deferred" in c.record for c in order.claims) for order in evidence.ended):
        yield f"{deferred} orders were seen as released and not yet billed"
    if not evidence.has_export:
        yield "NOT CHECKED durable: the record has no export.jsonl"
    for rule, violations in verdict.items():
        if violations:
            yield f"BROKEN {rule}: {len(violations)} violations"
            yield from ("  " + violation for violation in violations[:SHOWN])
    if not any(verdict.values()):
        yield "no violation"


def _counts(counter):
    return ", ".join(f"{name} {count}" for name, count in counter.most_common())
