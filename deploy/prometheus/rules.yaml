# Each alert has a row in docs/runbook.md. Scrape every agent, recorder and monitor as the job "reprise".
# Where a target has its own label "cluster" or "host", Prometheus renames Reprise's to "exported_cluster" or "exported_host".
groups:
  - name: reprise
    rules:
      - alert: RepriseSealIsLate
        expr: max(reprise_seal_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Nothing new can be replayed. `reprise status` says who holds the seal back."}
      - alert: RepriseHasHoles
        expr: max by (cause) (reprise_recent_holes) > 0
        labels: {severity: ticket}
        annotations: {summary: "The last 20 minutes have a hole: {{ $labels.cause }}"}
      - alert: RepriseHostIsFenced
        expr: max by (host, exported_host) (reprise_host_fenced == 1)
        labels: {severity: ticket}
        annotations: {summary: "{{ or $labels.exported_host $labels.host }} fell silent, so windows are partial."}
      - alert: RepriseLacksACopy
        expr: max by (cluster, exported_cluster) (reprise_copies) < max by (cluster, exported_cluster) (reprise_copies_wanted)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A recorder in {{ or $labels.exported_cluster $labels.cluster }} is down or behind. One more, and sealing stops."}
      - alert: RepriseRecorderIsFilling
        expr: reprise_recorder_stored_bytes / (reprise_recorder_stored_bytes + reprise_recorder_free_bytes) > 0.75
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is over 75% full. From 80%, it may refuse the hosts that hold most."}
      - alert: RepriseRecorderRefusesAHost
        expr: max by (host, exported_host) (reprise_recorder_refuses_host == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ or $labels.exported_host $labels.host }} holds its share of a recorder's disk, and can store nothing more there."}
      - alert: RepriseRecorderIsFull
        expr: reprise_recorder_writable == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} can store nothing more."}
      - alert: RepriseDiskIsDamaged
        expr: increase(reprise_recorder_damaged_items_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has read back bytes that it did not write."}
      - alert: RepriseSpoolIsFilling
        expr: reprise_agent_unshipped_bytes > reprise_agent_spool_limit_bytes / 2
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot ship, and will make holes once its spool is full."}
      - alert: RepriseCacheIsMissing
        expr: rate(reprise_agent_cache_missed_total[5m]) > rate(reprise_agent_cache_frames_total[5m]) / 10
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} leaves much out of its payload cache, so questions about it are slow."}
      - alert: RepriseCheckpointIsPutOff
        expr: reprise_process_checkpoint_put_off == 1
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.process }} cannot be checkpointed in time, and windows will soon be refused."}
      - alert: RepriseStallsAService
        expr: sum by (process) (rate(reprise_process_long_stalls_total[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.process }} is held for over 2 ms more than once a second."}
      - alert: RepriseServiceNearsOneCore
        expr: min by (process) (avg_over_time(reprise_process_headroom[2m])) < 0.4
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.process }} has little of its one thread left. With more load it will stop being exact."}
      - alert: RepriseArchiveIsLate
        expr: max by (cluster, exported_cluster) (reprise_archive_lag_seconds) > 600
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "What {{ or $labels.exported_cluster $labels.cluster }} records is not reaching the archive."}
      - alert: RepriseIsUnwatched
        expr: absent(reprise_monitor_age_seconds < 120)
        for: 3m
        labels: {severity: page}
        annotations: {summary: "No monitor can read the fleet, so the other alerts mean nothing."}
