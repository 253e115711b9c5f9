# Probation: doses while a system hangs

**The problem.** A hung system accepts connections and calls, and answers nothing. With the register hung, 155 of 201 controlled
doses were released with no entry. With billing hung, 8,192 doses went out in one second. There were three causes:

- Probation allowed one *call* at a time, and the system counted as in reach while none was out. But a dose is released 110 ms before
  its call to the register is made, so every waiting order passed that test together.
- Only the shim knew that the system had been silent. A shim that restarted, or a standby, did not.
- The shim took a second to notice at the peak, and three in a quiet cell.

**The decision.** The engine now does the finding, from what is in the log, and the shim's flag is gone. While a system is on
probation, one order that needs it, the *probe*, may release its dose. The others wait until the system replies.

**Finding it.** The engine looks at the calls sent since the system's last reply. The system is away once the first of them has had all of
`timing.call`, or once their lateness adds up to that. A call is late by the ticks of 100 ms that it has waited beyond the system's usual time, which is
learned from its replies and is at least two ticks ([T7](bugs/T7-burst-puts-system-on-probation.md)). It is also away when its connection breaks, or its
epoch has been closed for two ticks.

| Calls unanswered in a row | A quick system is found away after, by default (s) |
| --: | --: |
| 1 | 3.0 |
| 3 | 1.2 |
| 15 | 0.3 to 0.4 |
| 30 or more | 0.2 to 0.3 |

We can be this quick because a false alarm costs little. It puts no call in doubt and closes nothing, and the next reply ends it.

**A backlog** could still leave all at once, before the first tick. So at most 512 doses that need a system are released between two
of its replies. In the simulator, with hops of 1 ms, a healthy cell in steady flow released at most 14 between two replies at 3,000
orders a second, and 62 at 20,000. Neither went on probation (`AHealthyCellHoldsNoDoseBack`, with `-healthy-rate`).

**Measured.** Real processes on one busy machine, one run each. The stand-in was stopped with SIGSTOP for 10 s under `unidose load`.
The figures count the doses that needed it and left the cabinet meanwhile.

| Hung | Orders a second | Its shim | Before (8cd06f5) | After |
| --- | --: | --- | --: | --: |
| register | 300 | left alone | 36 | 10 |
| register, without `settle` | 300 | killed twice | 220 | 9 |
| register | 3,000 | left alone | 265 | 40 |
| billing | 3,000 | left alone | 2,252 | 392 |
| billing | 3,000 | killed twice | 18,276 | 277 |

At 3,000 a second, the last of those doses left within 0.2 s of the hang. Most were already on their way to the cabinet.
That was before T7, since which a hang is found one to three ticks later.

**What ends a probation.**

| Event | Ends it? | Why |
| --- | --- | --- |
| A reply to a call that was made on probation, or one through the open epoch | Yes | The system is at work. |
| A reply from an older epoch | No | It may have lain in a shim's journal since before the hang. |
| A void | No | A system may settle calls and perform none. The call is made again, and its reply counts. At a system whose calls are all read-only it does end it ([C2](bugs/C2-one-drug-halts-the-cell.md)). |
| A bad reply | No | A gateway may send one for a hung system. But one more dose may probe, 16 times in a row at most. |
| A person resolves the probe's call | No | But one more dose may probe. |
| A new epoch, or the probe's going into doubt | No | Neither says anything about the system. |

Billing has since been taken out of this: by default its calls are [deferred](deferral.md), and it holds no dose back.

**The price.** Without `settle`, a probe whose reply is lost holds back every dose that needs its system, until a person reconciles.
In the second run above nobody did, and 336 orders failed at their deadline. A new probe every few seconds would need no person, but
each would be one more controlled dose with no entry. A probe now gives up its turn on evidence that it can't get its answer: see
[C6](bugs/C6-stuck-probe-stops-controlled-doses.md) and [A6](bugs/A6-restarted-register-is-never-asked.md).

**One exception.** A cabinet without `settle` gets a new probe each time that the last is in doubt. A cabinet that is away releases
nothing, each such call is on record as a doubt, and one lost call would otherwise stop every dose in every hospital.

Each cell keeps its own probation, so a system that serves three cells can be probed by three doses.

**A wrong guess.** The first version missed the cabinet's own probe, because an order's cabinet call goes from planned to sent without
ever being marked as needed. The simulator's new check found that at seed 21.
