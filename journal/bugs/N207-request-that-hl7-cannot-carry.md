# N207. One request that HL7 could not carry put other tenants' calls in doubt

**Showed.** Over `mllp`, a call's request had `"tags":null`. The shim hung up, and six tasks of another tenant were left in doubt, though nothing had failed. A
fraction, an object or a list of numbers did the same, and `[""]` was sent as an empty list. The pharmacy makes no such request.

**Found by** the tester of the doors.

**Cause.** Only text, whole numbers, booleans and lists of text had a form as an OBX. To skip any other call would let later ones pass it, so the shim closed the
system's one connection.

**Fix.** Every JSON value now has a form, in a request and in a reply. A plain fraction is an NM. Any other is an ED, HL7's encapsulated data, that holds its JSON. A
system that does not take one answers AE, which concerns that call alone. To refuse such a request in the rules would have made them depend on a shim's protocol.

**Test.** `TestEveryJSONValueIsCarriedInARequestAndInAReply`. `TestDataThatIsNotOneJSONValueIsUnreadable` holds what must not change. On real processes all 301 tasks
are now done, and none is in doubt.

**Cost.** The `mllp` protocol has two more forms of a value. Those that it had are unchanged, but for a list with an empty text or a null.
