# N171. Questions that had never reached their system were asked only 16 at a time

**Showed** in [T1](T1-chaos-at-capacity.md), on seed 4658067 and a starved machine. Doubts outlasted the first healing by 13.4 s. Billing's shim had been wiped, and the cell was stopping as the new one started.
Billing's action log has no void before that healing, and then 2,208, in about their order of admission. They came at 100 to 200 a second, and at 500 once the machine had its processors back.

**Cause.** The engine marks a question as apart if it has been asked before ([C14](C14-endless-line.md)), and it counts one as asked as soon as it is voted for. So all that were lost with the cell,
or with a shim, or whose answers were, passed for questions that could stop the calls' connection. Each then waited for one of 16 connections, and cost a handshake.

**Fix.** The shim asks such a question apart only if it has itself asked about that call, or had a bad reply to it, and has had no answer since (`suspects` in `internal/core/shim/apart.go`).
Over HTTP it already went by what it had seen. It forgets a call that has not been asked about for ten minutes.

**Test.** `TestQuestionsThatWereLostOnTheWayToTheShimAllGoWithTheCallsAtOnce` and `TestAQuestionIsAskedApartOnlyAfterTheSystemHasFailedToAnswer`, which both fail without the fix.
On real processes, billing's answers were dropped and its shim was then killed. With 200 ms before each connection's first answer, 60 doubts outlasted the new shim's start by 4.1 s before the fix, and by 0.9 s with it.
`endless-line-stops-other-orders.py` holds, and also does if the cabinet's shim is killed twice meanwhile.

**Cost.** An answer that never ends silences one more connection for each shim that starts or takes over. Questions that were lost between a shim and its system still go 16 at a time, since any of them may be such a one.
After seven bad replies the cell asks only once in 64 times `timing.call`. If that is set above 9 s, the shim can forget the call in between, and each such question may then silence a connection.
No format changes.

**Tests replaced.** Four tests in `apart_test.go` gave a new shim a question that was marked as apart. Each now first has that shim ask it with the calls, in vain, and then demands what it did.

**Reviewed.** A second model saw both tests fail without the fix, and gave a new shim three questions whose answers never end. Asked every 30 s or 9 minutes, they went with the calls once, together, and then stayed apart.
Asked every 13 minutes, they went with the calls each time, which is the cost above for a long `timing.call`. By default the longest wait is 192 s.
Each of the four changed tests still fails if its own rule is broken: 17 connections, an answer apart that passes for a sign of life, 32 tries between two with the calls, and a suspect that is forgotten with no answer.
