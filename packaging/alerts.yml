# Prometheus alert rules for Tallyproof's queriers, scraped as the job `tallyproof`.
# docs/operations.md has the scrape config, and what to do about hosts that are not heard.
groups:
  - name: tallyproof
    rules:
      - alert: TallyproofCannotSave
        expr: (sum(tallyproof_ready) or vector(0)) < 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Fewer than three queriers are ready, so answers are not being saved.

      - alert: TallyproofQuerierDown
        expr: up{job="tallyproof"} == 0 or tallyproof_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. Its /readyz says why."

      - alert: TallyproofRelayQuarantined
        expr: max(tallyproof_quarantined_relays) > 0
        labels: {severity: ticket}
        annotations:
          summary: A relay signed an invalid report. The proof is at /v1/quarantine.

      - alert: TallyproofStoresUnheard
        expr: min(tallyproof_silent_stores) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} stores neither answer nor check in. If they are down, run `tallyproof store confirm-outage`."

      - alert: TallyproofStoresCutOff
        expr: min(tallyproof_cut_off_stores) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} stores check in and are not heard: a firewall, or an attack. See `tallyproof store outages`."

      - alert: TallyproofHostsCutOff
        expr: min(tallyproof_cut_off_hosts / tallyproof_registered_hosts) > 0.001
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Hosts check in and are not heard. `tallyproof host list --state cut_off` lists them.

      # Answers are suspect once the away and the unheard together pass a tenth of the fleet.
      - alert: TallyproofManyHostsAway
        expr: min(tallyproof_away_hosts / (tallyproof_registered_hosts - tallyproof_dormant_hosts)) > 0.07
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Repair the hosts that are away, or make them dormant with `tallyproof host expire`.

      - alert: TallyproofRestoreUnfinished
        expr: max(tallyproof_restore_unfinished) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The ledger was restored, or may have been rolled back, so no answer is verified. Run `tallyproof restore status`.

      # The window must be longer than the check-in period. Hosts that are new or off need not have checked in.
      - alert: TallyproofNoCheckIns
        expr: |
          sum(increase(tallyproof_check_ins_total{recorded="true"}[30m])) == 0
            and min(min_over_time((tallyproof_registered_hosts - tallyproof_switched_off_hosts)[30m:1m])) > 0
            and max(tallyproof_registered_hosts offset 30m) > 0
        labels: {severity: ticket}
        annotations:
          summary: No agent checks in, so hosts that die stay unheard. Can stores reach the queriers over HTTPS?

      - alert: TallyproofHostsCloned
        expr: max(tallyproof_cloned_hosts) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} hosts have clones, which are in no count and make small counts suspect. Run `tallyproof host clones`."

      - alert: TallyproofRelaysDown
        expr: min(tallyproof_down_relays) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} relays answer no pings. `tallyproof relay list` lists them."

      - alert: TallyproofRelaysAccused
        expr: min(tallyproof_named_relays - tallyproof_quarantined_relays) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Relays drop replies, or serve stores that are cut off. `tallyproof relay list` lists them.

      # Keep this a little under `tallyproof settings --tolerated-absent`, which is 0.9 by default.
      - alert: TallyproofMostHostsSwitchedOff
        expr: min(tallyproof_switched_off_hosts / tallyproof_registered_hosts) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: So many hosts are switched off that answers are suspect, or soon will be.

      - alert: TallyproofNobodySweeps
        expr: sum(changes(tallyproof_sweeps_started[5m])) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No querier is sweeping the fleet, so a store could go unheard without an alert.

      # The others also sweep once in a while, to see whether they reach a host that the sweeper misses.
      - alert: TallyproofSeveralQueriersSweep
        expr: count(increase(tallyproof_sweeps_started[5m]) > 5) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Queriers cannot forward questions to the sweeper, so the fleet is doing extra work.

      # Receipts that take this long leave little of the 5 s for witnesses, and for the next sweep.
      - alert: TallyproofFleetCongested
        expr: tallyproof_sweep_seconds > 2 and changes(tallyproof_sweeps_started[2m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Most stores are slow to answer, so sweeps have slowed down. Look at the top relays' CPU and links.

      - alert: TallyproofAnswersNotVerified
        expr: |
          sum(rate(tallyproof_answers_total{status!="verified"}[15m]))
            / sum(rate(tallyproof_answers_total[15m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than 5% of answers are suspect or incomplete.

      - alert: TallyproofAnswersSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(tallyproof_answer_seconds_bucket[15m]))) > 4
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over a tenth of the answers take over 4 s, of the 5 s that they may.

      - alert: TallyproofOverloaded
        expr: sum(rate(tallyproof_http_responses_total{route="/v1/queries", code="429"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Questions are being refused because too many are in flight.

      # A fleet that has never had a backup gives 0, and so has a day to take its first.
      - alert: TallyproofBackupOld
        expr: time() - max(tallyproof_last_backup_timestamp_seconds) > 7 * 86400
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: No backup has been taken for over a week. Run `tallyproof ledger backup`.

      - alert: TallyproofCertificateExpiring
        expr: tallyproof_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires within three weeks. Renew it, as with `tallyproof querier certify`, and restart that querier."

      # These two go by the queriers that are ready, or by all if none is. Two of three are not
      # ready, since they cannot save answers, but they still check monitors.
      - alert: TallyproofMonitorFiring
        expr: |
          max by (monitor) (tallyproof_monitor_firing
            and on (instance) tallyproof_ready == scalar(max(tallyproof_ready))) == 1
        labels: {severity: page}
        annotations:
          summary: "More hosts match than {{ $labels.monitor }} allows. Run `tallyproof monitor show {{ $labels.monitor }}`."

      # A dark store alone would raise this for every monitor, so it is left to the stores' own alert.
      - alert: TallyproofMonitorBlind
        expr: |
          max by (monitor) ((tallyproof_monitor_unheard_stores or tallyproof_monitor_healthy)
            and on (instance) tallyproof_ready == scalar(max(tallyproof_ready))) == 0
            or time() - max by (monitor) (tallyproof_monitor_last_check_timestamp_seconds)
              > 2 * max by (monitor) (tallyproof_monitor_period_seconds) + 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.monitor }} gets no verified answers, so it could miss an outbreak."

      - alert: TallyproofWebhookFailing
        expr: min by (monitor) (tallyproof_monitor_pending_calls) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The webhook of {{ $labels.monitor }} is not accepting calls. `tallyproof monitor show` says why."
