# Changes in full

The [changelog](../CHANGELOG.md) as it stood before it was [cut](cutting-the-runbook.md), with its links removed. It has every fix and addition from format 7 to the first builds of format 13, and is not kept up to date.
A later section of this page is an earlier release, so the first that speaks of a behaviour is the one that holds.

## Format 13

### Upgrading

This build has format 13 and library 3. It takes one clean stop of all cells and shims, from any earlier release, and can't be undone.

1. While the cells serve, run the new executable's `unidose upgrade DIR --check` on each machine. It lists all that it would refuse, and changes nothing.
2. Mend those, as the sections below say. The earlier build runs on with the new keys in its files, but won't start with them.
3. Stop the shims, and then the replicas, with SIGTERM. Start every node on this build, stand-ins too. From format 12 that takes under 10 s with 14 million orders stored. No order fails in a stop of under 15 s.

- Every rule below holds from the first start, with no `unidose upgrade`. So do those of libraries 1 and 2, in a cell that was never raised to them.
- A fenced cell is not converted: lift its fence first. A backup of format 12 is converted by `restore`, and later backups go on to the same place.
- `unfence` no longer raises a cell's library, and `--despite library:old` does nothing.
- A backup reads back a few of its older pieces, and sends again those that the store has archived or won't give. It passed with pieces that no restore could read.

### Spares

- **A spare takes the name of a replica that has been silent for `timing.replace_after`,** with no person. Ask for them with `init --spares N` or `runs = ["spare"]`, or add one to a running cell.
- In a cell with spares, `nodes` and `status --json` list machines of the role `spare`, and `restore` refuses while a spare's folder has a disk. Other cells are as they were.

### Cells

- **`unidose balance` evens out the cells' load.** It reads `GET /v1/traffic`.
- A cell answers 429 when its third quickest replica can't keep up, where its waits grew without bound. A replica that trails three others by over 100 ms is avoided.
- **`unidose retire` removes a cell.** `founding` in `/v1/placement` then names its heir.
- **`unfence --without SYSTEM/INSTANCE` serves every hospital but those of a missing log.** `/v1/status` then has `waiting`. Load the new alert `UnidoseCellLacksLogs`.
- `reconcile` of an instance reads only its hospitals' orders, and `--logs FOLDER` takes all of a system's instances. Its JSON has `system`.
- `status` exits 1 while any hospital gets 429s. It names `balance` where it gave a `move`. `demand` in `/v1/status` has `refused`, and leaves out redirected orders.

### HL7 and vocabularies

- **No HL7 test message releases a dose.** A site whose `processing_id` is `T` or `D` has all its new messages refused. If its feed is real, remove that key and send `P` in MSH-11. If not, use `unidose check`.
- `unidose check DIR FILE...` prints what each HL7 or FHIR message would do, or all of its problems.
- A hospital may be in several vocabularies, so hospitals can share a table of drugs.
- An HL7 order in enhanced mode counts once in `unidose_order_answers_total`, and no longer as `unfinished` too.
- For applications: `Server.Admit`, for a door that answers twice.

### Operating

- **A cell whose disks fill answers new orders with 429, and serves the rest.** Give each replica over 1 GiB of free room, or a quarter of a smaller disk. There are two new alerts.
- A silent name server, or one silent address of a name, delays a dial by under a second. While no server answers, the last addresses are used.
- A replica that has been away is sent only the records that it lacks, and needs room only for those. A snapshot goes at up to 512 MiB/s while that slows no commit.
- `status` names the cause and the command when a cell waits for a person.
- The package's user has a shell, so that `unidose-keys.timer` can reach it. Where that user exists already, run `usermod --shell /bin/sh unidose`.

### Events

- **`GET /v1/hospitals/H/events` tells of each release, rejection, failure and incident, and `unidose forward` pushes those to an EHR.** They begin at the upgrade. Each takes about 120 bytes of a replica's disk for the retention, so allow 30% more.
- For applications: `App.Event`, `onceclient.EventsAs` and `oncecli.Following`.

### Prescriptions

- **Prescriptions** can be set, held and stopped at the JSON door, with the Go client, and through HL7 and FHIR where a vocabulary has `profile = true`. The console holds, resumes and stops them. An order may add `prescription` and `by`, which the cabinet is then sent. It can be rejected as `not_prescribed`, `course_complete` or `too_soon`.
- A cabinet's REST mapping that does not send `{prescription}` and `{by}` gets a warning. Add them to its body before you use prescriptions, or a restore can't rebuild their counts.
- The library has dockets, `Server.Receive`, `History.RecentLess`, `Task.WaivedNote`, `Program.Settings`, and console pages of an application's own. `load --prescribed 0.6` plays a ward's mix, and `load --follow N` records events for the audit.
- **Patients** can be linked and discharged, and cabinets can report **movements**, which a ledger lists. Where there is a profile, HL7 takes ADT and OMS^O05, and FHIR takes Patient, Encounter and MedicationDispense.
- Before you send movements, have billing and the register read their `kind`, and add `{kind}` to their REST mappings, or movements get 422. The export, events and `/doses` then have ids that end in `~m`.
- The library has subjects, facts and `Server.Scan`. `load --notices 0.1` adds movements, links and discharges.

### Restores among several cells

- **`unfence` raises `moves` to the time in milliseconds** for each hospital of its cell, so new orders sort after every earlier answer. Keep `moves` in 64 bits. A deployment of one cell is not affected.
- An order that one restore passed over, because its hospital had left, keeps its `position` if a later restore rebuilds it.

### While a system is away

- **Each hospital has its own credit.** While the register is away it may release one controlled dose, one more 6 s later, another 12 s after that, and so on. A whole cell used to release one, so more entries can now be late.
- A restart of a register without `settle`, or its answer to another cell, no longer lets a further dose out at once. The next doubling does, or `reconcile`.

### Voids

- **Each new connection to a system with `settle` is first asked to settle the last answered call**, and gets no call until it answers. A system that ignores `settle` must not declare it, nor one that ends a `lines` or `mllp` connection after each answer. Over `http` each socket is asked, as calls need it, so a slow `settle` slows the start of a burst.
- **A new ability, `store`,** lets a system name its database. Declare it as `store = true`, or in `--outside`. Stand-ins with `settle` have it, and a system in Go implements `once.Storer`.
- Without `store`, a call that changes something, and is lost before its system has answered any, waits for a person. A bill or a register entry used to be made again, and so was a dose if no shim saw its controller go.
  Such a read-only call fails its order, unless its system is `repeatable`.
- A call that was lost before the upgrade waits for `reconcile` or a person too, unless it went over `lines` or `mllp`, on a connection that had answered another. `upgrade --check` counts the doubts: let them clear first.
- Over `http`, a void is asked for again many times, which can take half of `timing.call`. An address that alternated between two databases could double a dose.

### Vendors' APIs, and real systems

- **A REST mapping for a call that changes something is refused without `echo` or `unshared = true`.** Add one as you upgrade: the earlier build refuses both keys. With `echo`, a response that lacks the call's id leaves it in doubt, a gateway's bare 429 too. Without it, each call has its own connection, at a read-only system too.
- With `echo` and a `lookup`, a redelivery counts only by a status of 201 or 409. After any other, the next lookup finds the call.
- **`deploy/mapping.toml` claims no ability.** If you copied it, check that your vendor has the `idempotency`, `lookup` and `not_performed` that it claimed.
- **A system that is not on loopback, or is marked `real`, is real.** Beside one, `init` refuses each stand-in that is not asked for as `--outside SYSTEM=standin`. `load` then needs `--perform`, and `submit` needs `--id`. `order` needs `--cabinet` and `--order-id` if the cabinet is real.
- **A real system whose table still has `[system.standin]` loses `ordered` and `settle`.** `upgrade --check` names it. Remove that table, and keep only the abilities that the system truly has.
- **With a real system, a new cell that first starts over an hour after `init` or `grow` waits for `found`.**

### An order's id

- **One key names an order, and no second number finds it.** Before you upgrade:
  - Give each `hl7_site` one field for `order_id`. A file with several does not load. **Keep the first of them,** so that orders keep their ids, and have every message fill it.
    A cell that was never raised to library 1 has not kept its former fields, and knows a resend only by the new one, ORC-2 and ORC-3.
  - Set `fhir_order_id` for each hospital whose FHIR requests have several identifiers, or they get 422. `PLAC` keeps their ids.
    Under `PLAC`, each order and posted cancellation of that hospital needs an identifier of that type, and a put to `MedicationRequest?identifier=` needs one in its body.
  - Where a site's `order_id` is not ORC-2 and its hospital sends FHIR too, set `fhir_order_id` to choose the same number, or its FHIR orders get 422. Under `FILL`, HL7 orders get AE until their site has ORC-3.
  - Give all HL7 sites of one hospital the same `order_id`, or one of them gets AE.
- **After a change of key, or the conversion, a message that has another id by the new key is refused** if it is dated before the change plus `orders.ahead`. It is no longer found under its former id.
  So is an order that has, as another number, the id of an order or a cancellation from before the conversion.
- **A cancellation of a course stops the doses that name it** in ORC-8 or `basedOn`, and those that come later. A dose that an earlier build admitted names none, so cancel it by its own id.
- **A cancellation of an id that has no order says so:** `"unknown": true`, or `no_order` in MSA-3 or `statusReason`. It is refused if its ORC-9 or `authoredOn` is past the retention.
- **A resend of an overridden order tells of the override.** HL7 and FHIR name it and say whether its dose has left, a FHIR search by the first order finds its dispense, and the JSON door adds the header `Unidose-Overridden-By`. `order` and `submit` then exit with 1.
- A reworded resend of an order from before library 1 may get `cannot_tell` in place of its record.
- In the library, `App.Aliases`, `App.CheckRenamed`, `Withdrawal.Aliases`, `MaxAliases`, `Mismatch` and er7's `Message.AsSent` are gone. `Server.IsOvertaken` takes no request, and `App.Parents` is new. Only the present `Agreed` has a `Mark`.

### Restores

- **`unfence` waits until `orders.ahead` and 10 s have passed since the cell was fenced,** which is over 5 minutes by default. `--lost-at` names an earlier loss.
- **A fenced cell leaves one void, its mark, in the log of each system that has `settle`.** Where no shim remembers, `unfence` refuses a log without it, as `SYSTEM:unmarked`. So keep the voids when you convert a log, and give a new cell the systems' own logs in place of empty files. Files' dates no longer matter, and `SYSTEM:early` is gone.
- Where no shim remembers, a log with no action needs `--despite SYSTEM:empty` if an order owed it a call, or if it has no mark and one may have called it.
- Where no shim remembers and there is no `settle`, a log needs `--despite SYSTEM:pending` if it lacks a call that an unfinished order of the backup may have made. So does any log with no action.
- At a terminal, `unfence` has you type `whole` for the logs that nothing shows to be whole.
- `reconcile --guided` no longer takes a rename or a change of mode for a new copy.
- `token revoke` leaves a note where its folder has backed up, and `restore` sets aside a kept `token` that was revoked.

### Answers

- **A record or a read is answered only once three replicas have decided it alike.** That adds one crossing between replicas to each answer. A cell that is halted as `diverged` gives 503 to operators' reads too.
- A checkpoint is written only once three replicas have decided it alike, so no snapshot spreads one replica's mistake.
- After a crash, a new build takes over though two machines have rebooted or lost their disks.

### Doors

- A token that sends each order in a request of its own may have 1,000 more waiting for each core, up to 16. They can take 48 MiB a core.
- **In HL7's enhanced mode, a message that must be sent again gets AR, and no longer CR.** CR is now final, and takes the place of CE for a wrong MSH-9, MSH-11 or MSH-12. Before you upgrade, have each such sender resend after AR or no ACK, and not after CR.
- While billing hangs, an HL7 order in original mode gets its AR at once. The sentence says that its dose has left.
- An HL7 order's hospital is checked before its other fields, so one that the token lacks gets `forbidden` whatever else is wrong.
- A refusal whose hospital can't be read is counted and listed under its token's hospital, or counted under `?`. So `UnidoseOrdersRefused` fires for it.
- FHIR takes a `urn:uuid:` identifier, a versioned reference, a search by POST, `intent`, `subject:Patient`, and a search by a URL under the hospital's base.
- A body may be sent with gzip, except to `/v1/stream`. Any other `Content-Encoding` gets 415: leave the header out.

### Time

- Time that no machine has measured, as across a reboot of the whole cell, ages no dose until `confirm-time --passed`. Earlier doses count for that much longer, and `status` says so.
  `/v1/status` has `unmeasured_ms`, and `audit` takes `--unmeasured`.
- A cell no longer halts when one or two uptimes deny a gap. It serves, and the gap is unmeasured.
- An order is shown only once its date is final, so a 202 for `Prefer: wait=0` takes one more commit. So does a task of another application that begins with anything but a read-only call.

### Positions

- An order that waits for its patient's earlier one takes its position up to 0.4 s later, so the others at its bin pass it. So does any application's task that has a call in a lane.

### Safer defaults

- A JWT's `hospitals` claim counts even if its issuer's table has no `hospitals_claim`.
- A JWT that lives for over a day gets 401. If your provider issues those, set its table's `max_life`.
- Load the new alert `UnidoseDamagedDiskKept`, which fires until a disk that was set aside has been deleted.

### Other new refusals

- `oncetest` names each global variable that the rules read, and that code outside its declaration may change. Move what `init` does into the declaration, or end that line with `//oncetest:allow`.
- A vocabulary's `per_item` takes a decimal number, or `1/N` for a pack. Write a measure such as `mg = "1/2"` as `"0.5"`, and `"2.500"` as `"2.5"` or `"2500"`.
- A file does not load if a table of it could never match: a hospital, cabinet or drug that is no valid id, a name with a space at one end, a `facility` with `^`, or one that is no id and has no `hospital`. `upgrade --check` names each. Mend or remove it.
- An HL7 order is refused if PV1-36, PV1-37 or PV1-45 says that the patient has died or left. So is a FHIR order whose contained `encounter` is over.
- `reconcile` compares what each line says, and raises `different_reply` or the new `different_request`. It names the calls that other callers made, and exits 1 if one released a dose.

## Library 2

### Upgrading, disks and time

- This build has library 2. The format is still 12, so roll to it with no stop from library 0 or 1, and then run `unidose upgrade`. **The fixes that say so below wait for that.** Coming from library 0, read the next section too.
- **An expired order leaves a quiet cell's disks.** Four times in each retention, each replica in turn drops its spare log and compacts its tables. A replica that is away for over 30 s just then catches up by snapshot.
- **Damage to a replica's log, label or latest checkpoints is mended,** even on all five disks at once, and no longer sets the disk aside. A data folder now has `.mirror` files, which an earlier build ignores.
- **A cell starts by itself after a power cut though the disk with the longest log hangs.** It needed `vouch`.
- **A snapshot reaches a disk whose syncs take seconds,** and a standby shim takes over from one whose third replica is far behind.
- **`confirm-time` prints each cell's step,** and an expired cancellation no longer keeps it from setting a cell back. Both wait for `unidose upgrade`.
- **An order's end no longer comes up to 4 s early** after the clocks were set back a little. It gets 503 meanwhile. This waits for `unidose upgrade`.
- **Replicas whose segments an earlier build ended at different records can mend each other.**
- **Clocks that stepped forward and were mended leave no right date refused** for a cancellation that expired meanwhile. This waits for `unidose upgrade`.
- **An order is judged by one window** even if the clocks go wrong between its two checks. This waits for `unidose upgrade`.
- A restored cell whose replicas run another build than its log names no longer stops with "this build decides differently" because one disk is newer than the rest.
- No `.parity` file is left behind by its table.
- `upgrade` writes the version into the bundles too.
- A shim that hears the leader, but is not heard by it, no longer loses a quarter of a second on each report.
- A replica advises the previous build only after a lasting wait, and not during an ordinary roll.

### Vendors and controllers

- After `upgrade`, a controller is quizzed with the last call that it answered to any cell, so a stale copy no longer passes a quiet cell's quiz. A controller that is brought back voids no call that went to a spare which had failed one.
- After `upgrade`, a controller that restarts before its first reply to a cell needs nobody if it has performed any of the calls in doubt, or has answered another cell.
- After `upgrade`, `reconcile` raises no `voided_but_performed` for a void that the cell never believed, so the joined logs of a controller and its spare raise none.
- A shim keeps listening for a voided call's late reply through a hang of its system. A system that serves one connection at a time gets one more `settle` on its old connection, and waits `timing.call` longer.
- Over `rest`, a response that names another call in its own call's place, or that is a copy of another call's, leaves its call in doubt on any socket.
- A bill, or a register's reply with no `entry`, is a bad reply if it reports an `error` or `"success": false`, even with a `ref`. Have the system put warnings under another name.
- A shim that gets only 401 or 403 stands aside for its standby. While an OAuth provider is away, a token that got one 401 is used again after 3 s.
- After `upgrade`, no order calls the cabinet in the half second after its deadline. It still fails no sooner than that deadline. With a deadline of a second or two, raise it by half a second.
- After `upgrade`, one facility's errors that void nothing, such as 403 or HL7's AR, no longer fail other hospitals' orders at a shared system. A refused probe makes way for the hospital that was served last, and one that gets a 4xx passes its turn.
- After `upgrade`, a system is probed in the end even if every order takes over half its deadline to reach it.
- A cancellation of an order whose call was just redelivered is answered up to a third of `timing.call` later, so that a redelivery which waits for a socket or a token does not follow its 202. After `upgrade` it waits for a paused shim too, and gets 503 after 4 s.
- After `upgrade`, a batch of `settle` questions that is lost on an open connection is asked together again.
- A mapping is refused if its lookup could find the call of another system at the same address. Send `{call}` before you restart its shim. If a gateway tells them apart by a header, give each file its own value of it. A shim's bundle also gets those other systems' mappings.
- A quiz's reply is compared with its call's first, so it can raise `performed_twice` or `different_reply`. Have `settle` repeat the first reply's values, and not the bin's present stock. After `upgrade`, any shim of the instance may report such a reply.
- After `upgrade`, cells that share a controller hear of each other's calls, and of a spare that has failed a quiz, while their shim lives. A settled doubt no longer becomes the next call's only quiz.
- After `upgrade`, a reply with `ref = "{call}"` and a lookup with the vendor's id raise no false `performed_twice`.
- A reply that the rules can't read no longer becomes a quiz, or a call that `unfence` looks for in the logs.
- **Over `rest`, a success whose body reports an error is in doubt even if every pointer finds a value,** unless its reply has a `when`, says false, or quotes the vendor's verdict. If your vendor puts warnings with no `severity` under `error` or `errors`, give a `when` before you restart its shim.
- Over `rest`, a response that merely mentions another call counts for its own, and never for that one. A read whose URL has `{call}` takes no other call's body. A response that a gateway brings late for a voided call raises `voided_but_performed`.
- Doubts clear at a system that answers `settle` one at a time, in up to about a third of `timing.call` each.
- Doubts clear at a `lines` or `mllp` system with `settle` that serves one connection and keeps it. The shim closes an old connection that proves to be in the way.
- A REST server over TLS with no more workers than `sockets`, or one that is slow to close a socket, no longer gets only one call a second on each socket. The second kind sees up to twice `sockets` connections.
- Calls wait for up to half a second while an OAuth token with no `expires_in` is renewed. If your provider ends a token when it gives the next, list 401 under `not_performed`.
- A doubt's `if_void` says that the order fails if the call's `Retry-After` outlasts the deadline.
- A question whose answer was lost is asked again on a new connection after an eighth of `timing.call`. Around an outage, a system that is slow to answer `settle` may see up to three connections closed early for one question.

### HL7 and FHIR

- **A cancellation finds its order by any number that could be its id.** One that has gained a number now stops its order, where it got `other_order` or 422. After `upgrade`, so does one that lacks a number, or comes first.
- After `upgrade`, a resend that has lost the number that was its id is refused as taken, as is one that has gained a number while the first was on its way, or after the first was cancelled. To order a cancelled dose anew, give it a new date or leave the old number out. A dose that is held after `upgrade` may keep both. An order from before it is found only by a message that has its id.
- After `upgrade`, a FHIR cancellation stops its order though its assigner's reference has a version or a server, or the two have nothing to compare. Two assigners with different identifiers of one system are two, whatever their references.
- After `upgrade`, a cancellation that can't be compared with its id's order, as across doors, is refused if its own sender has had an order refused as taken under that id. So is one whose numbers show that it is of another order.
- An HL7 order meets a cancellation that overtook it before a change of naming. After `upgrade`, a hospital's former namings move with it.
- A FHIR cancellation's URL may name any of its resource's identifiers. A hold of an id that is already cancelled gets AA or 200.
- The `GET` of an override lists the interactions that a formulary pads, joins or gives as alternate codes.
- A cancellation or an override with no wait is stored on slow disks too, and the HL7 door gives such a cell 10 s more before it answers CR or AR.
- An override whose token ends while it waits gets 202, and such a cancellation gets 503. Both got 401, though they were stored.
- An HL7 message's cancellations may have 512 KiB of names in all. Each that fits is made, and each other gets `too_long`.
- **A file whose `hl7_site` takes `order_id` from MSH-7, MSH-8 or MSH-10 does not load.** Let that site's queues drain, and choose a field such as ORC-2, before you take this build.
- The FHIR id of an override, or of an order whose id holds `.-`, now begins with `escaped.` in place of `digest.`, and can be read and cancelled. Search by `identifier` for any whose old id you have stored.
- A resend through the other of HL7 and FHIR that ends on the same bare date gets its record, as does one of format 7 from a repeated hour. One that differs from a rebuilt record only by `per_item` or by the choice of the patient's number gets `cannot_tell`. All were `taken`.
- After `upgrade`, a hospital that moves to a restored cell no longer has its orders refused for being dated before that restore.
- After `upgrade`, a restored cell that was fenced for well over `orders.ahead` serves a new order whose date has no seconds, even in the minute of `unfence`.
- An HL7 sender's own ACK is no longer counted or listed as a refusal.
- **After `upgrade`, a cancellation or a hold goes on past an order that was held, failed or met an empty bin,** to the same dose, placed anew under another of its numbers. An order no longer erases another order's early cancellation.
- A resend that has gained or lost a number is refused as taken even if its sender, the spelling of a namespace or the site's tables differ.
- A cancellation by an order's filler's number, with another patient or from another sender, gets `other_order` or 422. It got AA or 200. After `upgrade` it is not kept, so if it was for an order that is still to come, send it again after that order.
- After `upgrade`, a cancellation may name its patient by another number that its order gave, such as a `Patient/ID` beside the MRN. It got 422 or `other_order`.
- A FHIR resource whose id begins with `digest.` can be read by that id, unless it is an extra dose. A search for such an id as an `identifier` finds nothing. Both got 400.
- After `upgrade`, FHIR's `?identifier=SYSTEM|VALUE` cancels by a second number that has a system of its own.
- A NUL or Ctrl-Z after the last segment no longer gets an HL7 cancellation refused.

### Restores and `reconcile`

- Where no shim remembers, `unfence` asks an instance with an empty log to `settle` the calls that it may have had, from the operator's machine. So an idle instance's copied log passes. That can leave void lines in its log. If it can't be asked, up to four orders that may have called it are no sign.
- Where no shim remembers, `unfence` refuses a copy of a log that was made before the cell got its present disks and shows nothing of the lost time, as `SYSTEM:early`. Copy the log again, into a new folder. Such a copy passes if the formulary's log shows that no order can have called that instance since. `/v1/status` has `disk_age_ms`.
- `unfence` names a shim that is not running. Give `--despite SHIM:unheard` in place of `SYSTEM:unheard`.
- `unfence` raises the fenced cell's library to the one that the folder records, or from library 0 to the newest. So a restored backup of library 0 releases no cancelled dose, but its nodes can't go back to the build that took it. `--despite library:old` leaves the library as it is. So does a new cell that is fenced only for its blank disks, if every log is empty.
- `unfence` no longer bills an order again that expired under a shorter retention. It refuses a log that begins after an unbilled release older than the window, and forgotten lines with no time (`SYSTEM:untimed`). It reads an `at_us` that is quoted or has a fraction.
- `unfence` waits until the fenced cell itself hears each shim, gives a rebuilt order no position of a hospital that has left, and needs `--tokens-checked` if the folder's token came from a backup.
- Replicas take no charter from a copy of a new deployment's folder that is put at the very path that `init` wrote. If you do that before the first start, as into an image, run `unidose found` once.
- Plain `reconcile` again raises an incident if the log calls void what a person resolved as performed, provided that the log has the calls just before it.
- `unfence` refuses another region's logs (`SYSTEM:foreign`), logs that lack what a shim saw of another restored cell, and logs that a shim knows to be over a day behind. A fenced cell lists its calls' attempts.
- After a backup of library 0 is restored and raised to library 2, `export` reports no false gap.
- On a host of a deployment with several cells, `restore` refuses if most of a cell's other hosts are out of reach. Give `--cell` for each lost cell.
- `unfence` refuses a log that begins after an old backup's unbilled dose. Give it logs that reach back to the backup.
- `reconcile` allows for a log whose clock is up to a day fast, and goes on if a call is redelivered just as it is voided.
- A restore keeps the positions of a hospital that had moved into the cell.
- After `upgrade`, an order that a restore replays in another cell than the one that ran it keeps its `cell` and `position`. The replay raises its hospital's `moves` to keep such orders in serial order.
- From a folder that `restore` made, and with no token to check, `unfence` revokes the earlier keys of each node that runs on its new one. It needs `keys/ca.key` for that, or `--tokens-checked`.
- `unfence` notes each cell that it has unfenced in `DIR/unfenced/`. For such a cell, an instance's voids no longer excuse an empty log that was owed a call.
- In an action log, a line with `"void": true` or `"ignored": true` and an empty `reply` no longer counts as performed.
- `unfence` from a bundle needs `--tokens-checked` if its folder does.
- A killed `restore --configuration` or `authority drop` is finished by running it again.
- `backup` makes no folder in a place that has had backups, and refuses one that has only pieces, so it writes nothing under a lost volume's mount point.

### Limits, reads and commands

- **An empty query parameter gets 400 at every route,** an application's own too, unless it is a cursor or the `system` of `/v1/doubts`. `/v1/trail?patient=` gave every patient's trail. Leave out a filter that you don't want, and use this build's `unidose trail`.
- **Every command refuses a flag whose text is empty,** such as `--patient ""` or `--token-file ""`. Leave the flag out to get its default.
- **A cell counts the bytes of its unfinished orders, and answers 429 beyond 24 MiB,** which is about 70,000 usual orders. An outage under load took replicas past 1 GiB. If you need more room and have the memory, raise `max_in_flight`. This waits for `unidose upgrade`. `unidose_orders_in_flight_limit` shows the limit as it stands.
- FHIR's search for a patient's dispenses no longer gets 503 while one of their orders waits or is in doubt. The library's `Query` has `SoFar` for such reads.
- A long first HL7 message no longer queues behind strangers.
- Every read counts against its token's memory, an admin's lists, the console's and an application's own too. A token whose unread answers fill its share gets 429 for any other read.
- `audit` no longer objects to a dose that counted for up to the promised 45 s longer, to a rejection for a padded or alternate code, or to the lines that two joined logs share.
- The console's banner of failed orders shows only for the token's own hospitals.
- Where many orders share both patients and bins and all await the formulary, a cell answers 429 `lane_full` sooner. Some used to fail at their deadline after a short outage. This waits for `unidose upgrade`.
- The OpenAPI document lists the kind of stall `engine`, the causes `too_old` and `unserved`, and the state `unexplained`. Generate clients again.
- `GET /v1/attempts` with no `system` gets 400. It used to list nothing.
- A `move` that is run again reads its records from the start. Without `--shorten-retention` it drops none, whatever an earlier run was given.
- A cell that was added with `grow` learns of earlier moves, and redirects straight to the hospital's cell.
- After `upgrade`, orders that wait for an absent instance no longer get other hospitals 429 meanwhile, whether by long replies or by using up a second system's share.

### For the authors of applications

- Library: `App.Aliases`, `App.Match`, `App.CheckRenamed`, `Server.Withdraw`, `Server.IsOvertaken`, `SendersID`, `LikelyMatch`, `Mismatch` and `ErrRenamed` are new. A cancellation's particulars may have 16 KiB. `Terms` no longer has `Ahead` and `Skew`: use `App.CheckRenamed`, which is given both.
- An application whose `Words` give two roles, or two of tenant, task and subject, the same name is refused as it starts.
- Library: after `upgrade`, a cancelled task makes no further call after one that was turned down. It fails as `cancelled`.
- Library: `ListQuery` has `Only`.
- `oncetest` names a global variable that `init`, a flag, a method or a decoder sets from the machine, and a clock behind the application's own interface. If such an `init` also does unrelated I/O, split it, or add `//oncetest:allow`.

## Library 1

### Upgrading, disks and nodes

- This build has library 1. The format is still 12, so roll to it with no stop, and then run `unidose upgrade`. **The fixes that say so below wait for that.**
  Install it on operators' machines too, since the earlier `acts` and `settings` fail against a raised cell. During the roll, a message that only one of the builds takes may be refused at one replica and placed at another.
- A deployment's folder has a new file, `version.json`, which `init` and `upgrade` write. A cell that is added, or recovered on blank disks, begins at that version. Hand out the bundles again after `upgrade`.
- A block that reads as `input/output error` is mended like any other bad block. A table's parity is synced, and written again if it is lost. All replicas end a segment at the same record.
- An election no longer waits for minutes once stuck disks are quick again. A new system's shim no longer stays idle after a raise that met restarts.
- After `upgrade`, clocks that step back during a longer stop get no right date refused, and `confirm-time` leaves the time ahead of no clock.
- A standby shim takes over when the shim at work hears three replicas, of which one is cut off from its peers. Orders used to fail or stay in doubt.
- **`confirm-time` declines a time that could mean either of two** that are both within five minutes of it. After a short step, type the time to the second. Wall clocks that are under five minutes ahead must be mended, and can't be overruled. This waits for `unidose upgrade`.
- A replica makes its marker again if something cleans `marker_dir`, and logs that. It no longer exits if the folder has gone.
- A replica with a bad block waits for a silent peer if those that answer have the same damage, even if they serve. If that peer is gone for good, start its name on an empty disk.
- **A vouch for a running replica takes effect once it hears two peers,** so that a revoked token can't vouch. If the replica stops before then, vouch again.
- After a step of most wall clocks, a token, JWT or sender's certificate that ends within the step gets 503. A step back used to revive it, and a step forward gave it 401. Mend the clocks, or confirm the time. For a command that is already on its way into the log, this waits for `unidose upgrade`.
- `authority drop` refuses until every replica also has the `placement.json` that `switch` signed.
- `export` reports no gap for an expired slot that it would not have exported, and a page's `expired` leaves out such slots. This holds for what is filed after `unidose upgrade`.

### Vendors and connections

- Over `rest`, a response that comes twice no longer answers another call. For that, a socket is replaced after each response that has neither the call's id nor a unique `ref` of the vendor's.
  With `ref = "{call}"` that may be a handshake for each call: raise `sockets` to match, and tell the vendor. Over `http`, a read-only system's socket is replaced after an error.
- A mapping's reply with no `when` no longer matches a body that is not JSON, one in which none of its pointers finds a value, or a success that reports an `error`. The call is in doubt.
  An empty body and a plain `OK` still match a reply with no pointer. Run `try` on each mapping before you upgrade, and give a `when` to any reply that true responses no longer match.
- A mapping is refused if its lookup could find another hospital's call or another call of the same task, or would perform the call again. Send `{call}`, or `{hospital}` beside `{order_id}`, before you restart its shim.
- A shim takes up a renewed `tls.identity` or `tls.ca` for each new socket.
- Requests over `http` and `rest` have `Accept-Encoding: identity`, and a response in `gzip` is read.
- After `upgrade`, each word of an entry in the formulary's `interacts` counts, so padding, a comma or a name beside a code hides no interaction. So do a CWE's alternate codes. An application gets this with `History.RecentLike`.
- A bill or register entry whose `ref` is blank, and that has no `entry`, is a bad reply. Have the system give a `ref`. An application refuses such replies in its shim with `App.Screen`.
- Over `mllp`, an ADD segment is read, an ACK with a DSC is not final, and blanks around codes, numbers and a `ref` are dropped. A list with alternate codes gives the reply a member `NAME_alternates`.
- If a REST vendor takes no more connections than `sockets`, gives no id, and gets over 300 calls a second, halve `sockets` before you upgrade.
- A standby takes over from a shim that has no token or secret, or whose system in Go can't be opened. A second after an error of such a system, its `Opener` is called once more as a check.
- OAuth tokens are renewed by a timer, even when idle. One with no `expires_in`, or with 0, is renewed at least each minute. One instance's 401 no longer holds up the others.
- A change of `client_id` ends redeliveries. With OAuth, so does this upgrade: let doubts clear before you restart that shim. The `Retry-After` of a lookup or a redelivery is heeded.
- A shim presents no client certificate that has expired, and waits briefly for a TLS 1.3 server to refuse one, so orders wait where they went into doubt. Renew an expired one that your vendor still takes.
- A call that its mapping can't word is in doubt, unless its task can still fail. A mapping with an optional field in a path or a header gets a warning.
- A node tries a configuration that it could not take up again each second, so a mapping may arrive after `unidose.toml`.
- A paused HTTP shim writes no call on a socket that the server is about to close.
- `try` reads on after an HL7 receipt, and passes a lookup by `{hospital}` and `{order_id}`.
- `examples/bookings` sets `idle_in_transaction_session_timeout`. Do the same in any copy of it.
- A standby renews no OAuth token until it takes over. A token is not sent in its last second. An instance that rejects every token is given new ones ever more rarely.

### Controllers and outages

- After `upgrade`, a void is believed only from the controller that had the call. The shim asks it to settle up to three calls that were answered already, so a system with `settle` must remember its latest calls through a restart.
  A spare's voids, and all voids of earlier calls from a new address, leave their doubts marked `address_changed`, for you to settle. So does that of a dose whose controller restarted before its first reply.
- After `upgrade`, a log that calls a call void raises no incident against the system's own reply.
- `reconcile` no longer settles a doubt by a void line alone, if the system has `settle`. Use `--guided` or `--void-absent`. It passes over a void line that follows its call's performance, so join logs with the older first.
- The conversion of formats 7 and 11 keeps each system's last answered call, so a successor can't void an earlier doubt. Convert all five disks of a cell with the same build.
- After `upgrade`, one cabinet instance's outage, or a shared system's refusals of one hospital, no longer hold back other hospitals' doses, and that outage gets them no 429. A register that is away may then get one more dose for each probe that makes way.
  On probation, a system that refuses calls gets each new call, one at a time, and one retry a second for each hospital.
- After `upgrade`, 2,048 open incidents stop only the hospitals of the instances that raised them. The cell still halts if every hospital needs such an instance.
- After `upgrade`, a call whose attempts were all void follows its hospital to another instance. A priced order whose hospital loses its only billing instance fails before its dose leaves.
- After `upgrade`, shims dial afresh when the hold of `reconcile --guided` ends, so a power cycle leaves no new doubt.
- A shim keeps an old connection for a voided call's late reply until 16 new ones in a row have failed. A system that allows only one connection may wait a second longer.
- If a system has `settle`, a void line in its log raises an incident against a person's "performed" only under `--void-absent` or `--guided`. Plain `reconcile` names the call as unconfirmed.
- A cancellation's 202 waits until the shim has sent or dropped any redelivery that was already voted. After 3 s it gets 503: send it again.

### HL7 and FHIR

- Nothing in an HL7 or FHIR cancellation but what names its order can get it refused. An HL7 message that is malformed or too long still has its cancellations made.
- FHIR's `entered-in-error`, and ORC-1 `OC`, `CR`, `OD` and `DR`, cancel an order. So does ORC-5 `CA` or `DC` beside ORC-1 `SC`, `XO` or `XX`.
- **A hold (`on-hold`, `HD`, `OH`, `HR`) cancels an order that is waiting, for good.** Have senders order the dose under a new id to resume.
- **A FHIR request whose only identifier is of type `FILL` is refused,** and so is one with over 17 identifiers. Have senders give the placer's number. An order that was placed before under another of its numbers is refused as taken.
- A FHIR cancellation's `id` counts only in a PUT to `MedicationRequest/ID`. PATCH and DELETE get 405 in place of 404.
- **An HL7 message whose token is not valid gets AR in place of AE.** Its sender may hold its queue until the token is mended.
- In enhanced mode, a message that is stored but for a cancellation that is too late gets CA and then AE, in place of CR or CE.
- An HL7 message places no new order if a PID, PV1, MRG, DSC or ADD follows one of its cancellations, or if a cancellation has a malformed id or a forbidden hospital.
- MSA-2 repeats all of MSH-10.
- **After `upgrade`, a cell keeps each HL7 site's `hospital`, `fields.hospital` and `fields.order_id` in its log.** From then on, run `unidose settings --apply` after you change those, or add a site that sets them. `unfence` asks for that too.
- **After `upgrade`, a cancellation of another sender's order gets `other_order`,** if either has no namespace. Have another application cancel CPOE's `1001` as `1001^CPOE`.
- After `upgrade`, a request at another door is `taken` if its end or its period contradicts the first's, or it was not due when the first was admitted. One that is dated after the release of an order which a restore rebuilt gets 503 or AR, and `taken` if it is an hour later still.
- After `upgrade`, an order fails if its own end passes before its cabinet call.
- A dose is not given 5 more minutes because ORC-15, or the pharmacist's start, falls on its end.
- Library: `App.CheckResend`, `App.Contradict`, `Plan.Ends`, `Plan.ReadBy`, `Sections.Agreed` and `Server.Terms` are new, and take effect at library 1. `Server.Sendings` also takes a grant that may only cancel.
- **`MedicationDispense?patient=` finds all of a patient's dispenses that are kept, in any status, the latest first.** A client that wants the doses of the last 24 hours must go by `quantity` and `whenHandedOver`, or read `/doses`.
- FHIR's sorted pages neither repeat nor leave out an order that ends between them. A `next` link from an earlier build's sorted search gets 400. `_total=accurate` is paged like any search, and a search may get 429.
- Library: `Hold`, `List.At` and `Record.AnsweredAt` are new.
- A date is read rightly on the days that the clocks are changed: a day of 25 hours is one dose's, and a day with no midnight does not begin an hour early.
- **These are now refused:** a dose of under a twentieth of a tablet or a capsule, an HL7 drug with different codes of two declared systems, and a deliver-to location that differs in the component that the site reads of PV1-3. A patient identifier's type counts in any case.
- A resend that differs from a rebuilt record only by the vocabulary's wards or drugs gets `cannot_tell` in place of `taken`. One in Latin-1 gets the record that format 7 or 11 made.
- A cancellation whose id has no order gets `other_order` or 422 if another of its numbers is the id of an order whose dose has left or may leave. Cancel that order by that number alone.
- Library: `Server.Holder` is new, and `Terms` has `Ahead` and `Skew`.
- A FHIR cancellation's assigner is its order's if the two have the same `reference` or `identifier`, however the `display` is worded.
- An HL7 message with a hold of an id that has no order places none of its new orders.

### Restores and backups

- `unfence` refuses a log that lacks a call which a shim saw performed (`SYSTEM:witnessed`). Where no shim kept its disk, it refuses an empty log of a system that a forgotten order may have called (`SYSTEM:empty`). Fetch the log again, or name the sign with `--despite`. Applications may set `Recovery.Ends` to rule such calls out.
- `unfence` no longer refuses whole logs in which an abandoned lookup was performed late.
- `reconcile --guided` asks again if the log has not been written since `restarted` was typed, unless it is a stand-in's own. A script must copy the log after it types that word, or touch it.
- `reconcile` exits 1 if the log has none of the calls that were answered. Give it the rotated files too.
- A replayed task whose rules leave out a logged call goes on to its later calls to that system. This waits for `unidose upgrade`.
- A backup that hangs up is no longer logged as a slow checkpoint.
- `backup` reads back every object that it sends before it deletes anything, and sends no `aws-chunked` framing. A damaged manifest or a gateway's 404 no longer stops backups or deletes one that was to be kept. A backup that another has overtaken goes again, and one whose follower sends nothing for 30 s uses another.
- `backup` refuses a place that has had backups and is now empty, as when its volume is not mounted. If you empty one on purpose, delete the file in `DIR/backed-up/` that the refusal names.
- `backup --verify` judges each backup by itself. It passes once a backup has reported that one of an earlier history lacks an object.
- In a host's bundle, `restore` leaves alone a cell that still runs on other hosts. To restore it all the same, stop all five replicas.
- `unfence` needs the logs of the instances that only another cell calls, if the two share any system. It refuses while one of the cell's hospitals has an instance that the cell does not call.
- After a restore that forgets a hospital's moves, its orders keep their order.
- From a folder that `restore` made, and with no cell that survived, `unfence` names the tokens that would work and refuses. Revoke again those that were revoked after the backup, and add `--tokens-checked`.
- A cell that missed `token revoke` learns of it from the other cells, at their peer ports. So a stolen replica's key can have tokens revoked in every cell.
- After `unfence`, an unknown order that is dated before it gets 422, as does a new override of an order from then, since it may have been cancelled or have failed. Place it anew if it is still wanted. This waits for `unidose upgrade`.
- A cell that restarts whole answers 503 until it has heard one of its shims. This waits for `unidose upgrade`.
- An export's slots leap after `unfence`, so an archive that goes on from its slot misses no order. Keep slots as 64-bit numbers. This waits for `unidose upgrade`.
- `unfence` refuses while any shim of the cell, even a standby, is not running. Start it, or add `--despite SYSTEM:unheard`. Run `upgrade` before `unfence` if the restored cell is at library 0.

### Retention and moves

- **After `upgrade`, a hospital takes its retention along when it moves.** To leave a long one behind, add `--shorten-retention` to `move`. A moved record can no longer be read after its retention, nor take the place of a newer order of its id.
- A move brings every dose that a wider `window` would count. `move --undo` works though the destination is gone.
- After `upgrade`, each 200 to a repeated cancellation speaks for a retention of its own, and an order is judged by one `window` though that changes.
- A list has a rejected order for as long as its override is unfinished.

### Tokens, reads and the console

- **A JWT's claim that is one text is now one name.** It was split at spaces, so `"roles": "ward admin"` made an admin. Only `scope` and `scp` are still split. Before you upgrade, have your provider send several roles or hospitals as a list.
- A JWT whose subject is over 255 bytes gets 401: choose a shorter `name_claim`. A read that is waiting when its JWT expires is shown nothing more.
- **Resolutions, evidence, closures, acts and `vouch` read their bodies as strictly as an order's.** A member that is unknown, repeated, null or in another case gets 400. So does an `instance` that is not a name, and evidence whose reply is not UTF-8 or is nested over 32 deep. Leave such members out.
- A list of orders answers 400 to an empty `patient`, `state` or `limit`, where it listed everything. Leave out the parameters that you don't mean.
- The console's override dialog shows the total that the dose would make now, from the new `GET` of an order's `/override`. An override's new member `up_to` holds the cell to that total. **That member waits for `unidose upgrade`,** and gets 400 until then.
- A stream's line has `incidents`, and the Go clients' records and outcomes have `Incidents`. `order` and `submit` exit 1 for a rejected order that has one. If you build an `Outcome` without naming its fields, name them.
- A stream is not read while 1,024 of its bad lines wait for their answers.
- A doubt whose order can't fail has no `resend_until`, where it had the year 1. The status has `demand` only for an admin of every hospital.
- The Go client: goroutines may share a feed's `Wait`, `Cancel` ends on slow disks, an idle connection pings once a second, and a token may end in a newline. Replicas no longer throttle the pings of a few dozen idle clients.
- The console and `unidose_system_on_probation` show a hung system under light traffic too. The console's banner names replicas that are not heard, and a settled doubt keeps its place in the list. It passes no token to a replica whose key is revoked.
- **A read is answered only once it is in the trail,** so a crash loses none. That adds a commit to its wait. A token that fills the trail no longer gets others' reads 503.
- One sender can no longer push another's refusals out of `refusals`. A refused override, and a stream's line that is too long, are listed there.
- A token's unsent answers may hold 64 MiB of a replica. Beyond that its reads wait for up to 10 s, and then get 429.
- A page of a list ends at about 4 MiB, even if that is short of its `limit`. Go on until a page has no `next`.
- One token's idle connections no longer get another's orders 429. Strangers no longer keep out a first request with a long JWT, and an HTTP/2 client with no good token is answered.

### The library and the Go client

- A task that committed a change and then rejected can no longer be overridden or cancelled: both get 409. This waits for `unidose upgrade`, and holds for changes that are stored after it. The pharmacy has no such orders.
- After an attempt with no answer, a 429 or a 503, the Go client returns a `Problem` only for a refusal that every attempt must meet, such as a taken id. Any other is a plain error: send the same order again.
- A 422 has the `cause` `too_old` for an order that is dated too long ago, and `unserved` if its hospital lacks an instance.
- The Go client's `New` refuses a token with a control character inside it, such as a file of two lines.
- The Go client and the console read the records of an application that has a field of its own named `override` or `overrides`.
- `oncetest.Run` also reads `Particulars`, `Earlier`, `Recovery.Rebuild`, a reply's `Check` and `ChangedNothing`, and the coding methods of requests, replies and stored values. If it names a line, mend that, or end it with `//oncetest:allow` and your reason.
- A patient's trail includes a cancellation or refusal that named the order in a cell which never had it. For that, `GET /v1/trail` takes `ids`. With several cells, roll the replicas before you use the new `unidose trail --patient`.

## Format 12

### Disks and upgrades

- `scripts/release` builds archives and Debian packages, and `unidose --version` prints the release and the commit.
- The systemd units wait up to two minutes for a synchronized clock. If you copy them by hand, copy the new `unidose-clock.service` too.
- From this format on, a cell goes to a build with other rules with no stop, and can go back until you run the new command `upgrade`. `status` and the metrics show the versions.
  A node refuses a cell whose version its build lacks, and `move` refuses a destination of an older version.
- An application numbers its rules with `App.Version`, and `oncetest.Pin` checks the old ones. From version 1 on, a call's id has one more part, as in `a:812:h017:o-123:cabinet:v1:1`.
- The format is 12, and its nodes can't be peers of earlier ones. Replicas convert disks of formats 7 and 11 as they start. Stop every node with SIGTERM, install
  this build, and start them again: see Upgrades. A converted disk can't go back.
- The conversion writes every record again. Give each replica free room of one and a half times its `state/` folder first. That folder then stays about a third larger.
- The disks of a cell that was killed, or is fenced, are refused and left as they are. Start the previous build, lift any fence, and stop it with SIGTERM.
- A replica reads its stored files again in the background, at up to 16 MiB/s, to find damage early.
- A replica mends a bad block in its records or tables, and keeps its disk. It waits for its peers if it must. Load the new alert `UnidoseDiskMended`.
- `vouch` refuses a stopped replica whose records are damaged. Start the replica first.

### Speed and memory

- A replica's engine runs beside its Raft loop, so a slow one causes no election. Its delays are stalls of the new kind `engine`, and no longer of the kind `loop`.
- `keep_log_bytes` is now the most that a replica keeps, and `init` writes 512 MiB. Beyond 24 MiB, it keeps only what a peer lacks that it has heard within 30 seconds. Raise the setting of a cell that carries over 5,000 orders a second.
- A slow read of a stored record holds up no other order. For that, a cancellation, an override or a differing resend of a finished order takes one more round of the log, and at least 10 ms more.
- An order in flight takes about half the memory in a replica's engine. The replica keeps that memory, 1.5 KB for each order of its busiest moment, until it restarts.
- On Linux 6.12 and later, nodes ask for short time slices, which shortens waits on a busy machine. A seccomp filter of your own must not kill for `sched_getattr` or `sched_setattr`.
- On Linux each replica and shim asks for transparent huge pages, which adds about 15 MiB. Leave `/sys/kernel/mm/transparent_hugepage/enabled` at `madvise` or `always`.
- Replicas no longer hold in memory the log that grows while a peer is sent a snapshot.
- `move` sends each patient's doses once, so a hospital with long charts moves several times faster.
- A busy leader whose peers are all within 1 ms sends one follower its entries only every 10 ms. A read at that follower may take 20 ms longer.
- A cell that is short of processors makes fewer, larger entries, and keeps a shorter backlog in an overload. The Go client then spreads only the orders that the leader can't read in time.
- A cell sends its deferred calls faster while it is busy: one more a second for every four new orders. Check that billing can take a quarter more than the cell's load, plus 2,000 calls a second.
- `unidose-lab bench` has the rows `national`, `national-leader`, `national-shim` and `bursts`, and the flag `--retention`.
- An HTTP/2 connection may have 512 KiB of bodies unread, and no longer 128. Each whole 128 KiB counts against its token's memory.
- `load` collects garbage less often, and may take 900 MB.
- A node's soft limit on memory rises with what is in flight. Set `GOMEMLIMIT` for a fixed one.

### Time and clocks

- A cell's time is now what three wall clocks agree on, with stated bounds. If most of them step by under an hour, `admitted_at` follows at once, and no dose ages by the step.
- **`confirm-time` no longer lets an outage age doses by itself.** Add `--passed` to your runbook for a cell that was simply off, or restored from disks. Without it, doses count for up to a day more. `unfence` no longer guesses this from the logs.
- `confirm-time` declines a time that is over five minutes from what three clocks bear out. Set the machines' clocks first.
- A cell halts with the reason `clock` while no three wall clocks and no three uptimes agree within 4 seconds, as with two replicas down and a broken counter among the rest. It resumes by itself. Start the other replicas or mend the clock.
- A cell also halts if its wall clocks get over 10 seconds ahead of most uptimes that it knows, but not of three. Start the other replicas, mend the clocks, or confirm the time.
- If the clocks' readings were over a second late or apart, doses count for that much longer, for a day.
- A hospital can move straight after its cell's time was corrected.
- A new leader waits for a fourth clock only if the first three differ, so the loss of the leader's zone is over sooner.

### Founding and recovery

- `backup` and `restore` are new: see Backup and restore. `init`, or else the first backup, makes `keys/backup.key`. Keep a copy of it off the machines.
  The new alert `UnidoseBackupStale` opens a ticket until a cell has a backup. An admin's token for every hospital can read a whole cell, at `POST /v1/backup`.
- `unfence` waits for a cell that is still hearing its witnesses, where it used to refuse. It reads each action log once and not three times, and needs 33 bytes of memory for each line, where it needed 9.
- A machine can move to a new address with no restart of the others. `readdress` edits the file and issues the keys. Running replicas and shims dial each replica where their
  `unidose.toml` now has it, and the Go client finds it too. A machine with an older key no longer takes a connection from one with a newer key of the same name.
- A cell is founded once. After that, five empty disks start fenced, even if the shims' disks are empty too, and need `unfence`. An upgraded cell counts as founded.
  To discard a trial's orders, run `init` for a new deployment.
- A new cell whose replicas run from bundles starts fenced. Add `unidose found DIR` to your scripts, after `init --hosts` or `grow --hosts` and the replicas' first start.
  Run `init` again for a deployment that an earlier build laid out and that has never run.
- `vouch` refuses a disk that was last used on another machine, or under another host name. Switch that machine off or reboot it, and add `--old-machine-is-off`.
  `POST /v1/vouch` answers 409 and takes `old_machine_is_off=true`, and the Go clients have `VouchMoved`.
- After a sync has failed, a restarted replica writes again what its disk may lack before it acknowledges anything.

### JSON, FHIR and HL7 doors

- `GET /v1/hospitals/H/orders` lists orders by patient and state, as does the Go client's `Orders`. The trail shows it as a read of `orders`.
- An order can be cancelled: by `PUT …/orders/ID/cancellation`, `unidose cancel` or the Go clients' `Cancel`. Tokens with the role `ordering` or `pharmacist` may do so.
  The order ends `failed` with the new reason `cancelled`, and FHIR shows its request as `cancelled`. If your sender places a failed order anew by itself, make it leave these out.
  Metrics count them under the `outcome` `cancelled`, and no alert fires for them.
- HL7's ORC-1 `CA` and `DC`, and FHIR's statuses `cancelled` and `stopped`, now cancel the order, where they were refused. Before you upgrade, check that no sender uses a cancelled id for a later dose.
- An order that a door refuses is counted, listed and put in the trail, where its status is 422. Load `deploy/alerts.yml` again for `UnidoseOrdersRefused`. `/metrics` now names the hospitals that have had a refusal.
- A sender that forgets TLS or MLLP's frame leaves a line in the log, and so does an issuer's key that is skipped. A flaw in a key's certificates or thumbprints no longer skips it.
- An HL7 message is read in the character set of its MSH-18, and Windows-1252 and its like are taken. If a sender names an 8859 set and writes UTF-8, mend its MSH-18, or its accented names will no longer match your tables.
- An HL7 batch and a FHIR Bundle are refused by name.
- FHIR's searches take `patient`, `status`, `_count` and `_sort`, and have pages. One with no parameter lists the hospital's orders, where it got 400.
- A MedicationDispense has `whenHandedOver`.
- A token with the role `pharmacist` can override a rejection for `dose_limit` or `interaction`: by `PUT …/orders/ID/override`, `unidose override` or the Go clients' `Override`.
  The new order's id is `ID~o`. Before you use this, check that your outside systems and the readers of your export take an `order_id` with `~`, of up to 68 characters.
- The record of such a rejection has `rejection`, with the limit and the total, or the earlier order that it interacts with. HL7 and FHIR give those in words.
- A drug's code of a coding system that the site has not declared is refused, HL7's `L` among them, as is an NDC that is not one. Before you upgrade, add the system to the
  vocabulary's new `drug_systems` if its codes are the formulary's own, or list each code in a `vocabulary.drug`. A code with no system passes as before.
- An HL7 start or end with no offset is refused if MSH-7 has none and no `time_zone` is set. That includes ORC-15. Set the vocabulary's new `time_zone`.
  The one in an `hl7_site` serves too, but if you add that one, a resend of an order from a disk of format 7 can get `cannot_tell`.
- A FHIR start or end that is only a date is refused if `authoredOn` is in UTC and the hospital's zone could change the answer. Set `time_zone` in the vocabulary.
- A dose lapses 24 hours after its own start, however late its order took effect. In HL7 the pharmacist's timing overrules the prescriber's, so a period of over a day that
  the pharmacist ends needs its own ONCE. Add that to RXE-1 or to the TQ1 after it.
- These refusals stop only a new order. One that an earlier build admitted gets its record when it is resent, even if it has no date.
  There are two exceptions, so let senders' queues drain first. One is an order of format 7 that is over 8 KiB, or that is marked as forbidden, replacing or a test. The other is a resend whose text has changed, after you have set a `time_zone`.
- A message that may be a resend, if only the settings still listed one of its names, gets AR with `cannot_tell`, or 503. It got AE or 422. List the name again.
  That includes values of ORC-1, ORC-5, MSH-11 and MSH-16, and a `time_zone` that is newer than the record. A cancellation or a hold still gets AE.
- A query parameter that a route lacks gets 400, as does one that is given twice, a `copies` or `closed` other than `true` or `false`, and an unknown `system`.
  A FHIR read takes only `_format` and `_pretty`. Such parameters had no effect, so drop them, and filter the answer yourself.

### Limits and the Go client

- `init` sets `max_in_flight` to 131,072. To carry over 30,000 orders a second in an existing cell, raise it in `unidose.toml` and run `settings --apply`.
- A replica lets 65,536 orders wait for the log, and reads as many lines of a stream ahead. So a short burst now waits, where it got 429. A lasting overload still gets 429, but its backlog may clear slowly.
- A token's idle HTTP/2 connections no longer get its orders refused.
- The Go client keeps a stream's orders at the leader unless the cell is overloaded, and hedges all of them if that falls silent. It needs `body` to be the last member of a stream's answer, as every build writes it.
- On an HTTP/2 connection with over 4,000 writes or 4 MB a second, a small request or answer may wait 2 ms to share a packet.

### Reaching outside systems

- A system may have many instances, each for its own hospitals and with its own timing. `unidose systems --apply` takes up a change with no restart, and `GET /v1/instances` lists them.
  A deployment with one of each needs no change. A new order of a hospital that no instance serves gets 422, which is `once.ErrUnserved` in the library. A move is refused while the two cells disagree on the hospital's instances.
- `init` takes `--outside SYSTEM/INSTANCE=...,for=H+H` and `--cabinets N`, and a `[[region]]` takes `hospitals`. It refuses a hospital that no one cell could serve. A system with over 1,000 instances gets a shim for each cell.
- A running shim takes up each valid edit of its systems' tables and of `timing.call`, and stops calling a system whose table is gone. So save such an edit only when it should take effect.
- On SIGTERM a shim waits for its replies for as long as `timing.call` allows, and not for 5 seconds. Install the new `unidose-shim@.service`, which waits for it and allows more files.
- `shim_connected` is 1 only if every instance is connected, and a shim is ready if any is. `shim_instances` and `shim_connected_instances` count them.
- `doubts`, `reconcile`, `unfence` and `audit` take `SYSTEM/INSTANCE`. A resolution of a named instance's call gets 422 unless it has that `instance`, so add the field to your scripts before you name instances.
  `reconcile` refuses another instance's log. `unfence` needs every instance's log, finds them with `--logs FOLDER`, and gives the cell the file's instances. It refuses two instances' logs that have the same call, unless `--despite` names it.
- HL7's text for `dose_limit` and `interaction` ends with `except by a pharmacist's override`. `audit` fails a call to the wrong instance.
- In the metrics, the label `system` is `SYSTEM/INSTANCE` for a named instance in trouble, and `SYSTEM/*` for the other named ones. Load the new alerts and dashboard before you name instances.
- A system at a new address settles earlier calls only once it has repeated one of its old replies. Otherwise their doubts have `address_changed`, and wait for you.
- A hospital may move between two cells that share its own instances, though their other systems differ.
- `protocol = "rest"` calls a vendor's own API from a mapping file, with the abilities `not_performed`, `lookup` and `idempotency`. Any system's read-only calls may be `repeatable`.
- `try` makes real test calls to a system, and checks its abilities. With `protocol = "go"`, a shim runs the application's own code.
- A call that was redelivered is voided only by a resolution that gives its `redeliveries`, as the list of doubts has them. Any other gets 422. Add the field to your scripts before you declare `idempotency`.
- An HTTP error from the formulary fails its order at once, and not at the deadline. Set `repeatable = true` to have it asked again. After 16 errors in a row, a system counts as out of reach.
- `Host` is now `tls.server_name`, if that is set, and lacks the port if that is the default. If a proxy routes by the address, give it the name too.

### Doubts, reconcile and export

- `export`, `reconcile`, `move` and `unfence` are several times faster. `GET /v1/export` heeds `Prefer: wait` once it has caught up, so drop that header if you want an empty page at once.
- Without `--void-absent`, `reconcile` leaves the older records unread once every line of the log is matched, and says how many. Give it the whole log to hear of old resolutions that it lacks.
- `reconcile --guided` voids absent calls while orders flow. It holds back calls to the system during its restart, which `acts` shows as `hold_calls`.
- `reconcile --void-absent` voids no call for being absent while a cell of that system is out of reach. Run it again when the cell is back, or use `resolve`.
- `reconcile` prints a second line, with how many lines it read and matched, and `--json` has the same counts. It warns of answered calls that the log lacks. `unfence` prints the counts of each log.
- Commands read files with CR or CRLF line ends or a byte order mark. A list of doubts, a token file or the configuration may be UTF-16. A log, history or trace in UTF-16 is refused: save it as UTF-8.
- A log's last line is passed over as torn only if it is the start of a JSON object. Any other is refused: remove it from your copy. A CR within a line now ends it.
- A shim keeps an old connection for ten minutes after `settle` has answered a call that was made on it, so a late reply raises its incident.
- Over `mllp`, an ACK with a value that is not final (an OBX-11 other than empty, F or C) no longer answers its call, which is in doubt until a final one comes. Have the system send that, with the same `ref`, before you upgrade.
- Every replica now logs and counts a report that a shim had no right to make, so one such report adds 5 to the sum of `unidose_refused_reports_total`. The alert needs no change.
- Two replies with the same `ref` are one performance: if they differ, the incident is `different_reply`, not `performed_twice`. A system must give each performance a `ref` of its own, or none.
- A malformed reply that says a dose was released now counts it. A resolution that voids such a call, or denies the release, is refused.
- After a restore, a plain `export` of every cell has the orders that moved in the lost time, with no need for `--copies`. An archive may get that hospital's earlier orders from two cells: keep one line for each hospital and `order_id`.

### Console, incidents and alerts

- An order's page shows its incidents, and says what is now known. `GET …/orders/ID/incidents` lists them, and the header `Unidose-Incidents` counts them.
  A resend of such an order is no longer told, at any door or by `order`, that nothing was released. Its status and its record are the same as before.
- A doubt says what follows if it is resolved as never performed, in `if_void` and `resend_until`. So do the console's dialog, a new last column of `doubts`,
  and `resolve`, on standard error or with `--dry-run`. `GET …/orders/ID/doubts` lists one order's. `reconcile` names, on standard error, each call that it voids whose order may then fail.
- A closing that finds the incident closed by another token, or in other words, gets 409 with the `cause` `already_closed`, and `incidents --close` exits 1.
  The Go client returns `ErrAlreadyClosed`. If a script may close an incident twice, give the same `why` each time, or accept that error.
- `UnidoseOrdersFailing` goes by the new `unidose_last_failure_timestamp_seconds`, and so also fires for an order that fails after its 202. Load `deploy/alerts.yml` and `deploy/dashboard.json` again.
  For a cell's rate, use the new `unidose_orders_ended_total`: the slope of `unidose_last_position` counts failures too.
- `unidose_order_wait_seconds` and `unidose_recent_call_seconds` leave out failed orders.
- The console finds a patient's orders, lists today's failures and rejections and the latest refusals, and cancels or overrides an order. Its badges count only the token's hospitals.
  There the role `pharmacist` alone now opens an order that is unfinished or can be overridden, or has been resolved, cancelled or overridden.
- The console shows served and failed orders apart. It has a banner for an open incident, a system out of reach or a recent failure. `status` counts open incidents.

### Keys and tokens

- A sender's certificate is refused outside its own dates, and `token issue` refuses one that has expired. Before you upgrade, check each that was given
  with `--certificate-file`, and issue a new token for any that has been renewed. A new certificate's token shows that date in `token list`.
- `unfence` first gives the cell the tokens and revocations that its folder or another cell has. Run it from the folder in which they were last changed.

### Commands and settings

- `init --hosts` gives each shim a standby if hosts in two zones run shims, and warns if not. Enable the units of the nodes `shim-SYSTEM-2` too, or pass `--standby=false`. Existing deployments are unchanged.
- Where cells share machines, `init --hosts` puts the first shims on those that lead no cell. Existing deployments keep their layout.
- A hosts file takes `shim_zone`, for a cell over distant zones. A standby that starts with the first shim leaves the work to it.
- A `rate` now gets one cell for each 26,000 orders a second, and not 15,000. Give `cells` to keep the old number. `init --rate` does the same on one machine.
- Cells that share machines keep their leaders on different ones while some are down, and prefer different zones. So a cell's lead may move once after the upgrade.
- In an overload, hospitals take turns, and the busiest is refused first. One that sends over half of a shared cell's orders, and over about 6,000 a second, can get 429 once the cell is four fifths full. `status` says which hospital to move, and `GET /v1/status` gives an admin the field `demand`.
- An election waits for no replica that is known to be down, and allows for the measured round trips.
- `load` and the benchmarks take far less CPU for each order. Above 6,000 events a second they send once a millisecond, and above 30,000 every 2 ms. That wait counts as added.

### The library

- Every application has the route `GET /v1/TENANTs/T/TASKs`, with `Server.List` and `onceclient.List`. An application with a route of its own at that path no longer starts: move or drop that route.
  `onceclient.Words` has a third field, `Subject`, so name the fields where you make one.
- `unfence` calls a `Count`'s functions from several goroutines, for different tenants. They must share no variable between lanes.
- `client.NewFeed` and `onceclient.NewFeed` place many orders at once, with no goroutine for each.
- Every application's tasks can be cancelled, through the JSON door, the command `cancel` or `Server.Cancel`. Give a reply such as "declined" the method `ChangedNothing`.
  `cancellation` is now one of the record's own names, so rename a request's field or a note that has it. Rename a command of your own that is called `cancel`.
- `App.Overridable` and `Task.Waives` let a person override a rejection. With `App.Particulars`, a door's cancellation is refused if it describes another task.
- After a restore, a task whose rules leave out a logged call no longer has a fault at its next call to that system. It ends, with an `unexplained` incident.
- `Server.Sendings` lets a door compare a request with the one that has taken its id.
- A route that is added with `Server.Route` refuses every query parameter that it does not name. If yours reads any, pass their names after the handler.
- `oncetest.Run` draws its seeds from a hash of your module's Go sources, and no longer at random. To search further with the same code, raise `-once.seeds`, or give it with `-once.seed`.

### Building, testing and releasing

- `go build ./cmd/unidose` optimises by a profile, and shares no compiled package with the tests. Give `go test ./...` the flag `-pgo=off`, as `scripts/test` does.
- `unidose-lab bench --door` measures the FHIR or the HL7 door. `load` and `bench` keep up to 1,000,000 events under way.
- `unidose-lab engine` measures one engine and its store while records expire. `oncetest.Bench` does so for any application.
- `scripts/test` runs only the quick tests, without the race detector. `.ci/run` runs them all. Its step `test` is now `race`, `simulator` and `other-simulations`.
- `unidose-lab bench` spreads CPU time over the orders served while it was measured, and its row `capacity` no longer resends a 429. To compare an earlier build, measure it again with `--binary`.
  Its last line gives microseconds an order in place of `CPU-s/1000`, and `--split` divides them into path, engine and store.
- The stand-ins take less CPU time. Their latencies and logs are the same, but a busy one sends replies together, up to 0.75 ms late.

### Documents

- The runbook is now the folder `docs/operating/`, and the integration guide is `docs/integration/`.
  An alert's `runbook` annotation is now a whole path, such as `docs/operating/doubts.md#a-call-in-doubt`. If you build links from it, put only the repository's address before it.

## Format 11

These are the changes since the builds that wrote format 7. The `format` label of the metric `unidose_responsive` shows which one a node writes.

### Deployments

- Nodes of formats 7 to 10 can't be peers of these. See Upgrades.
- The cells of a region must reach each other's peer ports. Open them in your firewall.
- A replica needs more disk: 192 MiB of log for a peer that takes a snapshot, copies of three executables, and 4 MiB more state. A hospital's plain values take twice the room once it has moved back.
- A replica exits if it has no room for a snapshot, or may not look into `marker_dir`. Give it room for two states, and access to that folder.
- An HTTP shim refuses to start with too low a limit on open files. Raise the limit to the figure that it names.

### Commands

- `unfence` needs `--log` for every system. It refuses logs that may lack an owed call: see its new flag `--whole-since`.
- `unfence` refuses a cell whose window, `ahead` or retention is shorter than the file's. Run `settings --apply` first.
- `unfence` of disks that remember a move which a serving cell has forgotten fences that cell too. Replay both.
- `vouch` for a stopped replica must run as the owner of its data folder.
- `status` names no other cause of delay in a cell that is halted.
- `doubts`, `incidents` and `reconcile` work on the cells in reach, and exit 1 if one is not. `status` exits 1 while any order is held up. Check scripts that read these codes.
- `reconcile` refuses a deployment's folder that lacks a cell: use a current `unidose.toml`. It marks its resolutions as `logged`, and raises incidents for the unexplained calls of a removed cell.
- `confirm-time` only chooses between times that are near, and refuses one that is an hour from three agreeing clocks.
- `move` is refused if the cells' times differ by over 10 s, if an order is dated beyond the destination's retention, or if no replica has sealed a page. Many cells says what to do.
- `grow` never gives a name twice. Keep `keys/cell-names` with the authority's key.
- `export --copies` gives the orders that a restore left only as copies. The routes of the export and the trail take `copies`.
- `resolve` takes a reply to a read-only call, and a doubt says whether it `needs_nobody`.
- `token list` says where a token differs, `acts` lists moves, vouches and replays, and every command prints UTC.

### Doors

These are now refused. Change the sender, or the hospital's vocabulary, before you upgrade.

- An order with no date. Send ORC-9, ORC-15 or `authoredOn`. The settings `require_ordered_at` and `fhir.require_authored_on` have no effect, and `init` no longer writes them. A file that has them still loads.
- A patient's id from an authority that is not listed. Add your own to `patient_id_authorities`.
- A FHIR search by `Patient/ID` where that is not the hospital's number. Read the patient's doses through the JSON API.
- An HL7 order of over 8 KiB. Send less text.
- An HL7 order from a facility with no table, if its hospital's site moves `order_id`. Give that facility an `hl7_site`.
- An HL7 dose in mg whose only strength is another product's. List the drug's `per_item`.
- A bare quantity that a site has moved, beside a measure in RXE-11. Set `fields.unit`.
- A FHIR extension that forbids or replaces the order, and some texts and dates that could mean two things. The answer names the field.
- An order whose period of under 5 minutes has ended, and a course or an overdue dose whose order takes effect after its start.
- A token's name or a JWT's subject that is not printable. Issue another.

These changed too:

- An HTTP/1.1 connection ends with its stream. Dial again for the next.
- A 422 for an order that is dated too far ahead has the `cause` `too_early`.
- The digest that stands for an id which FHIR can't spell has a new form, and a read by it gets 400. Search by `identifier`.
- The routes of doubts and incidents send the headers `Unidose-Cells` and `Unidose-Cell`.
- An HL7 connection in enhanced mode no longer paces its sender at 32 waiting messages, so a burst for one bin can get CR. Send those messages again.

### Availability

A client that resends after 429 and 503 needs no change.

- 429 comes sooner: for a backlog at a system, for over 64 orders at once for one patient, and for an order that would wait for over 64 others in turn or for 42% of its deadline. Other hospitals may wait about 10 s behind one flood.
- While 64 of a patient's orders wait for one drug, that patient's others are admitted one at a time.
- A lost formulary reply fails its order after 30 s, or 18 s under `total`. It was 6 s.
- After an outage that has outlasted the deadline, an order may fail in the second half of its own.
- A cell that has been in a move or been unfenced starts up to 3 s later while another of its region is down. It is fenced if a replica of it starts while a restored neighbour serves with no shim in reach, so start shims first.
- With two replicas down and a third diverged, the cell halts. After a power cut of the whole cell, a hung disk can call for a vouch.
- A dead leader is replaced later while a replica is flooded or most are stalling, and about 0.2 s later if only three are left.
- A read or a waiting order gets 503 if a fence is lifted meanwhile. A halted cell that is full answers 503, and not 429.

### Outside systems

- A system with `settle` must repeat its reply's `ref`, and should accept 16 more connections. It may get hundreds of questions about one lane at once, each up to three times.
- A register without `settle` gets one more dose for each stuck probe or restart, at waits that double from 6 s.
- An HTTP system carries somewhat less on the same sockets, so raise `sockets` if it was near its limit. It should answer a half-close, or each renewal of sockets costs an epoch.
- Over `mllp`, a fraction is an NM, and a value with no other form is an ED. An OBX-11 of X, W or D makes a bad reply, as does an ID of N that has further parts or is not final. Check your mapping.
- Over `mllp`, an ACK that says `PERFORMED` with final values is proof even if it is not AA.

### The library

- A value that JSON would change is refused, in the rules, the Go client and a route's answer. Use types that survive JSON.
- The test kit refuses a call into a standard package that it does not list. Keep such calls out of the rules.
- `once.Prepay` returns an error, and is told the bytes that a door keeps. `once.RecordsIn` also returns the entries, with a nil record for one that has none. Update their callers.
