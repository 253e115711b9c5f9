# A sweep after the last change: four failing seeds are open

After the whole CI had passed on 887a6493, we swept another draw there for 13 minutes: about 7,400 plain seeds, 3,750 with prescriptions and 3,750 of the ward. The aim was 30,000 plain ones.
**None of these four is mended, kept in `failed-seeds.txt` or in the known issues,** since that would have been a change which no whole CI had passed. Do that first. Each line below can be added to that file to play it.

```text
206488194558351 N2815 - ward
206488194559394 N2815 - ward
167251913309073 N2816 - prescribing
138207209121769 N2817 -
```

## N2815. After too early a `--lost-at`, a movement is billed or registered twice

**Shows.** A restore loses a movement whose calls were made. It is sent again, and billing or the register performs its call again. No dose leaves, and no incident is raised.

**Cause.** No log can rebuild a movement, so the replay passes over its lines, and only its date guards it. In both seeds the simulated operator skipped the horizon, with a `--lost-at` of a year before and `--despite`.
The simulator does that because whole logs need no horizon, which is true of orders and not of movements. One movement was dated four minutes ahead. In the other seed every clock was wrong.

**Tried.** With the horizon waited out, both seeds pass. So it takes a false word of the operator's, against which the runbook warns. But the logs had the movement's id, and the cell could have known.

**The fix to try.** Have the replay keep the id of each movement whose lines it passes over, so that its resend makes no call whatever its date.

## N2816. The serial check and the cell differ on a daily total

**Not traced.** The window is 2 s. The cell sent `daily_total` 3 for `o51`, and the serial run has 2, so the cell counted one more earlier dose, which is the safe side.
Its prescription was changed from an `early_s` of 1 to 0 at about that time, and `early_s` shortens the window. Our guess is that the check took the wrong terms. The cell may be at fault instead.

## N2817. The simulator panics

The fault "replica's disk is rolled back" picks from no backups. By reading, `hosts.go` had cleared them in between. It is the simulator's own fault.
