# Run with: promtool test rules deploy/alerts.test.yml
# Each case has one series that must raise its alert and others that must not.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a node is down, and another restarts
    interval: 5s
    input_series:
      - {series: 'up{job="tarnwell",instance="down"}', values: 1 0x5}
      - {series: 'up{job="tarnwell",instance="restarted"}', values: 1 1 1 1 0 0 1}
      - {series: 'up{job="other",instance="other"}', values: 0x6}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples: [{labels: '{alertname="TarnwellNodeDown",instance="down"}', value: 1}]

  - name: headroom is low or falling, at the operator only
    interval: 5s
    input_series:
      - {series: 'tarnwell_ledger_headroom{instance="low",ledger="0"}', values: 19x12}
      - {series: 'tarnwell_ledger_balances{instance="low",ledger="0"}', values: 1000x12}
      - {series: 'tarnwell_replica_state{instance="low",ledger="0",role="operator"}', values: 1x12}
      - {series: 'tarnwell_ledger_headroom{instance="member",ledger="0"}', values: 19x12}
      - {series: 'tarnwell_ledger_balances{instance="member",ledger="0"}', values: 1000x12}
      - {series: 'tarnwell_replica_state{instance="member",ledger="0",role="member"}', values: 1x12}
      - {series: 'tarnwell_ledger_headroom{instance="falling",ledger="1"}', values: 250-10x12}
      - {series: 'tarnwell_ledger_balances{instance="falling",ledger="1"}', values: 1000+10x12}
      - {series: 'tarnwell_replica_state{instance="falling",ledger="1",role="operator"}', values: 1x12}
      - {series: 'tarnwell_ledger_headroom{instance="ample",ledger="2"}', values: 250-1x12}
      - {series: 'tarnwell_ledger_balances{instance="ample",ledger="2"}', values: 1000+1x12}
      - {series: 'tarnwell_replica_state{instance="ample",ledger="2",role="operator"}', values: 1x12}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TarnwellLowHeadroom",instance="low"}', value: 1}
          - {labels: '{alertname="TarnwellLowHeadroom",instance="falling"}', value: 1}

  - name: a member lags, and another has a burst
    interval: 5s
    input_series:
      - {series: 'tarnwell_replica_lag_updates{instance="lagging",ledger="0"}', values: 33x8}
      - {series: 'tarnwell_replica_lag_updates{instance="burst",ledger="0"}', values: 0x4 500x3}
    promql_expr_test:
      - expr: *firing
        eval_time: 40s
        exp_samples: [{labels: '{alertname="TarnwellLaggingMember",instance="lagging"}', value: 1}]

  - name: one accusation fires at once
    interval: 5s
    input_series:
      - {series: 'tarnwell_replica_accusations{instance="accused",ledger="0"}', values: 0 1}
      - {series: 'tarnwell_replica_accusations{instance="cleared",ledger="1"}', values: 1 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 5s
        exp_samples: [{labels: '{alertname="TarnwellAccusation",instance="accused"}', value: 1}]

  - name: a channel backs up, at the operator only
    interval: 5s
    input_series:
      - {series: 'tarnwell_ledger_channel_backlog{instance="full",ledger="0"}', values: 9000x8}
      - {series: 'tarnwell_replica_state{instance="full",ledger="0",role="operator"}', values: 1x8}
      - {series: 'tarnwell_ledger_channel_backlog{instance="member",ledger="0"}', values: 9000x8}
      - {series: 'tarnwell_replica_state{instance="member",ledger="0",role="member"}', values: 1x8}
      - {series: 'tarnwell_ledger_channel_backlog{instance="busy",ledger="1"}', values: 8000x8}
      - {series: 'tarnwell_replica_state{instance="busy",ledger="1",role="operator"}', values: 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 40s
        exp_samples: [{labels: '{alertname="TarnwellChannelBacklog",instance="full"}', value: 1}]

  - name: a disk is nearly full or filling
    interval: 1m
    input_series:
      - {series: 'tarnwell_disk_free_bytes{instance="full"}', values: 1400x10}
      - {series: 'tarnwell_disk_size_bytes{instance="full"}', values: 10000x10}
      - {series: 'tarnwell_disk_free_bytes{instance="filling"}', values: 5000-20x10}
      - {series: 'tarnwell_disk_size_bytes{instance="filling"}', values: 10000x10}
      - {series: 'tarnwell_disk_free_bytes{instance="ample"}', values: 5000-1x10}
      - {series: 'tarnwell_disk_size_bytes{instance="ample"}', values: 10000x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TarnwellDiskNearlyFull",instance="full"}', value: 1}
          - {labels: '{alertname="TarnwellDiskNearlyFull",instance="filling"}', value: 1}

  - name: a disk is full in 10 days or in 20, or has paused the seats
    interval: 1m
    input_series:
      - {series: 'tarnwell_disk_until_full_seconds{instance="soon"}', values: 864000x70}
      - {series: 'tarnwell_disk_until_full_seconds{instance="later"}', values: 1728000x70}
      - {series: 'tarnwell_node_problem{instance="paused",kind="seats_paused"}', values: 1x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TarnwellDiskFillsSoon",instance="soon"}', value: 1}
          - {labels: '{alertname="TarnwellDiskLimitsNode",instance="paused"}', value: 1}

  - name: the chain is unreachable, or only restarts
    interval: 5s
    input_series:
      - {series: 'tarnwell_chain_connected{instance="partitioned"}', values: 0x14}
      - {series: 'tarnwell_chain_connected{instance="restart"}', values: 1x8 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="TarnwellChainUnreachable",instance="partitioned"}', value: 1}

  - name: a ledger is stalled, degraded, serving or failing over
    interval: 5s
    input_series:
      - {series: 'tarnwell_ledger_health{instance="stalled",ledger="0",health="stalled"}', values: 1x30}
      - {series: 'tarnwell_ledger_health{instance="degraded",ledger="0",health="degraded"}', values: 1x30}
      - {series: 'tarnwell_ledger_health{instance="serving",ledger="0",health="serving"}', values: 1x30}
      - {series: 'tarnwell_ledger_health{instance="failover",ledger="0",health="stalled"}', values: _x30 1}
      - {series: 'tarnwell_ledger_health{instance="restart",ledger="0",health="degraded"}', values: _x20 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="TarnwellLedgerStalled",instance="stalled"}', value: 1}
          - {labels: '{alertname="TarnwellLedgerDegraded",instance="degraded"}', value: 1}

  - name: a leader flaps, or a quorum restarts once
    interval: 1m
    input_series:
      - {series: 'tarnwell_leader_changes_total{instance="flapping",ledger="0"}', values: 0+2x10}
      - {series: 'tarnwell_leader_changes_total{instance="rolling",ledger="0"}', values: 0+1x7 7x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TarnwellLeaderFlapping",instance="flapping"}', value: 1}

  - name: each problem of a node has its alert
    interval: 5s
    input_series:
      - {series: 'tarnwell_node_problem{instance="forked",kind="chain_fork"}', values: 0x7 1}
      - {series: 'tarnwell_node_problem{instance="api",kind="api_unreachable"}', values: 1x8}
      - {series: 'tarnwell_node_problem{instance="peer",kind="peer_unreachable"}', values: 1x8}
      - {series: 'tarnwell_node_problem{instance="brief",kind="api_unreachable"}', values: 0x6 1x1}
      - {series: 'tarnwell_node_problem{instance="expiring",kind="certificate_expiry"}', values: 1x8}
      - {series: 'tarnwell_node_problem{instance="sound",kind="chain_fork"}', values: 0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 40s
        exp_samples:
          - {labels: '{alertname="TarnwellChainFork",instance="forked"}', value: 1}
          - {labels: '{alertname="TarnwellNodeUnreachable",instance="api"}', value: 1}
          - {labels: '{alertname="TarnwellNodeUnreachable",instance="peer"}', value: 1}
          - {labels: '{alertname="TarnwellCertificateExpiry",instance="expiring"}', value: 1}

  - name: the chain waits for nodes, or only starts
    interval: 5s
    input_series:
      - {series: 'tarnwell_chain_recovering{instance="waiting"}', values: 1x8}
      - {series: 'tarnwell_chain_recovering{instance="starting"}', values: _x8 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 40s
        exp_samples:
          - {labels: '{alertname="TarnwellChainRecovering",instance="waiting"}', value: 1}

  - name: the journal fills etcd, or has been trimmed
    interval: 1m
    input_series:
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="tarnwell",instance="full"}', values: 61x7}
      - {series: 'etcd_server_quota_backend_bytes{job="tarnwell",instance="full"}', values: 100x7}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="tarnwell",instance="trimmed"}', values: 61x3 20x3}
      - {series: 'etcd_server_quota_backend_bytes{job="tarnwell",instance="trimmed"}', values: 100x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TarnwellJournalNearlyFull",instance="full"}', value: 1}

  - name: a core thread is saturated, or has a burst
    interval: 5s
    input_series:
      - {series: 'tarnwell_core_load_percent{instance="saturated"}', values: 97x40}
      - {series: 'tarnwell_core_load_percent{instance="burst"}', values: 30x25 100x14}
    promql_expr_test:
      - expr: *firing
        eval_time: 200s
        exp_samples:
          - {labels: '{alertname="TarnwellOverloaded",instance="saturated"}', value: 1}
