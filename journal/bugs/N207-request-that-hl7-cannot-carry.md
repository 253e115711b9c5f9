# N207. One request that HL7 could not carry put other tenants' calls in doubt

**Showed.** Over `mllp`, a call's request had `"tags":null`. The shim hung up, and six tasks of another tenant were left in doubt, though nothing had failed. A
fraction, an object or a list of numbers did the same, and `[""]` was sent as an empty list. The pharmacy makes no such request.

**Found by** the model that tested the doors.

**Cause.** Only text, whole numbers, booleans and lists of text had a form as an OBX. To skip any other call would let later ones pass it, so the shim closed the
system's one connection.

**Fix.** Every JSON value now has a form, in a request and in a reply. A plain fraction is an NM. Any other is an ED, HL7's encapsulated data, that holds its JSON. A
system that does not take one answers AE, which concerns that call alone. To refuse such a request in the rules would have made them depend on a shim's protocol.

**Test.** `TestEveryJSONValueIsCarriedInARequestAndInAReply`. `TestDataThatIsNotOneJSONValueIsUnreadable` holds what must not change. On real processes all 301 tasks
are now done, and none is in doubt.

**Cost.** The `mllp` protocol has two more forms of a value. Those that it had are unchanged, but for a list with an empty text or a null.

**Reviewed.** A second model reran the first case on real processes, and saw the first test fail with the fix taken out. A relay then gave the pharmacy's
cabinet replies with a fraction, a null, two JSON values in one ED, and text that is not UTF-8. Each put only its own call in doubt. One gap was found: an ED
can be five times as long as its JSON. A request of 24 KB so passed the 64 KiB that a stand-in read, the stand-in hung up, and three or four tasks of another
tenant were left in doubt. An older fault showed too: a reply's text was cut at a `^` or `&` that was not escaped, so two different `ref`s raised no incident,
and OBX-11 was not read.
