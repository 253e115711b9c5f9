# Real systems

## The problem

Several defaults suit a trial and harm a ward. Each showed on real processes, or in the code.

- A system that was left out of `--outside` was simulated. An order was `dispensed` and billed with no dose (B107).
- One second of `load` gave 16 real doses (B108).
- `order` made up a cabinet and an id, and a stand-in's `settle` and `ordered` stayed when its address was edited (B117).
- A copy of a new deployment could found its cell twice ([N270](bugs/N270-blank-cell-is-founded-again.md)).

To refuse these always would spoil the first five minutes with the product. So they need one notion of a system that matters.

## What is real

| Option | Verdict |
| --- | --- |
| Any system that is not our stand-in | Every test with a mock on loopback would need flags. People would learn to give them always. |
| Only what is marked | Whoever forgets a system forgets the mark. |
| **Not on loopback, or marked** | Chosen. It is the line that TLS already has. A tunnel that nobody marks is the hole. |

`demo`, `bench` and `chaos` make their own deployments of stand-ins, and take no other. So only `load` needed a guard. `submit` makes up an id as `order` does, and got the same.

## A stand-in's abilities

A stand-in that `init --hosts` puts on another machine is not on loopback, so the address alone can't show an edit. `init` now writes `simulated_at`, the stand-in's host, beside the abilities.
They count for no real system while that line or the stand-in's table is there. We first went by the table alone, which missed the operator who deletes it and leaves the two lines above.

We drop the abilities, and do not refuse the file. A running shim and every command read it, and no promise needs an ability. The cost is doubts for a person until the warning is heeded.
In a file of an earlier build, a stand-in with a `host` has no such line, and an edit of its address is not noticed.

## The right to found lapses

N270's file had turned this down: it would miss a prompt loss, and stop a slow first start. With real systems alone the second costs one command, and the first takes a total loss within an hour of `init`.
The date is in the text of the charter's note, since a copy may keep or lose a file's own. An earlier build's note has the time of the file's creation, which serves.
A charter with no date, or one from over an hour ahead, has lapsed. `grow` dates its own. A bundle never had a charter.

**The rest has no fix.** Take a folder that is imaged before its first start. Install it, serve, lose every disk and marker, and install it again within the hour.
The second start reads the same bytes as a first start at that moment would, and that one must serve. We looked again for a witness that is not lost:

- The outside systems have seen calls. But the ids hold the orders', which the new cell doesn't know, and a `settle` of a made-up mark is void both times. A system need have no ability at all.
- A store's name is the same at both starts. A bin's count has no known beginning.
- Backups and other cells may not exist yet. Other cells already count as witnesses.

Only a command at every founding would close it, and a node's one command must start it the first time.

## A test that was replaced

The reproduction of N270 put back a copy of a folder of stand-ins at once, and demanded one dose. That is the case with the proof. The test now has a real cabinet and a copy of 61 minutes, and demands one dose and a 503.
