# N202. A read of the state showed another value than the stored one

**Showed.** A stored `big.Int` of 200 was read as `{}`, with status 200. A duration was shown as text, and a field behind an embedded pointer could be left out.
Every route of an application did the same. The pharmacy's doses were not touched.

**Found by** the model that tested the doors.

**Cause.** The answer was encoded by the library of [N201](N201-client-drops-a-field.md), and by value, so a method that takes a pointer was passed over. A
stand-in's reply and a reply from `ReplyByHand` were encoded by value too.

**Fix.** A route's answer and a reply by hand go through `internal/core/exactjson`, by pointer. A stand-in's reply is encoded by pointer.

**Test.** `TestAReadShowsAValueAsItIsStored`, `TestARouteGivesNoAnswerThatJSONWouldChange` and `TestAStandinsReplyKeepsAFieldThatEncodesItselfByPointer`. On
real processes the read now shows 200.

**Cost.** Each answer of a route is decoded once more, off the replica's loop. That includes a patient's doses, and was not measured. An answer that JSON
would change, such as text that is not UTF-8, now gets 503.

**Reviewed.** A second model reran the first case on real processes, and read patients' doses through the changed route. All three tests fail with the fix
taken out. Other types of answer, and `ReplyByHand`'s encoding, were only read. Nothing was found.
