# Alert rules for Pagefork. docs/operations/runbook.md has an entry for each. They expect two scrape jobs:
#
#   scrape_configs:
#     - job_name: pagefork                  # every query node
#       scheme: https
#       authorization: {credentials_file: /etc/prometheus/pagefork-admin-token}
#       static_configs: [{targets: ["query-1:7700", "query-2:7700"]}]
#     - job_name: pagefork-cluster          # any two query nodes
#       metrics_path: /v1/cluster/metrics
#       scheme: https
#       authorization: {credentials_file: /etc/prometheus/pagefork-admin-token}
#       static_configs: [{targets: ["query-1:7700", "query-2:7700"]}]
groups:
  - name: pagefork
    rules:
      - alert: PageforkQueryNodeDown
        expr: up{job=~"pagefork.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the admin token after a rotation."
      - alert: PageforkControllerUnavailable
        expr: max by (job) (pagefork_controller_available) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The controller has no leader. Failed nodes are not detected or replaced."
      - alert: PageforkPartitionUnavailable
        expr: min by (job) (pagefork_unavailable_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} log partitions have no leader, so their tenants are not served."
      - alert: PageforkLeaderUnreachable
        expr: pagefork_problems{kind="no_leader"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no leader of {{ $value }} replicated groups."
      - alert: PageforkNodeUnreachable
        expr: max by (job) (pagefork_problems{kind="node_down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are unreachable or lost. Run `pagefork cluster status`."
      - alert: PageforkVotersNotReady
        expr: max by (job) (pagefork_problems{kind="voters_not_ready"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicated groups lack a ready voter. Another failure may stop them."
      - alert: PageforkPartitionMissing
        expr: max by (job) (pagefork_problems{kind=~"no_partition|partition_not_founded"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A log partition has not started. Start or add log nodes."
      - alert: PageforkTenantMoveStalled
        expr: max by (job) (pagefork_problems{kind="tenant_moving"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A tenant's move does not finish. Check the links between the log nodes."
      - alert: PageforkControllersRevived
        expr: max by (job) (pagefork_problems{kind="revived_controllers"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The controllers run on old disks and refuse the other nodes."
      - alert: PageforkLinkCut
        expr: max by (job) (pagefork_problems{kind="link_cut"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Query nodes have {{ $value }} links to log or storage nodes that do not work."
      - alert: PageforkSegmentsDegraded
        expr: max by (job) (pagefork_problems{kind="segments_degraded"}) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Segments of {{ $value }} partitions lack a replica. Restart or add a storage node."
      - alert: PageforkSegmentsCritical
        expr: max by (job) (pagefork_critical_segments) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have at most one complete replica."
      - alert: PageforkSegmentsDiverged
        expr: max by (job) (pagefork_problems{kind="segments_diverged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Storage replicas hold records that the log did not write."
      - alert: PageforkDiskWriteError
        expr: max by (job) (pagefork_problems{kind="disk_write_error"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} storage nodes cannot write to their disks."
      - alert: PageforkDiskLow
        expr: min by (job, node, role) (pagefork_node_free_bytes) < 2^30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.node }} has {{ $value | humanize1024 }}B free."
      - alert: PageforkDiskFilling
        expr: min by (job, node, role) (predict_linear(pagefork_node_free_bytes[6h], 86400)) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.role }} node {{ $labels.node }} will be full within a day."
      - alert: PageforkNodeRestarting
        expr: max by (job, node, role) (changes(pagefork_node_start_timestamp_seconds[30m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.node }} keeps restarting."
      - alert: PageforkBackupStale
        expr: time() - max by (job) (max_over_time(pagefork_last_backup_timestamp_seconds[26h])) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup of all tenants has succeeded for 26 hours."
      # Only a follower advances the metric this often.
      - alert: PageforkArchiveLagging
        expr: >
          time() - max by (job) (pagefork_last_backup_timestamp_seconds) > 120
          and max by (job) (changes(pagefork_last_backup_timestamp_seconds[26h])) > 400
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The continuous archive is over five minutes behind the cluster."
      - alert: PageforkWritesRefused
        expr: sum by (job) (rate(pagefork_statement_errors_total{code="storage_full"}[5m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "SQL writes fail because disks are full."
      - alert: PageforkPostgresLoginsFailing
        expr: sum by (job) (rate(pagefork_postgres_failed_logins_total[5m])) / sum by (job) (rate(pagefork_postgres_logins_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of PostgreSQL logins fail."
      - alert: PageforkStatementErrors
        expr: sum by (job) (rate(pagefork_statement_errors_total{code=~"unavailable|outcome_unknown|corrupt|internal"}[5m])) / sum by (job) (rate(pagefork_statement_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of SQLite statements fail because of the cluster."
      - alert: PageforkDiskFull
        expr: max by (job) (pagefork_full_disks) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes are short of disk space. Add a storage node."
      - alert: PageforkServerErrors
        expr: sum by (job) (rate(pagefork_http_responses_total{status=~"5.."}[5m])) / sum by (job) (rate(pagefork_http_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail. Status 507 means that disks are full."
      - alert: PageforkSlowPageReads
        expr: histogram_quantile(0.99, sum by (job, le) (rate(pagefork_storage_read_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of page reads exceeds 20 ms. Run `pagefork tenant top`."
      - alert: PageforkQuotaRefusals
        expr: sum by (job, quota) (rate(pagefork_quota_refusals_total[5m])) > 1
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Requests are refused by {{ $labels.quota }}. Run `pagefork tenant top`."
      - alert: PageforkAuthenticationFailures
        expr: sum by (job) (rate(pagefork_http_responses_total{status="401"}[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients keep sending invalid, expired or retired tokens."
      - alert: PageforkAuditEventsDropped
        expr: increase(pagefork_audit_events_dropped_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Some audit events are only in the log of {{ $labels.instance }}."
