# N2821. A machine that one replica had heard within `replace_after` was replaced

**Showed.** By reading, and then under every seed of a scenario. A holder that only one replica could hear spoke every three quarters of `replace_after`, and lost its name.

**Cause.** One number stood for two facts. A replica that has just started reports a short silence though it has heard nothing, so a veto lasted only a tenth of the wait.
A replica that did not serve reported nothing, and had no veto at all. That included a leader's own, over its own name.

**Fix.** A heartbeat lists the names that its sender has really heard within `replace_after`, by its own clock, whether or not it serves. Any such list is a veto. The tenth is gone.

**Test.** `TestAMachineThatOneReplicaHearsNowAndThenKeepsItsName`.
