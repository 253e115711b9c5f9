"""Run with `python3 -B -m unittest discover -s outsider`."""

import unittest

from . import answers
from .evidence import Evidence
from .record import DEFAULT_SETUP, Record


def broken(*cancellations):
    """Says which of two rules are broken by an order that is called taken, and has no record."""
    key = {"hospital": "h001", "order_id": "o"}
    attempts = [{"op": "cancel", "request": key | names, "http": status, "start_us": at_us, "end_us": at_us} for names, status, at_us in cancellations]
    attempts.append({"op": "order", "request": key | {"patient": "own", "ordered_at": "2027-01-04T08:30:00Z"}, "start_us": 10, "end_us": 11,
                     "http": 422, "body": {"detail": "taken"}})
    evidence = Evidence(Record(DEFAULT_SETUP, attempts, {}, [], []))
    return any(answers.refusals(evidence)), "h001/o: never ended" in answers.finishes(evidence)


class TakenTest(unittest.TestCase):
    def test_an_earlier_cancellation_for_another_patient_takes_the_id(self):
        self.assertEqual(broken(({"patient": "other"}, 200, 1)), (False, False))

    def test_nothing_else_does(self):
        self.assertEqual(broken(), (True, True))
        for cancellation in ({}, 200, 1), ({"patient": "own"}, 200, 1), ({"patient": "other"}, 422, 1), ({"patient": "other"}, 200, 20):
            with self.subTest(cancellation):
                self.assertEqual(broken(cancellation), (True, True))
