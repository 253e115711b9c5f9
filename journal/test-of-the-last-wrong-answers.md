# A test of the last fixes of wrong answers

An independent model tried the fixes as of 46ec728b on real processes, on a busy machine, with mock cabinets of its own. It found no wrong answer. Each row is one run.

## Voids over `http`

Each mock was an instance with 4 sockets, and lost one call or reply. Half had `store`, except at 1 s.

| Cabinets | Result |
| --- | --- |
| 60 single controllers: keep-alive, HTTP/1.0 or closing unannounced; with a restart or a hang; `settle` at once or in 0.3 s | All dispensed once within 8 s, with no person. |
| 36 single controllers that take 1 s for each `settle`, in turn | All dispensed once. A lost call took 9 to 23 s. |
| 48 addresses that pick between two databases after a lost reply, in six patterns | No dose left twice. Each was dispensed or left in doubt. |

The doubt that outlasted 29 s in [N2200](bugs/N2200-alternating-address-passes-a-void.md) did not show at 1 s. In the two slowest runs, 23 of 33 questions were about the earlier call, as challenges or quizzes.
That is not mended. [N1545](bugs/N1545-given-up-questions-swamp-a-slower-settle.md) now has a reproduction over `http`, at 2 s.
Our first runs failed every order, with the default number of sockets for dozens of mocks in one Python process. We took that for the mocks' overload, since two instances, or 4 sockets each, served.

## The rest

| Fix | Played | Result |
| --- | --- | --- |
| [Confirmed checkpoints](confirmed-checkpoints.md) | Under load: two wiped, a wiped one as the third, clean stops with stale, frozen or wiped peers, and a rolling restart | It served within 3.3 s of having a majority each time. The histories of 1,577 orders agreed with the logs. |
| [Logs on a word](logs-on-a-word.md) | Four restores with every disk lost, with and without `settle`. Input was `/dev/null`, an open pipe, or a terminal with the output piped. | The plain command never asked. A `--lost-at` an hour early was refused, and the true one passed. The two-run proofs hold, by reading. |
| [N2260](bugs/N2260-two-keys-two-doses.md) | Nine configurations, each with one order sent through both doors | One dose each. The default, a plain site, `PLAC`, a system, and other hospitals' keys refuse nothing new. A site with ORC-3 that reads its hospital from a field bars FHIR for every hospital with no key, since it could name any. |
| [N2021](bugs/N2021-course-comes-only-with-a-resend.md) | A JSON order, then its resend and its course's stop in both orders, at both doors, with and without a crash of all five between | All eight were cancelled, and no dose left. |
| [N530](bugs/N530-kept-order-takes-a-free-position.md) | The mover's search, and no real processes | Seeds 903 and 1515 lift two fences at one instant, so the harness was at fault. A restore there now takes a millisecond. The check is unchanged, both seeds are kept, and seeds 0 to 3,999 pass. |

## Changed tests

All were read, and none had lost strictness: the rival moves, the bill that waited, the helpers with `--despite lost-at`, the two quizzes, the conversion's voids, the outsider's kept disk, and the dead movers.
The scenario for a copy from a lost history demands more than it did, but no random hunt looks for that planted bug now. We did not plant it.

## Not tested

[N2201](bugs/N2201-converted-doubt-keeps-anothers-quiz.md) and [N2141](bugs/N2141-call-is-its-own-quiz.md) were only read. No run filled a log, forced a snapshot, or was busy enough to be sure of a reserve.
