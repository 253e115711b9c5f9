# Fast paths inside `once`

**Problem.** An application that leaves its JSON to the library paid for exactness at every value. A request of a call was encoded, decoded again and compared by reflection.
A reply was checked, searched for its fields, decoded, and encoded again. `examples/payments` made 350 allocations for each payment.

**Chosen.** Package `plainjson` reads and writes, in one pass, the JSON on which no parsers differ: ASCII with no escapes, whole numbers, booleans, and times. For such a text, exactness holds by construction.
It refuses nothing. Whatever it does not take goes the general way, so every error and every edge is still decided in one place. Seeded tests hold the two ways against each other on spoiled texts.
Requests and notes are now written in memory that an engine's tasks share.

| One engine, on a busy machine, in turn | Before | After |
| --- | --: | --: |
| Payments, µs on the loop | 78.9, 77.8 | 46.1, 44.3 |
| Payments, allocations | 350 | 45 |
| Pharmacy, µs on the loop, one run each | 32.5 | 28.4 |
| Pharmacy, allocations | 34.2 | 31.3 |

Both printed the same hash of calls and records as before. **The pharmacy's gain in time is mostly noise.** Its types already coded themselves, and the store's share of the profile fell as much. Reading its
replies' JSON went from 1.3 to 1.0 µs an order. It is still scanned twice, once by the library's check and once by the reply's own method.

[A later entry](one-program.md) goes on from here.

| Not chosen | Why |
| --- | --- |
| A quicker JSON library | They differ from `encoding/json` in what they leave out, and the round trip that finds losses would remain. That was most of the cost. |
| Offsets and `unsafe` in place of `reflect.Value` | Looking for a reply's set references costs 0.2 µs an order, and the likely cause is the cache miss that offsets would not remove. |
| Scratch memory in each `Call`, as in the prototype | A `Call` is shared by all engines of a process, and the simulator runs many at once. |
