# N283. A second closing of an incident dropped its note

**Showed.** On a real cell. `incidents --close` exited 0 for an incident that was closed already, and its note was kept nowhere. The console's dialog closed as if it had worked.

**Cause.** To make a retry safe, every closing of a closed incident was accepted.

**Fix.** A closing is accepted only if its name and its note are then on one of the call's incidents. A retry passes that test with no id of its own. Any other gets 409, with who closed it, when and why.
Over several cells, it succeeds if any cell kept it. `resolve` had the same fault for a second person with the same finding, and now says that the note was not kept.

**Tests.** `TestAClosureIsAcceptedOnlyIfItsNoteIsKept`, `TestAClosureThatNoCellKeepsSaysWhoCameFirst`, and the scene `tooLate`.

**Reviewed.** A second model closed an incident twice after its hospital had moved. The second closing exited 1, with who had closed it and the first note.
