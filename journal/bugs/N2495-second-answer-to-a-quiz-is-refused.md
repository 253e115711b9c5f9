# N2495. An honest standby was taken for a thief

**Showed.** Seed 29510463262937, with two versions. Two cells challenged a standby's new connection with the same call. The second answer came when nothing was owed, so the shim passed it on as unasked, and did not mark it as a quiz's.
The cell refused it and counted that, which raises the alert for a stolen key. No order was touched.

**Fix.** The mark is deleted. A shim can't always know that an unasked reply answers a quiz, and a thief could set the mark anyway.
Any unasked reply from one of the instance's shims is now held against the call's answer, within its hospital's share of the incidents. It still answers no call.

**Test.** `TestAStandbyMayPassOnTheSecondAnswerToItsQuiz`.
