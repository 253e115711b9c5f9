# N138. A refused line that waited for its read was counted at under half of its memory

**Showed.** In the review of [N59](N59-stricter-check-refuses-a-resend.md), such a line of a stream held 9 KB, where the gate counted 4 KB. So a port's budget of 256 MiB could hold over twice that.
It takes an application whose `Check` refuses what its parser reads, which the pharmacy's does not.

**Cause.** Each such line has a goroutine and a read, which no other line has, and all lines weighed the same.

**Fix.** It counts for 12 KB more. The weight is kept with the line, since a resend's refusal is gone by the time that it is answered.

**Test.** `TestARefusedLineThatWaitsForItsReadIsCountedWithItsGoroutine`. Without the fix 2,000 lines held 10,700 KiB, where 8,003 were counted.

**Cost.** A token that streams such lines by the thousand reaches its share of the port's memory sooner.

**Reviewed.** A second model checked that a line is released at the weight at which it was held, on each path to its answer, and ran the test. The function that the older tests share was only split in two.

**Tests checked.** A third model compared `api/stream_test.go` with its text at 275780e. The five lines that it lost moved into `wardsToken`, which issues the same token, and the door still gets the parser that takes any body.
No older test has another limit, workload or demand.
