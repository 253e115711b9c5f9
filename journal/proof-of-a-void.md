# Proof of a void

## The problem

[The earlier rule](whose-void.md) believed a void unless something spoke against it. Four bugs stayed open: [B4](bugs/B4-replaced-controller-doubles-a-dose.md),
[N1340](bugs/N1340-silent-controllers-spare-is-believed.md), [N1341](bugs/N1341-first-bill-is-made-again-at-a-spare.md) and [N1101](bugs/N1101-returning-controller-voids-a-spares-dose.md).
Each had a reproduction, and three doubled a call. B4 and N1340 show a shim the same bytes, so no cleverer guess could mend both.

## The rule

A void counts only on the socket that took the call, or if its author repeats a reply that the call's own connection had given. So that there is such a reply, each epoch begins with a *challenge*:
a `settle` for the database's name, or else for the last answered call. What a cell knew before is hearsay until the new connection has repeated it. NFS's write verifier is the same idea.

An attempt's first quiz is the proof. The others stay, since they can only refuse a void. With `store` they catch a vendor who forgets to rename a copy.

## Options

| Option | Why not |
| --- | --- |
| Go on guessing from resets and silences | Those are the four bugs. |
| Plant a void, and read it back | It shows only if its call is then sent, which a spare would perform. |
| Plant a call | It is an action that no order explains. |
| Proof alone, with no `store` | A system's first lost call always needs a person. Three scenarios of the simulator meet that. |
| The cell repeats the challenge, as in the prototype | It did so once in `timing.call`, so a gateway's one 503 cost 3 s. The shim knows at once that the exchange is over. |
| Believe a new address that gives the same name | A copy whose vendor forgot to rename it would pass. A move with a call in doubt is rare. |
| Write `store = true` for each stand-in | An older folder would lack it, and the tutorial's edit of `settle` alone would make a file that is refused. |

## What it costs

- One round trip and one commit for each new connection, before its first call. No order pays anything more.
- Without `store`, a person for a first call that is lost with its connection or its shim. Over `http` the loss of the call is enough.
- A system that never answers `settle` gets no calls. Over `mllp`, an AE to the challenge counts as silence.
- A spare's log gets a void for a call of its predecessor's, even if no call was in doubt.

## Wrong guesses

- The prototype took a late reply of an older epoch for the latest's own, if that was closed. A controller that returned could then have voided its spare's dose. Now a flag says who gave the reply.
- We took a silent challenge for harmless. But a system that is slower than `timing.call` lost each connection before it could answer, and would never have had a call. After one late answer it now gets four times as long.
  And a gateway that says 503 is not silent, so its register was never found away. A challenge that is overdue now starts a probation.
- A stand-in can't learn that it was copied from a file's contents. Its name is made from the inode and the time of change of a seed's file, which no copy keeps. A log that is overwritten in place keeps both, so its greatest length is noted too.
- A name was asked for once in an epoch. But a system in Go keeps its connection through a failover, so each later doubt would have failed its quiz. A failed quiz now has the name asked for again.
- Once each attempt kept its own address, the list of former addresses was of no use, and went.

## The conversion

A doubt of format 12 at first kept its quizzes, since we thought that one in N1101's state could not be told from a sound one. The records can tell: see [N2201](bugs/N2201-converted-doubt-keeps-anothers-quiz.md).

## Tests that were replaced

| Test | Before | Now |
| --- | --- | --- |
| B4's reproduction | A restart before the first reply needs nobody. It failed. | So it is with `store`. Without, one doubt is listed, and no dose leaves. |
| The reproductions of N1340 and N1341 | One performance. They failed. | `TestASpareRepeatsNoFirstCall`: the same, with `store` and without. |
| The reproduction of N1101 | One dose. It failed. | One of the 60 stories of `TestTwoControllersAtOneAddressNeverBothReleaseADose`. |
| `TestAControllerThatHasAnsweredNothingVoidsNoDoseOnceItHasRestarted` | Its void is believed if only the shim restarted. | It is believed only on the call's socket. |
| The engine's two tests of the news of strangers | No void of a marked call is believed. | A spare's call has no quiz of its predecessor's, in the engine and over 3,000 drawn histories. |
| The simulator's spares | They came only once each instance had answered each cell, and never with changes of address. | At any time, but to a read-only system without `store`. Half of the systems with `settle` have `store`. |
| The simulator's test of whether a system was ever replaced | Its log had a line by then. | A spare has come. Seed 208002818798207 replaced a cabinet whose log was empty, and no operator helped. |
| `TestEveryCellLearnsOfAStrangerBeforeTheShimDies` | The quiet cell has a mark. | It has forgotten the old controller's call. |
| The simulator's list of voids that must raise an incident against a wrong guess | Each that failed no quiz. | Each that is proven, and any other must have failed a quiz or had none. Seed 224022790224750 demanded an incident of a void with no proof. |
