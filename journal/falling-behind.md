# Why five machines fall behind

## The question

[The last runs on five machines](five-machines.md) had cores idle, and yet fell behind for 19 to 48 s. We never found out why. This build has not run there at all.
One machine can't answer, since there a commit takes 5 ms and not 30, and the kernel gives any thread any idle core.

1. What does this build serve on five 8-core machines within a p99 of about 100 ms, and what happens at 130,000 a second?
2. Where does each machine's time go, and why are the slowest orders slowest?
3. Why does it stay behind after a fault? Does a zone's power loss under load lose anything?

The smallest cluster that answers them is the five, one more for the stand-ins and one for the driver.
