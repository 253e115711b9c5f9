# An independent model's test of echoes, real systems and the safer defaults

It ran real processes, with its own vendor, gateways and clients. It found [N2000](bugs/N2000-lookup-answers-its-call.md), [N2001](bugs/N2001-fhir-stay-is-over.md),
[N2002](bugs/N2002-thousands-with-a-point.md) and [N2003](bugs/N2003-global-behind-an-interface.md), and fixed them.

## Crossed responses

Each run had 300 orders at 20 a second, and its leader was killed. The vendor gave 429 to a tenth of the requests, and 503 to a fifth of the calls. Each record was held against what the vendor had done.

| Gateway | Mapping, with `lookup` and `not_performed` | Wrong | Left in doubt |
| --- | --- | --- | --- |
| Doubles, delays and crosses | `echo`, `idempotency`, before N2000's fix | **16 dispensed with no dose** | 0 |
| The same | `echo`, `idempotency` | 0 | 0 |
| The same | `echo` | 0 | 64 |
| nginx with `keepalive`, before a vendor that doubles | `echo`, `idempotency` | 0 | 0 |
| The same | `echo` | 0 | 76 |
| None, and the vendor doubles | `unshared`, `idempotency` | 0 | 0 |

With no `idempotency`, a 503 or a lost 429 can only be a doubt. In every run the formulary had neither key and sent each response twice. No connection took two calls, and all 30 overdoses were rejected.
Such a mapping behind a gateway that shares its connections is unprotected, as the contract allows. It should have `echo`.

## What held

- **Real systems.** `init` refused each unasked mixture, and `load` and `order` sent nothing. A cell whose charter was aged served only after `found`, also after `grow`, and with three of five late. One late replica stopped nothing.
  A folder of ecc3a521 with a real cabinet founded itself when prompt. A stand-in's address was edited under a running shim, in a folder of each build: no `settle` was sent, and a lost reply stayed in doubt.
  Bundles served only after `found`, and a stand-in on another host was not taken for real.
- **`reconcile`** raised no incident for honest logs over MLLP and HTTP, with overrides, calls resolved by hand either way, and a hospital that had moved three times. Nor did it with members reordered, dropped, added or written as floats.
  Nor for a REST vendor's log after crossed responses, nor for 210,000 orders that ecc3a521 had stored. It caught another drug, cabinet, quantity or verdict, and a release with no order.
  It does not compare a request's `hospital`, which the call's id has, and for which an export may have the vendor's own code.
- **PV1,** in 13 forms. A cancellation after a discharge is still taken, at both doors.
- **JWTs,** in 16 forms at three doors. A `hospitals` claim that is null, empty or an object gives no hospital.
- **The outsider's `controllers all`** held after N2000's fix. A first run gave no verdict, since the machine's disk filled up.
- **The console's "Go back"** was only read.

## What `reconcile` costs

Seconds of processor for a cabinet's log of 208,431 lines, in three runs each, on a busy machine. The builds did not alternate, since the disks were converted.

| | The command | The five replicas |
| --- | --- | --- |
| ecc3a521 | 1.5, 1.4, 1.5 | 3.3, 2.5, 2.6 |
| Now | 4.1, 3.8, 3.5 | 8.7, 7.0, 6.7 |

That is 2.6 times as much, or 50 µs a line. The replicas' figures include 0.3 s for each second of waiting, which was 2.5 s and is now 11 s. Without that it is about 2.3 times.

## Reasons and proofs

- **The defaults that stay** hold up. The weakest is that no token expires, since `init`'s has every role. But an expiry that nobody chose would stop the wards.
- **N41, N926 and N270** each rest on two cases that look the same to whoever must decide, and one of which must serve. I found no input that parts them.

## Replaced tests

- **Of `echo`:** each new bound is exact. None crossed two responses of one id, which is how N2000 got by. `try` no longer fails a lookup's miss that looks like a reply, since that is now safe.
- **Of N270:** it needs a real system and 61 minutes, as the contract does.
- **Of one library:** each table keeps its rows for the newest library, and the dropped sweep's seeds and its two kept ones went to the sweep of versions. Only tests of library 0 or 1, or of a raise, are gone.
  Of the two raises, the order in flight is now a test of the conversion, and a fenced cell is not converted.
- **Of CI:** no step, and no count of seeds, shrank. The watchdog stands in for the packages' timeouts. `memory_test.go` has a longer deadline, by the lag that the one library takes off it.
