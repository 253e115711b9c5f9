# N956. A padded ACK made one release count twice, or two count once

**Found by** an independent model's test of the clients and connectors.

**Showed.** A copy of an ACK whose `ref` was padded raised a false `performed_twice`. A true second release whose `PERFORMED` was padded raised nothing.

**Cause.** Every field was compared as it was written, though in HL7 trailing blanks mean nothing.

**Fix.** Codes, ids, names and numbers are trimmed, and so is the end of a `ref`. A number may have a plus sign and leading zeros. Other text is the application's, and keeps its blanks.

**Test.** `TestAnACKMeansTheSameHoweverHL7SpellsIt` fails without the fix.

**Cost.** A system that pads every `ref`, and answers one call both before and after its shim is upgraded, raises one false `performed_twice`.
