# Telling a vendor's responses apart

## The problem

HTTP/1.1 pairs a response with its request only by their order. [One doubled response](bugs/B3-doubled-response.md) gave second doses and empty drawers. The fix had to keep every valid mapping valid, and safe with no new key.

| Option | Verdict |
| --- | --- |
| A key that says where the vendor echoes `{call}` | Old mappings would stay unsafe. The echo can be found with no key, since a call's id looks like nothing else. |
| Pass over a response that is the same as the last | Two 429s in a row are the same, and so are two bills with no id. Plain use would get doubts. |
| A socket for every call | Safe, but every vendor would get a TLS handshake for every call. |
| **Keep a socket only while each of its responses has a mark** | Chosen. The mark is the call's id or the vendor's ref. A socket forgets none, and ends at 1,024. |

## Refs that recur

The first draft trusted any `ref`. But the example's formulary takes `/id` from a catalog, where a real vendor would give the drug's id. The second order for a drug would have had its true response passed over, and failed.
So refs are on trial: each call has its own socket until 8 have differed, or 256 at a read-only system, and a ref that comes twice ends the trust. A ref that first recurs later, and on the very socket that had it, costs one doubt for each start of the shim.

## Ports

A new socket within an epoch needs proof that the system has not restarted. The existing proof is to shut the old socket and see the server close it, which leaves our port in TIME_WAIT for a minute.
Linux has 28,232 for one address, so that allows 470 calls a second. The other proof is to open the next socket first: a response to a request that was written afterwards shows the same. The old one can then be reset.

The first draft did that only where a socket's predecessor had lasted one call. With every other response a 429 it held 11,700 ports after 10 s. Now a budget of 40 renewals a second decides.
It is not done always, since it puts a handshake before the call, and doubles the sockets at a small controller.

One connector, 512 sockets, 3,000 calls a second of 20 to 200 ms for 10 s, `tcp_tw_reuse` off. One run each, on 32 cores with a load of 140. CPU includes the server, which was in the same process.

| The vendor | Calls answered | CPU for each | Ports in TIME_WAIT, beyond a closed set's |
| --- | --- | --- | --- |
| unique refs | all | 0.32 ms | 7 |
| unique refs, TLS | all | 0.39 ms | about 200 |
| no ref | all | 0.64 ms | about 500 |
| only 429 | all | 0.66 ms | about 500 |
| every other a 429 | all | 0.66 ms | about 400 |
| no ref, TLS, at 1,000 a second | all | 2.2 ms | about 700 |

The last is the cost of this design. At 3,000 a second it needs more than the 6 threads that the run had, and half of the calls were handed back unsent. Those runs resumed TLS sessions, which [had to be taken out](bugs/N820-resumed-session-locks-the-shim-out.md).

[A later design](a-response-names-its-call.md) replaced the marks and the refs. The part on ports stands.
