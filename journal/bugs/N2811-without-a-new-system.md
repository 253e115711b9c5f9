# N2811 and N2812. Two fresh seeds in which a log is missing

**Both fixed.** Neither gave a wrong answer.

**N2811,** seed 178316333374191. `unfence --without allergies` was refused as "no system", where only a later version of the rules calls it.
Such a system counted as the cell's only if its log was given. Now `--without` counts too.

**N2812,** seed 144333885103114, was the simulator's fault. It holds that no prescription is active after a restore.
But it places new work while a log is awaited, and a prescription that was first written then is rightly active. That check now passes over a docket with a sender from after the restore. Its count and its stops are still checked.

The same run of CI lost `examples/payments` to the watchdog: 1,100 seeds on a starved machine logged nothing for six minutes. `oncetest.Run` now logs each hundred, as the simulator's own sweeps do.
