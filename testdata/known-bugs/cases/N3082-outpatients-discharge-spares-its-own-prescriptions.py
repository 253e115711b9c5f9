#!/usr/bin/env python3
# also: --account
# also: --fhir
# also: --part
"""No dose leaves after a discharge's AA or 200. An outpatient's spares only the prescriptions of another visit.

A patient has one visit, to the emergency department, and one prescription for it. The visit ends.
The A03 has no visit number. With --account it has only PID-18, and the prescription's message had that and PV1-19.
With --fhir the prescription's encounter has a reference and the visit's number, and the A03 has that number.
With --part the prescription names an Encounter that is part of the visit, and both finish. The control's messages name the visit alike.
"""
from user_ward import *

cell = hospital().up()
with_account = lambda message: message.replace("PID|1||p1", "PID|1||p1" + "|" * 15 + "acct1") if flag("--account") else message


def finish(name, **more):
    return said(fhir(cell, "PUT", "Encounter/" + name, {"resourceType": "Encounter", "id": name, "status": "finished", "class": {"code": "EMER"},
                                                        "subject": {"reference": "Patient/p1"}, "period": {"end": iso()}, **more}))


if flag("--fhir") or flag("--part"):
    named = {"reference": "Encounter/stay1" if CONTROL else "Encounter/e77", **({"identifier": {"value": "stay1"}} if flag("--fhir") else {})}
    if fhir(cell, "POST", "MedicationRequest", course("rx1", encounter=named))[0] != 201:
        no_verdict("the prescription was not stored")
else:
    must(send(cell, with_account(rde(cell, "NW", "rx1").replace("PV1|1|I", "PV1|1|E"))))
if flag("--part"):
    answer = finish("e77", partOf={"reference": "Encounter/stay1"}) + ", " + finish("stay1")
else:
    answer = send(cell, with_account(adt(cell, "A03", f2="E", f19="stay1" if CONTROL or flag("--fhir") else "")))
dose = take(cell, "d1", "rx1")
refused = not accepted(answer) and not answer.startswith("200")
verdict(refused or dose != "dispensed", f"the discharge got {answer}; the prescription is {read(cell, 'prescriptions/rx1')['status']}, and its dose is {dose}")
