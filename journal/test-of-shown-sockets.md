# Test of shown sockets

An independent model's test of the fix of [N2041](bugs/N2041-renewed-socket-leads-to-a-spare.md). Each story ran once on real processes with the fix, and once without, on a busy machine.
Cabinets spoke `http`, with `settle` alone and with `store`.

| Stories | Without the fix | With it |
| --- | --- | --- |
| 20 in which the address moves to a spare, while the first controller keeps its sockets | 11 doubled a dose. | None did. |
| 12 in which it moves back and forth under orders. A socket takes one request, three, or any number. | 9 doubled a dose. | None did. Each had one or two orders in doubt. |
| 26 with bursts of 30, cold and after lulls: 20 to 200 ms, idle sockets closed after 1 to 5 s, a close after each answer, a restart, lost replies, forgotten calls, nginx | All were dispensed, but for a lone first call that got a 503 without `store`. | The same. At 200 ms a burst's median rose from about 0.5 s to 0.9 s, and to 1.3 s from cold. |
| 14 runs of 300 orders at 180 a second | All were dispensed in the 13 runs that we had time for. | All were dispensed. The worst median was 4.6 s, where it had been 1.2 s. |
| 12 at a cabinet that forgets a call after 3 s | All were dispensed. | The same. |
| A cold burst of 30 without `store`, whose first call is lost unperformed, or hangs | Nobody was needed. | **That one order stayed in doubt.** |
| The same, with calls of 1.5 s | All 30 stayed in doubt. | At most one did. |

**The order that stays in doubt is the fix's price.** A set's first call now goes alone, so it can be lost before its system has answered any, which the guarantees leave to a person.
Before, the replies on other sockets vouched for it, and that was N2041. With `store` nobody is needed.

Reading found no hang, no lost token and no send on a closed channel. No test was replaced. `TestASetWhoseFirstCallGotNoReplyEndsInALull` is new, and passed with no change to the code.
