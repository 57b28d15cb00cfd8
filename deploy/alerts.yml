# Prometheus alert rules for nodes, the chain and its etcd, scraped under job="tarnwell". The durations assume 10 s blocks and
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
          summary: "{{ $labels.instance }} does not answer; after silence_blocks its ledgers are reassigned"

      - alert: TarnwellLedgerStalled
        expr: tarnwell_ledger_health{health="stalled"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} commits no updates, as seen by {{ $labels.instance }}"

      - alert: TarnwellLedgerDegraded
        expr: tarnwell_ledger_health{health="degraded"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A member of ledger {{ $labels.ledger }} does not vote, as seen by {{ $labels.instance }}"

      # A restart of the operator takes two changes, and a rolling restart of a quorum a few more.
      - alert: TarnwellLeaderFlapping
        expr: increase(tarnwell_leader_changes_total[10m]) > 12
        labels: {severity: warning}
        annotations:
          summary: "The leader of ledger {{ $labels.ledger }} keeps changing"

      - alert: TarnwellChainFork
        expr: tarnwell_node_problem{kind="chain_fork"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The chain contradicts the blocks that {{ $labels.instance }} holds"

      - alert: TarnwellChainRecovering
        expr: tarnwell_chain_recovering == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The chain signs no blocks until the nodes that its /ready names have answered"

      # etcd's own metrics, from the members that hold the chain's journal.
      - alert: TarnwellJournalNearlyFull
        expr: etcd_mvcc_db_total_size_in_use_in_bytes{job="tarnwell"} > 0.6 * etcd_server_quota_backend_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The chain's journal nears the quota of {{ $labels.instance }}; a failed append stops the chain"

      - alert: TarnwellNodeUnreachable
        expr: tarnwell_node_problem{kind=~"api_unreachable|peer_unreachable|isolated"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is cut off from wallets or peers: {{ $labels.kind }}"

      - alert: TarnwellCertificateExpiry
        expr: tarnwell_node_problem{kind="certificate_expiry"} == 1
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 14 days"

      - alert: TarnwellOverloaded
        expr: avg_over_time(tarnwell_core_load_percent[1m]) > 90
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The core thread of {{ $labels.instance }} has no spare time"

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

      # A source defers new debits to a destination at 24,576 unacknowledged messages.
      - alert: TarnwellChannelBacklog
        expr: >
          tarnwell_ledger_channel_backlog > 8192
          and on (instance, ledger) tarnwell_replica_state{role="operator"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has {{ $value }} unacknowledged messages on one channel"

      # A compaction can write a second copy of all table files before it deletes the first.
      - alert: TarnwellDiskNearlyFull
        expr: >
          tarnwell_disk_free_bytes < 0.15 * tarnwell_disk_size_bytes
          or predict_linear(tarnwell_disk_free_bytes[1h], 6 * 3600) < 0
          or tarnwell_archive_disk_free_bytes < 0.15 * tarnwell_archive_disk_size_bytes
          or predict_linear(tarnwell_archive_disk_free_bytes[1h], 6 * 3600) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is nearly full"

      - alert: TarnwellDiskFillsSoon
        expr: tarnwell_disk_until_full_seconds < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is full within 14 days"

      - alert: TarnwellDiskLimitsNode
        expr: tarnwell_node_problem{kind=~"backfill_paused|seats_paused|disk_full"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has paused work for lack of disk space: {{ $labels.kind }}"

      - alert: TarnwellChainUnreachable
        expr: tarnwell_chain_connected == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the settlement chain"
