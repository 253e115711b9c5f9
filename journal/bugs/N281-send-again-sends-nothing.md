# N281. "Send the call again" sent nothing

**Showed.** On a real cell, with a cabinet call in doubt past its order's deadline. The dialog said that the call would be sent again. The order failed instead, and nothing told anyone to order the dose again.
With a deadline of 30 s and a restart to attest to, that is what nearly every such resolution does.

**Cause.** The words were fixed text, and only the engine knows what a void does.

**Fix.** Each doubt carries the engine's own forecast. There proved to be two more ways to send nothing: a later call of the bin has overtaken this one, or an incident proves an earlier attempt.
The dialog asks again each second. Before the deadline it gives both outcomes and the time that parts them, so its words hold whenever the button is pressed.
`reconcile --void-absent` failed orders just as quietly, and now names them.

**Tests.** `TestADoubtForetellsWhatItsVoidDoes` holds each forecast against what then happens. `TestNobodyIsMisledAboutAnOrderThatFailedOnAWrongWord` and the scene `tooLate` have the command and the dialog.

**Reviewed.** A second model let a doubt pass its deadline on a real cell. The console's list and `resolve` both said that nothing would be sent, and the order failed as they said.
