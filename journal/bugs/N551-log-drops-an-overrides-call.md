# N551. A shim's log did not name an override's call

**Showed** by reading. The log of bad replies names only what looks like a call's id, and its pattern had no `~o`. A bad reply to an override was logged as naming no call. The cell was told rightly.

**Test.** `TestTheLogNamesAnOverridesCallThatHadABadReply`.
