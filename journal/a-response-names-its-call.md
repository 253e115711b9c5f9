# A response names its call, or nothing is shared

## The problem

HTTP/1.1 pairs a response with its request only by their order. Behind a gateway that shares its connections, a response that the vendor sends twice answers another call, on any socket.
[The first design](telling-responses-apart.md) asked nothing of the mapping. It learnt where a vendor puts ids, and which refs to trust. That took 401 lines in three files, bred N1342, N1343, N1345 and N1543,
and could not tell the copy of a bare 429 from a second 429 ([N1103](bugs/N1103-response-crosses-to-another-socket.md)). Our wrong guess was that every old mapping had to stay valid.

| Option | Verdict |
| --- | --- |
| Learn more | The bytes of a copied bare 429 and of a true one are the same. No rule can part them. |
| A socket for every call, always | It ends only the hop to the gateway. It also costs 2.2 ms of processor a call over TLS, against 0.39 ms. |
| Void nothing on a status | A crossed reply is still a wrong answer, and each rate limit needs a person. |
| **The mapping has `echo` or `unshared`** | Chosen. The check is one comparison in `Mapping.Reply`, through which every reply and void comes. |

## Details

- **A lookup** often answers with a list, whose id is not where the call's is. So it may name its call by a `when` with `{call}`. A `when` with only a state, or with the order's id, needs the echo too.
- **A lookup and a redelivery have one id,** so `echo` can't part their responses. A socket never takes the same call twice. Across a gateway that gave a wrong answer, until [N2000](bugs/N2000-lookup-answers-its-call.md).
  We tried remembering each lookup's body. That fails in the usual case: once a gateway is one behind, the lookup never sees its own response.
- **A response that lacks the echo spends its socket,** since the call's own may be behind it. We don't wait for that one: after a gateway's bare 429 nothing comes, and the wait would wear the whole set.
- **The example has `echo`,** since a false `echo` makes doubts and a false `unshared` makes doses. It also claimed three abilities, and one lost reply then gave two doses (B103). They are comments now.

## What it cost

- Each mapping needs a line. With `echo`, a gateway's own bare 429 or 401 is a doubt, where it was a void.
- A vendor with unique refs and no echo now gets a connection for each call.
- A read-only system with neither key is no longer checked for crossed responses. It should have `echo`.

## Tests that were replaced

| Was | Is |
| --- | --- |
| A response that names another call at the learnt place, or repeats a body with a trusted ref, is a doubt. | `TestAResponseCountsOnlyIfItNamesItsCall`: any response without this call's id at `echo` is, in 11 ways. It has the stories of N1342 and N1543. |
| The open reproduction of N1103 | `TestNoDoubledResponseAnswersACallOnAnotherSocket`, which doubles each of six responses in turn. Every later call must be a doubt. |
| A crossed response proves that a call which a bare 429 voided was performed. | The same, after a 429 that names the call. A bare one voids nothing. |
| A socket lasts for 1,024 marks, or for one call while refs are on trial. | One socket for all 1,256 calls with `echo`, and exactly one for each call without. |
| `TestNoCopyOfAVendorsResponseAnswersALaterCall`, 8 kinds of response | The same 8 with `unshared`, and 6 with `echo`. |
| Three tests of refs of zero, of reads' URLs and of a response with two ids | Gone with those guesses. Only `echo` is read, so another read's response is a doubt. |
| The outsider's `controllers`, with no key | One cabinet has `echo` in a header, and the other `unshared`. Its rules are unchanged. |
