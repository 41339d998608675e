# Alert rules for one Sealflow cluster. Add this file to Prometheus's rule_files.
groups:
  - name: sealflow
    rules:
      - alert: SealflowHasNoLeader
        expr: absent(sealflow_cluster_healthy)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so seals and failover wait. Run 'sealflow cluster status'.
      - alert: SealflowHasAProblem
        expr: sealflow_cluster_problems{kind!~"node_down|rule_upgrade"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has a problem of the kind {{ $labels.kind }}. 'sealflow cluster status' names its cause and its remedy.
      - alert: SealflowNodeIsDown
        expr: sealflow_cluster_problems{kind="node_down"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} nodes are down, so a further failure may stop the pipeline.'
      - alert: SealflowReplicasDisagree
        expr: increase(sealflow_worker_mismatches_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The output of {{ $labels.instance }} differs from that of its peers. A component may not be deterministic.
      - alert: SealflowComponentsFail
        expr: sum by (stage) (max by (stage, shard) (rate(sealflow_shard_error_rows_total[5m]))) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Stage {{ $labels.stage }} keeps sending records to the sink 'errors'.
      - alert: SealflowSubscriptionLags
        expr: sealflow_subscription_lag_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Subscription {{ $labels.subscription }} of {{ $labels.sink }} is {{ $value | humanizeDuration }} behind, and retains its records.
      - alert: SealflowDiskFills
        expr: predict_linear(sealflow_disk_free_bytes[30m], 4 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At the present rate, the disk of {{ $labels.instance }} is full within four hours.
      - alert: SealflowHeapIsFull
        expr: sealflow_heap_live_ratio >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Live data fills the heap of {{ $labels.instance }}. Raise its 'memory'.
      - alert: SealflowCredentialExpires
        expr: sealflow_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.credential }} credential on {{ $labels.instance }} expires within 30 days.
