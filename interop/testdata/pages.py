"""Takes the folder that has fhirpy, a FHIR base, a token and the authority's file. Prints what fhirpy finds of one patient's orders."""

import sys

sys.path.insert(0, sys.argv[1])

from fhirpy import SyncFHIRClient

client = SyncFHIRClient(sys.argv[2], authorization="Bearer " + sys.argv[3], requests_config={"verify": sys.argv[4]})
orders = client.resources("MedicationRequest").search(patient="ann")
print(*(order.id for order in orders.limit(2).fetch_all()))
print(*(order.id for order in orders.sort("authoredon").limit(2).fetch_all()))
print(orders.count(), orders.first().id, orders.search(status="stopped").get().id)
