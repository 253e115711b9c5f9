# B114. Archived pieces passed for a backup

**Found** by an independent test of what the code assumes of other services. A lifecycle rule moved a backup's pieces to cold storage. Three more backups exited 0,
`status` gave an age of 0.4 s, and `restore` then failed.

**Cause.** A backup went on from every old piece that the store listed with the right size. A list does not say that an object can be read.
Archiving is one case. The others are a tier that the list does not show, a key that the store has lost, a changed permission, and bytes that have rotted.

| Option | Verdict |
| --- | --- |
| Heed the listed storage class | Free, and exact for lifecycle rules. It misses all the other cases. Kept, as the first of two steps. |
| Read every piece in each round | Exact, but 14 million orders are gigabytes, and a round is a minute. |
| Ask for one byte of every piece | A week of such rounds leaves over 20,000 pieces, and so that many requests a minute. It misses rot. |
| **Read eight pieces, spread over all ages and others in each round. If one fails, read them all** | Chosen. Whatever takes an eighth of the pieces in a row is found in the next round, and one bad piece within an eighth as many rounds as there are pieces. |

**Fix.** A piece that is listed as archived, or does not read back, is sent again, and the command says so. If the store does not give this backup's own first object either,
it is away, and the backup fails. `restore` and `--verify` say that an object is archived, and what to ask of the store.

**Cost.** At most 16 MiB read in a round. With a week's pieces at one round a minute, a single rotted piece can go unseen for about two days. `--verify` finds it at once.
An archived manifest fails the backup: to go on without it could replace a cell's only backup with that of a cell that has forgotten.

**Tests.** `TestPiecesThatTheStoreWillNotGiveAreSentAgain`, `TestOneWithheldPieceIsFoundWithinATurnOfTheSamples`, `TestAnArchivedObjectIsListedAndRefusedAsSuch`.
