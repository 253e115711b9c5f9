# A test of the fixes to shims, quizzes, REST responses and admission

All runs used real processes on a heavily loaded machine, so times are rough. Three builds were tried:

- the first: 107ce8a2 with the first form of N1340's fix;
- the second: 07f9864a with a20955e6;
- the third: 7616513d with the later fixes to questions and admission.

## Found

1. **One dead connection at a cabinet's first call needed a person.** A firewall dropped that one flow, and the controller was untouched. The order was still `in_doubt` after 71 s, where 0506c236 dispenses it in 4 s. It came from N1340's fix. It passes since 07f9864a, which took that fix back.
2. **Honest REST responses became doubts,** by N1344's fix. So did a 200 with `"success": false` that is mapped to `released = false`, a release with `"error": {"code": 200}`, and one with a warning under `errors`. All three pass on the third build. A formulary with such a warning served no order, and was not tried again.
3. **An honest 429 was taken for another call's,** by N1342's fix. It named its own call in a new member, and an earlier call in the usual one. The script passes on the third build.
4. **Open: a link that is cut for 8 s at a cabinet's first call needs a person.** The controller is untouched, yet the doubt is marked `address_changed` and blocks its bin. It showed on the second build, and was not tried on the third. 0506c236 did the same after cuts of 5 and 13 s. By reading, a failed dial counts as a restart. The known issue under B4 names only a controller that restarts. One earlier answered call avoids it.

## What was run, and held

**Faults at a cabinet with `settle`.** These were a lost request or reply, a reset or a restart in place before or after the performance, a hang, cuts of 5 and 13 s, a dead connection and a silent reboot. Each met an instance's first call and a later one, with one order and with six. There were 54 cases with one cell (first build and 0506c236), and 84 with two (second build). No dose left twice. Once a controller had answered any call, no doubt needed a person.

Two things were as in 0506c236. A reset, restart or reboot before the first performance needs a person (B4). And with one cell, a lost request in a burst of six for three bins failed one order as `cabinet_unavailable`.

**A shim killed** with requests or replies lost: 16 cases with one cell. **A standby's takeover:** 26 cases with two. Both included first calls. Every order was dispensed once (second build).

**Slow or lost answers to `settle`:** 32 cases, on the second build and on 0506c236, with the same outcomes. Single orders were mostly 2 to 3 s faster. Bursts at a controller that is slow to settle were 1 to 3 s slower, in one run.

**Quizzes (N970).** A reply with its members in another order, or with one more, raised no incident. One with the same `ref` and another `remaining` raises `different_reply`, which 0506c236 did not. Four doubts just after moves of a hospital cleared with no incident.

**A roll from 6b4191c7** to the second build, with two cells, standbys and then `upgrade`. It met 15 kills and 3 pauses of shims and stand-ins, under 1,664 orders with cancellations and overrides. None failed but those cancelled. The checker found no double, divergence or incident.

**27 styles of REST vendor** with the example's lookup and idempotency, and 25 without, on the first build and 0506c236. Only finds 2 and 3 differed.

**Nine pairs of mapping files at one address (N962),** through `init`. Seven honest pairs are accepted, and the ambiguous pair is refused. For the ninth, see the leads.

**The first scripts** of N1342 to N1346 and N1420 pass on the third build.

## Not checked

N1107, N1100 and N1101 with a real spare or copy, N1103's new incident, N1421, probation as such, and `settle` over `http` or `mllp`. The third build met only the single scripts, and not the sets of cases or the roll.

## Leads

- Two files with like lookups, of which only one has a routing header, were accepted and are now refused. That may be right, but such a shim would refuse its mapping after a roll, so it wants a release note.
- A controller that answers `settle` with the bin's present stock now raises an incident when it is quizzed.
- Recalled questions may add work for a controller that is slow to settle.
- A formulary whose cache ignores `?reference={call}` stalls orders, as it does in 0506c236.
