# N211. The console said that a call needs nobody, while its task waited for a person

**Showed.** A task charged a card, and then lost the reply to a `ReadOnly` call. It could no longer fail, so it stayed in doubt. The console said "This needs nobody",
and had no way to resolve it. `resolve --performed` refused the reply that the system's log had.

**Found by** the model that tested the doors.

**Cause.** Both went by the kind of call alone, and neither knew whether the task could still fail.

**Fix.** The engine says which doubts need nobody, and the console goes by that. `resolve` takes a sound reply to any call, as the cell always did. The pharmacy
still makes up no reply of the formulary. Its console offers to ask again, which is needed only for an order that a replay found released.

**Test.** `TestAReadOnlyCallInDoubtNeedsNobodyOnlyWhileItsTaskCanFail` and `TestAPersonMayGiveTheReplyToAReadOnlyCall`. `TestNoReplyOfTheFormularyIsMadeUp` holds what
must not change. On real processes the page now has its button, and the command settles the call with no second sending.

**Cost.** A doubt has the new member `needs_nobody`.

**Reviewed.** A second model reran the first case on real processes, and saw the first two tests fail with the fix taken out. The pharmacy's dialog was then
run too, in a simulated browser, after a restore and a replay whose formulary log lacked the call. It had the formulary asked again, and the order ended as
dispensed with one dose. `resolve --performed` refused to make up that reply. The page of a call that does need nobody was only read. Nothing was found.
