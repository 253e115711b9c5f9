# N951. A request's field named `override` made its record unreadable to the Go client

**Found by** an independent model's test of the clients and connectors.

**Showed.** In an application with no overrides, a task with `"override": true` was done, and each `submit` exited 1 with "cannot unmarshal bool".

**Cause.** The library reserves `override` and `overrides` only where there are overrides. The client always decoded them, and by reading, so did the console's page of a task.

**Fix.** The client decodes them only in a record whose id is its `overrides` and `~o`, which no sender's id is. The console asks whether the application has overrides. The guide lists both names, and `cancellation`, which it had left out.

**Weighed.** To reserve them always is one line, but would stop a program that followed the guide, with such requests on its disks.

**Cost.** One more scan of each record that is decoded as an `onceclient.Record`. The pharmacy's client has a type of its own.

**Test.** `TestOnlyAnOverrideHasItsMembersReadAsThoseOfOne`. The console's guard has no test of its own.
