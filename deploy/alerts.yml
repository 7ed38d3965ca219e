# Prometheus alert rules for the job `ruvo`. A critical alert means that users are affected.
groups:
  - name: ruvo
    rules:
      # 1 for a replica on a stalled disk, and for as long as a node is down, for each replica that it last reported.
      - record: ruvo:shard_replica_failed
        expr: >-
          ruvo_shard_leader{job="ruvo"} * 0 + on (instance) group_left ruvo_disk_stalled{job="ruvo"}
          or ruvo_shard_leader{job="ruvo"} * 0
          or (ruvo:shard_replica_failed and on (instance) up{job="ruvo"} == 0) * 0 + 1
      - alert: RuvoTwoLeaders
        expr: >-
          sum by (job, shard) (ruvo_shard_leader{job="ruvo"}) > 1
          or sum by (job) (ruvo_controller_leader{job="ruvo"}) > 1
          or sum by (job) (min_over_time(ruvo_led_range_ratio{job="ruvo"}[1m])) > 1 + 1e-9
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Two nodes lead the same accounts, or the controller"
          runbook: docs/monitoring.md#ruvotwoleaders
      - alert: RuvoHistoryConflict
        expr: ruvo_history_conflict{job="ruvo"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The data of {{ $labels.instance }} conflicts with that of other nodes"
          runbook: docs/monitoring.md#ruvohistoryconflict
      # A replica that Prometheus does not scrape counts as neither available nor failed.
      - alert: RuvoShardUnavailable
        expr: >-
          count by (shard) (ruvo:shard_replica_failed) unless max by (shard) (ruvo_shard_available{job="ruvo"}) == 1
          or (
            sum by (shard) (ruvo:shard_replica_failed) >= max by (shard) (ruvo_shard_quorum{job="ruvo"})
            and sum by (shard) (ruvo_shard_available{job="ruvo"}) < max by (shard) (ruvo_shard_quorum{job="ruvo"})
          )
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, or no majority that makes entries durable"
          runbook: docs/monitoring.md#ruvoshardunavailable
      # An empty node creates no replica without the controller, so a shard with only such nodes has no series.
      - alert: RuvoReplicasMissing
        expr: >-
          count by (job) (
            ruvo_missing_replicas{job="ruvo"} > 0
            or on (instance) (ruvo_ready{job="ruvo"} == 0 unless on (instance) ruvo_shard_leader{job="ruvo"})
          ) >= 3
          and sum by (job) (ruvo_led_range_ratio{job="ruvo"}) < 1 - 1e-9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some accounts have no leader, and several nodes lack replicas"
          runbook: docs/monitoring.md#ruvoreplicasmissing
      - alert: RuvoSendsStuck
        expr: >-
          min_over_time(ruvo_shard_outbox_operations{job="ruvo"}[2m]) > 0
          and on (instance, shard) ruvo_shard_leader == 1
          and on (instance, shard) changes(ruvo_shard_oldest_outbox_position[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Sends of shard {{ $labels.shard }} wait for another shard"
          runbook: docs/monitoring.md#ruvosendsstuck
      - alert: RuvoDiskFull
        expr: ruvo_disk_low{job="ruvo"} == 1 and on (instance) ruvo_shard_leader{job="ruvo"}
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks disk space, and shards that need it refuse sends"
          runbook: docs/monitoring.md#ruvodiskfull
      - alert: RuvoMostNodesDown
        expr: avg by (job) (up{job="ruvo"}) < 0.5 or absent(up{job="ruvo"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most nodes do not answer"
          runbook: docs/monitoring.md#ruvomostnodesdown
      - alert: RuvoSendsRefused
        expr: >-
          sum by (job) (rate(ruvo_refused_sends_total{job="ruvo"}[5m]))
          > 0.01 * sum by (job) (rate(ruvo_accepted_sends_total{job="ruvo"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of sends are refused"
          runbook: docs/monitoring.md#ruvosendsrefused
      - alert: RuvoSendsQueued
        expr: >-
          sum by (job) (rate(ruvo_queued_sends_total{job="ruvo"}[5m]))
          > 0.1 * sum by (job) (rate(ruvo_accepted_sends_total{job="ruvo"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 10% of sends wait for admission"
          runbook: docs/monitoring.md#ruvosendsqueued
      - alert: RuvoNodeDown
        expr: up{job="ruvo"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#ruvonodedown
      - alert: RuvoDiskStalled
        expr: ruvo_disk_stalled{job="ruvo"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not complete its writes"
          runbook: docs/monitoring.md#ruvodiskstalled
      - alert: RuvoReplicaDamaged
        expr: ruvo_damaged_replicas{job="ruvo"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A replica is damaged on {{ $labels.instance }}"
          runbook: docs/monitoring.md#ruvoreplicadamaged
      - alert: RuvoNodeWithdrawn
        expr: ruvo_withdrawn{job="ruvo"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is withdrawn: {{ $labels.reason }}"
          runbook: docs/monitoring.md#ruvonodewithdrawn
      - alert: RuvoNodeDegraded
        expr: avg_over_time(ruvo_shed_ratio{job="ruvo"}[10m]) > 0.25 unless on (instance) ruvo_withdrawn{job="ruvo"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Other replicas carry {{ $value | humanizePercentage }} of the load of {{ $labels.instance }}"
          runbook: docs/monitoring.md#ruvonodedegraded
      - alert: RuvoNodeNotReady
        expr: ruvo_ready{job="ruvo"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          runbook: docs/monitoring.md#ruvonodenotready
      - alert: RuvoNodeRestarting
        expr: changes(process_start_time_seconds{job="ruvo"}[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          runbook: docs/monitoring.md#ruvonoderestarting
      - alert: RuvoControllerUnavailable
        expr: max by (job) (ruvo_controller_leader{job="ruvo"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The controller has no leader"
          runbook: docs/monitoring.md#ruvocontrollerunavailable
      - alert: RuvoDiskFilling
        expr: ruvo_disk_available_bytes{job="ruvo"} < 0.25 * ruvo_disk_size_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 25% of its disk free"
          runbook: docs/monitoring.md#ruvodiskfilling
      - alert: RuvoSlowDisk
        expr: histogram_quantile(0.99, rate(ruvo_wal_write_duration_seconds_bucket{job="ruvo"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "WAL syncs on {{ $labels.instance }} take more than 100 ms"
          runbook: docs/monitoring.md#ruvoslowdisk
      - alert: RuvoEventLoopSaturated
        expr: rate(ruvo_round_duration_seconds_sum{job="ruvo"}[5m]) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The event loop of {{ $labels.instance }} is busy more than 85% of the time"
          runbook: docs/monitoring.md#ruvoeventloopsaturated
      - alert: RuvoConnectionLimit
        expr: ruvo_device_connections{job="ruvo"} + 2 * ruvo_proxied_connections > 0.65 * ruvo_max_device_connections
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for a failed node's devices"
          runbook: docs/monitoring.md#ruvoconnectionlimit
      - alert: RuvoLeadersUnstable
        expr: >-
          increase(ruvo_won_elections_total{job="ruvo"}[15m])
          > 5 * count without (shard) (ruvo_shard_leader{job="ruvo"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps winning and losing elections"
          runbook: docs/monitoring.md#ruvoleadersunstable
      - alert: RuvoCertificateExpiring
        expr: ruvo_certificate_expiry_timestamp_seconds{job="ruvo"} - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days"
          runbook: docs/monitoring.md#ruvocertificateexpiring
      - alert: RuvoObjectStoreFailing
        expr: ruvo_object_sweep_failures{job="ruvo"} >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot list or delete objects"
          runbook: docs/monitoring.md#ruvoobjectstorefailing
