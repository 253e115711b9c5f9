# Telling an incident

**Problem.** An event can't be taken back, but an incident changes. Its order may take the late reply as its own ([N3020](bugs/N3020-one-dose-is-told-as-two.md)),
and a corrected reply may add a dose ([N3021](bugs/N3021-extra-dose-has-no-event.md)). A reader who adds up `released` and `extra_dose` must get the chart.

| Option | Why not, or why |
| --- | --- |
| Let the order take the proof before the incident is told | It mends only the case in which both come in one command. A second attempt may be out, and prove void an hour later. |
| Have `released` name the event that it replaces | Every reader would have to learn a new rule, and one that did not would still count twice. |
| Hold the incident's event back until the order ends | The order may be in doubt for hours, and that is when a person should hear of it. |
| **Tell the incident at once, and its amendment when no task can take it** | Chosen. Readers change nothing. |

The incident keeps what was told of it, so that moves with it. An event's id depends on whether it amends, and not on whether it was the first.
A restored cell may learn things in another order, and must still give the dose the id that it had.

**Cost.** While an order's call is in doubt, an earlier attempt's dose is on the chart but has no event with `extra_dose`. Each order's commit and end look up its id in the incidents' index.
A restore from a backup of format 13 may repeat an incident that has no dose under another id.

**Left.** An extra dose that was told from a partial reply, and that the whole reply then denies, comes off the chart with no event. An incident that format 13 told as an extra dose, and that its order takes after the upgrade, is still told twice.
