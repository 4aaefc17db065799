# promtool test rules rules_test.yaml. Each alert must be quiet at ten minutes, and firing at thirty.
rule_files: [rules.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'reprise_seal_lag_seconds', values: 3x10 63+60x20}
    alert_rule_test:
      - {alertname: RepriseSealIsLate, eval_time: 10m}
      - alertname: RepriseSealIsLate
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Nothing new can be replayed. `reprise status` says who holds the seal back."}
  - interval: 1m
    input_series:
      - {series: 'reprise_recent_holes{cause="a full ring"}', values: _x11 1x20}
    alert_rule_test:
      - {alertname: RepriseHasHoles, eval_time: 10m}
      - alertname: RepriseHasHoles
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, cause: a full ring}
            exp_annotations: {summary: "The last 20 minutes have a hole: a full ring"}
  - interval: 1m
    input_series:
      - {series: 'reprise_host_fenced{host="a"}', values: 0x10 1x20}
      - {series: 'reprise_host_lag_seconds{host="a"}', values: 1x10 120+60x20}
      - {series: 'reprise_host_fenced{host="declared"}', values: 0x10 1x20}
      - {series: 'reprise_host_lag_seconds{host="declared"}', values: 1x10 9000x20}
      - {series: 'reprise_host_fenced{host="removed"}', values: 0x10 1x5 stale}
    alert_rule_test:
      - {alertname: RepriseHostIsFenced, eval_time: 10m}
      - alertname: RepriseHostIsFenced
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, host: a}
            exp_annotations: {summary: "a fell silent, so windows are partial."}
          - exp_labels: {severity: ticket, host: declared}
            exp_annotations: {summary: "declared fell silent, so windows are partial."}
  - interval: 1m
    input_series:
      - {series: 'reprise_copies{cluster="us"}', values: 3 2x7 3x1 2x20}
      - {series: 'reprise_copies_wanted{cluster="us"}', values: 3x30}
    alert_rule_test:
      - {alertname: RepriseLacksACopy, eval_time: 10m}
      - alertname: RepriseLacksACopy
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: us}
            exp_annotations: {summary: "A recorder in us is down or behind. One more, and sealing stops."}
  - interval: 1m # the monitor's target has a label "cluster" of its own
    input_series:
      - {series: 'reprise_copies{cluster="prod", exported_cluster="us"}', values: 3x10 2x20}
      - {series: 'reprise_copies{cluster="prod", exported_cluster="eu"}', values: 3x30}
      - {series: 'reprise_copies_wanted{cluster="prod", exported_cluster="us"}', values: 3x30}
      - {series: 'reprise_copies_wanted{cluster="prod", exported_cluster="eu"}', values: 3x30}
    alert_rule_test:
      - {alertname: RepriseLacksACopy, eval_time: 10m}
      - alertname: RepriseLacksACopy
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: prod, exported_cluster: us}
            exp_annotations: {summary: "A recorder in us is down or behind. One more, and sealing stops."}
  - interval: 1m
    input_series:
      - {series: 'reprise_recorder_stored_bytes{instance="a"}', values: 70x10 76x20}
      - {series: 'reprise_recorder_free_bytes{instance="a"}', values: 30x10 24x20}
    alert_rule_test:
      - {alertname: RepriseRecorderIsFilling, eval_time: 10m}
      - alertname: RepriseRecorderIsFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a is over 75% full. From 80%, it may refuse the hosts that hold most."}
  - interval: 1m
    input_series:
      - {series: 'reprise_recorder_refuses_host{instance="a", host="big"}', values: 0x10 1x20}
      - {series: 'reprise_recorder_refuses_host{instance="b", host="big"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: RepriseRecorderRefusesAHost, eval_time: 10m}
      - alertname: RepriseRecorderRefusesAHost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, host: big}
            exp_annotations: {summary: "big holds its share of a recorder's disk, and can store nothing more there."}
  - interval: 1m
    input_series:
      - {series: 'reprise_recorder_writable{instance="a"}', values: 1x10 0x20}
    alert_rule_test:
      - {alertname: RepriseRecorderIsFull, eval_time: 10m}
      - alertname: RepriseRecorderIsFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a can store nothing more."}
  - interval: 1m
    input_series:
      - {series: 'reprise_recorder_damaged_items_total{instance="a"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: RepriseDiskIsDamaged, eval_time: 10m}
      - alertname: RepriseDiskIsDamaged
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a has read back bytes that it did not write."}
  - interval: 1m
    input_series:
      - {series: 'reprise_agent_unshipped_bytes{instance="a"}', values: 40x10 60x20}
      - {series: 'reprise_agent_spool_limit_bytes{instance="a"}', values: 100x30}
    alert_rule_test:
      - {alertname: RepriseSpoolIsFilling, eval_time: 10m}
      - alertname: RepriseSpoolIsFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a cannot ship, and will make holes once its spool is full."}
  - interval: 1m
    input_series:
      - {series: 'reprise_process_checkpoint_put_off{process="a"}', values: 0x7 1 0x1 1x20}
    alert_rule_test:
      - {alertname: RepriseCheckpointIsPutOff, eval_time: 10m}
      - alertname: RepriseCheckpointIsPutOff
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, process: a}
            exp_annotations: {summary: "a cannot be checkpointed in time, and windows will soon be refused."}
  - interval: 1m
    input_series:
      - {series: 'reprise_process_long_stalls_total{process="a"}', values: 0+30x10 900+600x20}
    alert_rule_test:
      - {alertname: RepriseStallsAService, eval_time: 10m}
      - alertname: RepriseStallsAService
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, process: a}
            exp_annotations: {summary: "a is held for over 2 ms more than once a second."}
  - interval: 1m
    input_series:
      - {series: 'reprise_process_headroom{process="a"}', values: 0.9x10 0.3x20}
    alert_rule_test:
      - {alertname: RepriseServiceNearsOneCore, eval_time: 10m}
      - alertname: RepriseServiceNearsOneCore
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, process: a}
            exp_annotations: {summary: "a has little of its one thread left. With more load it will stop being exact."}
  - interval: 1m
    input_series:
      - {series: 'reprise_archive_lag_seconds{cluster="us"}', values: 5x10 700x20}
    alert_rule_test:
      - {alertname: RepriseArchiveIsLate, eval_time: 10m}
      - alertname: RepriseArchiveIsLate
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: us}
            exp_annotations: {summary: "What us records is not reaching the archive."}
  - interval: 1m
    input_series:
      - {series: 'reprise_monitor_age_seconds', values: 5x10 65+60x20}
    alert_rule_test:
      - {alertname: RepriseIsUnwatched, eval_time: 10m}
      - alertname: RepriseIsUnwatched
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No monitor can read the fleet, so the other alerts mean nothing."}
  - interval: 1m
    input_series:
      - {series: 'reprise_agent_cache_frames_total{instance="a"}', values: 0+600x50}
      - {series: 'reprise_agent_cache_missed_total{instance="a"}', values: 0+6x20 120+120x29}
    alert_rule_test:
      - {alertname: RepriseCacheIsMissing, eval_time: 20m}
      - alertname: RepriseCacheIsMissing
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a leaves much out of its payload cache, so questions about it are slow."}
