#!/usr/bin/env python3
"""A Patient's death stops its prescriptions, and its link joins the two ids.

A Patient lists its number and its former one, `replaces` the former, and says that the patient has died.
No dose must leave afterwards, and the link must be made. The control sends the same resource for a living patient, and wants the link.
"""
from user_ward import *

cell = hospital()
cell.up()
number = lambda value: {"type": {"coding": [{"system": "http://terminology.hl7.org/CodeSystem/v2-0203", "code": "MR"}]}, "value": value}
must(send(cell, rde(cell, "NW", "rx1", f9=ts(-3600))))
answer = fhir(cell, "PUT", "Patient/p1", {"resourceType": "Patient", "id": "p1", "meta": {"lastUpdated": iso()}, "identifier": [number("p1"), number("old1")],
                                          "deceasedBoolean": not CONTROL, "link": [{"type": "replaces", "other": {"identifier": number("old1")}}]})
is_linked = cell.http("GET", "/v1/hospitals/h001/patients/p1/same-as/old1")[0] == 200
dose = take(cell, "d1", "rx1")
verdict(is_linked and (CONTROL or dose != "dispensed"), f"the Patient got {said(answer)}; linked: {is_linked}; the next dose is {dose}")
