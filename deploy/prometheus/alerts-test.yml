# Run with: promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: what a role does not measure raises no alert
    interval: 1m
    input_series:
      - { series: meridian_quorum_margin, values: NaN NaN NaN NaN NaN NaN NaN }
      - { series: meridian_standbys_ready, values: NaN NaN NaN NaN NaN NaN NaN }
      - { series: meridian_clock_skew_seconds, values: NaN NaN NaN NaN NaN NaN NaN }
      - { series: meridian_seats_crowded, values: NaN NaN NaN NaN NaN NaN NaN }
      - { series: meridian_audit_lag_seconds, values: NaN NaN NaN NaN NaN NaN NaN }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 6m, exp_samples: [] }
  - name: a new proof alerts for an hour, also on a node that has only just been scraped
    interval: 1m
    input_series:
      - { series: meridian_evidence_proofs, values: 1x70 2x70 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 1m, exp_samples: [{ value: 1 }] }
      - { expr: count(ALERTS), eval_time: 65m, exp_samples: [] }
      - { expr: count(ALERTS), eval_time: 72m, exp_samples: [{ value: 1 }] }
  - name: an old proof raises no alert again after its node was down, or lost its disk
    interval: 1m
    input_series:
      - { series: 'meridian_evidence_proofs{instance="down"}', values: 1x119 stale _x2 1x120 }
      - { series: 'meridian_evidence_proofs{instance="down for hours"}', values: 1x30 stale _x110 1x100 }
      - { series: 'meridian_evidence_proofs{instance="wiped"}', values: 1x119 0x10 1x120 }
    alert_rule_test:
      - { eval_time: 150m, alertname: MeridianCheatingProved, exp_alerts: [] }
      - { eval_time: 181m, alertname: MeridianCheatingProved, exp_alerts: [] }
  - name: each alarm alerts once, however many nodes raise it
    interval: 1m
    input_series:
      - { series: 'meridian_alarms{code="bank_suspended", instance="a"}', values: 1x9 }
      - { series: 'meridian_alarms{code="bank_suspended", instance="b"}', values: 1x9 }
      - { series: 'meridian_alarms{code="old_rules", instance="a"}', values: 1x9 }
      - { series: 'meridian_alarms{code="epochs_used_up", instance="a"}', values: 0x9 }
    promql_expr_test:
      - expr: count by (alertname, code) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="MeridianBankCannotPay", code="bank_suspended"}', value: 1 }
          - { labels: '{alertname="MeridianAlarm", code="old_rules"}', value: 1 }
  - name: a gateway that has a quorum and cannot pay is critical
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_quorum{bank="B01"}', values: 1x5 }
      - { series: 'meridian_gateway_can_pay{bank="B01"}', values: 1 0x4 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing", severity="critical"})', eval_time: 3m, exp_samples: [{ value: 1 }] }
  - name: an issue or a redemption alerts for a quarter of an hour, and a node that replays old ones does not
    interval: 1m
    input_series:
      - { series: 'meridian_ledger_fundings{instance="a"}', values: 7x30 8x30 }
      - { series: 'meridian_ledger_fundings{instance="b"}', values: NaN 0x18 3 7x40 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 25m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="MeridianSupplyChanged"})', eval_time: 32m, exp_samples: [{ value: 1 }] }
      - { expr: count(ALERTS), eval_time: 50m, exp_samples: [] }
  - name: crowded seats alert only if they do not move back
    interval: 1m
    input_series:
      - { series: meridian_seats_crowded, values: 1x8 0 1x12 0 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 8m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 19m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertstate="firing", alertname="MeridianSeatsCrowded"})', eval_time: 20m, exp_samples: [{ value: 1 }] }
      - { expr: count(ALERTS), eval_time: 23m, exp_samples: [] }
  - name: the last spare member failing is critical
    interval: 1m
    input_series:
      - { series: meridian_quorum_margin, values: 2 1 1 0 0 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 2m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertstate="firing", severity="critical"})', eval_time: 4m, exp_samples: [{ value: 1 }] }
  - name: a bank alerts when a tenth of its writes are slow, and not for a hundredth or for none at all
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_write_seconds_count{bank="B01"}', values: 0+1000x10 }
      - { series: 'meridian_gateway_write_seconds_bucket{bank="B01", le="0.25"}', values: 0+900x10 }
      - { series: 'meridian_gateway_write_seconds_count{bank="B02"}', values: 0+1000x10 }
      - { series: 'meridian_gateway_write_seconds_bucket{bank="B02", le="0.25"}', values: 0+990x10 }
      - { series: 'meridian_gateway_write_seconds_count{bank="B03"}', values: 5x10 }
      - { series: 'meridian_gateway_write_seconds_bucket{bank="B03", le="0.25"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{ labels: '{alertname="MeridianPaymentsSlow", bank="B01"}', value: 1 }]
  - name: refused and pending payments alert, and declined ones do not
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_outcomes_total{bank="B01", status="applied"}', values: 0+984x10 }
      - { series: 'meridian_gateway_outcomes_total{bank="B01", status="refused"}', values: 0+8x10 }
      - { series: 'meridian_gateway_outcomes_total{bank="B01", status="pending"}', values: 0+8x10 }
      - { series: 'meridian_gateway_outcomes_total{bank="B02", status="declined"}', values: 0+1000x10 }
      - { series: 'meridian_gateway_outcomes_total{bank="B02", status="pending"}', values: 0+1x10 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{alertname="MeridianPaymentsFailing", bank="B01"}', value: 1 }]
  - name: a small bank's outage alerts on both sides, and the usual rejections and resends do not
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_messages_total{bank="B01", direction="sent", counterparty="B02", status="ACSC"}', values: 0+9000x10 }
      - { series: 'meridian_gateway_messages_total{bank="B01", direction="sent", counterparty="B02", status="RJCT", code="AC03"}', values: 0+300x10 }
      - { series: 'meridian_gateway_messages_total{bank="B01", direction="sent", counterparty="B02", status="PDNG", reason="not_yet_due"}', values: 0+9000x10 }
      - { series: 'meridian_gateway_messages_total{bank="B01", direction="sent", counterparty="B03", status="RJCT", code="AB05"}', values: 0+4x10 }
      - { series: 'meridian_gateway_messages_total{bank="B01", direction="sent", counterparty="B04", status="RJCT", code="AC03"}', values: 0 0 0 0 1 1 1 2 2 2 2 }
      - { series: 'meridian_gateway_messages_total{bank="B03", direction="received", counterparty="B01", status="RJCT", code="AB05"}', values: 0+4x10 }
    promql_expr_test:
      - expr: count by (alertname, bank, direction, counterparty) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="MeridianMessagesRejected", bank="B01", direction="sent", counterparty="B03"}', value: 1 }
          - { labels: '{alertname="MeridianMessagesRejected", bank="B03", direction="received", counterparty="B01"}', value: 1 }
  - name: an inbox alerts once no gateway of its bank is polled, unless the bank only pays
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B01", instance="a"}', values: 0+60x5 }
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B01", instance="b"}', values: NaN NaN NaN NaN NaN NaN }
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B02", instance="a"}', values: 0+60x5 }
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B02", instance="b"}', values: 0x5 }
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B03", instance="a"}', values: NaN NaN NaN NaN NaN NaN }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="MeridianInboxNotPolled", bank="B01"}', value: 1 }]
  - name: a bank that has signed off alerts only if it forgets to sign on
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_signed_off{bank="B01"}', values: 1x130 }
      - { series: 'meridian_gateway_inbox_unpolled_seconds{bank="B01"}', values: 0+60x130 }
      - { series: 'meridian_gateway_messages_total{bank="B02", direction="sent", counterparty="B01", status="RJCT", code="AB08"}', values: 0+50x130 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples: [{ labels: '{alertname="MeridianSignedOff", bank="B01"}', value: 1 }]
  - name: a member alerts when its stages add up to a long wait
    interval: 1m
    input_series:
      - { series: 'meridian_stage_operations_total{instance="slow"}', values: 0+1000x10 }
      - { series: 'meridian_stage_seconds_total{instance="slow", stage="notarize"}', values: 0+150x10 }
      - { series: 'meridian_stage_seconds_total{instance="slow", stage="finalize"}', values: 0+150x10 }
      - { series: 'meridian_stage_operations_total{instance="quick"}', values: 0+1000x10 }
      - { series: 'meridian_stage_seconds_total{instance="quick", stage="notarize"}', values: 0+60x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{ labels: '{alertname="MeridianLedgerSlow", instance="slow"}', value: 1 }]
  - name: a slow member and a hung disk each alert once
    interval: 1m
    input_series:
      - { series: 'meridian_member_slow{instance="a", member="core-2"}', values: 1x9 }
      - { series: 'meridian_member_slow{instance="b", member="core-2"}', values: 1x9 }
      - { series: 'meridian_member_slow{instance="a", member="core-3"}', values: 1x9 }
      - { series: 'meridian_member_slow{instance="b", member="core-3"}', values: 0x9 }
      - { series: 'meridian_disk_wait_seconds{instance="b"}', values: 0+60x9 }
      - { series: 'meridian_alarms{instance="b", code="disk_hung"}', values: 1x9 }
    promql_expr_test:
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="MeridianMemberSlow", member="core-2"}', value: 1 }
          - { labels: '{alertname="MeridianDiskHung"}', value: 1 }
  - name: views that only expire raise no alert
    interval: 1m
    input_series:
      - { series: 'meridian_view_changes_total{instance="a", cause="expired"}', values: 0+3x9 }
      - { series: 'meridian_view_changes_total{instance="b", cause="silent"}', values: 0+2x9 }
      - { series: 'meridian_view_changes_total{instance="b", cause="stalled"}', values: 0+1x9 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="MeridianViewsSkipped", instance="b"}', value: 1 }]
  - name: an inbox alerts only if it stays behind
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_inbox_behind{bank="B01"}', values: 1x5 }
      - { series: 'meridian_gateway_inbox_behind{bank="B02"}', values: 0 0 0 0 1 1 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianInboxBehind", bank="B01"}', value: 1 }]
  - name: only a gateway whose backups have stopped alerts
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_backup_age_seconds{bank="B01"}', values: 0+60x40 }
      - { series: 'meridian_gateway_backup_age_seconds{bank="B02"}', values: 45x40 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{alertname="MeridianGatewayBackupStale", bank="B01"}', value: 1 }]
  - name: only a backup that stays on its data's disk alerts
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_backup_shares_disk{bank="B01"}', values: NaN 1x20 }
      - { series: 'meridian_gateway_backup_shares_disk{bank="B02"}', values: NaN 1x2 0x18 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="MeridianBackupSharesDisk", bank="B01"}', value: 1 }]
  - name: a disk alerts two weeks before it is full, and a gateway's before it is half full
    interval: 4m
    input_series:
      - { series: 'meridian_disk_size_bytes{instance="node"}', values: 10000x400 }
      - { series: 'meridian_disk_free_bytes{instance="node"}', values: 9000-2x400 }
      - { series: 'meridian_disk_size_bytes{instance="slow node"}', values: 10000x400 }
      - { series: 'meridian_disk_free_bytes{instance="slow node"}', values: 9000-1x400 }
      - { series: 'meridian_disk_size_bytes{instance="gateway"}', values: 10000x400 }
      - { series: 'meridian_disk_free_bytes{instance="gateway"}', values: 9000-1x400 }
      - { series: 'meridian_gateway_can_pay{instance="gateway", bank="B01"}', values: 1x400 }
      - { series: 'meridian_disk_size_bytes{instance="slow gateway"}', values: 10000x400 }
      - { series: 'meridian_disk_free_bytes{instance="slow gateway"}', values: 9000-0.5x400 }
      - { series: 'meridian_gateway_can_pay{instance="slow gateway", bank="B02"}', values: 1x400 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20h, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - { labels: '{alertname="MeridianDiskShort", instance="node"}', value: 1 }
          - { labels: '{alertname="MeridianDiskShort", instance="gateway"}', value: 1 }
  - name: a message that runs out alerts for an hour, also if it does so at a start
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_messages_run_out_total{bank="B01"}', values: 1x70 }
      - { series: 'meridian_gateway_messages_run_out_total{bank="B02"}', values: 0x70 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianMessagesRunOut", bank="B01"}', value: 1 }]
      - expr: ALERTS
        eval_time: 68m
        exp_samples: []
  - name: a second credit alerts for an hour
    interval: 1m
    input_series:
      - { series: 'meridian_gateway_second_credits_total{bank="B01"}', values: 0x2 1x70 }
      - { series: 'meridian_gateway_second_credits_total{bank="B02"}', values: 0x73 }
    promql_expr_test:
      - expr: count by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="MeridianCreditedTwice", bank="B01"}', value: 1 }]
      - expr: ALERTS
        eval_time: 70m
        exp_samples: []
  - name: a device that stays down alerts, and one that falters does not
    interval: 1m
    input_series:
      - { series: 'meridian_key_available{instance="down"}', values: 1 1 0 0 0 }
      - { series: 'meridian_key_available{instance="faltering"}', values: 1 1 1 1 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="MeridianKeyUnavailable", instance="down"}', value: 1 }]
  - name: certificates alert three weeks before they expire, and a failed reload after a minute
    interval: 1m
    input_series:
      - { series: 'meridian_tls_expiry_timestamp_seconds{file="tls_certificate"}', values: 1728000x3 }
      - { series: 'meridian_tls_expiry_timestamp_seconds{file="client_ca"}', values: 1900800x3 }
      - { series: 'meridian_tls_caller_expiry_timestamp_seconds{subject="teller"}', values: 86400x3 }
      - { series: 'meridian_reload_refusals{instance="broken"}', values: 1x3 }
      - { series: 'meridian_reload_refusals{instance="renewing"}', values: 0 0 0 1 }
    promql_expr_test:
      - expr: count by (alertname, file, subject, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="MeridianCertificateExpiring", file="tls_certificate"}', value: 1 }
          - { labels: '{alertname="MeridianCertificateExpiring", subject="teller"}', value: 1 }
          - { labels: '{alertname="MeridianReloadFailed", instance="broken"}', value: 1 }
  - name: an account alerts below its floor, or when it cannot be read
    interval: 1m
    input_series:
      - { series: 'meridian_account_floor{account="B01-1"}', values: 100x2 }
      - { series: 'meridian_account_available{account="B01-1"}', values: 500 200 99.99 }
      - { series: 'meridian_account_floor{account="B01-2"}', values: 100x2 }
      - { series: 'meridian_account_available{account="B01-2"}', values: 100x2 }
      - { series: 'meridian_account_age_seconds{account="B01-2"}', values: 0+60x2 }
    promql_expr_test:
      - expr: count by (alertname, account) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="MeridianLiquidityLow", account="B01-1"}', value: 1 }
          - { labels: '{alertname="MeridianLiquidityUnknown", account="B01-2"}', value: 1 }
