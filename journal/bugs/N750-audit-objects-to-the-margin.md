# N750. The audit objected to a dose that counted half a second longer

**Found by** a benchmark. `bench soak --rate 10000 --duration 8m --skew 1 --hospitals 6100 --seed 463846045` ran at 8940ce5f on a machine that was far too busy for it. One replica was down, as always in that row.
Its audit had 20 findings against promise 3, such as `called the cabinet with daily_total 2, but in serial order daily_total is 1`. The other four promises were kept.

We went through the doses of the six largest hospitals. Each that counted beyond the row's window of 20 s was 20.13 to 20.54 s old by `admitted_at`. None that was older counted, and no younger one was left out.
All had been admitted in the 12 s before a starved leader stepped down, and were counted after that.

That fits the margin in `internal/core/celltime/age.go`, though we did not read its value from the cell. If the cell's time may be over half a second behind the true one, doses count for that much longer.
The promise allows 45 s more, so **the cell's answers were right**. The audit allowed nothing more, unless a simulator told it the margin.

**Fix.** `audit` and the benchmarks allow the 45 s that are promised. Within them a dose may count or not.

**Weighed.** It was first left strict, since a row with a short window then can't catch a dose that counts for under 45 s too long. But that breaks no promise.
To have the cell tell its margin would let the product set its own checker's limit, and `audit` often runs when the cell has gone. The simulator, `chaos` and the tests of real processes stay exact.

**Test.** `TestADoseMayCountForAsMuchLongerAsIsPromised`.

The outside checker's rule `serial` is as strict, and broke so in `retention` at seed 70109, on a busy machine. In the 14 orders whose totals differed, the further doses were at most 0.6 s past the window, all just after the same faults.

A second model met it again at seed 70110, in 6 of 16,321 orders. One machine gives each of those answers if a dose may count for 0.75 s longer, so the rule was wrong.
It now allows the promised 45 s too, and never less than the window. Of the doses that one cell dated, the older must still end first. That record then passes the rule, which caught all of 60 short totals that we planted in it.
Two tests in `outsider/checker/test_serial.py` failed before. `fresh-doses` still allows only 5 s, since no run has needed more.
