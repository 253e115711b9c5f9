# Whose void is believed

This is the rule of libraries 1 and 2. [Proof of a void](proof-of-a-void.md) has taken its place.

## The problem

`settle` is true of the controller that answers it. A spare or a stale copy calls a released dose void in good faith, and the dose leaves again.
[N572](bugs/N572-successor-voids-an-old-doubt.md) added a quiz for a new address. Independent models then doubled a dose in three more ways:
[B4](bugs/B4-replaced-controller-doubles-a-dose.md), [B5](bugs/B5-copied-controller-passes-the-quiz.md) and [B6](bugs/B6-doubt-from-before-the-conversion.md).
The mistake was to take an address for a controller.

## The rule, from library 1

A reply is always believed, since only the call's recipient can have it. A void is believed if it comes from the call's own address, and either on the
socket that took the call, or from a controller that then repeats the replies to the question's quizzes.

The engine chooses the quizzes, since they must outlive any shim. The shim puts them, since only it knows which socket said what.

| Quiz | What it finds out |
| --- | --- |
| A call answered before the attempt was sent | A spare behind a gateway that keeps its sockets open. That may have answered new calls before the doubt arose. |
| The last answered when the reply was first missed | A stale copy, even if it has given the next one. |
| The last answered before a restart was seen, or a void was refused | A copy that was made while the doubt was open. |

## Options

| Option | Why not |
| --- | --- |
| The engine's old quiz, in every epoch | An epoch is not a controller either: questions go apart, HTTP sockets are renewed, and gateways hide a swap. At one address, a resent report of the first reply would pass the quiz. And each takeover would wait for it, though most doubts end in a reply. |
| The quiz before the question | The controller can change between the two. After the void, only a change there and back again misleads. |
| The quiz on any open socket | An old socket can still lead to the old controller while new ones reach the spare, as after a proxy's reload. |
| The shim's own memory of the last call | A standby has none. |
| Trust a new address if the quiz was sent after the doubt, on an `ordered` connection | It is sound, but such a doubt has nearly always been settled before the move. |

The price of asking first is that a spare logs the doubt as void. So `reconcile` no longer takes a void line of a system with `settle` for more than an absence ([N840](bugs/N840-spares-log-passes-for-whole.md)).

## A controller that has answered nothing

Its restart and a blank spare show a shim the very same. Two wishes then conflict: that a restart needs nobody, and that nothing is guessed.

We first left every such doubt to a person, once a shim had seen the controller go down. `TestAStandbyShimDoesNotEndAProbationAndTheSystemsReturnDoes` failed: its register hangs from its first call, and is restarted.
So the person is asked only about a call on which its task would be staked, which is the dose. A bill or an entry is made again, and a spare lacks it in any case.
Library 2 narrows that to a controller that has *performed* nothing, and [B4](bugs/B4-replaced-controller-doubles-a-dose.md) shows why no more can be done.
We did not ask for a person when only a shim had restarted. With thousands of instances, each lost shim would leave some first calls to people.

## What it costs

- One more round trip to the system for a void, and over HTTP a new connection. Voids that come together share their quizzes.
- The engine words an id for each reply, where it did so once a tick.
- A person, for a call that was never performed: after a true move, at a system that has forgotten its latest calls, or at a spare that has yet to answer.
- A copy at the same address that knows the last answered call can't be told. Nor can a swap behind a `lines` or `mllp` connection that stays open.
