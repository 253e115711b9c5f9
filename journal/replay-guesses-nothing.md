# A replay stores only what a log shows

A restored cell lacks the lost time's movements, links and terms. Wherever it worked out its past from what was left, an independent test made it wrong: [B183](bugs/B183-restore-invents-an-override.md), [B184](bugs/B184-too-late-a-lost-time.md) and [B187](bugs/B187-restore-changes-positions.md). Nothing here was timed.

## A rebuilt rejection's reason

We first left the reason empty. HL7's and FHIR's answers, the console and the serial run all take a rejection to have one, so it is the word `unknown`.

## Where the lost time begins

| Option | Verdict |
| --- | --- |
| The newest record that ended before the witness's time | It trusts a clock that may have been restored too. |
| Always the cell's beginning, unless a backup was restored | It is never late. But senders would resend movements whose records have expired, and those would count in a course again. |
| The end of the witness's stretch | The cell may never have seen that stretch. |
| The earliest start that some witness missed | Chosen. Disks can go back only across a start, and it needs no clock. It is exact in the usual case, and early if a shim has been down since an earlier start. |

A cell that goes back with no start, or whose witness saw something from before that start, names its beginning. One case can still be late: machines that are resumed with their memory, serve with no shim reaching them, and then restart.

Our first try named a retired cell's hospitals one by one, and named none. An heir that has forgotten the moves knows only the retired cell's rest.

## What a retired cell leaves

Handing the trail and acts to the heir would put them in its backups, but needs a new kind of move. So they are files in the deployment's folder, and the configuration says that they must be there.

Closing the retired cell would have ended [N3041](bugs/N3041-revoked-token-reads-a-retired-cell.md) too, but would cut off an archive that follows its export. So it asks another cell before each such request, which costs one round trip and one read there.
