"""A rude client over HTTP/2: it resends at once and without limit, whatever Retry-After says, and resets streams."""

import asyncio
import itertools
import json
import logging
import random
import secrets
import time

from . import http2
from .doors import json_request
from .record import now_us
from .ward import DRUGS, PATIENCE_S

CONNECTIONS, STREAMS = 8, 250
TIMEOUTS_S = [15] * 18 + [0.2, 0.002]


def flood(deployment, replica, _folder, history, stopping):
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of every write to a replica that was killed.
    asyncio.run(_Flood(deployment, replica, history).run(stopping))


class _Flood:
    def __init__(self, deployment, replica, history):
        self._tls, self._replica, self._history = deployment.tls, replica, history
        self._headers = {"authorization": "Bearer " + deployment.token, "content-type": "application/json"}
        self._prefix, self._numbers, self._stopped = secrets.token_hex(3), itertools.count(), False

    async def run(self, stopping):
        """Once stopped, it sees its orders through. Any that it has to leave show in the record as never ended."""
        lines = [asyncio.create_task(self._line()) for _ in range(CONNECTIONS)]
        await asyncio.to_thread(stopping.wait)
        self._stopped = True
        for line in (await asyncio.wait(lines, timeout=PATIENCE_S))[0]:
            line.result()

    async def _line(self):
        """Keeps one connection full, and carries its unfinished orders over to the next."""
        unfinished = []
        while unfinished or not self._stopped:
            try:
                connection = await http2.connect(self._replica["url"].removeprefix("https://"), self._tls)
            except OSError:
                await asyncio.sleep(0.05)
                continue
            senders = asyncio.gather(*(self._sender(connection, unfinished) for _ in range(STREAMS)))
            receiver = asyncio.create_task(connection.receive())
            for ended in (await asyncio.wait([senders, receiver], return_when=asyncio.FIRST_COMPLETED))[0]:
                ended.result()
            await senders

    async def _sender(self, connection, unfinished):
        while not connection.closed and (unfinished or not self._stopped):
            order = unfinished.pop() if unfinished else self._new_order()
            method, path, body = json_request("order", order)
            start_us = now_us()
            status, answer = await connection.request(method, path, self._headers, json.dumps(body).encode(),
                                                      random.choice(TIMEOUTS_S))
            self._history.write(op="order", door="json", replica=self._replica["name"], cell=self._replica["cell"],
                                request=order, start_us=start_us, end_us=now_us(), http=status, body=answer)
            if status in (0, 202, 429, 503):
                unfinished.append(order)

    def _new_order(self):
        """Four in a row are one patient's at one cabinet, so the flood collides with itself but has no hot bin."""
        number = next(self._numbers)
        return {"hospital": f"h{number // 4 % 40 + 1:03}", "order_id": f"{self._prefix}-{number}",
                "patient": f"{self._prefix}-p{number // 4}", "cabinet": f"{self._prefix}-k{number // 4}",
                "drug": random.choice(DRUGS), "quantity": random.choice([1, 2, 3, 5]),
                "ordered_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
