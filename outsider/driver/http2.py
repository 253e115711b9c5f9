"""Just enough of HTTP/2 to have many requests on one connection, since Python's library has none."""

import asyncio
import contextlib
import json
import ssl
import struct

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
HEADER_TABLE_SIZE, CANCEL, FIRST_WINDOW = 1, 8, 65535
NO_ANSWER = 0, None
INDEXED_STATUSES = {0x88: 200, 0x89: 204, 0x8a: 206, 0x8b: 304, 0x8c: 400, 0x8d: 404, 0x8e: 500}


async def connect(address, tls):
    tls.set_alpn_protocols(["h2"])
    return Connection(address, *await asyncio.open_connection(*address.rsplit(":", 1), ssl=tls))


class Connection:
    """Call `receive` once. Bodies must fit a frame, and the server must allow as many streams as are used."""

    def __init__(self, address, reader, writer):
        self._address, self._reader, self._writer = address, reader, writer
        self._next_stream, self._streams = 1, {}
        self._window, self._window_grew = FIRST_WINDOW, asyncio.Event()
        self.closed = False
        writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        # With no table, a header block can be read by itself.
        self._send(SETTINGS, 0, 0, struct.pack(">HI", HEADER_TABLE_SIZE, 0))
        self._send(WINDOW_UPDATE, 0, 0, struct.pack(">I", 2**31 - 1 - FIRST_WINDOW))

    async def request(self, method, path, headers, body, timeout_s):
        """Returns (status, body), or NO_ANSWER. At the timeout the stream is reset."""
        while self._window < len(body) and not self.closed:
            self._window_grew.clear()
            await self._window_grew.wait()
        if self.closed:
            return NO_ANSWER
        stream, loop = self._next_stream, asyncio.get_running_loop()
        self._next_stream, self._window = stream + 2, self._window - len(body)
        answer = loop.create_future()
        self._streams[stream] = answer, []
        fields = {":method": method, ":scheme": "https", ":authority": self._address, ":path": path} | headers
        self._send(HEADERS, END_HEADERS, stream, b"".join(b"\0" + _text(n) + _text(v) for n, v in fields.items()))
        self._send(DATA, END_STREAM, stream, body)
        timer = loop.call_later(timeout_s, self._reset, stream)
        await answer
        timer.cancel()
        return answer.result()

    async def receive(self):
        """Hands out answers until the connection ends."""
        with contextlib.suppress(OSError, ssl.SSLError, asyncio.IncompleteReadError):
            while True:
                size_and_kind, flags, stream = struct.unpack(">IBI", await self._reader.readexactly(9))
                if size_and_kind & 0xff == GOAWAY:
                    break
                self._take(size_and_kind & 0xff, flags, stream, await self._reader.readexactly(size_and_kind >> 8))
        self.closed = True
        self._writer.close()
        self._window_grew.set()
        for stream in list(self._streams):
            self._end(stream, NO_ANSWER)

    def _take(self, kind, flags, stream, payload):
        if kind in (SETTINGS, PING) and not flags & ACK:
            self._send(kind, ACK, 0, payload if kind == PING else b"")
        elif kind == WINDOW_UPDATE and stream == 0:
            self._window += int.from_bytes(payload)
            self._window_grew.set()
        elif kind == RST_STREAM and stream in self._streams:
            self._end(stream, NO_ANSWER)
        elif kind in (HEADERS, DATA) and stream in self._streams:
            parts = self._streams[stream][1]
            parts.append(payload)
            if flags & END_STREAM:
                self._end(stream, (_status(parts[0]), json.loads(b"".join(parts[1:]) or "null")))

    def _reset(self, stream):
        if stream in self._streams:
            self._send(RST_STREAM, 0, stream, struct.pack(">I", CANCEL))
            self._end(stream, NO_ANSWER)

    def _end(self, stream, result):
        self._streams.pop(stream)[0].set_result(result)

    def _send(self, kind, flags, stream, payload):
        if not self._writer.is_closing():
            self._writer.write(struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload)


def _text(text):
    assert len(text) < 127, "a longer one needs more bytes for its length"
    return bytes([len(text)]) + text.encode()


def _status(block):
    """Reads the first field of a header block (RFC 7541), past any resizing of the table."""
    block = block.lstrip(b"\x20")
    if block[0] in INDEXED_STATUSES:
        return INDEXED_STATUSES[block[0]]
    value = block[2:2 + (block[1] & 0x7f)]
    if not block[1] & 0x80:
        return int(value)
    # In the Huffman code, 0 to 2 take five bits, and 3 to 9 take six.
    bits, status = "".join(f"{byte:08b}" for byte in value), 0
    for _ in range(3):
        digit, bits = (int(bits[:5], 2), bits[5:]) if bits.startswith("000") else (int(bits[:6], 2) - 22, bits[6:])
        status = status * 10 + digit
    return status
