# B129 and B130. Ordinary FHIR searches and orders were refused

**Showed.** A search by POST, with `intent`, or by the URL that a create had given got 404 or 400. An order was refused for a `urn:uuid:` identifier, a versioned reference or a zipped body.

**Fix.** One file has the spellings of an id, for orders, cancellations, conditions, courses and searches alike.

- A UUID's id is the bare UUID, so the rule for ids stays, and HL7 can name the same order. It is shown with its prefix under the system that requires one.
- A URL counts only under this hospital's base, on any replica. Another server's `Patient/1` may be somebody else.
- A body is unzipped where every door reads it, and the limit holds both before and after.
