"""Run with `python3 -B -m unittest discover -s outsider`."""

import tempfile
import unittest
from pathlib import Path
from unittest import mock

from driver.record import whole_lines

from . import rules


class RecordTest(unittest.TestCase):
    def test_the_end_of_a_line_that_is_being_written_is_no_line(self):
        with tempfile.NamedTemporaryFile(buffering=0) as log:
            log.write(b"first\nsec")
            with open(log.name) as reader:
                def lines():
                    for line in reader:
                        yield line
                        if line == "sec":
                            log.write(b"ond\n")

                opened = mock.MagicMock(**{"__enter__.return_value": lines()})
                with mock.patch.object(Path, "open", return_value=opened):
                    self.assertEqual(list(whole_lines(Path(log.name))), ["first\n"])

    def test_the_trail_may_lack_only_a_read_that_an_old_build_answered_as_it_stopped(self):
        others = mock.Mock(trail=[{"action": "placed", "what": "order"}], placings=[])
        for end_us, broken in (9, True), (15, False), (21, True):
            read = {"op": "doses", "request": {"hospital": "h001", "patient": "ann"}, "http": 200, "replica": "a1", "end_us": end_us}
            evidence = mock.Mock(attempts=[read], faults=[{}, {"untrailed": [10, 20]}])
            self.assertEqual(any(rules.trail(evidence, others)), broken)
