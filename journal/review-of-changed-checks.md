# A review of the checks that changed after a0470668

A model made this review. It wrote none of the changes. It read each change to an existing test or checker up to f95253ff, and the altered lines of later ones up to f4f797c8.
The question was whether each is as strict as before. Where reading left a doubt, it planted the fault.

## Weaker, and restored

Each of the first two has a test that passes on a0470668's audit, failed on the new one, and passes with the mend.

| Check | What it let pass | The mend |
| --- | --- | --- |
| `audit/links.go` | A dose that left without a link after that link's 200, if no answer named the link's own position. That is so at position 0, and when the answer shows a later link. | Such a dose goes by the link again, unless an unlink was sent. 285 ward seeds gave no false alarm. |
| `audit/numbers.go` | A removal under a linked id that went uncounted in its prescription, though it came after the terms and its record said `counted_under`. | It is sure to count again. 250 ward seeds and 300 with shared numbers gave no false alarm. |
| `hl7/movement_test.go` | The case of ORC-5 `CM` was replaced by one with ORC-1 `SC` too. | The old case is put back beside it, and passes. |

## A bug that it met

Seed 158 with shared numbers failed with `record_lost`, and the audit was right. A removal had left a bar under an id, and an order then took that id.
A move copied the bar, and dropped the order's record, since the bar had been renewed for a minute and so was kept longer. After the move back, neither cell had the record.
It is N3162. By reading, a dispensed order would be dropped too, and its resend released again. It was shown only in the simulator.

## Looser because the contract or a listed bug demands it

| Check | Why, and what still holds |
| --- | --- |
| The audit's order of bins, of whole logs and of finishing leaves movements out | A movement's calls need not be in position order. Orders are still compared with each other across a movement's line. Entries must still count 1, 2, 3, and each call must still be made once, with the right request. |
| The serial check leaves out facts' calls | The same rule. Their requests are still compared. Another call is judged by the reply that it would have had without them, and only if its logged reply is the model's. |
| A removal supersedes an order only if it fits | The new rule on numbers. A cancellation by one that does not fit is now a violation. |
| An active prescription's change may get 202 | Only while a movement that may be under it is unfinished. A planted 202 for an order's call was caught. |
| `serial/windows.go` (N2816) | It allows the old doubt at the edge of a window that `early_s` shortens, and only when the time is in doubt. More tasks then go unjudged, and so do their tenant's later ones. The audit still judges them. |
| A movement with no record and rival sendings (N3161) | Its quantity may be that of any sending which the logs allow. One with a record, or one sending, is judged as before. Read, not tried. |
| `--despite lost-at` and `:unproven`, in tests and the outsider | N885 and N2080 made these refusals. Each flag names one sign, and tests now demand each refusal. |
| A rebuilt rejection's reason is `unknown` | B183: the old reason was a guess. A record that the backup has must keep its own. |
| `TestPatientsAreBounded` waits 740 days, not 374 | A discharge is now kept for two years. The slack is the same day. Nothing in it now shows that one is gone sooner. |
| The test of a system that can't be told a movement's kind | It demanded the dropped call, which was the bug. Its successor demands each call once, later. |
| Interop's notices are dated half an hour later | No return comes off a later dose. The answers that it wants are the same. |
| Interop's FHIR receiver sends a `Location` | A bare 200 no longer takes an event (B190), which `forward_test.go` now demands. |
| HL7's and FHIR's changed answers, JWTs, mappings | Each puts one exact answer in place of another. |

**The new hash of `TestSpoiledMessagesAreReadAsTheyWere`.** Both builds' readings of all 4,000 messages were compared, and 1,329 differ. About 1,300 differ only in the drug that is now kept in `Names`, which no resend is compared by.
The rest are frames that hold two messages, a sentence which says that a stop was made, and two CEs that are now AE (N3023). The same number, 716, are sound.

## As strict or stricter

- **The simulator.** `faults.go` changes only a run that panicked (N2817). Followers and `eventids.go` only gain demands. A task's excuses for waiting on a fact are fewer. Spares now meet restores and upgrades. No limit of time was widened.
- **Holders** are followed from each job's result, and no longer from each entry. An erasure is no longer checked for a disk with no committed entry, and is now checked against the live history.
- **Spin.** The four old models are unchanged, and `holders.pml` is added. It was read, not run.
- **CI** goes on after a failed step, and still fails. A step that is killed counts as failed.
- **`architecture_test.go`** allows five pure packages more imports, all of other pure ones.

## Faults that were planted

| Fault | Caught |
| --- | --- |
| A link gets 200 too early | at seed 42 |
| A positioned order takes a later link | 72 |
| An order does not wait for a linked id's | 10 |
| A discharge spares a later order | 3 |
| A movement does not wait for its order | 20 |
| A dose is returned twice | 29 |
| A prescription is shown without an answered removal | 231 |
| An active prescription gets 202 for an order's call | 19 |
| Six of the suite's own, whose edit or check had changed: five of spares, and the read of doses | all |
| A link gets 200 too early, and no answer names a position | **not at seed 42,** even with the mend. Nothing demands that an answer names one. No other seed was tried. |

The bug of a machine that helps to commit its own ouster has a new scenario. The old one is still played, and is no longer relied on to catch it.

The outsider, interop and the end-to-end tests were read, and not run.
