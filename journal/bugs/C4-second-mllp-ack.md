# C4. A second ACK over MLLP was dropped

**Showed.** `second-mllp-ack-is-dropped.py`: an interface engine delivered one cabinet message twice, and two different ACKs came back. There was no
incident, and the patient passed the limit.

**Cause.** The connector forgot a control id at its first ACK, and discarded any other before the shim's core saw it.

**Fix.** An ACK whose MSA-2 answers no question, and which says that a call was performed, is passed on as an unasked reply to the call in its ZCL.
The core never lets that answer a call, and the cell weighs it as proof. Nothing has to be remembered, so the second ACK may come at any time and on
any connection. A void still counts only under the control id of its question.

**Test.** `TestAnACKIsCreditedOnlyToTheCallThatItAnswers` and `TestAReplyThatItsConnectorFoundUnaskedAnswersNothing`.

**Cost.** None.

**Tests replaced.** `TestAnACKIsCreditedOnlyToTheCallThatItAnswers` expected the drop. It now wants those ACKs passed on and marked as unasked, and
has four more that must still be dropped.

**Reviewed.** A second model followed copied, stray and late ACKs from the connector to the chart. A copy of one ACK charts nothing. But the shim
dropped an ACK on a new connection ([N47](N47-unasked-reply-on-a-new-connection.md)), and a lone unasked one could chart a dose that never left
([N46](N46-replies-after-a-resolution.md)). The replaced test is as strict.
