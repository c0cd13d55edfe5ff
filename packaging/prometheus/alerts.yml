# Every gateway reports the same figures, so each rule takes them once, whatever the `instance`.
groups:
  - name: halvard
    rules:
      - alert: HalvardUnreachable
        expr: absent(up{job="halvard"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No gateway answers, so nobody can watch and no other alert can fire.

      - alert: HalvardProcessDown
        expr: max by (instrument, role, process) (halvard_up) == 0
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instrument }} {{ $labels.process }} does not answer."

      - alert: HalvardLogQuorumLost
        expr: >-
          sum(max by (process) (halvard_up{role="log"})) < 2
          or max(halvard_log_streams_without_quorum) > 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: Fewer than two of a stream's log nodes answer, so it saves nothing.

      - alert: HalvardNoLeadingRoot
        expr: >-
          max by (instrument) (halvard_up{role="root"})
          unless on (instrument) halvard_state{role="root", state=~"leader|unknown"}
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "No root publishes the frames of {{ $labels.instrument }}."

      # No window is cut without timing, so the rules about windows and other sources stay silent.
      - alert: HalvardTimingSilent
        expr: max by (instrument) (halvard_timing_silent) == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "No pulse of {{ $labels.instrument }} arrives, and timing has not signed off."

      - alert: HalvardWindowsIncomplete
        expr: max by (instrument) (halvard_incomplete_windows) > 20
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} windows of {{ $labels.instrument }} wait for a source or a worker."

      - alert: HalvardManyPartialFrames
        expr: >-
          max by (instrument)
          (rate(halvard_partial_frames_total[2m]) / rate(halvard_frames_total[2m]) > 0.05)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Over 5% of the frames of {{ $labels.instrument }} come out partial."

      - alert: HalvardSourceLags
        expr: max by (instrument, part) (halvard_source_watermark_lag_seconds) > 5
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.part }} of {{ $labels.instrument }} is {{ $value }} s behind."

      - alert: HalvardEventsRefused
        expr: max by (instrument, part) (increase(halvard_source_refused_batches_total[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Batches from {{ $labels.part }} of {{ $labels.instrument }} were refused."

      - alert: HalvardSlowAcknowledgements
        expr: >-
          max by (instrument) (rate(halvard_source_acknowledgement_seconds_total[1m])
          / rate(halvard_source_acknowledgements_total[1m]) > 0.1)
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Saving a batch of {{ $labels.instrument }} takes over 100 ms on average."

      - alert: HalvardReplayStalled
        expr: max by (instrument) (halvard_replay_stalled_seconds or halvard_reduction_stalled_seconds) > 60
        labels: { severity: ticket }
        annotations:
          summary: "Audits, backfills or reductions of {{ $labels.instrument }} cannot read old events."

      - alert: HalvardSnapshotsOld
        expr: max by (instrument) (halvard_snapshot_age_seconds) > 120
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A worker of {{ $labels.instrument }} has saved no snapshot for two minutes."

      - alert: HalvardAuditFailed
        expr: max by (instrument) (halvard_audits_failed_total) > 0
        labels: { severity: page }
        annotations:
          summary: "The workers' totals of a run of {{ $labels.instrument }} differ from the root's."

      - alert: HalvardCopiesMissing
        expr: >-
          max by (process) (halvard_log_missing_entries > 0 or 0 < halvard_log_members < 3)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} knows of entries with fewer than three copies."

      - alert: HalvardDiskCorrupt
        expr: max by (process) (halvard_disk_corrupt_total) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} has found damaged data on its disk."

      # A log node trims itself, so it runs short only if the archive has stopped taking its entries.
      - alert: HalvardLogDiskLow
        expr: max by (process) (halvard_log_room_ratio) < 0.4
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} has under 40% of its room for events left."

      - alert: HalvardArchiveLost
        expr: max by (process) (halvard_archive_lost_entries > 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} lacks entries that no archiver that answers has."

      - alert: HalvardArchiveCopyMissing
        expr: max by (process) (halvard_archive_missing_entries > 0)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} lacks entries, which have only one copy meanwhile."

      - alert: HalvardArchiveFilling
        expr: max by (process) (predict_linear(halvard_archive_free_bytes[10m], 4 * 3600) <= 0)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "At this rate {{ $labels.process }} is full within four hours."

      - alert: HalvardArchivesFullInDays
        expr: >-
          sum(max by (process) (halvard_archive_free_share_bytes))
          < 7 * 86400 * sum(max by (process) (halvard_archive_growth_bytes_per_second))
          and max(halvard_archive_growth_watched_seconds) > 3600
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: At the last day's rate, the archives are full within a week.

      - alert: HalvardQuotaNearlyUsed
        expr: max by (instrument) (halvard_quota_used_ratio) > 0.9
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instrument }} has used over 90% of its quota, at which it is held back."

      - alert: HalvardHostReplaced
        expr: max(halvard_hosts_replaced) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} hosts were silent, and others have taken their work."

      - alert: HalvardHealingHeldBack
        expr: max(halvard_hosts_overdue) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} hosts stay silent, and the cluster cannot replace them."

      - alert: HalvardCertificateExpires
        expr: min by (process) (halvard_certificate_expiry_seconds) < 28 * 86400
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.process }} expires within four weeks."

      - alert: HalvardRunNotCatalogued
        expr: max by (instrument) (halvard_catalogue_wait_seconds) > 300
        labels: { severity: ticket }
        annotations:
          summary: "A finished run of {{ $labels.instrument }} waits for its audit or its record."

      - alert: HalvardEtcdAlarm
        expr: max(halvard_etcd_alarms) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: etcd takes no change, so no ingest or root can take over.

      - alert: HalvardEtcdQuorumLost
        expr: >-
          max(halvard_up{role="etcd"}) unless max(halvard_etcd_leader) == 1
          unless max(halvard_state{role="etcd", state="unknown"})
        for: 30s
        labels: { severity: page }
        annotations:
          summary: etcd has no leader, so no ingest or root can take over.

      # etcd takes no change once a member's file reaches 2 GiB.
      - alert: HalvardEtcdLarge
        expr: max by (process) (halvard_etcd_size_bytes) > 1e9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} has used half of its space."

      - alert: HalvardProcessComplains
        expr: max by (instrument, process) (halvard_problems) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instrument }} {{ $labels.process }} has a problem: see halvard status."
