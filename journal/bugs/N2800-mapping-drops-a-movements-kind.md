# N2800: a vendor's mapping drops a movement's kind

A mapping sends only the fields that it names, and none that was written before movements names `{kind}`. The register then took a return for a release, and billing could take a credit for a bill. The docs only warned of it.
`lines`, `http` and `mllp` have no mapping, and send every field.

**Fixed** in two places. The application tags the field that marks a fact.

- A mapping does not word a request that has such a field, unless it sends it. This alone makes the rule true, whatever the cell believes.
- The shim names the missing field as it opens its epoch. The cell then refuses that instance's hospitals' new facts as `unserved`, with the instance and the field. Resends are answered as before.

| Option | Why not |
| --- | --- |
| Refuse the mapping | Every existing mapping would stop serving orders. |
| Only hold the call back | An entry that is not made holds its bin's lane, so one return would stop that bin's controlled orders. |
| Have the door read the mapping | Only the shims' machines have the file, and a running shim keeps its own copy. |
| Refuse only what is priced or controlled | A movement counts from its first answer, before the formulary is asked. |
| Answer 503, or AR | An HL7 sender would repeat it for ever, ahead of the orders on its feed. |

**What it costs.** A refused removal does not count until it is sent again. The cell knows only what the latest shim to connect has said, so a movement can be admitted before that, or just ahead of a standby with an older file.
Its call is then in doubt and unsent, the shim's log names `{kind}`, and its lane waits for a person, as for any call that can't be worded.
Whether a system reads the `kind` that it is sent can't be known here.

**Since then** no movement is refused for this. The call is left out and raises an incident: see [N2834](../breaking-patients-and-movements.md#a-mapping-with-no-kind).
