# Defaults that admitted harm

A review listed the defaults of ecc3a521 that admit harm (B115, B117). The bar for each: make it safe without refusing ordinary use, or show why that can't be.

| Default | Decision | Why |
| --- | --- | --- |
| A JWT's `hospitals` claim was ignored unless the table named it (B115) | **Heeded whenever a JWT has it.** | The other way was to refuse a table with several hospitals and no claim. That stops a replica at its upgrade for a provider that has no such claim, which is ordinary: one provider for one group of hospitals. A provider with another name for it still needs the key, and no rule can guess that name. |
| A JWT's life had no cap | **A day,** or the table's `max_life`. | It is counted from `iat` or `nbf`, so no clock of ours decides, and a month's token does not begin to work on its last day. |
| A disk that was set aside is never deleted | **An alert** while one is kept. | It may hold the last copy of an order, so only a person deletes it. Encryption at rest is the platform's: a key beside the data protects nothing. |
| Tokens never expire | Stays. | Nothing tells a person's token from a machine's. The EHR has `ordering`, the daily `reconcile` has `pharmacist`, and the backup timer has `admin`. An expiry that nobody chose would stop every ward on a day that nobody knows. People should use JWTs, which now end within a day. |
| A revoked admin's tokens go on | Stays. | That admin issued the EHRs' tokens, so to revoke them too would stop every ward when someone leaves. Nor could it stop a thief: `issued.by` is what the issuer's own machine said. `token list` shows who issued each. |
| The log line about a bad reply has the order's id | Stays. | The documents promise that it names the call, since that is the id which `resolve` takes, and programs rely on it. It names no patient, drug or cabinet, and the order's id leads to those only with a token. |
| A cell waits 3 s for a silent witness | Stays. | It already waits without end for *some* shim. To wait for all would let one dead shim of billing stop every order at each restart, against the contract's "a cell serves while three trusted replicas reach each other". The harm needs three old disks, which is past the fault model. |
| Z segments are not read | Stays. | Nearly every real feed has some, so to refuse the unlisted ones refuses ordinary use. HL7's own rule is that a receiver ignores segments that it does not expect, so no sender may count on one being read. |

`order`'s cabinet and id, and the abilities that `init` wrote for a stand-in, went with the rule on real systems. A copy of a controller's database went with `store`.

## Two more of the same review

**An amount per item (B105).** The text went to `big.Rat.SetString`, which reads `8/2`, and also `0x10`, `1e3` and `010/2` as octal. It is now one decimal, or `1/N` for a unit that is no measure.
`1/20` mg is a real label of two drugs, so no fraction of a measure is taken. `5.000` is refused, since it is five thousand on a European label.

**A patient who has left (B111).** PV1-36 must be a code that means "stays", PV1-37 is refused, and PV1-45 is an end like any other, so a planned discharge in that field refuses nothing before its time.
