# Prometheus alert rules. Each runbook annotation is the path of the section that says what to do.
# They expect the job names of prometheus.yml.
groups:
  - name: unidose
    rules:
      - alert: UnidoseCallInDoubt
        expr: max by (cell, system) (unidose_calls{stage="in_doubt", system!~"formulary(/.*)?"} and on (cell, node) unidose_replica_serving == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} {{ $labels.system }} calls of cell {{ $labels.cell }} are in doubt, and need a pharmacist"
          runbook: docs/operating/doubts.md#a-call-in-doubt

      - alert: UnidoseIncident
        expr: max by (cell) (unidose_incidents_open and on (cell, node) (unidose_replica_serving == 1 or on (cell, node) unidose_cell_halted == 1)) > 0
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} has {{ $value }} open incidents: a patient may have had a wrong dose"
          runbook: docs/operating/doubts.md#an-incident

      - alert: UnidoseReportRefused
        expr: sum by (cell) (increase(unidose_refused_reports_total[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "A shim of cell {{ $labels.cell }} made a report that it had no right to make: its key may have been stolen"
          runbook: docs/operating/doubts.md#a-refused-report

      - alert: UnidoseCellFenced
        expr: max by (cell) (unidose_cell_fenced) == 1
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} has forgotten something, and releases nothing until an operator acts"
          runbook: docs/operating/disaster-recovery.md#a-fenced-cell

      - alert: UnidoseCellLacksLogs
        expr: max by (cell) (unidose_cell_lacks_logs) == 1
        labels: {severity: page}
        annotations:
          summary: "Some hospitals of cell {{ $labels.cell }} get no doses until unfence is given another action log"
          runbook: docs/operating/disaster-recovery.md#a-missing-log

      - alert: UnidoseCellNotServing
        expr: sum by (cell) (unidose_replica_serving) == 0 or (count by (cell) (up{job="unidose-replica"}) unless count by (cell) (unidose_replica_serving))
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No replica of cell {{ $labels.cell }} is taking orders"
          runbook: docs/operating/disaster-recovery.md#a-lost-majority

      - alert: UnidoseNoReplicaToSpare
        expr: sum by (cell) (unidose_replica_serving) <= 3 > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} is down to {{ $value }} serving replicas: one more loss stops it"
          runbook: docs/operating/outages.md#a-lost-zone

      - alert: UnidoseCellCannotHeal
        expr: min by (cell, replica) (unidose_replica_irreplaceable and on (cell, node) unidose_replica_serving == 1) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is silent, and no spare of cell {{ $labels.cell }} can take its name"
          runbook: docs/operating/cells.md#when-a-cell-cant-heal

      - alert: UnidoseNoSpareReady
        expr: max by (cell) (unidose_spares_ready and on (cell, node) unidose_replica_serving == 1) == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} has no spare left for the next machine that is lost"
          runbook: docs/operating/cells.md#getting-a-spare-back

      - alert: UnidoseNodeDown
        expr: up{job=~"unidose-.*"} == 0 or unidose_responsive == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not responding"
          runbook: docs/operating/outages.md#a-lost-machine

      - alert: UnidoseReplicaNotServing
        expr: unidose_replica_serving == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is running but takes no orders; its /readyz says why"
          runbook: docs/operating/outages.md#a-lost-machine

      - alert: UnidoseDiskLow
        expr: unidose_replica_disk_low == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} is running out of room"
          runbook: docs/operating/outages.md#a-full-disk

      - alert: UnidoseDisksFull
        expr: max by (cell) (unidose_cell_disks_full and on (cell, node) unidose_replica_serving == 1) == 1
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} refuses new orders, since fewer than three of its disks have room to spare"
          runbook: docs/operating/outages.md#a-full-disk

      - alert: UnidoseDiskSetAside
        expr: unidose_replica_disk_lost{how="set_aside"} == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found its disk damaged, and has not caught up yet"
          runbook: docs/operating/outages.md#a-diverged-or-damaged-replica

      - alert: UnidoseDamagedDiskKept
        expr: unidose_replica_damaged_disk_kept == 1 and unidose_replica_serving == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} still keeps a damaged disk, whose patients' data never expires: delete it"
          runbook: docs/operating/outages.md#a-diverged-or-damaged-replica

      - alert: UnidoseDiskMended
        expr: unidose_replica_disk_mended == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} mended a damaged file as it started, so check its hardware"
          runbook: docs/operating/outages.md#a-diverged-or-damaged-replica

      - alert: UnidoseClockWrong
        expr: max by (cell, replica) (unidose_clock_wrong) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.replica }} disagrees with the time of cell {{ $labels.cell }}"
          runbook: docs/operating/outages.md#a-wrong-clock

      - alert: UnidoseMostClocksWrong
        expr: sum by (cell) (max by (cell, replica) (unidose_clock_wrong)) >= 3
        labels: {severity: page}
        annotations:
          summary: "Most clocks of cell {{ $labels.cell }} disagree with its time; at an hour apart, it halts"
          runbook: docs/operating/outages.md#a-wrong-clock

      - alert: UnidoseSystemOutOfReach
        expr: max by (cell, system) ((unidose_system_open - unidose_system_on_probation) and on (cell, node) unidose_replica_serving == 1) < 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} cannot reach {{ $labels.system }}, or it has fallen silent"
          runbook: docs/operating/outages.md#an-outside-system-out-of-reach

      - alert: UnidoseOrdersDeferred
        expr: max by (cell) (unidose_orders_deferred and on (cell, node) unidose_replica_serving == 1) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} orders of cell {{ $labels.cell }} are released and not yet billed"
          runbook: docs/operating/outages.md#deferred-calls

      # One hospital is refused at half of the limit.
      - alert: UnidoseDeferredNearLimit
        expr: max by (cell) (unidose_orders_deferred / unidose_orders_deferred_limit and on (cell, node) unidose_replica_serving == 1) > 0.4
        labels: {severity: page}
        annotations:
          summary: "Cell {{ $labels.cell }} owes so many calls that it will soon refuse orders"
          runbook: docs/operating/outages.md#deferred-calls

      - alert: UnidoseBadReplies
        expr: increase(unidose_shim_bad_replies_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.system }} gave replies that could not be used; the log of {{ $labels.node }} names the calls"
          runbook: docs/operating/doubts.md#a-bad-reply

      - alert: UnidoseReplicaOutvoted
        expr: increase(unidose_shim_dissents_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.replica }} voted for a different {{ $labels.system }} call than its peers"
          runbook: docs/operating/outages.md#a-diverged-or-damaged-replica

      # This goes by the cell's own record, since an order can fail long after its client has had a 202.
      - alert: UnidoseOrdersFailing
        expr: time() - (max by (cell) (unidose_last_failure_timestamp_seconds) > 0) < 300
        labels: {severity: page}
        annotations:
          summary: "Orders of cell {{ $labels.cell }} have failed, and released nothing"
          runbook: docs/operating/alerts.md#slow-refused-or-failing-orders

      - alert: UnidoseOverloaded
        expr: sum by (cell) (rate(unidose_order_answers_total{outcome="overloaded"}[1m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps answering 429"
          runbook: docs/operating/alerts.md#slow-refused-or-failing-orders

      - alert: UnidoseOrdersRefused
        # A count begins at its first refusal, which increase alone would miss.
        expr: >-
          sum by (cell, hospital) (increase(unidose_refusals_total{hospital!=""}[10m])) > 0
          or sum by (cell, hospital) (unidose_refusals_total{hospital!=""} unless unidose_refusals_total offset 10m)
        labels: {severity: ticket}
        annotations:
          summary: "Orders of hospital {{ $labels.hospital }} are being refused, so their doses will not come"
          runbook: docs/operating/alerts.md#a-failing-feed

      - alert: UnidoseAuthenticationFailing
        expr: sum by (cell, door) (increase(unidose_failed_authentications_total[5m])) > 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Clients of cell {{ $labels.cell }} keep showing bad tokens at the {{ $labels.door }} door"
          runbook: docs/operating/keys.md#tokens

      - alert: UnidoseOrdersSlow
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(unidose_order_wait_seconds_bucket[5m]))) > 2.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One order in a hundred waits over 2.5 s in cell {{ $labels.cell }}"
          runbook: docs/operating/alerts.md#slow-refused-or-failing-orders

      # A certificate lasts 45 days and is renewed daily, so this is a week of failed renewals.
      - alert: UnidoseCertificateNotRenewed
        expr: unidose_certificate_expiry_timestamp_seconds{of="node"} - time() < 38 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} has not been renewed for a week"
          runbook: docs/operating/keys.md#renewing-certificates

      - alert: UnidoseCertificateExpiring
        expr: unidose_certificate_expiry_timestamp_seconds{of!="doors"} - time() < 21 * 86400
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.of }} certificate that {{ $labels.node }} uses expires within three weeks"
          runbook: docs/operating/keys.md#renewing-certificates

      # A company's certificate may last for as little as a week.
      - alert: UnidoseCompanyCertificateExpiring
        expr: unidose_certificate_expiry_timestamp_seconds{of="doors"} - time() < 2 * 86400
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "The certificate that {{ $labels.node }} serves to clients expires within two days"
          runbook: docs/operating/keys.md#your-companys-certificate

      - alert: UnidoseCompanyCertificateRefused
        expr: unidose_certificate_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} can't use the files of doors.tls, and would not start again"
          runbook: docs/operating/keys.md#your-companys-certificate

      - alert: UnidoseAuthorityExpiring
        expr: min(unidose_certificate_expiry_timestamp_seconds{of="authority"}) - time() < 180 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate authority expires within 180 days"
          runbook: docs/operating/keys.md#replacing-the-authority

      - alert: UnidosePortFlooded
        expr: increase(unidose_evicted_connections_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A port of {{ $labels.node }} is full, and keeps closing the connections of a {{ $labels.of }}"
          runbook: docs/operating/alerts.md#a-flood

      - alert: UnidoseLeaderFlapping
        expr: max by (cell) (changes(unidose_replica_term[15m])) > 6
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps holding elections"
          runbook: docs/operating/alerts.md#slow-refused-or-failing-orders

      - alert: UnidoseBackupStale
        expr: min by (cell) (unidose_backup_age_seconds and on (node) unidose_replica_serving == 1) > 15 * 60
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} has no recent backup"
          runbook: docs/operating/backups.md#a-stale-backup
