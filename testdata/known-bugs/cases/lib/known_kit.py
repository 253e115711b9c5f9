"""What the cases that are named after known bugs share: a profile, HL7 messages, and a vendor's action log."""
from opskit import *
from wardkit import fhir, msh, request, segment, send, ts  # noqa: F401

os.environ.setdefault("GOMAXPROCS", "2")


def flag(name):
    return name in sys.argv


def until(check, seconds, every=0.2):
    give_up = time.time() + seconds
    while not (found := check()) and time.time() < give_up:
        time.sleep(every)
    return found


def expect(answer, wanted):
    """For a step before the trigger."""
    got = answer if isinstance(answer, str) else outcome(answer)
    if wanted not in got:
        no_verdict(f"a step before the trigger got {got}, and not {wanted}")
    return answer


def extend(site, text):
    site.config.write_text(site.config.read_text() + "\n" + text + "\n")
    return site


def with_profile(site):
    return extend(site, '[[vocabulary]]\nhospitals = ["h001"]\nprofile = true\nschedules = {Q6H = {every = "6h", early = "1h"}}')


def pid(patient, visit="stay1"):
    return segment("PID", f1=1, f3=patient) + segment("PV1", f1=1, f2="I", f3="c1", f19=visit)


def adt(site, event, rest, at=None):
    at = at or ts()
    return send(site, msh(site, f3="ADT", f7=at, f9="ADT^" + event) + segment("EVN", f1=event, f2=at) + rest)


def requests_of(site, system, order_id):
    return [line["request"] for line in site.actions(system) if line["request"]["order_id"] == order_id]


def recover(site, *more):
    """Loses every replica's disk, and follows the runbook. Returns what unfence did."""
    site.lose("a")
    site.restore("a")
    site.restart_systems()
    return site.unfence("a", *more)


def cabinet_log(vendor):
    """The vendor's whole account of its releases, as an action log. It has all that the vendor was told."""
    with open(SCRATCH / "cabinet.jsonl", "w") as log:
        for system, call, body, result, at in vendor.acts:
            told = {"hospital": call.split(":")[2], "order_id": call.split(":")[3], "cabinet": "c1", "drug": body["ndc"], "quantity": body["amount"],
                    "patient": body["patient"]["mrn"], "daily_total": body["dayTotal"], **({"prescription": body["rx"]} if body.get("rx") else {})}
            reply = {"released": True, "remaining": result["onHand"], "ref": result["id"]}
            print(json.dumps({"call": call, "request": told, "reply": reply, "at_us": int(at * 1e6)}), file=log)
    return f"cabinet={SCRATCH}/cabinet.jsonl"
