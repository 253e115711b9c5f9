# One ref, one performance

**The problem.** The cell told two performances apart by whether their replies differed. So a second reply that it could not read proved nothing, and a dose went uncounted ([N250](bugs/N250-second-reply-with-a-bad-field.md)).
And a preliminary count followed by the final one passed for two doses ([N260](bugs/N260-preliminary-value-is-believed.md)). Each earlier fix of one had made the other worse.

**The rule.** Two replies with the same `ref` are one performance, and two with different refs are two. Only where a ref is missing does what they say decide.
A reply is *partial* if the rules don't understand it, or if its system marked a value as not final. It is never the answer. It is proof if the rules understand it, or if their `Amend` finds something in it to count.

| Option | What became of it |
| --- | --- |
| Any reply with another ref is a performance | `{"ref":"e7","error":"busy"}` raises a false incident. To ask `Amend` keeps that out. The price is that a malformed second reply which leaves nothing to count, such as the register's, waits for `reconcile`. |
| Number a repeat by the hash of its ref | Two lines of a log with one ref become one, though each line is an action. Stored incidents have other ids, so their doses would count again after an upgrade. |
| Keep the numbers, and pair a log's lines with the stored repeats | Chosen. Pairs go by ref. A repeat that is left over, but is of this log, stands for any one line, since earlier builds numbered by place and could store one reply twice. |
| The same ref always means nothing new | A final no that is corrected to a yes would hide a dose. It raises `different_reply`, or corrects the incident that the performance has. |
| A flag in the protocol for "not final" | It would need a place in five messages, two of them stored. A member of the reply, `marked_not_final`, goes wherever the reply does, and `doubts` shows it. |
| Leave out the values that are not final | A preliminary yes would then prove no dose. |

**People.** A person's ref may be made up, so it never makes proof yield. Against a partial reply they may give their own count, but not deny what it left to count.

**A wrong guess.** At first a partial reply to a voided call left its order waiting for a person, even though the final reply came a moment later. The whole reply now replaces the partial one in its incident, and answers the call.

**Another.** A partial reply that said a dose was released at first outweighed anything that denied it. The simulator's seed 15713788685332 garbled a no into a yes with a negative count, and the cabinet's own log was then refused for good.
A partial reply now always yields to the system's whole reply or its log.

**Cost.** A system that never marks its values as final has all of its calls in doubt. One that gives the same ref to every performance of a call has its second dose counted only by `reconcile`.
