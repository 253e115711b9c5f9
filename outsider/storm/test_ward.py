"""Run with `python3 -B -m unittest discover -s outsider`."""

import unittest
from pathlib import Path
from unittest import mock

from .ward import BusyWard
from .watchers import new_order


class BusyWardTest(unittest.TestCase):
    def test_an_unanswered_order_is_sent_again_though_its_rival_was_refused(self):
        order, answered = new_order("h001", "contested"), []
        with mock.patch("driver.ward.Journal"), mock.patch("storm.ward.Journal"):
            ward = BusyWard(mock.Mock(), Path(), rate=1, seed=1, regulars=False, patience_s=60)
        ward._orders, ward._clients, ward._streams = [order], [], None
        ward._random.random = lambda: 0.5  # The order is not among the tenth that is read back in any case.

        ward._attempt = mock.Mock(side_effect=[(503, None), (422, None)])
        ward._send(None, order)
        ward._send(None, order | {"quantity": 2})

        def answer(doors, door, op, request, flaw=None):
            answered.append((op, request))
            return (404, None) if op == "get" else (200, {})
        ward._attempt = answer
        ward.finish()
        self.assertIn(("order", order), answered)
