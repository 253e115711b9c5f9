# N2201. A converted doubt kept another controller's quiz

**Showed.** On ecc3a521 a spare released its first dose and said nothing. The cell was converted, and the first controller came back. It voided the dose and passed the quiz, and the dose left again.
That is [N1101](N1101-returning-controller-voids-a-spares-dose.md), carried through the conversion. It showed on real processes, and with the fix that order waited for a person.

**Cause.** Format 12 quizzed a call with the last answered one, whichever connection had given it.

**Fix.** The conversion keeps those quizzes only as hearsay. Before the first question, the engine looks each up: a record has the epoch of its call's last attempt.
One that had the doubt's own epoch went on its connection, and so is the proof that a new doubt would have. With none, the doubt waits for its reply, for `reconcile` or for a person.
An epoch with many sockets proves nothing, since format 12 did not [show them](N2041-renewed-socket-leads-to-a-spare.md). So such a doubt keeps no hearsay, and no converted doubt is revealed by another's reply.
`upgrade --check` counts the doubts and says so. It does not refuse, since they convert whole.

| Option | Why not |
| --- | --- |
| A person for every converted doubt | It was built first. Billing was killed 3 s before the stop, at 300 orders a second, and two lost bills then waited for a person. With the records none did. |
| Take a vote's number above 1 for a sign that its connection had answered | The earlier votes may have been questions, or lost calls. |
| Look the records up in the conversion | It has no index of the archive, and the engine has. |

**Tests.** `TestAConvertedDoubtIsQuizzedOnlyWithACallOfItsOwnEpoch`. The conversion's table of cases now expects hearsay where it expected quizzes. Its marks of a stranger no longer matter, since a stranger's epoch is its own.
