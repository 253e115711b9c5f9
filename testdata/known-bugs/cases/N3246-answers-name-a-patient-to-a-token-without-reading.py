#!/usr/bin/env python3
"""Without `reading`, "the answer to a change names no patient, drug or reason that the request did not" (docs/integration/access.md).

Two ids of a patient are linked, and a prescription is under the first. A token with only `ordering` knows the second. It sends terms that
are dated long ago, and so change nothing. The answer must not name the first id. The control makes no link.
"""
from known_kit import *

site = Site().up()
ward = site.ward()
token = must(site.cli("token issue", "sender", "--hospital", "h001", "--role", "ordering")).stdout.strip()
expect(ward.prescribe("rx", "true-name", quantity=3, max_doses=7), "200")
if not CONTROL:
    expect(ward.link("true-name", "alias"), "200")
time.sleep(1)
answer = ward.send("PUT", "prescriptions/rx", {"patient": "alias", "drug": "d0001", "quantity": 1, "start": iso(-9999), "end": iso(99), "as_of": iso(-9999)}, token=token)
verdict("true-name" not in json.dumps(answer), f"its GET gets {ward.get('prescriptions/rx', token=token)[0]}, and its PUT {answer}")
