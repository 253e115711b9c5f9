#!/usr/bin/env python3
"""One token that reads pages of events takes all of a replica's cores, and the other tokens' orders there suffer.

The promise: one token's reads cost no other token an order or a read (P110), and two cores are enough for a replica (P207).

The steps: a1 has two cores of its own. One reading token asks it for h001's first 1,000 events, again and again, on 600 connections,
as readers do that have fallen behind. Other hospitals send a1 1,000 orders a second, each only once. All must get 200,
and their median wait must not double.

With --control the token reads lists of 1,000 orders, which are as long.
"""
import multiprocessing

from overload_kit import *

LINES, PATH = 600, f"/v1/hospitals/h001/{'orders' if CONTROL else 'events'}?limit=1000"
d = settings(Deployment(), stock=10**8)
on_cores(CORES[:2])
d.start("a1")
on_cores(CORES[2:])
d.up()
Driver(d, "history", CORES[2:], "--rate", 2000, "--duration", "3s", "--hospitals", 2).reader.join()
token = must(d.cli("token issue", "reader", "--role", "reading", "--hospital", "h001")).stdout.strip()
others, pages = Bystanders(d), multiprocessing.RawValue("q")


async def read():
    reader, writer = await asyncio.open_connection(*d.nodes["a1"]["url"][8:].split(":"), ssl=d.trust, limit=1 << 22)
    while True:
        writer.write(f"GET {PATH} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        length = re.search(rb"content-length: (\d+)", head := (await reader.readuntil(b"\r\n\r\n")).lower())
        await (reader.readexactly(int(length[1])) if length else reader.readuntil(b"\r\n0\r\n\r\n"))
        if head[9:12] == b"200":
            pages.value += 1
        else:
            await asyncio.sleep(1)


async def read_on_all():
    await asyncio.gather(*[read() for _ in range(LINES)], return_exceptions=True)


def measure(name):
    waits, began, used = [], time.time(), cpu_seconds(d.running["a1"])
    orders = (lambda n=n: ("PUT", f"/v1/hospitals/h10{n % 3 + 1}/orders/{name}{n}", order(f"{name}{n}", cabinet=f"c{n % 500}")) for n in range(15000))
    statuses = many(d, orders, lines=1000, rate=1000, at=["a1"], token=others.token, seen=lambda *answer: waits.append(answer[3]))
    span = time.time() - began
    return {"statuses": statuses, "median": round(sorted(waits)[len(waits) // 2], 2), "seconds": round(span), "cores": round((cpu_seconds(d.running["a1"]) - used) / span, 1)}


calm = measure("calm")
if set(calm["statuses"]) != {200}:
    no_verdict(f"orders are refused with no reader: {calm}")
multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(read_on_all()), daemon=True).start()
time.sleep(3)
busy = measure("busy")
verdict(set(busy["statuses"]) == {200} and busy["median"] < 2 * calm["median"], f"with no reader: {calm}; beside {pages.value} pages: {busy}")
