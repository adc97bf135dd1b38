# Alert rules for Meridian nodes and gateways. Scrape them under job names that begin with "meridian".
groups:
  - name: meridian
    rules:
      - alert: MeridianProcessDown
        expr: up{job=~"meridian.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus"
          runbook: docs/monitoring.md#meridianprocessdown
      - alert: MeridianNoCertificates
        expr: meridian_certificate_age_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has seen no new certificate for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#meridiannocertificates
      - alert: MeridianQuorumMarginGone
        expr: meridian_quorum_margin <= 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} hears no more members than a quorum needs"
          runbook: docs/monitoring.md#meridianquorummargingone
      - alert: MeridianPaymentsFailing
        expr: >
          sum without (status) (rate(meridian_gateway_outcomes_total{status=~"refused|pending"}[2m]))
          / sum without (status) (rate(meridian_gateway_outcomes_total[2m])) > 0.01
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the payments of {{ $labels.bank }} are refused or left pending"
          runbook: docs/monitoring.md#meridianpaymentsfailing
      - alert: MeridianMessagesRejected
        # For each counterparty by itself, since a small bank's outage would be lost among a large one's payments.
        # A bank that has signed off rejects with AB08 on purpose.
        expr: >
          sum without (status, code, reason) (increase(meridian_gateway_messages_total{status="RJCT", code!="AB08"}[5m]))
          / sum without (status, code, reason) (increase(meridian_gateway_messages_total{status=~"ACSC|RJCT"}[5m])) > 0.2
          and sum without (status, code, reason) (increase(meridian_gateway_messages_total{status="RJCT", code!="AB08"}[5m])) >= 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of what {{ $labels.bank }} has {{ $labels.direction }} is rejected, with {{ or $labels.counterparty \"other banks\" }}"
          runbook: docs/monitoring.md#meridianmessagesrejected
      - alert: MeridianInboxNotPolled
        # One gateway that is polled is enough to be paid. The first comparison leaves out those with NaN.
        expr: >
          min by (job, bank) (meridian_gateway_inbox_unpolled_seconds >= 0) > 30
          unless on (job, bank) max_over_time(meridian_gateway_signed_off[1m]) == 1
        labels: { severity: critical }
        annotations:
          summary: "The system of {{ $labels.bank }} has not polled its inbox for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#meridianinboxnotpolled
      - alert: MeridianSignedOff
        expr: max by (job, bank) (meridian_gateway_signed_off) == 1
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.bank }} has been signed off for two hours"
          runbook: docs/monitoring.md#meridiansignedoff
      - alert: MeridianPaymentsSlow
        expr: >
          1 - rate(meridian_gateway_write_seconds_bucket{le="0.25"}[2m])
          / ignoring (le) rate(meridian_gateway_write_seconds_count[2m]) > 0.05
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the writes of {{ $labels.bank }} take over 250 ms"
          runbook: docs/monitoring.md#meridianpaymentsslow
      - alert: MeridianLedgerSlow
        expr: sum without (stage) (rate(meridian_stage_seconds_total[2m])) / rate(meridian_stage_operations_total[2m]) > 0.25
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "A transfer spends {{ $value | humanizeDuration }} at {{ $labels.instance }}, on average"
          runbook: docs/monitoring.md#meridianledgerslow
      - alert: MeridianMemberSlow
        expr: avg by (job, member) (meridian_member_slow) > 0.5
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is slow; 'meridian status' says why"
          runbook: docs/monitoring.md#meridianmemberslow
      - alert: MeridianDiskHung
        expr: meridian_disk_wait_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} has not answered for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#meridiandiskhung
      - alert: MeridianViewsSkipped
        expr: sum without (cause) (increase(meridian_view_changes_total{cause!="expired"}[5m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} saw many leaders replaced in five minutes"
          runbook: docs/monitoring.md#meridianviewsskipped
      - alert: MeridianNoStandbyReady
        expr: meridian_standbys_ready < 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees no standby that could take a seat"
          runbook: docs/monitoring.md#meridiannostandbyready
      - alert: MeridianSeatUnfilled
        expr: meridian_seats_unfilled > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A silent or convicted member has not been replaced"
          runbook: docs/monitoring.md#meridianseatunfilled
      - alert: MeridianSeatsCrowded
        expr: meridian_seats_crowded > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One site holds so many seats that losing it would stop the ledger"
          runbook: docs/monitoring.md#meridianseatscrowded
      - alert: MeridianFenced
        expr: meridian_fenced == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still waits for a new voting key"
          runbook: docs/monitoring.md#meridianfenced
      - alert: MeridianAuditLag
        expr: meridian_audit_lag_seconds > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The audit of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          runbook: docs/monitoring.md#meridianauditlag
      - alert: MeridianWrongResult
        expr: meridian_audit_alarm == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} disagrees with a certified result"
          runbook: docs/monitoring.md#meridianwrongresult
      - alert: MeridianCheatingProved
        # Against the most that it ever held, so that neither a gap in the samples nor a new disk makes a proof new.
        expr: meridian_evidence_proofs > 0 unless meridian_evidence_proofs <= max_over_time(meridian_evidence_proofs[30d:5m] offset 1h)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds a new proof that a member cheated"
          runbook: docs/monitoring.md#meridiancheatingproved
      - alert: MeridianHalted
        expr: meridian_halted == 1 or meridian_gateway_state{state="halted"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has halted on proof of a fork"
          runbook: docs/monitoring.md#meridianhalted
      - alert: MeridianBankCannotPay
        expr: max by (job, code) (meridian_alarms{code=~"bank_suspended|no_key_in_force"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The ledger lets a bank pay nothing: {{ $labels.code }}"
          runbook: docs/monitoring.md#meridianbankcannotpay
      - alert: MeridianAlarm
        # Every alarm that has no alert of its own.
        expr: max by (job, code) (meridian_alarms{code!~"halted|wrong_result|disk_hung|no_margin|seat_unfilled|fenced|bank_suspended|no_key_in_force"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The alarm {{ $labels.code }} is raised; 'meridian status' has its detail"
          runbook: docs/monitoring.md#meridianalarm
      # By the count and not the supply, which an issue and a redemption together can leave as it was.
      - alert: MeridianSupplyChanged
        expr: max(meridian_ledger_fundings) > max(meridian_ledger_fundings offset 15m)
        labels: { severity: warning }
        annotations:
          summary: Money was issued or redeemed
          runbook: docs/monitoring.md#meridiansupplychanged
      - alert: MeridianDiskFilling
        expr: meridian_disk_free_bytes / meridian_disk_size_bytes < 0.1 or predict_linear(meridian_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day"
          runbook: docs/monitoring.md#meridiandiskfilling
      # A gateway's largest merge needs as much room as it has data. A trend takes a day to tell.
      - alert: MeridianDiskShort
        expr: >
          (predict_linear(meridian_disk_free_bytes[3d], 14 * 86400) < 0
            or (predict_linear(meridian_disk_free_bytes[3d], 14 * 86400) < meridian_disk_size_bytes / 2
              and on (job, instance) meridian_gateway_can_pay))
          and meridian_disk_free_bytes offset 1d
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be too small within two weeks"
          runbook: docs/monitoring.md#meridiandiskshort
      - alert: MeridianClockSkew
        expr: abs(meridian_clock_skew_seconds) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanize }} s from the members' median"
          runbook: docs/monitoring.md#meridianclockskew
      - alert: MeridianGatewayCannotWrite
        expr: meridian_gateway_can_pay == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway of {{ $labels.bank }} on {{ $labels.instance }} cannot pay"
          runbook: docs/monitoring.md#meridiangatewaycannotwrite
      - alert: MeridianGatewayBackupStale
        expr: meridian_gateway_backup_age_seconds > 1800
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The newest backup of the gateway of {{ $labels.bank }} on {{ $labels.instance }} is {{ $value | humanizeDuration }} old"
          runbook: docs/monitoring.md#meridiangatewaybackupstale
      - alert: MeridianBackupSharesDisk
        expr: meridian_gateway_backup_shares_disk == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The backups of the gateway of {{ $labels.bank }} on {{ $labels.instance }} are on the disk of its data"
          runbook: docs/monitoring.md#meridianbackupsharesdisk
      - alert: MeridianInboxBehind
        expr: meridian_gateway_inbox_behind == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The gateway of {{ $labels.bank }} on {{ $labels.instance }} can be shown no offer"
          runbook: docs/monitoring.md#meridianinboxbehind
      - alert: MeridianMessagesRunOut
        expr: meridian_gateway_messages_run_out_total > 0 unless meridian_gateway_messages_run_out_total == meridian_gateway_messages_run_out_total offset 1h
        labels: { severity: warning }
        annotations:
          summary: "Messages {{ $labels.way }} by {{ $labels.bank }} have run out unacknowledged on {{ $labels.instance }}"
          runbook: docs/monitoring.md#meridianmessagesrunout
      - alert: MeridianCreditedTwice
        expr: meridian_gateway_second_credits_total > 0 unless meridian_gateway_second_credits_total == meridian_gateway_second_credits_total offset 1h
        labels: { severity: critical }
        annotations:
          summary: "Two banks have paid {{ $labels.bank }} the same payment, as {{ $labels.instance }} has seen"
          runbook: docs/monitoring.md#meridiancreditedtwice
      - alert: MeridianKeyUnavailable
        expr: meridian_key_available == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The device with the {{ $labels.key }} key of {{ $labels.instance }} does not sign"
          runbook: docs/monitoring.md#meridiankeyunavailable
      - alert: MeridianCertificateExpiring
        expr: (meridian_tls_expiry_timestamp_seconds or meridian_tls_caller_expiry_timestamp_seconds) - time() < 21 * 86400
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The certificate {{ $labels.file }}{{ $labels.subject }} at {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#meridiancertificateexpiring
      - alert: MeridianReloadFailed
        expr: meridian_reload_refusals > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot take up a changed token, TLS file or setting"
          runbook: docs/monitoring.md#meridianreloadfailed
      - alert: MeridianLiquidityLow
        expr: meridian_account_available < meridian_account_floor
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.account }} is below its floor, and can pay {{ $value | humanize }}"
          runbook: docs/monitoring.md#meridianliquiditylow
      - alert: MeridianLiquidityUnknown
        expr: meridian_account_age_seconds > 60
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not read {{ $labels.account }} for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#meridianliquidityunknown
