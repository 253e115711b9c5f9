# Generated clients, and what the console could not know

## Clients from `openapi.yaml` (B132)

The file was valid, and every answer was checked against it. Two generators still made clients that failed, so validity was the wrong test. CI now generates both and does a ward's work with each.

- **Java held a plain `integer` in 32 bits.** Slots have 16 digits after a restore, so an archive's export threw just after a disaster. We did not pick the fields that can grow, since that guess is what failed.
  Every integer now has a format or a bound, and a test holds that. One parameter, a log's name, fills 64 bits unsigned, and is described as digits. The interop test restores its cell first.
- **The Python generator leaves out what it can't read, and exits with 0.** The report was of one answer, behind a `$ref` to a property. Running it showed that it had also dropped *every* answer about a prescription:
  the schema `PrescriptionStatus` had the name that it makes up for `Prescription.status`. That schema is now `StatusChange`. The test fails on anything left out but the stream, which neither generator can send.

Generating the Java client takes about 20 s of one core, which is most of the test's cost.

## The console (B133)

| Fault | Choice |
| --- | --- |
| A frozen cabinet turned green once its doubt was resolved | A system that is asked nothing may be back, so `probation` is false then, and the alert rightly stops. Keeping it true would page all night for an idle cabinet that had been mended. The console alone now shows a third state: it fell silent with calls out, and has replied to none since. |
| An override went ahead when its second reading failed | The cell would have kept to the total that was shown, but by rejecting the order's only override. Nothing is sent now. A pharmacist who can't wait opens the dialog again, and is told the bound and its price. |
| A too-old order offered Override | The page could have compared `admitted_at` with the window. But the order's own date and its end count too, and only the engine has those, so the engine is asked. |
| The banner pointed to a replica that could not serve | The page could see only that `/healthz` answered. Counting the answers is a guess, since the browser may not reach all. Each replica now says at `/console/serving` whether it serves, to any origin. `/readyz` says more, and stays closed to other origins. |
| A timeline lacked the call that had hung | Calls that were voided and then given up are listed apart from its steps, so traces and measured waits are as they were. |
