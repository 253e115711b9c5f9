# N248. Over `mllp`, a preliminary no passed for the cabinet's last word

**Showed.** On real processes, as a result of [N241](N241-preliminary-ack-proves-nothing.md)'s fix. A cabinet released 8 units, and its ACK gave `released` as N with an OBX-11 of P or I, or as `N&Y`.
The order was rejected as out of stock, and the patient got 4 more. And since [N231](N231-ref-cut-at-a-delimiter.md)'s fix, a second ACK that gave the bin's count as `92^tabs` proved no second dose.

**Found by** the model that tested N241's fix.

**Cause.** That fix believed every value that was not withdrawn, where only a yes had to be believed. And it left a number with further parts unreadable.

**Fix.** An ID of N is read only if it is final and has no further parts. Any other leaves the call in doubt. An NM is read by its first component, as HL7 has a receiver do, and as it was before N231.

**Test.** `TestAnObservationIsReadWholeOrNotAtAll` has those cases, and fails without the fix. In the testing model's script those three orders are now in doubt, and the second dose counts.
A second ACK whose count is withdrawn, or is no number, is [N250](N250-second-reply-with-a-bad-field.md).

**Tests replaced.** That test had asked for an NM with further parts to be unreadable, which was the bug. The two cases of N that N241 had dropped are back.

**Cost.** A system that sends `N^No`, or never sends a final value after a preliminary N, gives bad replies.

**Reviewed.** Another model saw four cases of the test fail without the fix, and the first cases hold on real processes. The replaced case is as strict: it asks for the exact number, and both cases of N are back as they were.
A final or corrected N rejected its order. After a preliminary N, `settle` ended the order either way, and a `VOID` left it in doubt. A preliminary number is still believed: if a second AA with the same ref gives another count of the bin,
one release raises `performed_twice` and counts twice, as it did before this fix.
