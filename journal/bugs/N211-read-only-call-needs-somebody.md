# N211. The console said that a call needs nobody, while its task waited for a person

**Showed.** A task charged a card, and then lost the reply to a `ReadOnly` call. It could no longer fail, so it stayed in doubt. The console said "This needs nobody",
and had no way to resolve it. `resolve --performed` refused the reply that the system's log had.

**Found by** the tester of the doors.

**Cause.** Both went by the kind of call alone, and neither knew whether the task could still fail.

**Fix.** The engine says which doubts need nobody, and the console goes by that. `resolve` takes a sound reply to any call, as the cell always did. The pharmacy
still makes up no reply of the formulary. Its console offers to ask again, which is needed only for an order that a replay found released.

**Test.** `TestAReadOnlyCallInDoubtNeedsNobodyOnlyWhileItsTaskCanFail` and `TestAPersonMayGiveTheReplyToAReadOnlyCall`. `TestNoReplyOfTheFormularyIsMadeUp` holds what
must not change. On real processes the page now has its button, and the command settles the call with no second sending. The pharmacy's new dialog was not run.

**Cost.** A doubt has the new member `needs_nobody`.
