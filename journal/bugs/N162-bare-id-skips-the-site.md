# N162. A hospital's bare id in MSH-4 skipped its site, and released a second dose

**Showed.** In another case of [F2](F2-facility-skips-its-site.md), in a test of the door. The site `ST MARY` stands for h1, and takes the order's id from ORC-3. The same order with MSH-4 `h1` got AA too, and was placed again under the id in ORC-2.
So was one with `St Mary`, where the site `*` names that hospital.

**Cause.** A facility with no table is read by the default site, whichever hospital it orders for.

**Fix.** The default site refuses a new order for a hospital whose own site takes the id from another field. The error names MSH-4.
If the id is in the same place, a second reading is a resend or is taken. So a hospital may still have a second sender that is read by the usual fields and the default site's zone, as `TestASiteChangesTheMapping` demands. Its vocabulary is the hospital's either way.

**Test.** `TestAHospitalsBareIDDoesNotSkipTheSiteThatSaysWhereItsOrdersIDsAre`.

**Cost.** Where a hospital's site moves `order_id`, each other sender of that hospital needs an `[[hl7_site]]`, which may have nothing but its `facility`.

**Reviewed.** A second model read each site of the reproductions and the storm. Only F2's moves `order_id`, and its facility is the hospital's id, so none of their senders is turned away.
The resend of an order that was placed before this refusal gets its record, and `ORC-2.1` passes for the usual place (`TestAnOrderThatSkippedItsSiteBeforeThatWasRefusedStillGetsItsRecord`).
By the code, a site that takes the hospital from another field (`fields.hospital`) guards only the hospital of its own name, since the tables do not say which others it orders for. No test was replaced.

A third model sent one order to a real cell under 18 spellings of MSH-4. Five found the site, twelve were refused, and the hospital's dose left once. `H001` is another hospital than `h001`, and a token for every hospital ordered there.
A second sender with a table of its own got AA, as did the bare id of a hospital whose site moves only the cabinet.
