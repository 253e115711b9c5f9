# N3025. `forward` gives an order another number than its sender did

**Found** by an independent test of the work that followed a0470668.

**Showed** at a site whose `order_id` is ORC-3. Its filler's number came back in ORC-2, where it named another order. A `urn:uuid:` identifier came back without its prefix, and no id had its namespace.

**Cause** The id always went in ORC-2, and the event's namespace was not read.

**Fix** The id goes in the site's own field, with its namespace, and a prescription in the part of ORC-8 that the door reads. FHIR gets the identifier that a read shows. An event does not have its prescription's namespace, so that is still left out.

**Test** `TestAnOrderIsNamedInTheFieldThatItsSiteNamesItIn` and `TestAnOrderIsNamedByItsWholeIdentifier`.
