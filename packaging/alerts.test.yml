# Run with `promtool test rules packaging/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: an outbreak pages while one of three queriers is down
    interval: 1m
    input_series:
      - {series: 'tallyproof_ready{instance="q1"}', values: '0+0x10'}
      - {series: 'tallyproof_monitor_firing{instance="q1", monitor="m"}', values: '1+0x10'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TallyproofMonitorFiring", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{value: 1}]

  - name: the old state of a querier that is cut off neither raises an alert nor silences one
    interval: 1m
    input_series:
      - {series: 'tallyproof_ready{instance="q1"}', values: '1+0x10'}
      - {series: 'tallyproof_monitor_firing{instance="q1", monitor="m"}', values: '0+0x10'}
      - {series: 'tallyproof_monitor_healthy{instance="q1", monitor="m"}', values: '0+0x10'}
      - {series: 'tallyproof_ready{instance="q5"}', values: '0+0x10'}
      - {series: 'tallyproof_monitor_firing{instance="q5", monitor="m"}', values: '1+0x10'}
      - {series: 'tallyproof_monitor_healthy{instance="q5", monitor="m"}', values: '1+0x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{monitor="m", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TallyproofMonitorBlind"}', value: 1}]
