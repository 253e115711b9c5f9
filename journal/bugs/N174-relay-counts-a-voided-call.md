# N174. The checker's relay counted a voided call as out

**Showed.** `lost` broke `abilities` once at fb4d109, with the seed 370427: `a:895:h061:fca9c71116-736:cabinet:2` "was sent while another call for its bin was out".

**Cause.** The checker's own error. That order was the only one for its bin. The relay held its first attempt back, and with it the rest of that connection, for 6 s.
The shim settled the attempt on another connection, and the cabinet voided it. The second attempt followed, and was voided in the same way, and the third was performed.
When the relay let the first two through, the cabinet ignored both, as it must, and so answered neither. The relay kept its list of unanswered calls by connection, and knew nothing of the voids.

**Fix.** A call that its system has voided is not out (outsider/storm/relay.py). Any other unanswered call still is, and the rule is as it was.

**Test.** `test_a_late_call_that_was_voided_on_another_connection_is_not_out` in outsider/storm/test_relay.py fails without the fix. The test beside it shows that a true overlap is still noted.
With the old relay, `lost` broke so once more with that seed, on a quiet machine: again an order that was alone in its bin, and whose first attempt was void. With the new one it held.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. By reading, the rule is as strict for every call that can still be performed: the void is read from the system's own line, before the relay spoils it,
and counts for that one attempt. A call also stops being out if the relay then loses its void, as it always did on its own connection.

Another saw both tests pass with the fix, and only the voided call's fail without it. So a call behind an unanswered one for its bin is still noted, though some other call has been voided.
