# N180. Each repetition in a stranger's MSH-8 was read twice

**Showed.** In a test of the door, while trying to break [N175](N175-long-token-is-too-long.md). With 120,000 repetitions in MSH-8, a stranger's message took 0.21 s where it had taken 0.12 s, on a busy machine.
After a good token it took 0.28 s where it had taken 0.10 s, and the gate charges 0.24 s for its bytes.

**Cause.** To find the token's length, N175 built the list of all the field's repetitions, each time that it added up a message.

**Fix.** It looks only at the first repetition.

**Test.** `TestAddingUpAMessageDoesNotReadTheRepetitionsOfItsToken`, which failed without the fix.

**Cost.** A token that is written after an empty repetition counts toward `too_long`, as every token did before N175.

**Reviewed.** A second model saw the test fail without the fix, and sent an empty token, a null one, and one of 16 KiB before or after a repetition and before a component. Only those long ones that came after a repetition were `too_long`. No test was replaced.
