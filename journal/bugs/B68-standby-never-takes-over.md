# B68. A standby never took over from a shim that could send nothing

**Found by** an independent model's test of the connectors.

**Showed.** The first shim was cut off from its OAuth provider, or in `examples/bookings` from the database. The standby reached everything, and 20 of 20 tasks failed.

**Cause.** Readiness was asked only at a dial. After that each call was refused, and the shim kept its connection and its epoch.

**Fix.** A call that finds no secret, or no token after a fetch that failed, wears its connection. The next dial fails, and the standby takes over as from any shim that is cut off. A token that is merely on its way wears nothing.
An error of a Go function does not say whether the system is out of reach. So a second later the system is opened once more, and the connection is worn if that fails.
To wear it after a run of refusals was weighed: a busy database would then lose its epoch again and again, and a quiet one would take long to show.

**Tests.** `TestAConnectionThatHasLostItsCredentialsGivesWay` and `TestFunctionsGiveWayOnceTheirSystemCannotBeOpened` fail without the fix.

**Cost.** At most one more call of an `Opener` a second, while there are errors.

**Not covered.** A secret that is there but stale, on the first machine only. That was mended later, as [N1105](N1105-stale-secret-keeps-the-work.md).
