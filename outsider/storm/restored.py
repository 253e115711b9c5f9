"""What the runbook says that a restored cell forgets. It is taken out of a record, so that the ordinary rules hold the rest."""

from checker.claims import ADMITTED, Claim, claim_of
from checker.evidence import CLOCK_US, Evidence, instant_us, sender
from checker.record import Record

# No action log has these members of a record.
UNLOGGED = ("ordered_at", "admitted_at", "placed_by", "admission")


def allow_for_restore(recorded):
    """Changes a record in place, and yields a sentence for each order that has lost more than it may."""
    for lost in (fault["lost"] for fault in recorded.faults if "lost" in fault and recorded.export is not None):
        _set_refused_aside(recorded, lost)
        evidence, unheard = Evidence(recorded), set()
        for order in evidence.orders.values():
            kept = next(iter(order.exported), None)
            was_backed_up = order.admitted_us < lost["start_us"]
            if any(line["at_us"] < lost["end_us"] for line in order.actions.get("cabinet", [])):
                if kept and "placed_by" not in kept and not was_backed_up:
                    yield from _complete(order, recorded, evidence.dose_reads, lost)
            elif order.sent_us < lost["end_us"] and order.ended_us > lost["start_us"]:
                is_fenced = kept and kept.get("reason") == "fenced"
                is_forgotten = not was_backed_up and (not kept or instant_us(kept["admitted_at"]) > lost["end_us"])
                if is_fenced or is_forgotten:
                    unheard |= _forget(order, kept, lost)
        recorded.attempts = [attempt for attempt in recorded.attempts if id(attempt) not in unheard]
        recorded.logs["formulary"] = [line for line in recorded.logs["formulary"] if id(line) not in unheard]


def _set_refused_aside(recorded: Record, lost: dict[str, int]) -> None:
    """An unknown order that is dated before the fence was lifted is refused. It must have called no cabinet, and had a record only in the lost time."""
    def is_refused(claim: Claim) -> bool:
        dated = claim.attempt["request"]["ordered_at"]
        return bool(claim.state == "refused" and dated and "restore" in str(claim.attempt["body"])
                    and claim.attempt["end_us"] > lost["end_us"] and instant_us(dated) < lost["lifted_us"])

    def may_be_forgotten(claim: Claim) -> bool:
        return claim.state not in ADMITTED or claim.state != "dispensed" and lost["start_us"] < claim.attempt["end_us"] < lost["end_us"]

    refused = {order.key for order in Evidence(recorded).orders.values()
               if any(map(is_refused, order.sendings)) and all(map(may_be_forgotten, order.claims)) and order.admitted_us > lost["start_us"]
               and not order.exported and not order.actions.get("cabinet")}

    def is_kept(line: dict) -> bool:
        return (line["request"].get("hospital"), line["request"].get("order_id")) not in refused

    recorded.attempts = list(filter(is_kept, recorded.attempts))
    recorded.logs["formulary"] = [line for line in recorded.logs["formulary"] if "request" not in line or is_kept(line)]


def _forget(order, kept, lost):
    """An order that never called the cabinet fails, or is new. Returns the ids of the attempts and lines that no longer count."""
    attempts = [claim.attempt for claim in order.claims if claim.attempt["end_us"] < lost["end_us"]]
    had_ended = order.ended_us < lost["end_us"]
    for attempt in attempts:
        if attempt["end_us"] > lost["start_us"] and claim_of(attempt).state != "refused":
            attempt |= {"http": 0, "body": None}
    reply = (kept or {}).get("replies", {}).get("formulary")
    lines = [line for line in order.actions.get("formulary", []) if line["at_us"] < lost["end_us"] and line["reply"] != reply]
    # It need not end a second time if its sender has had a final answer, or has not sent it since, as a contester of an id doesn't.
    is_dropped = not kept and (had_ended or all(claim.attempt["start_us"] < lost["end_us"] for claim in order.sendings))
    unsent = [claim.attempt for claim in order.sendings if is_dropped and claim_of(claim.attempt).state == "unknown"]
    return set(map(id, lines + unsent))


def _complete(order, recorded, dose_reads, lost):
    """Gives a rebuilt record the members that no log has, as they were before. All others must be the same by themselves."""
    rebuilt = order.exported[0]
    first = next((claim.record for claim in order.claims if claim.record and claim.attempt["end_us"] < lost["end_us"]), None)
    if not first:
        sendings = [claim.attempt for claim in order.sendings if claim.state not in ("refused", "taken") and claim.attempt["request"]["ordered_at"]
                    and all(claim.attempt["request"][name] == rebuilt[name] for name in ("patient", "cabinet", "drug", "quantity"))]
        if not sendings:
            return
        earliest = min(sendings, key=lambda attempt: attempt["start_us"])
        first = rebuilt | {"ordered_at": earliest["request"]["ordered_at"], "placed_by": sender(earliest)}
    doses = [(read, dose) for read in dose_reads if read["request"]["patient"] == rebuilt["patient"] and read["request"]["hospital"] == order.key[0]
             for dose in read["body"].get("doses", []) if dose["order_id"] == order.key[1]]
    first = first | next((dose for read, dose in doses if read["end_us"] < lost["end_us"] and first["admitted_at"] == rebuilt["admitted_at"]), {})
    if instant_us(rebuilt["admitted_at"]) < instant_us(first["admitted_at"]) - CLOCK_US:
        yield f"{order}: its dose counted from {first['admitted_at']}, and after the replay from {rebuilt['admitted_at']}"
    exported = [line for line in recorded.export if (line["hospital"], line["order_id"]) == order.key]
    for body in exported + [claim.record for claim in order.claims if claim.record and "placed_by" not in claim.record]:
        body |= {name: first[name] for name in UNLOGGED if name in first}
    for dose in (dose for read, dose in doses if read["end_us"] > lost["end_us"]):
        dose |= {name: first[name] for name in ("ordered_at", "admitted_at")}
