"""A hospital that has a profile, and the messages of its ward. Its patient is p1, and its drug d0003, which is priced and controlled."""
from cell import *
from wardkit import *

VOCABULARY = """
[[vocabulary]]
hospitals = ["h001"]
profile = true
ignore_notes = true
schedules = {Q6H = {every = "6h", early = "1h"}}
"""
DAY = 86400


def flag(name):
    return name in sys.argv


def hospital():
    """A cell that has not been started."""
    cell = Cell()
    cell.config.write_text(cell.config.read_text() + VOCABULARY)
    return cell


def patient(**visit):
    return segment("PID", f1=1, f3="p1") + segment("PV1", **{"f1": 1, "f2": "I", "f3": "c1", "f19": "stay1", **visit})


def rde(cell, control, number, tablets=2, start=-3600, end=5 * DAY, **orc):
    """A message about a prescription for so many tablets every 6 hours. Its times are in seconds from now."""
    timing = segment("TQ1", f1=1, f3="Q6H", f7=ts(start), f8=ts(end) if end else "")
    return (msh(cell) + patient() + segment("ORC", **{"f1": control, "f2": number, "f9": ts(), **orc})
            + segment("RXE", f2="d0003", f3=tablets, f5="TAB", f10=tablets, f11="TAB") + timing)


def adt(cell, event, **visit):
    return msh(cell, f9="ADT^" + event) + segment("EVN", f1=event, f2=ts()) + patient(**visit)


def oms(cell, kind, order, tablets=1, at=0, filler="", witness=""):
    """A cabinet's report, which names the pharmacy's order in ORC-2."""
    return (msh(cell, f3="CABINET", f9="OMS^O05", f12="2.5") + patient() + segment("ORC", f1="NW", f2=order, f3=filler, f9=ts(at))
            + segment("RQD", f1=1, f2="d0003", f5=tablets) + segment("ZPM", f1=kind, f3="c1", f6="d0003", f10=tablets, f11="rn1", f12=witness, f19=ts(at)))


def course(number, repeat=None, **more):
    """A FHIR prescription for 2 tablets every 6 hours, for 5 days."""
    if repeat is None:
        repeat = {}
    timing = {"repeat": {"boundsPeriod": {"start": iso(-3600), "end": iso(5 * DAY)}, "frequency": 1, "period": 6, "periodUnit": "h", **repeat}}
    return {"resourceType": "MedicationRequest", "meta": {"lastUpdated": iso()}, "identifier": [{"value": number}], "status": "active", "intent": "order",
            "subject": {"reference": "Patient/p1"}, "encounter": {"reference": "Encounter/stay1"}, "authoredOn": iso(-3600),
            "medicationCodeableConcept": {"coding": [{"code": "d0003"}]},
            "dosageInstruction": [{"timing": timing, "doseAndRate": [{"doseQuantity": {"value": 2, "unit": "TAB"}}]}], **more}


def accepted(answer):
    return "MSA|AA" in answer


def must(answer):
    if not accepted(answer):
        no_verdict(f"a step before the trigger got {answer}")


def take(cell, number, prescription, tablets=2):
    """Asks for a dose, and returns its state, with any reason."""
    cell.put(number, order("p1", "d0003", tablets, prescription=prescription))
    record = ended(cell, number)
    return f"{record['state']} {record.get('reason', '')}".strip()


def read(cell, path):
    return cell.http("GET", "/v1/hospitals/h001/" + path)[1]


def counted(cell):
    """The tablets that count toward the patient's limit."""
    return sum(dose["quantity"] for dose in read(cell, "patients/p1/doses").get("doses") or [])


def told(cell, system):
    """The requests that the system has performed, once they have had time to arrive."""
    time.sleep(2.5)
    return [action["request"] for action in map(json.loads, cell.log(system).open()) if "reply" in action]
