# N480. A shim that was told to stop dropped the replies that it was owed

**Showed.** On real processes, with a long `timing.call` and a slow cabinet. The shim left 5 s after SIGTERM, and the dose was released and in doubt.

**Cause.** The shell's limit was a constant, though the core knew how long a call may take. `up` and the systemd unit had fixed limits too.

**Fix.** The 5 s begin once no reply is expected, by each instance's own timing. `up` and the unit wait that long.

**Wrong first try.** A fixed wait of the longest call kept shims that were owed nothing for 30 s, when their cell had gone.

**Test.** `TestALeavingShimWaitsForAsLongAsThatInstancesCallsMayTake` holds the core's part. The shell's was seen on real processes, where the order now ends `dispensed`.
