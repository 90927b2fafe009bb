# Prometheus alert rules, for 1 cluster per Prometheus.
# Each `runbook` is a section of docs/runbook.md.
# `critical` means that checks or revocations fail now, or are one fault away from it.
groups:
  - name: inforce-nodes
    rules:
      - alert: InforceNoMajority
        expr: |
          max(inforce_voters_serving) <= max(inforce_voters) / 2 or absent(inforce_voters_serving)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The nodes have lost their quorum, so every check is refused."
          runbook: a-lost-majority

      - alert: InforceNoNodeToSpare
        expr: max(inforce_voters_serving) == floor(max(inforce_voters) / 2) + 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The loss of one more node would refuse every check."
          runbook: a-lost-node

      - alert: InforceNodeDown
        expr: up{job="inforce-node"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: a-lost-node

      - alert: InforceNodeNotServing
        expr: inforce_node_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but grants no leases or does not vouch."
          runbook: a-lost-node

      - alert: InforceNoLeader
        expr: max(inforce_node_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "There is no leader, so nothing can be granted or revoked."
          runbook: writes-that-fail

      - alert: InforceClockSkew
        # The first finds a node that the others outvote, and the second most nodes being wrong together.
        expr: |
          inforce_wall_clock_skew_seconds > 0
            or abs(inforce_wall_clock_timestamp_seconds - timestamp(inforce_wall_clock_timestamp_seconds)) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."
          runbook: a-wrong-clock

  - name: inforce-writes
    rules:
      - alert: InforceWritesStuck
        expr: max(inforce_in_force_position) < max(inforce_committed_position offset 30s)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Changes are committed, but do not come into force."
          runbook: writes-that-fail

      - alert: InforceRequestsFailing
        expr: |
          sum(rate(inforce_http_replies_total{status=~"5.."}[5m]))
            / sum(rate(inforce_http_replies_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The nodes fail {{ $value | humanizePercentage }} of requests."
          runbook: writes-that-fail

      - alert: InforceServerMissing
        expr: min(inforce_servers_missing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A server has fallen silent while it may have sessions open, so no removal is verified."
          runbook: a-session-that-may-be-open

      # A node that the feed cannot reach sees it as silent, so the best view counts.
      - alert: InforceSourceBehind
        expr: min(inforce_source_lag_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "A feed is silent or behind, so revocations in its database are not in force."
          runbook: a-source-is-behind

      - alert: InforceSourceDiverged
        expr: max(inforce_sources_diverged) > 0
        labels: {severity: critical}
        annotations:
          summary: "A source's database lacks commits that have been in force, so its feed gives no access."
          runbook: a-source-has-diverged

      - alert: InforceSourceBadRows
        expr: max(inforce_source_bad_rows) > 0
        labels: {severity: warning}
        annotations:
          summary: "Some rows of a source give no tuple. If one is a block, it blocks nobody, and waits fail."
          runbook: a-source-is-behind

      - alert: InforceSessionLeftOpen
        expr: sum(increase(inforce_writes_with_open_holds_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A change has returned while a session that it should end may still be open."
          runbook: a-session-that-may-be-open

      - alert: InforceWritesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(inforce_write_wait_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of writes wait {{ $value | humanizeDuration }} or more."
          runbook: a-slow-server

      - alert: InforceExpiryOverdue
        expr: max(inforce_expiry_overdue_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "A grant expired {{ $value | humanizeDuration }} ago, and has not been revoked."
          runbook: an-overdue-expiry

  - name: inforce-sites
    rules:
      - alert: InforceRelayDown
        expr: up{job="inforce-relay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The relay at {{ $labels.instance }} does not answer."
          runbook: a-lost-relay-or-site

      - alert: InforceRelayNotReady
        expr: inforce_relay_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The relay at {{ $labels.instance }} runs, but cannot grant leases."
          runbook: a-lost-relay-or-site

      - alert: InforceSiteWithoutRelay
        expr: max by (site) (inforce_relay_ready or up{job="inforce-relay"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No relay of {{ $labels.site }} can grant leases, so its checks cross to the nodes or are refused."
          runbook: a-lost-relay-or-site

  - name: inforce-servers
    rules:
      - alert: InforceManyServersRefusing
        expr: avg(inforce_agent_current or up{job="inforce-agent"}) < 0.9
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the servers answer checks."
          runbook: a-server-that-refuses

      - alert: InforceServerRefusing
        expr: inforce_agent_current == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses every check."
          runbook: a-server-that-refuses

      - alert: InforceAgentDown
        expr: up{job="inforce-agent"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer."
          runbook: a-server-that-refuses

      - alert: InforceServerKeepsLapsing
        expr: changes(inforce_agent_current[30m]) > 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is flapping: it keeps losing its leases."
          runbook: a-slow-server

      - alert: InforceStaleAnswer
        expr: inforce_agent_probe_stale == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answered a check from before an acknowledged change."
          runbook: a-stale-answer

      - alert: InforceProbeFailing
        expr: inforce_agent_probe_age_seconds > 120 or absent(inforce_agent_probe_age_seconds)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "A probe is dead, failing or missing, so a stale answer could go unseen. {{ $labels.instance }}"
          runbook: a-probe-that-fails

      - alert: InforceHistoryReplaced
        # An agent that has only just started may count its reload before the first scrape.
        expr: >
          count(inforce_agent_foreign_histories_total > 0
          unless inforce_agent_foreign_histories_total == inforce_agent_foreign_histories_total offset 1h) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers found another history on the nodes. Unless somebody restored or skipped, changes were lost."
          runbook: a-history-that-was-replaced

  - name: inforce-upkeep
    rules:
      - alert: InforceArchiveBehind
        # Only the node that the archiver reads from has a recent figure.
        expr: min(inforce_archive_lag_seconds) > 30 or absent(inforce_archive_lag_seconds)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive is behind or not running, so a restore would lose recent revocations."
          runbook: an-archive-that-is-behind

      - alert: InforceArchiveGap
        expr: sum(increase(inforce_archive_gaps_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive missed some entries, so only the newest backups replay to its end."
          runbook: an-archive-that-is-behind

      - alert: InforceBackupOld
        # Backups are hourly, so 2 in a row have failed. The archiver reports the newest.
        expr: time() - max(inforce_backup_timestamp_seconds) > 2.5 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No backup is known to have succeeded for over 2 hours."
          runbook: a-backup-that-fails

      - alert: InforceGlassBroken
        expr: time() - max(inforce_break_glass_last_timestamp_seconds > 0) < 10 * 60
        labels: {severity: warning}
        annotations:
          summary: "Somebody has given themselves emergency access."
          runbook: somebody-broke-the-glass

      - alert: InforceReviewOverdue
        expr: time() - max(inforce_break_glass_waiting_timestamp_seconds > 0) > 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "An emergency access has waited {{ $value | humanizeDuration }} for its review."
          runbook: somebody-broke-the-glass

      - alert: InforceStateFillingUp
        expr: max(inforce_state_bytes / inforce_state_ceiling_bytes) >= 0.75 or max(inforce_directory_bytes / inforce_state_ceiling_bytes) >= 0.75 or max(inforce_expiry_bytes / inforce_state_ceiling_bytes / 1.5) >= 0.75
        labels: {severity: warning}
        annotations:
          summary: "The state, the directory or the expiries take {{ $value | humanizePercentage }} of their ceiling, at which grants or new users are refused."
          runbook: a-full-state

      - alert: InforceAuditVolumesMissing
        expr: inforce_audit_volumes_missing > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} segments of the audit trail."
          runbook: missing-audit-volumes

      - alert: InforceCertificateExpiring
        expr: |
          (inforce_certificate_expiry_timestamp_seconds
            or inforce_relay_certificate_expiry_timestamp_seconds
            or inforce_agent_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: certificates-and-tokens

      - alert: InforceTokenExpiring
        # The wait passes over tokens that are issued for a day or less.
        expr: max(inforce_tokens_expiring) > 0
        for: 25h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} API tokens expire within 21 days. `inforce status` names them."
          runbook: a-token-that-expires

      - alert: InforceTokenExpired
        expr: max(inforce_tokens_expired) > 0
        labels: {severity: critical}
        annotations:
          summary: "An API token that has expired or been stopped is still needed. If it is the identity provider's, nobody is being deactivated."
          runbook: a-token-that-expires
