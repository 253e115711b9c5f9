# N3246. Terms that change nothing show a linked id to a token without `reading`

**Open.** An independent test found it.

**Promise** Without `reading`, "the answer to a change names no patient, drug or reason that the request did not" (docs/integration/access.md).

**Shows** when an `ordering` token sends old terms under one of two linked ids. The answer has the terms that hold, with the other id, though a link's own answer now hides such ids. It takes the prescription's id and drug. It is minor.
Two more answers go against that sentence, perhaps by design. An override gives a token with only `pharmacist` the whole record, and an `interaction` names the other dose's order and drug.

**a0470668** shows more. This is what the fix of B222 leaves.

**Cause** `PrescriptionFor` keeps the stored terms whenever any terms were sent.

**Fix to try** Show the terms only if they are those that were sent, with the sender's id. Narrow the manual's sentence to prescriptions and links.
