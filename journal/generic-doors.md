# Doors for any application

The service, the JSON door, the console and the trail all decoded the pharmacy's order, and the server opened the FHIR and HL7 doors
by name. A second application would have had to fork all of them. [Doors](../docs/doors.md) says how they work now.

## One JSON door, and the pharmacy uses it

We could have kept the pharmacy's door and written a generic one beside it. The end-to-end tests would then have covered only the one
that no new application uses. So there is one door. Its paths and fields are made from the application's words, and the pharmacy
supplies a parser, a way to show an order, and six phrases.

A record is written by appending bytes, where it used to be decoded into a struct and marshalled. Medians of five alternating runs of
`BenchmarkJSON`, on a busy machine, on which the times differ by less than their noise:

| For each order | Before, µs | After, µs | Before, allocations | After, allocations |
| --- | --- | --- | --- | --- |
| Read the body, and encode the request | 3.0 | 3.0 | 12 | 6 |
| Decode the record, and write it | 3.5 | 3.1 | 9 | 8 |

That first version allocated more bytes for a record than the old code did (1,776 against 1,401), because it guessed the answer's size.
The door now takes that buffer from a pool. The whole is about 1% of the 700 µs that an order costs a cell.

## The default parser requires every field

`encoding/json` takes a missing amount for zero, the last of two amounts for the one that was meant, and `Cents` for `cents`.
`DisallowUnknownFields` mends none of those. So the default parser walks the body beside the request's type first. A field is optional
by the same rule as in a reply: it is a pointer, or is tagged `omitempty` or `omitzero`.

A request's fields lie beside the library's in a record, because the pharmacy's contract has them so. A clash is therefore refused when the
application is defined. Doubts and incidents have more fields, with names as natural as `kind`, `at` and `id`. To forbid those too would
surprise most authors, so those two lists leave such a field of the request out.

## The library checks tokens, and a door can't forget to

The pharmacy's doors used to call the keeper of tokens, the gate and the trail themselves. To export all three would have made a large
API that is easy to use wrongly. Now a door hands over its routes, or a function for one connection, and gets a `Grant`. Everything
that it can do takes that grant. A route without a token has to be listed as `Public`.

The trail used to learn from the pharmacy's request which door an order came through. A task now keeps the door's name itself. It is
empty for the JSON door, so most tasks store nothing more.

## What it cost

Package `once` now imports the service, and with it the configuration and the replica. A test inside one of those packages can't import
the pharmacy, so three test files moved to external test packages. `Definition.Doors` takes `any`, because the definition is in the
lowest layer and the host that it is given is in a high one. Only package `once` sees that.
