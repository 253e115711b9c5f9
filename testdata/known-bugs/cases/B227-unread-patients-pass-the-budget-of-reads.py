#!/usr/bin/env python3
"""A token's unsent answers to reads are held to 64 MiB (docs/integration/json.md).

A patient has 32 linked ids, with long reasons, so GET /patients/P is about 260 KB. A reader sends 8,000 such reads over HTTP/2, and takes
no answer. Refusals are fine, and so is twice the limit. The control asks for the hospital's ledger, which is as large.
"""
import contextlib
import struct

from running import *

os.environ["GOMAXPROCS"] = "4"
d = Deployment().up()
token = must(d.cli("token issue", "reader", "--hospital", "h002", "--role", "reading")).stdout.split()[-1]
H, now, ids = "/v1/hospitals/h002/", order()["ordered_at"], [f"p{n}-".ljust(64, "0") for n in range(32)]
for other in ids[1:]:
    d.ask("PUT", f"{H}patients/{ids[0]}/same-as/{other}", {"as_of": now, "why": "\x01" * 1000})
for n in range(600 if CONTROL else 0):
    d.ask("PUT", f"{H}movements/m{n}", {"kind": "taken", "patient": f"q{n}-".ljust(64, "0"), "cabinet": "c" * 64, "drug": "d0007", "quantity": 1, "at": now, "by": "n" * 64}, wait=0)
path = H + ("ledger?limit=1000" if CONTROL else "patients/" + ids[0])
size = len(json.dumps(d.ask("GET", path)[1]))


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def get(stream, path):
    fields = (":method", "GET"), (":scheme", "https"), (":authority", "cell"), (":path", path), ("authorization", "Bearer " + token)
    return frame(1, 5, stream, b"".join(b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in fields))


def peak_mib():
    return int(re.search(r"VmHWM:\s+(\d+)|$", Path(f"/proc/{d.running['a1'].pid}/status").read_text())[1] or 0) // 1024


h2 = ssl.create_default_context(cafile=d.home / "keys/ca.pem")
h2.set_alpn_protocols(["h2"])
host, port = d.nodes["a1"]["url"][8:].split(":")
links = [h2.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) for _ in range(160)]
for link in links:  # Each stream's window is 0, so no body can be sent.
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + frame(4, 1, 0) + get(1, H + "patients/nobody"))
time.sleep(1)
before = peak_mib()
for link in links:
    with contextlib.suppress(OSError):
        link.sendall(b"".join(get(3 + 2 * n, path) for n in range(50)))
time.sleep(6)


def answered(link):
    """How many of those reads have had the header of a 200, and still wait with their body."""
    got, waiting = b"", set()
    link.setblocking(False)
    with contextlib.suppress(OSError):
        while chunk := link.recv(65536):
            got += chunk
    while len(got) >= 9:
        length, (kind, _, stream) = int.from_bytes(got[:3], "big"), struct.unpack(">BBI", got[3:9])
        if kind == 1 and stream > 1 and got[9:10] == b"\x88":
            waiting.add(stream)
        elif kind == 3:
            waiting.discard(stream)
        got = got[9 + length:]
    return len(waiting)


held = sum(map(answered, links)) * size >> 20
verdict(held <= 128 and peak_mib() <= 1024, f"{held} MiB of answers wait, of {size // 1000} KB each. The replica went from {before} MiB to {peak_mib()} MiB")
