# L2. JSON silently changed stored values, requests and replies

**Showed** in `json_changes_values_test.go`. A large number in an `any`, text that is not UTF-8 and some embedded fields came back changed.
Two different bodies were stored as one request, and the reply `[5]` filled a `[2]int64`.

**Cause** The library listed some of the ways in which `encoding/json` loses data.

**Fix** `once/roundtrip.go` checks the round trip. What is decoded is held against its JSON, with exact numbers. What is encoded (a stored
value, a request, a call's request or a note) is decoded again and compared. A type with two fields of one name, or that embeds any self-coding
type among other fields, is refused at the start. `strictjson.Check` refuses half of a surrogate pair. A reply may still write a float's
own fraction to more digits than it needs, since many systems do and its call would otherwise need a person.

The guide also said that the lost reply to a `ReadOnly` call never needs a person. It does once the task has acted, and now says so.

**Test** `once/roundtrip_test.go`.

**Cost** What used to be changed is now a 400, a call in doubt or a fault, and some types no longer start. An application that leaves its
encoding to the library decodes each value that it writes. The pharmacy codes its own, and meets only the refusal of half a pair.

**Reviewed.** A second model read the check against ordinary types: pointers, maps with keys that code themselves, embedded structs, interfaces and quoted numbers. That found
[N38](N38-own-encoding-that-json-passes-over.md), and no false refusal. `unicode/utf16`, which joined the libraries that the core may import, only computes.

Another model stored 19 more kinds of value. NaN, a complex number, an error, an empty `json.Number`, a tag that JSON ignores and 2^62 in an `any` were faults, and the extremes of floats and of `uint64` were stored.
A pointer to a nil slice, and an embedded pointer whose fields are all left out, are taken on purpose, though JSON reads them back as nil. So is a `json.RawMessage` that is not UTF-8, since it codes itself.
