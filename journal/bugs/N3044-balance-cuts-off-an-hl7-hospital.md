# N3044. `move` and `balance` cut off a hospital that sends HL7, and `status` says that all is well

**Open.** An independent test found it.

**Promise.** P121: `balance` fails no order. P92 and the runbook: "The hospital keeps ordering while its records are copied, and then pauses, usually for under a second."
P51: `status` exits with 1 whenever orders are not getting through.

**How it shows.** Plain use. Two hospitals send HL7 to cell a. The operator adds a cell and runs `balance --apply`, which picks one of them and exits with 0.
From then on each of its messages gets AR with `wrong_cell`. Its sender resends the same message, as it must after AR, so no order gets through until a person points that hospital's interface engine at the other cell.
By reading, its stops and discharges wait in the same queue. `status` exits with 0. Only `refusals` shows it. With `balance --every` this happens unattended, to whichever hospital is picked, and most likely in an overload.
`move` by hand does the same (`--move`). It showed in every run, and the control holds.

The page on HL7 says that there is no redirect, but only of where to send. The runbook's steps for `move` and `balance` never mention senders, and `retire` says that its replicas "redirect until then".
N223 is the narrower case of one message for two cells.

**Cause.** `pharmacy/hl7/problem.go:118` turns the 307 into AR, and MLLP has nothing that a sender could follow. Neither `mover` nor `balance` knows by which door a hospital sends.

**Fix to try.** Have the HL7 door pass such a message on to the owning cell, which would end N223 too. Until then, count traffic by door: let `balance` leave an HL7 hospital alone, have `move` and `retire`
refuse it without a flag and print the new addresses, and have `status` exit with 1 while a hospital gets `wrong_cell`.
