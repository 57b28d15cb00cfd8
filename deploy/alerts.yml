# Prometheus alert rules for nodes scraped under job="tarnwell". The durations assume 10 s blocks and
# a scrape interval of 5 s. Each alert has a section of the same name in docs/operating.md.
groups:
  - name: tarnwell
    interval: 5s
    rules:
      - alert: TarnwellNodeDown
        expr: up{job="tarnwell"} == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer; its ledgers are seized after 2 blocks of silence"

      # The second term projects the last minute's trend two minutes ahead.
      - alert: TarnwellLowHeadroom
        expr: >
          (tarnwell_ledger_headroom < 0.02 * tarnwell_ledger_balances
            or predict_linear(tarnwell_ledger_headroom[1m], 120) <= 0)
          and on (instance, ledger) tarnwell_replica_state{role="operator"}
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} is running out of headroom, and will refund incoming payments"

      - alert: TarnwellLaggingMember
        expr: tarnwell_replica_lag_updates > 32
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} updates behind on ledger {{ $labels.ledger }}"

      - alert: TarnwellAccusation
        expr: tarnwell_replica_accusations > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} members of ledger {{ $labels.ledger }} accuse its operator"

      # A source defers new debits to a destination at 16,384 unacknowledged messages.
      - alert: TarnwellChannelBacklog
        expr: >
          tarnwell_ledger_channel_backlog > 8192
          and on (instance, ledger) tarnwell_replica_state{role="operator"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has {{ $value }} unacknowledged messages on one channel"

      - alert: TarnwellDiskNearlyFull
        expr: >
          tarnwell_disk_free_bytes < 0.15 * tarnwell_disk_size_bytes
          or predict_linear(tarnwell_disk_free_bytes[1h], 6 * 3600) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is nearly full; a failed write stops the node"

      - alert: TarnwellChainUnreachable
        expr: tarnwell_chain_connected == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the settlement chain"
