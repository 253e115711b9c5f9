# N2200. An address that alternated between two databases passed a spare's void

**Showed.** Over `http` a void, its quizzes and its repeat had a socket each. A balancer gave the void and its repeat to a spare, and the quizzes to the controller that had released the dose.
On real processes the dose left twice at 2 of 2 addresses that picked the worst database for each socket, 1 of 24 that drew lots and closed each socket, and 2 of 24 that drew lots for each request.
None does with the fix. `rest` has no `settle`, and so no such hole.

**Fix, where a socket stays open** (`connector/repeat.go`). The socket that repeats the void is itself put the proof, which is the first quiz. A spare fails it. An error is no answer, and the void is asked for again.

**Fix, where it does not** (`shim/drill.go`). A server may close the socket, and a gateway may pick a database for each request on one. The shim can't see the second, so this holds for every system with sockets.
Twenty more questions follow in turn, each drawn by lot: the call, or the proof. The call's database would give its reply, and a spare would fail the proof.
So whatever picks a database without reading the question survives each with a chance of one half, whatever its pattern. All twenty leave one in a million.

A slow system would lose its order's deadline to them. So they end once the void has been held for half of `timing.call`, and only the repeat is never left out.
After a sign of two databases none is left out, for 100 times `timing.call`. A sign is a failed quiz or challenge, another name, or a reply that follows a void.

**Cost.** One more `settle` for each void, and about 30 more at a quick system. On real processes, on a busy machine, a cabinet lost calls and answered `settle` in turn. A figure is one run unless it says so, and is the time until all were dispensed.

| A `settle` takes | Lost calls | Sockets | Before | After |
| --- | --: | --- | --- | --- |
| No time | 12 | Kept | 12.9 s, 109 questions | 12.9 s, 469 questions |
| No time | 1 | Closed | 5.1 s | 5.0 s |
| 0.3 s | 6 | Closed | 11.6 s | 11.8 s |
| 0.3 s | 12 | Kept | 22 to 24 s in 3 runs | 26 and 27 s |
| 1 s | 1 | Kept | 7 to 11 s in all of 9 runs | 8 to 11 s in 4 runs of 5. The fifth had not cleared in 29 s. |
| 2 s | 1 | Kept | 13 s, and once not in 35 s | Not in 35 s |

Our first form did not clear half of the twelve in 45 s: a repeat's quiz did not renew its void's hold, so the cell's repeats went through.
At 1 s, our second form failed in 3 runs of 4: a repeat that went with the calls met copies of the cell's own question. Those now join the repeat.
In the runs that still fail, copies of questions and the challenges of new sets swamp the system, as in N2041. That is not mended, and the one further question makes it likelier.

**What can't be known.** Where no socket speaks twice for one database:

- An address that led the call itself to a spare, and no question, looks like a restart. N2041 has that argument.
- A gateway that routes by the id in a question can always pass.
- At a slow system with no sign so far, fewer lots are drawn, or none.

| Option | Why not |
| --- | --- |
| Believe only the set's shown sockets | A question may hang, which is why it is kept off them. A set at a spare, or one that is closed after each answer, has none. And it does nothing about a gateway. |
| A person for each void of a server that closes its sockets | An ordinary controller of HTTP/1.0 would need one after each restart. |
| A person after any sign of two databases | A controller that is brought back gives the same signs, and its doubts are promised to clear. |
| More questions in a fixed order | Some rotation matches any order. |
| Put the proof after the first void | That answer would come twice as late, and the cell's repeats would swamp a slow system. The repeat is the shim's own, and its quiz gets a try's whole time. |

**Tests.** `TestAnAddressThatAlternatesBetweenTwoDatabasesReleasesNoDoseAgain`, `shim/drill_test.go` and `connector/repeat_test.go`. Two tests in `shim/quiz_test.go` now answer the lots, or wait them out, before they expect the same verdicts.
