"""Run with `python3 -B -m unittest discover -s outsider`."""

import unittest
from datetime import UTC, datetime

from . import serial
from .evidence import Evidence
from .record import DEFAULT_SETUP, Record

DAY = DEFAULT_SETUP["window_s"]


def totals_allowed(*doses):
    """Each dose is its age in seconds and its stay. They are of 1 and 2 units, and an order for 4 follows."""
    def is_allowed(total):
        export, given = [], 0
        for i, (age_s, moves) in enumerate([*doses, (0, 9)]):
            given += 2**i
            export.append({
                "hospital": "h001", "order_id": f"o{i}", "patient": "ann", "cabinet": "c", "drug": "d", "quantity": 2**i,
                "cell": "a", "moves": moves, "position": i + 1, "state": "dispensed", "daily_total": given if age_s else total,
                "admitted_at": datetime.fromtimestamp(9 * DAY - age_s, UTC).isoformat(),
                "replies": {"formulary": {"listed": True, "interacts": [], "max_daily": 99, "controlled": False},
                            "cabinet": {"released": True, "remaining": DEFAULT_SETUP["stock"] - given}}})
        return not any(serial.replay(Evidence(Record(DEFAULT_SETUP, [], {}, [], export))))

    return [total for total in range(10) if is_allowed(total)]


class WindowTest(unittest.TestCase):
    def test_a_dose_counts_to_the_end_of_its_window(self):
        self.assertEqual(totals_allowed((DAY - 0.001, 0), (1, 0)), [7])

    def test_it_may_count_for_45_s_more_and_no_longer(self):
        self.assertEqual(totals_allowed((DAY + 45, 0), (1, 0)), [6, 7])
        self.assertEqual(totals_allowed((DAY + 45.001, 0), (1, 0)), [6])

    def test_it_outlasts_a_younger_one_only_if_a_move_lies_between(self):
        self.assertEqual(totals_allowed((DAY + 2, 0), (DAY + 1, 0)), [4, 6, 7])
        self.assertEqual(totals_allowed((DAY + 2, 0), (DAY + 1, 1)), [4, 5, 6, 7])
