# N86. The news of a register's restart died with its shim

**Showed.** By reading [A6](A6-restarted-register-is-never-asked.md), and then in the simulator. A hung register without `settle` was killed, which lost its probe's
call. Its shim saw that, but was restarted before the register was back. Controlled doses then waited for a person.

**Cause.** A shim told of the restart only in the next epoch that it opened.

**Fix.** It also says so as it closes the epoch whose connection the system ended.

**Test.** `TestOthersAreServedIfTheShimThatSawTheRegisterGoDownHasDiedSince`.

**Cost.** `CloseEpoch` has a new field.

**Reviewed.** A second model traced the news through a reordered report and a replayed journal, by reading. It counts only for the latest epoch, so one restart frees one probe.
