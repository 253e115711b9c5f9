"""An outside system that is written from the contract alone, for a deployment made with `init --outside`.

It takes each liberty that the contract leaves it. It performs a call at any point of its latency, also once its connection has
closed. It spells its JSON differently from the product's stand-in, and says no more of an unlisted drug than that.
"""

import asyncio
import collections
import json
import os
import random
import sys
import time
import uuid
from pathlib import Path

STOCK = 60
UNKNOWN = "unknown-calls.txt"  # A spare has the goods of the controller that it replaces, but does not know the calls in this file.


class System:
    def __init__(self, name, folder, abilities):
        self._name, self._abilities = name, abilities
        self._stock, self._entries = collections.defaultdict(lambda: STOCK), collections.Counter()
        self._replies, self._voided, self._under_way = {}, set(), {}
        path = Path(folder, name + ".jsonl")
        path.parent.mkdir(parents=True, exist_ok=True)
        self._log = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        for line in map(json.loads, path.open()):
            self._remember(line)
        self._store = str(path)
        if (unknown := path.with_name(UNKNOWN)).exists():
            self._store += f" {unknown.stat().st_mtime_ns}"  # Each successor writes that file anew.
            for call in unknown.read_text().split():
                self._replies.pop(call, None)

    async def serve(self, source, sink):
        last, answers = None, set()
        try:
            while (text := await source.readline()).endswith(b"\n"):
                line = json.loads(text)
                if "settle" in line:
                    answer = self._settle(line["settle"])
                elif line["call"] in self._voided:
                    self._write({"call": line["call"], "ignored": True})
                    continue
                else:
                    latency_ms = random.Random(f"{self._name} {line['request']['hospital']} {line['request']['order_id']}").randint(20, 200)
                    ahead = last if "ordered" in self._abilities else None
                    last = self._under_way[line["call"]] = asyncio.create_task(self._perform(line, latency_ms, ahead))
                    answer = self._answer(line["call"], last, latency_ms)
                answers.add(task := asyncio.create_task(_send(sink, answer)))
                task.add_done_callback(answers.discard)
        except OSError:
            pass
        await asyncio.gather(*answers)
        sink.close()

    def _settle(self, call):
        """Decides at once, so that a call which is behind the question on its connection is ignored."""
        is_store = call.startswith("store:")
        if ("store" if is_store else "settle") not in self._abilities:
            print(f"an ability that was not claimed was used for {call}", flush=True)
        elif is_store:
            self._replies[call] = {"ref": str(uuid.uuid5(uuid.NAMESPACE_URL, self._store))}
        elif call not in self._under_way and call not in self._replies and call not in self._voided:
            self._write({"call": call, "void": True})
        return self._answer(call, self._under_way.get(call), 0)

    async def _answer(self, call, performance, latency_ms):
        await asyncio.sleep(latency_ms / 1000)
        reply = await performance if performance else self._replies.get(call)
        return {"reply": reply, "call": call} if reply else {"void": True, "call": call}

    async def _perform(self, line, latency_ms, ahead):
        await asyncio.sleep(random.uniform(0, latency_ms / 1000))
        if ahead:
            await ahead
        reply = self._decide(line["request"]) | {"ref": str(uuid.uuid4())}
        self._write({"at_us": time.time_ns() // 1000, "latency_ms": latency_ms, "reply": reply, "request": line["request"], "call": line["call"]})
        self._under_way.pop(line["call"], None)
        return reply

    def _decide(self, request):
        if self._name == "formulary":
            return _listing(request["drug"])
        if self._name == "cabinet":
            stock = self._stock[_bin(request)]
            is_released = stock >= request["quantity"]
            return {"remaining": stock - request["quantity"] * is_released, "released": is_released}
        return {"entry": self._entries[_bin(request)] + 1} if self._name == "register" else {}

    def _write(self, line):
        os.write(self._log, json.dumps(line).encode() + b"\n")
        self._remember(line)

    def _remember(self, line):
        if line.get("void"):
            self._voided.add(line["call"])
        if reply := line.get("reply"):
            self._replies[line["call"]] = reply
            if "remaining" in reply:
                self._stock[_bin(line["request"])] = reply["remaining"]
            if "entry" in reply:
                self._entries[_bin(line["request"])] = reply["entry"]


def _bin(request):
    return request["hospital"], request["cabinet"], request["drug"]


def _listing(drug):
    n = int(drug[1:]) if len(drug) == 5 and drug[0] == "d" and drug[1:].isdigit() else 2000
    if n >= 2000 or n % 100 == 99:
        return {"listed": False}
    return {"price_cents": 100 + n if n % 7 else 0, "controlled": n % 10 == 3, "interacts": [f"d{n ^ 1:04}"] * (n % 20 in (10, 11)),
            "max_daily": 4 + 4 * (n % 5), "listed": True}


async def _send(sink, answer):
    line = json.dumps(await answer).encode() + b"\n"
    if not sink.is_closing():
        sink.write(line)


async def _main(name, port, folder, *abilities):
    server = await asyncio.start_server(System(name, folder, abilities).serve, "127.0.0.1", int(port), backlog=1024)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(_main(*sys.argv[1:]))
