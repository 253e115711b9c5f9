# B78. In `examples/bookings`, a shim's dead machine blocked its show

**Found by** an independent model's test of the connectors.

**Showed.** The machine died inside a transaction, and sent no FIN. A minute later the booking was in doubt though the standby was up, and the show's next five had failed.

**Cause.** `Settle` waited for the dead session's row, which PostgreSQL holds until its keepalive, over two hours by default.

**Fix.** The example's sessions set `idle_in_transaction_session_timeout` to 2 s. The guide says so too, since the example will be copied.

**Test.** `TestEachBookingTakesOneRowWhileTheShimTheLeaderAndPostgreSQLCrash` now ends by freezing the shim inside a transaction. It fails without the fix.

**Cost.** A shim that is paused for 2 s loses its open transactions, whose calls are settled and made again.
