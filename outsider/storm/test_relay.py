"""Run with `python3 -B -m unittest discover -s outsider`."""

import asyncio
import json
import os
import unittest
from unittest import mock

from .relay import _Relay

BIN = {"hospital": "h001", "cabinet": "c01", "drug": "d0001"}


class OverlapTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.relay = _Relay(None, os.devnull, seed=1, end=b"\n")
        self.addCleanup(self.relay._journal.close)
        self.relay._note = mock.Mock()

    async def pump(self, direction, out, *lines):
        source = asyncio.StreamReader()
        source.feed_data(b"".join(json.dumps(line).encode() + b"\n" for line in lines))
        source.feed_eof()
        with self.assertRaises(asyncio.IncompleteReadError):
            await direction("cabinet", source, mock.Mock(), out)

    async def harms_of_two_calls_for_one_bin(self):
        await self.pump(self.relay._requests, {}, {"call": "first", "request": BIN}, {"call": "second", "request": BIN})
        return [noted.args[1] for noted in self.relay._note.call_args_list]

    async def test_a_call_behind_an_unanswered_one_overlaps_it(self):
        await self.pump(self.relay._replies, {}, {"call": "another", "void": True})
        self.assertEqual(await self.harms_of_two_calls_for_one_bin(), ["overlap"])

    async def test_a_late_call_that_was_voided_on_another_connection_is_not_out(self):
        await self.pump(self.relay._replies, {}, {"call": "first", "void": True})
        self.assertEqual(await self.harms_of_two_calls_for_one_bin(), [])
