# O10. A shim that ran out of descriptors never called again

**Showed.** `shim-out-of-descriptors.py`: with 512 sockets and a limit of 1,024 files, five sets of dead sockets left no room for a new one, and no later order was served.

**Cause.** The shim keeps up to 2,048 old sockets for their late replies, whatever its limit. Nothing stated or checked that need.

**Fix.** A shim refuses to start, and names the figure, if its limit is too low for the held sockets, a new set, its replicas and its monitor. The systemd unit sets
`LimitNOFILE`, and docs/integration.md gives the need. To hold fewer sockets would give up replies that spare a person's work.

**Test.** `TestAShimRefusesALimitOfFilesThatDeadSocketsCouldUseUp`. The reproduction holds.

**Cost.** An HTTP shim with over seven sockets no longer starts under a hard limit of 1,024 files.

**Reviewed.** A second model held the figure against the held, new and renewed sockets, by reading, and found that it covers them.
