# HTTP and MLLP connectors

`reconcile --void-absent` is safe only if a call bound before a system restarted can never reach it afterwards. With one
socket an epoch, that is free. HTTP clients break it twice: they retry on a reused socket, and they dial on demand.

| option | verdict |
| --- | --- |
| `http.Transport`, with retries defeated | It still dials on demand. A paused shim wakes, dials the restarted system, and performs a call that was just voided. |
| a call may use only a socket opened before the connector got it | Same flaw: the paused shim's votes are still in its own socket buffer, so it gets the call late. |
| HTTP/2 on one socket | Sound, but we can't count on an outside system to speak it. |
| **a fixed set of HTTP/1.1 sockets, all opened before the epoch** | Chosen. It uses `Request.Write` and `ReadResponse`, with no transport at all. |

Such a set can only shrink: servers close idle sockets, and a lost reply holds one. Ending the connection at the first loss
would put every other call in doubt. So the connector says `ErrWorn`, and the shim closes the epoch as draining, dials a new
set and keeps the old for its replies. The costs: a crashed system's calls take `timing.call` to come into doubt. A call
still queued when the set is retired is [handed back](bugs/O2-unsent-calls.md).

Over MLLP, calls are pipelined on one socket, so `ordered` can hold. Each gets a random MSH-10, since a call's id can be
longer than the 20 characters allowed, and only MSA-2 says whose an ACK is. A bare AA is not a reply, because an interface
engine gives one for a message that it has merely queued.

`unidose-lab chaos --protocol P`, once each, on a machine that was oversubscribed. Every run passed, with a clean audit:

| flags | `http`: orders, failed | `mllp`: orders, failed |
| --- | --- | --- |
| `--rate 300 --seed 1` | 17,508, 0 | 17,500, 0 |
| `--rate 300 --seed 2 --abilities neither --standby` | 15,034, 63 | 14,535, 13 |
| `--rate 3000 --seed 3 --count 25` | 103,012, 20 | 94,440, 0 |

At the peak, HTTP took 19 s to work off the backlog and MLLP 4 s. We have not separated the likely causes: it is not
`ordered`, and 512 sockets carry about 4,600 calls a second.

## Servers that close idle sockets

At the hospitals' mean rate most sockets are idle for seconds. One order in 7,000 was written to a socket just as the server
closed it, and needed a pharmacist, though nothing had gone wrong. These options were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| Send again if the server's FIN does not acknowledge our bytes | That is a guess: a server may close its half and go on reading. |
| Keep the sockets busy with `OPTIONS` | The system would get requests that nobody agreed on, and we still would not know how often to send them. |
| Use the socket that was used last | It makes the race rarer, and does not end it. |
| A setting for the timeout | Its default would have to be about a second, so every quiet shim would open 64 sockets a second for ever. |
| Learn the timeout when the server closes a socket of the set | The first lesson is itself a race. |
| **Learn it from a socket that will get no call** | Chosen. A socket is used only while it has been idle for under three quarters of what that *canary* survived. |

## A gateway that says 502

Each 502 left a call unanswered, so the shim kept that whole set of sockets and opened another. After 100 s it had no descriptors
left, and since it dropped an old set only after a dial had succeeded, it never recovered. Now the shim's core tells a set when it
will get no more calls. The set closes its idle sockets at once, which replaces a timer that guessed at that moment. Sockets whose
calls hang are kept up to a limit, and room is made before a dial.
