# N245. An HL7 dose was checked against another product's strength

**Showed.** The prescriber's RXO was a 5 mg tablet. The pharmacist's RXE gave 10 mg as two tablets of another product, with no strength. They were released, though nothing said
what one holds. It needed a site that reads the drug from component 4, or a table of drugs and one local code for both products.

**Found by** the model that tested the doors, with real processes.

**Cause.** RXO-1 and RXE-2 were taken for the same drug if their first components were equal, even if both were empty. The drug itself is read by the site's path and its table.

**Fix.** RXO-1 must also come to the drug to release, or else have no code that RXE-2 lacks. Otherwise a new order that needs its strength is refused. One that does not need it passes,
and the strength is no longer held against the site's table for the other product. The refused order is read to its end as before, so a resend gets its record even with no digest.

**Test.** `TestAnotherProductsStrengthChecksNoDose` fails without the fix. Its neighbours show that good orders and resends pass. The testing model's script now sees both orders refused.

**Cost.** None.

**Reviewed.** A model that did not write the fix saw its test and the first case fail without it, and pass with it. On real processes, 184 orders with two drug codes and a strength were sent before and after an upgrade.
Each that had left got its record when it was resent, also with a changed text. Ten are newly refused. In four of them RXO-1 may mean the same product, but has only a name, or a code that neither RXE-2 nor the table has.
Five, whose dose is in tablets, newly pass.
