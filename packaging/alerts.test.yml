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

  - name: a healthy fleet raises nothing, though it is new and the other queriers sweep now and then
    interval: 1m
    input_series:
      - {series: 'tallyproof_ready{instance="q1"}', values: '1+0x60'}
      - {series: 'tallyproof_ready{instance="q2"}', values: '1+0x60'}
      - {series: 'tallyproof_ready{instance="q3"}', values: '1+0x60'}
      - {series: 'tallyproof_registered_hosts{instance="q1"}', values: '9+0x60'}
      - {series: 'tallyproof_switched_off_hosts{instance="q1"}', values: '0+0x60'}
      - {series: 'tallyproof_check_ins_total{instance="q1", recorded="true"}', values: '0+0x14 1+1x45'}
      - {series: 'tallyproof_sweeps_started{instance="q1"}', values: '0+4x60'}
      - {series: 'tallyproof_sweeps_started{instance="q2"}', values: '0+0.5x60'}
      - {series: 'tallyproof_sweep_seconds{instance="q1"}', values: '1.2+0x60'}
      - {series: 'tallyproof_answer_seconds_bucket{instance="q1", le="3"}', values: '0+80x60'}
      - {series: 'tallyproof_answer_seconds_bucket{instance="q1", le="4"}', values: '0+97x60'}
      - {series: 'tallyproof_answer_seconds_bucket{instance="q1", le="5"}', values: '0+100x60'}
      - {series: 'tallyproof_answer_seconds_bucket{instance="q1", le="+Inf"}', values: '0+100x60'}
      - {series: 'tallyproof_last_backup_timestamp_seconds{instance="q1"}', values: '0+0x60'}
      - {series: 'tallyproof_certificate_expiry_timestamp_seconds{instance="q1"}', values: '7776000+0x60'}
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 1h
        exp_samples: []

  - name: no check-ins, a second sweeper, an old backup and an expiring certificate each raise their alert
    interval: 1m
    input_series:
      - {series: 'tallyproof_registered_hosts{instance="q1"}', values: '9+0x1500'}
      - {series: 'tallyproof_switched_off_hosts{instance="q1"}', values: '0+0x1500'}
      - {series: 'tallyproof_check_ins_total{instance="q1", recorded="true"}', values: '5+0x1500'}
      - {series: 'tallyproof_sweeps_started{instance="q1"}', values: '0+4x1500'}
      - {series: 'tallyproof_sweeps_started{instance="q2"}', values: '0+3x1500'}
      - {series: 'tallyproof_last_backup_timestamp_seconds{instance="q1"}', values: '-604800+0x1500'}
      - {series: 'tallyproof_certificate_expiry_timestamp_seconds{instance="q1"}', values: '864000+0x1500'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TallyproofCannotSave"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="TallyproofNoCheckIns"}', value: 1}
          - {labels: '{alertname="TallyproofSeveralQueriersSweep"}', value: 1}
          - {labels: '{alertname="TallyproofBackupOld"}', value: 1}
          - {labels: '{alertname="TallyproofCertificateExpiring"}', value: 1}
