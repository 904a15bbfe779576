# Prometheus alert rules for Tallyproof's queriers, scraped as the job `tallyproof`.
# docs/operations.md has the scrape config, and what to do when one of these fires.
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
        expr: min(tallyproof_unheard_stores) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} stores are out of reach, and their hosts are in no count."

      - alert: TallyproofAnswersNotVerified
        expr: |
          sum(rate(tallyproof_answers_total{status!="verified"}[15m]))
            / sum(rate(tallyproof_answers_total[15m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than 5% of answers are suspect or incomplete.

      - alert: TallyproofAnswersSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tallyproof_answer_seconds_bucket[15m]))) > 3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The slowest answers are close to the 5 s limit.

      - alert: TallyproofOverloaded
        expr: sum(rate(tallyproof_http_responses_total{route="/v1/queries", code="429"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Questions are being refused because too many are in flight.
