# Tests of alerts.yml, for `promtool test rules`. Each has series that must fire its alert, and some that must not.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  # Shard 1 has no leader. That of shard 2 is not scraped.
  - interval: 1m
    input_series:
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="a", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="2"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="a", shard="2"}', values: '1x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoShardUnavailable", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoShardUnavailable", alertstate="firing", shard="1", severity="critical"}'
            value: 1
  # The nodes of shard 1 are down. Shard 2 has moved to nodes that are not scraped.
  - interval: 1m
    input_series:
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '1x2 stale'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="a", shard="1"}', values: '1x2 stale'}
      - {series: 'up{job="ruvo", instance="a"}', values: '1x2 0x18'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="2"}', values: '1x2 stale'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="b", shard="2"}', values: '1x2 stale'}
      - {series: 'up{job="ruvo", instance="b"}', values: '1x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoShardUnavailable", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoShardUnavailable", alertstate="firing", shard="1", severity="critical"}'
            value: 1
  # Three nodes are empty. Node d leads every account at first, and later half of them.
  - interval: 1m
    input_series:
      - {series: 'ruvo_ready{job="ruvo", instance="a"}', values: '0x20'}
      - {series: 'ruvo_ready{job="ruvo", instance="b"}', values: '0x20'}
      - {series: 'ruvo_ready{job="ruvo", instance="c"}', values: '0x20'}
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="d"}', values: '1x10 0.5x9'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoReplicasMissing"}
        eval_time: 10m
        exp_samples: []
      - expr: ALERTS{alertname="RuvoReplicasMissing", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoReplicasMissing", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  # Two of the three empty nodes have copied their other shards.
  - interval: 1m
    input_series:
      - {series: 'ruvo_ready{job="ruvo", instance="a"}', values: '0x20'}
      - {series: 'ruvo_missing_replicas{job="ruvo", instance="b"}', values: '1x20'}
      - {series: 'ruvo_missing_replicas{job="ruvo", instance="c"}', values: '2x20'}
      - {series: 'ruvo_missing_replicas{job="ruvo", instance="d"}', values: '0x20'}
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="d"}', values: '0.5x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoReplicasMissing", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoReplicasMissing", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  # Two disks of shard 1 are stalled, and one of shard 2.
  - interval: 1m
    input_series:
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="a", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="b", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="c", shard="1"}', values: '1x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="c", shard="1"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="2"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="a", shard="2"}', values: '0x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="c", shard="2"}', values: '0x20'}
      - {series: 'ruvo_shard_available{job="ruvo", instance="c", shard="2"}', values: '1x20'}
      - {series: 'ruvo_shard_quorum{job="ruvo", instance="c", shard="1"}', values: '2x20'}
      - {series: 'ruvo_shard_quorum{job="ruvo", instance="c", shard="2"}', values: '2x20'}
      - {series: 'ruvo_disk_stalled{job="ruvo", instance="a"}', values: '1x20'}
      - {series: 'ruvo_disk_stalled{job="ruvo", instance="b"}', values: '1x20'}
      - {series: 'ruvo_disk_stalled{job="ruvo", instance="c"}', values: '0x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoShardUnavailable", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoShardUnavailable", alertstate="firing", shard="1", severity="critical"}'
            value: 1
  # Node a stays withdrawn, and node b has returned.
  - interval: 1m
    input_series:
      - {series: 'ruvo_withdrawn{job="ruvo", instance="a", reason="slow_cpu"}', values: '1x20'}
      - {series: 'ruvo_withdrawn{job="ruvo", instance="b", reason="slow_disk"}', values: '1x18 0 0'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoNodeWithdrawn", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoNodeWithdrawn", alertstate="firing", instance="a", job="ruvo", reason="slow_cpu", severity="warning"}'
            value: 1
  # Node a carries half of its load, node b has shed once, and node c is withdrawn.
  - interval: 1m
    input_series:
      - {series: 'ruvo_shed_ratio{job="ruvo", instance="a"}', values: '0.5x20'}
      - {series: 'ruvo_shed_ratio{job="ruvo", instance="b"}', values: '0x16 1 0.5 0 0'}
      - {series: 'ruvo_shed_ratio{job="ruvo", instance="c"}', values: '1x20'}
      - {series: 'ruvo_withdrawn{job="ruvo", instance="c", reason="slow_cpu"}', values: '1x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoNodeDegraded", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoNodeDegraded", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  # Shard 1 keeps two leaders. Shard 2 has an election between two scrapes.
  - interval: 1m
    input_series:
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="1"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="2"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="2"}', values: '0x19 1'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoTwoLeaders", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoTwoLeaders", alertstate="firing", job="ruvo", shard="1", severity="critical"}'
            value: 1
  # Shards with different IDs overlap.
  - interval: 1m
    input_series:
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="a"}', values: '0.75x20'}
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="b"}', values: '0.5x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoTwoLeaders", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoTwoLeaders", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  # Node a splits off a range in each minute, and node b is scraped after it has taken that over.
  - interval: 1m
    input_series:
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="a"}', values: '0.75-0.01x20'}
      - {series: 'ruvo_led_range_ratio{job="ruvo", instance="b"}', values: '0.26+0.01x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoTwoLeaders", alertstate="firing"}
        eval_time: 20m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'ruvo_history_conflict{job="ruvo", instance="a"}', values: '1x20'}
      - {series: 'ruvo_history_conflict{job="ruvo", instance="b"}', values: '0x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoHistoryConflict", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoHistoryConflict", alertstate="firing", instance="a", job="ruvo", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_damaged_replicas{job="ruvo", instance="a"}', values: '2x20'}
      - {series: 'ruvo_damaged_replicas{job="ruvo", instance="b"}', values: '0x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoReplicaDamaged", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoReplicaDamaged", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  # Node b has one slow sync.
  - interval: 1m
    input_series:
      - {series: 'ruvo_disk_stalled{job="ruvo", instance="a"}', values: '1x20'}
      - {series: 'ruvo_disk_stalled{job="ruvo", instance="b"}', values: '0x19 1'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoDiskStalled", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoDiskStalled", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_shard_outbox_operations{job="ruvo", instance="a", shard="1"}', values: '9x20'}
      - {series: 'ruvo_shard_outbox_operations{job="ruvo", instance="a", shard="2"}', values: '9x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="2"}', values: '1x20'}
      - {series: 'ruvo_shard_oldest_outbox_position{job="ruvo", instance="a", shard="1"}', values: '7x20'}
      - {series: 'ruvo_shard_oldest_outbox_position{job="ruvo", instance="a", shard="2"}', values: '7+50x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoSendsStuck", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoSendsStuck", alertstate="firing", instance="a", job="ruvo", shard="1", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_disk_low{job="ruvo", instance="a"}', values: '1x20'}
      - {series: 'ruvo_disk_low{job="ruvo", instance="b"}', values: '0x20'}
      - {series: 'ruvo_disk_low{job="ruvo", instance="drained"}', values: '1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '0x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="1"}', values: '1x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoDiskFull", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoDiskFull", alertstate="firing", instance="a", job="ruvo", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'up{job="ruvo", instance="a"}', values: '0x20'}
      - {series: 'up{job="ruvo", instance="b"}', values: '1x10 0x10'}
      - {series: 'up{job="ruvo", instance="c"}', values: '1x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoMostNodesDown", alertstate="firing"}
        eval_time: 10m
        exp_samples: []
      - expr: ALERTS{alertname="RuvoMostNodesDown", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoMostNodesDown", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_queued_sends_total{job="ruvo", instance="a"}', values: '0+50x10 500+900x10'}
      - {series: 'ruvo_accepted_sends_total{job="ruvo", instance="a"}', values: '0+1000x21'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoSendsQueued", alertstate="firing"}
        eval_time: 10m
        exp_samples: []
      - expr: ALERTS{alertname="RuvoSendsQueued", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoSendsQueued", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_refused_sends_total{job="ruvo", instance="a"}', values: '0+1x10 10+200x10'}
      - {series: 'ruvo_accepted_sends_total{job="ruvo", instance="a"}', values: '0+1000x21'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoSendsRefused", alertstate="firing"}
        eval_time: 10m
        exp_samples: []
      - expr: ALERTS{alertname="RuvoSendsRefused", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoSendsRefused", alertstate="firing", job="ruvo", severity="critical"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'up{job="ruvo", instance="a"}', values: '0x20'}
      - {series: 'up{job="ruvo", instance="b"}', values: '1x19 0'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoNodeDown", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoNodeDown", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_ready{job="ruvo", instance="a"}', values: '0x20'}
      - {series: 'ruvo_ready{job="ruvo", instance="b"}', values: '1x15 0x5'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoNodeNotReady", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoNodeNotReady", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="ruvo", instance="a"}', values: '0+60x20'}
      - {series: 'process_start_time_seconds{job="ruvo", instance="b"}', values: '0x15 900x5'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoNodeRestarting", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoNodeRestarting", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_controller_leader{job="ruvo", instance="a"}', values: '1x10 0x10'}
      - {series: 'ruvo_controller_leader{job="ruvo", instance="b"}', values: '0x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoControllerUnavailable", alertstate="firing"}
        eval_time: 10m
        exp_samples: []
      - expr: ALERTS{alertname="RuvoControllerUnavailable", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoControllerUnavailable", alertstate="firing", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_disk_available_bytes{job="ruvo", instance="a"}', values: '20x20'}
      - {series: 'ruvo_disk_size_bytes{job="ruvo", instance="a"}', values: '100x20'}
      - {series: 'ruvo_disk_available_bytes{job="ruvo", instance="b"}', values: '30x20'}
      - {series: 'ruvo_disk_size_bytes{job="ruvo", instance="b"}', values: '100x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoDiskFilling", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoDiskFilling", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="a", le="0.004"}', values: '0+90x20'}
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="a", le="0.512"}', values: '0+100x20'}
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="a", le="+Inf"}', values: '0+100x20'}
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="b", le="0.004"}', values: '0+100x20'}
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="b", le="0.512"}', values: '0+100x20'}
      - {series: 'ruvo_wal_write_duration_seconds_bucket{job="ruvo", instance="b", le="+Inf"}', values: '0+100x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoSlowDisk", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoSlowDisk", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_round_duration_seconds_sum{job="ruvo", instance="a"}', values: '0+57x20'}
      - {series: 'ruvo_round_duration_seconds_sum{job="ruvo", instance="b"}', values: '0+40x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoEventLoopSaturated", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoEventLoopSaturated", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_device_connections{job="ruvo", instance="a"}', values: '50x20'}
      - {series: 'ruvo_proxied_connections{job="ruvo", instance="a"}', values: '10x20'}
      - {series: 'ruvo_max_device_connections{job="ruvo", instance="a"}', values: '100x20'}
      - {series: 'ruvo_device_connections{job="ruvo", instance="b"}', values: '50x20'}
      - {series: 'ruvo_proxied_connections{job="ruvo", instance="b"}', values: '0x20'}
      - {series: 'ruvo_max_device_connections{job="ruvo", instance="b"}', values: '100x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoConnectionLimit", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoConnectionLimit", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_won_elections_total{job="ruvo", instance="a"}', values: '0+1x20'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="a", shard="1"}', values: '1x20'}
      - {series: 'ruvo_won_elections_total{job="ruvo", instance="b"}', values: '0x15 2x5'}
      - {series: 'ruvo_shard_leader{job="ruvo", instance="b", shard="1"}', values: '0x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoLeadersUnstable", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoLeadersUnstable", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_certificate_expiry_timestamp_seconds{job="ruvo", instance="a"}', values: '86400x20'}
      - {series: 'ruvo_certificate_expiry_timestamp_seconds{job="ruvo", instance="b"}', values: '9000000x20'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoCertificateExpiring", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoCertificateExpiring", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
  - interval: 1m
    input_series:
      - {series: 'ruvo_object_sweep_failures{job="ruvo", instance="a"}', values: '0+1x20'}
      - {series: 'ruvo_object_sweep_failures{job="ruvo", instance="b"}', values: '0x19 1'}
    promql_expr_test:
      - expr: ALERTS{alertname="RuvoObjectStoreFailing", alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: 'ALERTS{alertname="RuvoObjectStoreFailing", alertstate="firing", instance="a", job="ruvo", severity="warning"}'
            value: 1
