"""Many requests at once, and a node's use of memory, disk and processor."""
import asyncio

from running import *


def when(seconds=0):
    return datetime.fromtimestamp(time.time() + seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def settings(deployment, **values):
    text = deployment.config.read_text()
    for key, value in values.items():
        text = re.sub(rf"(?m)^(\s*){key} = .*$", rf"\g<1>{key} = {json.dumps(value)}", text)
    deployment.config.write_text(text)
    return deployment


class Line:
    """One HTTP/1.1 connection."""

    def __init__(self, deployment, at, token=None):
        self.d, self.at, self.token, self.writer = deployment, at, token or deployment.token, None

    async def ask(self, method, path, body=None, wait=10):
        try:
            if not self.writer:
                host, port = self.d.nodes[self.at]["url"][8:].split(":")
                self.reader, self.writer = await asyncio.open_connection(host, int(port), ssl=self.d.trust)
            data = json.dumps(body).encode() if body else b""
            self.writer.write(f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.token}\r\nPrefer: wait={wait}\r\n"
                              f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data)
            head = (await self.reader.readuntil(b"\r\n\r\n")).lower()
            if head[9:12] == b"204":
                text = b""
            elif length := re.search(rb"content-length: (\d+)", head):
                text = await self.reader.readexactly(int(length[1]))
            else:
                text = b""
                while size := int(await self.reader.readline(), 16):
                    text += (await self.reader.readexactly(size + 2))[:-2]
                await self.reader.readline()
            if b"connection: close" in head:
                self.close()
            return int(head[9:12]), json.loads(text) if text[:1] in (b"{", b"[") else {}
        except (OSError, EOFError, ValueError):
            self.close()
            return 0, {}

    def close(self):
        if self.writer:
            self.writer.close()
        self.writer = None


def many(deployment, requests, lines=100, rate=None, at=REPLICAS, seen=None, token=None):
    """Sends each (method, path, body[, wait]) once, and counts the statuses. A request may be a function that makes one when it is due."""
    counts, numbered, began = collections.Counter(), enumerate(requests), time.time()

    async def work(line):
        for number, request in numbered:
            if rate:
                await asyncio.sleep(began + number / rate - time.time())
            request, sent = request() if callable(request) else request, time.time()
            status, answer = await line.ask(*request)
            counts[status] += 1
            if seen:
                seen(request, status, answer, time.time() - sent)
        line.close()

    async def everything():
        await asyncio.gather(*[work(Line(deployment, at[n % len(at)], token)) for n in range(lines)])

    asyncio.run(everything())
    return dict(counts)


def megabytes(folder):
    size = 0
    for path in Path(folder).rglob("*"):
        try:
            size += path.stat().st_blocks * 512
        except OSError:
            pass
    return round(size / 1e6, 1)


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100


def resident_mib(process, key="RssAnon"):
    return int(re.search(key + r":\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


class Bystanders:
    """Other hospitals, with a token of their own, place an order every so often, and send it only once."""

    def __init__(self, deployment, hospitals=("h101", "h102", "h103"), gap=0.05, at=REPLICAS):
        issued = must(deployment.cli("token issue", "bystanders", "--role", "ordering", "--role", "reading", *[word for h in hospitals for word in ("--hospital", h)]))
        self.d, self.token, self.hospitals, self.gap, self.at, self.round = deployment, issued.stdout.strip(), hospitals, gap, at, 0
        time.sleep(2)

    def start(self):
        self.going, self.answers, self.round = True, [], self.round + 1

        def orders():
            n = 0
            while self.going:
                n += 1
                name = f"b{self.round}-{n}"
                yield lambda name=name, n=n: ("PUT", f"/v1/hospitals/{self.hospitals[n % len(self.hospitals)]}/orders/{name}", order(name, cabinet=name))

        def seen(request, status, answer, seconds):
            self.answers.append((status, seconds, answer))

        self.thread = threading.Thread(target=many, args=[self.d, orders()], daemon=True,
                                       kwargs={"lines": 40, "rate": 1 / self.gap, "at": self.at, "seen": seen, "token": self.token})
        self.thread.start()
        return self

    def stop(self):
        """Returns how many got no 200, and the figures."""
        self.going = False
        self.thread.join()
        waits, statuses = sorted(answer[1] for answer in self.answers), collections.Counter(answer[0] for answer in self.answers)
        return len(waits) - statuses[200], f"{dict(statuses)}, median {waits[len(waits) // 2]:.1f} s, longest {waits[-1]:.1f} s"
