# Run by `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a doubt pages, but not on the stale word of a replica that is cut off
    interval: 15s
    input_series:
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 1x8}
      - {series: 'unidose_replica_serving{cell="a", node="a2"}', values: 0x8}
      - {series: 'unidose_calls{cell="a", node="a1", system="cabinet", stage="in_doubt"}', values: 2x3 0x4}
      - {series: 'unidose_calls{cell="a", node="a2", system="cabinet", stage="in_doubt"}', values: 2x8}
    alert_rule_test:
      - alertname: UnidoseCallInDoubt
        eval_time: 45s
        exp_alerts:
          - exp_labels: {cell: a, system: cabinet, severity: page}
            exp_annotations: {summary: "2 cabinet calls of cell a are in doubt, and need a pharmacist", runbook: docs/operating/doubts.md#a-call-in-doubt}
      - {alertname: UnidoseCallInDoubt, eval_time: 2m, exp_alerts: []}

  - name: a cell that can't heal is told of, but not on the word of a replica that is cut off
    interval: 1m
    input_series:
      - {series: 'unidose_replica_serving{cell="a", node="a3"}', values: 1x70}
      - {series: 'unidose_replica_serving{cell="a", node="a4"}', values: 0x70}
      - {series: 'unidose_replica_irreplaceable{cell="a", node="a3", replica="a2"}', values: 1x70}
      - {series: 'unidose_replica_irreplaceable{cell="a", node="a4", replica="a1"}', values: 1x70}
      - {series: 'unidose_spares_ready{cell="a", node="a3"}', values: 0x70}
    alert_rule_test:
      - alertname: UnidoseCellCannotHeal
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cell: a, replica: a2, severity: ticket}
            exp_annotations: {summary: "a2 is silent, and no spare of cell a can take its name", runbook: docs/operating/cells.md#when-a-cell-cant-heal}
      - alertname: UnidoseNoSpareReady
        eval_time: 61m
        exp_alerts:
          - exp_labels: {cell: a, severity: ticket}
            exp_annotations: {summary: Cell a has no spare left for the next machine that is lost, runbook: docs/operating/cells.md#getting-a-spare-back}

  - name: owed calls page before they reach their limit
    interval: 15s
    input_series:
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 1x8}
      - {series: 'unidose_orders_deferred{cell="a", node="a1"}', values: 0+10x8}
      - {series: 'unidose_orders_deferred_limit{cell="a", node="a1"}', values: 100x8}
    alert_rule_test:
      - {alertname: UnidoseDeferredNearLimit, eval_time: 1m, exp_alerts: []}
      - alertname: UnidoseDeferredNearLimit
        eval_time: 90s
        exp_alerts:
          - exp_labels: {cell: a, severity: page}
            exp_annotations: {summary: Cell a owes so many calls that it will soon refuse orders, runbook: docs/operating/outages.md#deferred-calls}

  - name: a cell pages whether its replicas refuse orders or are all gone
    interval: 15s
    input_series:
      - {series: 'up{job="unidose-replica", cell="a"}', values: 1x4}
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 0x4}
      - {series: 'up{job="unidose-replica", cell="b"}', values: 0x4}
      - {series: 'up{job="unidose-replica", cell="c"}', values: 1x4}
      - {series: 'unidose_replica_serving{cell="c", node="c1"}', values: 1x4}
    alert_rule_test:
      - alertname: UnidoseCellNotServing
        eval_time: 1m
        exp_alerts:
          - exp_labels: {cell: a, severity: page}
            exp_annotations: {summary: No replica of cell a is taking orders, runbook: docs/operating/disaster-recovery.md#a-lost-majority}
          - exp_labels: {cell: b, severity: page}
            exp_annotations: {summary: No replica of cell b is taking orders, runbook: docs/operating/disaster-recovery.md#a-lost-majority}

  # The test's clock starts at zero, so each value is the seconds that are left.
  - name: a certificate opens a ticket when its renewals stop, and pages well before it expires
    interval: 1m
    input_series:
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a1", of="node"}', values: 3801600x120} # 44 days
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a2", of="node"}', values: 3196800x120} # 37 days
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a3", of="node"}', values: 1728000x120} # 20 days
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a1", of="authority"}', values: 8640000x120} # 100 days
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a1", of="doors"}', values: 432000x120} # 5 days
      - {series: 'unidose_certificate_expiry_timestamp_seconds{node="a2", of="doors"}', values: 86400x120} # 1 day
      - {series: 'unidose_certificate_refused{node="a1"}', values: 0x120}
      - {series: 'unidose_certificate_refused{node="a2"}', values: 1x120}
    alert_rule_test:
      - alertname: UnidoseCompanyCertificateExpiring
        eval_time: 90m
        exp_alerts:
          - exp_labels: {node: a2, of: doors, severity: page}
            exp_annotations: {summary: The certificate that a2 serves to clients expires within two days, runbook: docs/operating/keys.md#your-companys-certificate}
      - alertname: UnidoseCompanyCertificateRefused
        eval_time: 90m
        exp_alerts:
          - exp_labels: {node: a2, severity: ticket}
            exp_annotations: {summary: "a2 can't use the files of doors.tls, and would not start again", runbook: docs/operating/keys.md#your-companys-certificate}
      - alertname: UnidoseCertificateNotRenewed
        eval_time: 90m
        exp_alerts:
          - exp_labels: {node: a2, of: node, severity: ticket}
            exp_annotations: {summary: The certificate of a2 has not been renewed for a week, runbook: docs/operating/keys.md#renewing-certificates}
          - exp_labels: {node: a3, of: node, severity: ticket}
            exp_annotations: {summary: The certificate of a3 has not been renewed for a week, runbook: docs/operating/keys.md#renewing-certificates}
      - alertname: UnidoseCertificateExpiring
        eval_time: 90m
        exp_alerts:
          - exp_labels: {node: a3, of: node, severity: page}
            exp_annotations: {summary: The node certificate that a3 uses expires within three weeks, runbook: docs/operating/keys.md#renewing-certificates}
      - alertname: UnidoseAuthorityExpiring
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: The certificate authority expires within 180 days, runbook: docs/operating/keys.md#replacing-the-authority}

  - name: a system pages when it is closed or silent
    interval: 15s
    input_series:
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 1x8}
      - {series: 'unidose_system_open{cell="a", node="a1", system="billing"}', values: 1 1 0 0 1 1 1 1 1}
      - {series: 'unidose_system_on_probation{cell="a", node="a1", system="billing"}', values: 0 0 0 0 1 1 0 0 0}
    alert_rule_test:
      - {alertname: UnidoseSystemOutOfReach, eval_time: 15s, exp_alerts: []}
      - alertname: UnidoseSystemOutOfReach
        eval_time: 75s
        exp_alerts:
          - exp_labels: {cell: a, system: billing, severity: page}
            exp_annotations: {summary: "Cell a cannot reach billing, or it has fallen silent", runbook: docs/operating/outages.md#an-outside-system-out-of-reach}
      - {alertname: UnidoseSystemOutOfReach, eval_time: 2m, exp_alerts: []}

  - name: an incident pages until it is closed, even from a halted cell, but not on a stale replica's word
    interval: 15s
    input_series:
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 1x4}
      - {series: 'unidose_incidents_open{cell="a", node="a1"}', values: 0 2 2 0 0}
      - {series: 'unidose_replica_serving{cell="a", node="a2"}', values: 0x4}
      - {series: 'unidose_incidents_open{cell="a", node="a2"}', values: 2x4}
      - {series: 'unidose_replica_serving{cell="b", node="b1"}', values: 0 0 1 1 1}
      - {series: 'unidose_cell_halted{cell="b", node="b1", reason="incidents"}', values: 1 1 0 0 0}
      - {series: 'unidose_incidents_open{cell="b", node="b1"}', values: 2048 2048 0 0 0}
    alert_rule_test:
      - alertname: UnidoseIncident
        eval_time: 15s
        exp_alerts:
          - exp_labels: {cell: a, severity: page}
            exp_annotations: {summary: "Cell a has 2 open incidents: a patient may have had a wrong dose", runbook: docs/operating/doubts.md#an-incident}
          - exp_labels: {cell: b, severity: page}
            exp_annotations: {summary: "Cell b has 2048 open incidents: a patient may have had a wrong dose", runbook: docs/operating/doubts.md#an-incident}
      - {alertname: UnidoseIncident, eval_time: 1m, exp_alerts: []}

  - name: one refused report pages
    interval: 15s
    input_series:
      - {series: 'unidose_refused_reports_total{cell="a", node="a1"}', values: 0 0 0 1 1}
    alert_rule_test:
      - {alertname: UnidoseReportRefused, eval_time: 30s, exp_alerts: []}
      - alertname: UnidoseReportRefused
        eval_time: 1m
        exp_alerts:
          - exp_labels: {cell: a, severity: page}
            exp_annotations:
              summary: "A shim of cell a made a report that it had no right to make: its key may have been stolen"
              runbook: docs/operating/doubts.md#a-refused-report

  - name: an order that fails after its 202 pages once, for five minutes, and a replica that replays its log does not page again
    interval: 1m
    input_series:
      - {series: 'unidose_order_answers_total{cell="a", node="a1", outcome="failed"}', values: 0x10}
      - {series: 'unidose_last_failure_timestamp_seconds{cell="a", node="a1"}', values: 0 0 100x8}
      - {series: 'unidose_last_failure_timestamp_seconds{cell="a", node="a2"}', values: 0 0 100x4 0 100x2}
    alert_rule_test:
      - {alertname: UnidoseOrdersFailing, eval_time: 1m, exp_alerts: []}
      - alertname: UnidoseOrdersFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cell: a, severity: page}
            exp_annotations: {summary: "Orders of cell a have failed, and released nothing", runbook: "docs/operating/alerts.md#slow-refused-or-failing-orders"}
      - {alertname: UnidoseOrdersFailing, eval_time: 9m, exp_alerts: []}

  - name: a hospital's first refusal is noticed, and so is a later one
    interval: 1m
    input_series:
      - {series: 'unidose_refusals_total{cell="a", hospital="h1", reason="malformed"}', values: _x5 1x20 2x5}
      - {series: 'unidose_refusals_total{cell="a", reason="malformed"}', values: 1+1x30}
    alert_rule_test:
      - alertname: UnidoseOrdersRefused
        eval_time: 6m
        exp_alerts: &refused
          - exp_labels: {cell: a, hospital: h1, severity: ticket}
            exp_annotations: {summary: "Orders of hospital h1 are being refused, so their doses will not come", runbook: docs/operating/alerts.md#a-failing-feed}
      - {alertname: UnidoseOrdersRefused, eval_time: 20m, exp_alerts: []}
      - {alertname: UnidoseOrdersRefused, eval_time: 28m, exp_alerts: *refused}

  - name: a backup that has stopped is noticed, though a replica that is cut off still calls it new
    interval: 1m
    input_series:
      - {series: 'unidose_backup_age_seconds{cell="a", node="a1"}', values: 30x10 60+60x40}
      - {series: 'unidose_backup_age_seconds{cell="a", node="a2"}', values: 30x50}
      - {series: 'unidose_replica_serving{cell="a", node="a1"}', values: 1x50}
      - {series: 'unidose_replica_serving{cell="a", node="a2"}', values: 0x50}
    alert_rule_test:
      - {alertname: UnidoseBackupStale, eval_time: 30m, exp_alerts: []}
      - alertname: UnidoseBackupStale
        eval_time: 45m
        exp_alerts:
          - exp_labels: {cell: a, severity: ticket}
            exp_annotations: {summary: Cell a has no recent backup, runbook: "docs/operating/backups.md#a-stale-backup"}
