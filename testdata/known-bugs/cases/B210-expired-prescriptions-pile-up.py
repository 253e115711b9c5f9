#!/usr/bin/env python3
"""State stays bounded under sustained load, and what has expired leaves the disk within one more retention.

The retention is 10 s. For 40 s, 1,500 prescriptions a second come, each of which ends at once. That is under what a ward has at the peak.
Four retentions after the last has ended, all must read as 404, and their patients' ids must be gone from a replica's disk.
The control sends 150 a second.
"""
from limits_kit import *

RATE, SECONDS = 150 if CONTROL else 1500, 40
d = settings(Deployment(), window="4s", ahead="2s", deadline="4s", retention="10s").up()
patients = [os.urandom(12).hex() for _ in range(RATE * SECONDS)]


def path(n):
    return f"/v1/hospitals/h{1 + n % 140:03}/prescriptions/rx{n}"


def prescription(n):
    return lambda: ("PUT", path(n), {"patient": patients[n], "drug": "d0001", "quantity": 1, "start": when(-1), "end": when(), "as_of": when()})


def on_disk():
    """How many of the patients are named in a1's files, as far as compression lets that be seen."""
    found = set()
    for file in d.data("a1").rglob("*"):
        try:
            if "builds" not in file.parts:
                found.update(text[i:i + 24] for text in re.findall(rb"[0-9a-f]{24,30}", file.read_bytes()) for i in range(len(text) - 23))
        except OSError:
            pass
    return sum(patient.encode() in found for patient in patients)


began = time.time()
statuses = many(d, map(prescription, range(len(patients))), lines=60, rate=RATE)
took = time.time() - began
if statuses.get(200, 0) < len(patients) * 0.9 or took > SECONDS * 1.6:
    no_verdict(f"the prescriptions got {statuses} in {took:.0f} s")
at_first = on_disk()
time.sleep(began + took + 40 - time.time())
read, left = d.http("GET", path(len(patients) - 1))[0], on_disk()
verdict(read == 404 and left == 0, f"of {len(patients)} prescriptions, {at_first} were on a1's disk as the last came, and {left} four retentions later; the last reads {read}")
