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
