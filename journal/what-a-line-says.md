# What `reconcile` compares

**Problem.** For a call that was answered normally, `reconcile` compared only ids. A log with ten tablets for one, another patient or `released: false` passed (B109). So did a release under a vendor's own number (B110).

**What to compare a request with.** A record keeps its order and its replies, and not the requests of its calls.

| Way | Verdict |
| --- | --- |
| Keep a hash of each request in the record | It costs every order bytes and time, old records lack it, and a converted log spells its JSON otherwise. |
| Run the rules again | `daily_total` depends on other orders, which may have expired. |
| `Rebuild` the order from the line, and compare orders | It covers only the cabinet. |
| **The application says what the request had, from the record (`Recovery.Sent`)** | Chosen. It covers billing's amount too, and costs an order nothing. |

**Where to compare.** A hash of each line in the index would be quickest, but one missing member would then send every line to the cell as evidence, at a commit each.
So the index keeps where each line is (24 more bytes a line), the cell's listing carries what the line must say, and the command reads the line again. A member that either lacks says nothing.
Only lines that differ go to the cell, which decides, as for all evidence. A different request counts as a dose of its own, beside the record's: to count too much is the safer mistake.

**Other callers' lines** can't be incidents. An incident belongs to an order, and 4.5% of real doses are taken at a cabinet with no order, so a cell's 1,024 places would be full within a day and would then block real evidence.
The command names them, and exits 1 if one is a release. Movements will give those a record.
