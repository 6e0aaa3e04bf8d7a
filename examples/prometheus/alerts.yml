# Alert rules for Pagefork. They expect two scrape jobs:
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
      - alert: PageforkNodeUnreachable
        expr: max by (job, role) (pagefork_nodes{state="unreachable"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are unreachable. Run `pagefork cluster status`."
      - alert: PageforkSegmentsDegraded
        expr: max by (job) (pagefork_degraded_segments) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments lack a replica. Restart or add a storage node."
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
