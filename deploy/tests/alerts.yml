# For `promtool test rules`. Each case names all the alerts that fire, so none can fire unasked.
rule_files: [../monitoring/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster, through the restart of a node and of an agent
    interval: 1m
    input_series:
      - &archived {series: inforce_archive_lag_seconds, values: 2x240}
      - &probed {series: inforce_agent_probe_age_seconds, values: 9x240}
      - &five {series: inforce_voters, values: 5x60}
      - {series: inforce_voters_serving, values: 5x8 4 5x50}
      - {series: 'up{job="inforce-node"}', values: 1x8 0 1x50}
      - {series: inforce_node_serving, values: 1x8 0 0 1x49}
      - {series: inforce_node_has_leader, values: 1x60}
      - {series: inforce_committed_position, values: 10+100x60}
      - {series: inforce_in_force_position, values: 5+100x60}
      - {series: 'inforce_http_replies_total{status="200"}', values: 0+100x60}
      - {series: 'inforce_http_replies_total{status="503"}', values: 0+1x60}
      - {series: 'inforce_write_wait_seconds_bucket{le="0.25"}', values: 0+995x60}
      - {series: 'inforce_write_wait_seconds_bucket{le="0.55"}', values: 0+1000x60}
      - {series: 'inforce_write_wait_seconds_bucket{le="+Inf"}', values: 0+1000x60}
      - {series: inforce_expiry_overdue_seconds, values: 1x60}
      - {series: inforce_wall_clock_skew_seconds, values: 0x8 9 0x50}
      - {series: inforce_wall_clock_timestamp_seconds, values: 2+60x60}
      - {series: inforce_agent_probe_stale, values: 0x60}
      - {series: inforce_tokens_expired, values: 0x60}
      - {series: inforce_audit_volumes_missing, values: 0x8 90 40 0x49}
      - {series: inforce_certificate_expiry_timestamp_seconds, values: 9000000x60}
      - {series: 'inforce_agent_current{job="inforce-agent", instance="0"}', values: 1x8 0 1x50}
      - {series: 'up{job="inforce-agent", instance="1"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="2"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="3"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="4"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="5"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="6"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="7"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="8"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="9"}', values: 1x60}
      - {series: 'up{job="inforce-agent", instance="10"}', values: 1x60}
    promql_expr_test:
      - expr: &ever_fired group by (alertname) (last_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 1h
        exp_samples: []

  - name: two of five nodes are lost
    interval: 1m
    input_series:
      - *archived
      - *probed
      - *five
      - {series: inforce_voters_serving, values: 3x60}
      - {series: 'up{job="inforce-node"}', values: 0x60}
      - {series: inforce_node_serving, values: 0x60}
      - {series: inforce_audit_volumes_missing, values: 7x60}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="InforceNoNodeToSpare"}', value: 1}
          - {labels: '{alertname="InforceNodeDown"}', value: 1}
          - {labels: '{alertname="InforceNodeNotServing"}', value: 1}
          - {labels: '{alertname="InforceAuditVolumesMissing"}', value: 1}

  - name: the majority is lost
    interval: 1m
    input_series:
      - *archived
      - *probed
      - *five
      - {series: inforce_voters_serving, values: 2x60}
      - {series: inforce_node_has_leader, values: 0x60}
      - {series: inforce_committed_position, values: 10x60}
      - {series: inforce_in_force_position, values: 9x60}
      - {series: inforce_expiry_overdue_seconds, values: 0+60x60}
      - {series: 'inforce_http_replies_total{status="503"}', values: 0+100x60}
      - {series: inforce_agent_current, values: 0x60}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="InforceNoMajority"}', value: 1}
          - {labels: '{alertname="InforceNoLeader"}', value: 1}
          - {labels: '{alertname="InforceWritesStuck"}', value: 1}
          - {labels: '{alertname="InforceExpiryOverdue"}', value: 1}
          - {labels: '{alertname="InforceRequestsFailing"}', value: 1}
          - {labels: '{alertname="InforceServerRefusing"}', value: 1}
          - {labels: '{alertname="InforceManyServersRefusing"}', value: 1}

  - name: nothing answers a scrape
    interval: 1m
    input_series:
      - *archived
      - *probed
      - {series: 'up{job="inforce-agent"}', values: 0x60}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="InforceNoMajority"}', value: 1}
          - {labels: '{alertname="InforceAgentDown"}', value: 1}
          - {labels: '{alertname="InforceManyServersRefusing"}', value: 1}

  - name: a server is slow, and its certificate is old
    interval: 15s
    input_series:
      - *archived
      - *probed
      - {series: inforce_voters, values: 5x240}
      - {series: inforce_voters_serving, values: 5x240}
      - {series: inforce_agent_current, values: 1x9 0 1x9 0 1x9 0 1x200}
      - {series: inforce_agent_certificate_expiry_timestamp_seconds, values: 86400x240}
      - {series: 'inforce_write_wait_seconds_bucket{le="0.25"}', values: 0+900x240}
      - {series: 'inforce_write_wait_seconds_bucket{le="0.55"}', values: 0+1000x240}
      - {series: 'inforce_write_wait_seconds_bucket{le="+Inf"}', values: 0+1000x240}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="InforceWritesSlow"}', value: 1}
          - {labels: '{alertname="InforceServerKeepsLapsing"}', value: 1}
          - {labels: '{alertname="InforceCertificateExpiring"}', value: 1}

  - name: the archiver stops for 10 minutes, and has a gap when it returns
    interval: 1m
    input_series:
      - *probed
      - *five
      - {series: inforce_voters_serving, values: 5x60}
      - {series: 'inforce_archive_lag_seconds{instance="1"}', values: 2x5 62+60x9 2x40}
      - {series: 'inforce_archive_lag_seconds{instance="2"}', values: 900+60x60}
      - {series: inforce_archive_gaps_total, values: 0x15 1x40}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 5m
        exp_samples: []
      - expr: *ever_fired
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="InforceArchiveBehind"}', value: 1}
          - {labels: '{alertname="InforceArchiveGap"}', value: 1}

  - name: an agent that starts at 10m has already met another history at its first scrape
    interval: 1m
    input_series:
      - {series: 'inforce_agent_foreign_histories_total{instance="1"}', values: 0x90}
      - {series: 'inforce_agent_foreign_histories_total{instance="2"}', values: _x10 1x80}
    promql_expr_test:
      - expr: &replaced count(ALERTS{alertname="InforceHistoryReplaced"})
        eval_time: 9m
        exp_samples: []
      - expr: *replaced
        eval_time: 12m
        exp_samples: [{value: 1}]
      - expr: *replaced
        eval_time: 75m
        exp_samples: []

  - name: the glass is broken at 10m, and nobody reviews that
    interval: 1m
    input_series:
      - {series: inforce_break_glass_last_timestamp_seconds, values: 0x9 600x1500}
      - {series: inforce_break_glass_waiting_timestamp_seconds, values: 0x9 600x1500}
    promql_expr_test:
      - expr: &glass count by (alertname) (ALERTS{alertname=~"Inforce(Glass|Review).*"})
        eval_time: 9m
        exp_samples: []
      - expr: *glass
        eval_time: 11m
        exp_samples: [{labels: '{alertname="InforceGlassBroken"}', value: 1}]
      - expr: *glass
        eval_time: 1h
        exp_samples: []
      - expr: *glass
        eval_time: 25h
        exp_samples: [{labels: '{alertname="InforceReviewOverdue"}', value: 1}]

  - name: one relay of east dies at 5m, and the other loses the nodes at 15m, while west restarts one
    interval: 1m
    input_series:
      - {series: 'up{job="inforce-relay", instance="1", site="east"}', values: 1x4 0x25}
      - {series: 'inforce_relay_ready{job="inforce-relay", instance="1", site="east"}', values: 1x4 stale}
      - {series: 'up{job="inforce-relay", instance="2", site="east"}', values: 1x30}
      - {series: 'inforce_relay_ready{job="inforce-relay", instance="2", site="east"}', values: 1x14 0x15}
      - {series: 'up{job="inforce-relay", instance="3", site="west"}', values: 1x9 0 1x19}
      - {series: 'up{job="inforce-relay", instance="4", site="west"}', values: 1x30}
    promql_expr_test:
      - expr: &relays count by (alertname, site) (ALERTS{alertname=~"Inforce(Relay|Site).*", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="InforceRelayDown", site="east"}', value: 1}]
      - expr: *relays
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="InforceRelayDown", site="east"}', value: 1}
          - {labels: '{alertname="InforceRelayNotReady", site="east"}', value: 1}
          - {labels: '{alertname="InforceSiteWithoutRelay", site="east"}', value: 1}

  - name: no archiver runs
    interval: 1m
    input_series:
      - *probed
      - *five
      - {series: inforce_voters_serving, values: 5x60}
    promql_expr_test:
      - expr: *ever_fired
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="InforceArchiveBehind"}', value: 1}

  - name: one probe of two sees a stale answer at 10m, and exits
    interval: 1m
    input_series:
      - {series: 'inforce_agent_probe_age_seconds{instance="1"}', values: 9x9 9+60x50}
      - {series: 'inforce_agent_probe_stale{instance="1"}', values: 0x9 1x50}
      - {series: 'inforce_agent_probe_age_seconds{instance="2"}', values: 9x60}
      - {series: 'inforce_agent_probe_stale{instance="2"}', values: 0x60}
    promql_expr_test:
      - expr: &probes count by (alertname, instance) (ALERTS{alertname=~"Inforce(Stale|Probe).*", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *probes
        eval_time: 10m
        exp_samples: [{labels: '{alertname="InforceStaleAnswer", instance="1"}', value: 1}]
      - expr: *probes
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="InforceStaleAnswer", instance="1"}', value: 1}
          - {labels: '{alertname="InforceProbeFailing", instance="1"}', value: 1}

  - name: no probe runs
    interval: 1m
    input_series: [*five]
    promql_expr_test:
      - expr: *probes
        eval_time: 5m
        exp_samples: [{labels: '{alertname="InforceProbeFailing"}', value: 1}]

  - name: one node's clock is outvoted, and the time that another has agreed on is 1 minute slow
    interval: 1m
    input_series:
      - {series: 'inforce_wall_clock_skew_seconds{instance="1"}', values: 6x10}
      - {series: 'inforce_wall_clock_timestamp_seconds{instance="1"}', values: 0+60x10}
      - {series: 'inforce_wall_clock_skew_seconds{instance="2"}', values: 0x10}
      - {series: 'inforce_wall_clock_timestamp_seconds{instance="2"}', values: -60+60x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="InforceClockSkew", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="1"}', value: 1}, {labels: '{instance="2"}', value: 1}]

  - name: backups stop after the one at 1h, and only one node hears from the archiver
    interval: 1m
    input_series:
      - {series: 'inforce_backup_timestamp_seconds{instance="1"}', values: 1x59 3600x200}
      - {series: 'inforce_backup_timestamp_seconds{instance="2"}', values: 0x260}
    promql_expr_test:
      - expr: &backups count(ALERTS{alertname="InforceBackupOld", alertstate="firing"})
        eval_time: 3h20m
        exp_samples: []
      - expr: *backups
        eval_time: 3h40m
        exp_samples: [{value: 1}]

  - name: nobody replaces a token, and one node sees it used after 26h
    interval: 1m
    input_series:
      - {series: inforce_tokens_expiring, values: 1x1559 0x10}
      - {series: 'inforce_tokens_expired{instance="1"}', values: 0x1559 1x10}
      - {series: 'inforce_tokens_expired{instance="2"}', values: 0x1570}
    promql_expr_test:
      - expr: &tokens count by (alertname) (ALERTS{alertname=~"InforceToken.*", alertstate="firing"})
        eval_time: 24h
        exp_samples: []
      - expr: *tokens
        eval_time: 25h30m
        exp_samples: [{labels: '{alertname="InforceTokenExpiring"}', value: 1}]
      - expr: *tokens
        eval_time: 26h1m
        exp_samples: [{labels: '{alertname="InforceTokenExpired"}', value: 1}]

  - name: a session is left open, and later a server goes missing
    interval: 1m
    input_series:
      - {series: inforce_writes_with_open_holds_total, values: 0x4 1x35}
      - {series: 'inforce_servers_missing{instance="1"}', values: 1x40}
      - {series: 'inforce_servers_missing{instance="2"}', values: 0x19 1x20}
    promql_expr_test:
      - expr: &sessions count by (alertname) (ALERTS{alertname=~"InforceSe(ssion|rverMissing).*", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="InforceSessionLeftOpen"}', value: 1}]
      - expr: *sessions
        eval_time: 22m
        exp_samples: []
      - expr: *sessions
        eval_time: 30m
        exp_samples: [{labels: '{alertname="InforceServerMissing"}', value: 1}]

  - name: a feed is cut off from one node, and then falls silent with a bad row
    interval: 1m
    input_series:
      - {series: 'inforce_source_lag_seconds{instance="1"}', values: 0+60x20}
      - {series: 'inforce_source_lag_seconds{instance="2"}', values: 1x9 61+60x10}
      - {series: inforce_source_bad_rows, values: 0x7 1x12}
    promql_expr_test:
      - expr: &sources count by (alertname) (ALERTS{alertname=~"InforceSource.*", alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: *sources
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="InforceSourceBehind"}', value: 1}
          - {labels: '{alertname="InforceSourceBadRows"}', value: 1}

  - name: a failover loses a revocation
    interval: 1m
    input_series:
      - {series: inforce_sources_diverged, values: 0x7 1x12}
    promql_expr_test:
      - expr: *sources
        eval_time: 5m
        exp_samples: []
      - expr: *sources
        eval_time: 9m
        exp_samples: [{labels: '{alertname="InforceSourceDiverged"}', value: 1}]

  - name: the state grows past three quarters of its ceiling
    interval: 1m
    input_series:
      - {series: inforce_state_bytes, values: 74x9 75x10}
      - {series: inforce_state_ceiling_bytes, values: 100x20}
    promql_expr_test:
      - expr: &filling count(ALERTS{alertname="InforceStateFillingUp", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *filling
        eval_time: 12m
        exp_samples: [{value: 1}]

  - name: the expiries grow past three quarters of theirs
    interval: 1m
    input_series:
      - {series: inforce_expiry_bytes, values: 112x9 113x10}
      - {series: inforce_state_ceiling_bytes, values: 100x20}
    promql_expr_test:
      - expr: *filling
        eval_time: 9m
        exp_samples: []
      - expr: *filling
        eval_time: 12m
        exp_samples: [{value: 1}]

  - name: the directory grows past three quarters of the ceiling, beside a small state
    interval: 1m
    input_series:
      - {series: inforce_state_bytes, values: 1x20}
      - {series: inforce_directory_bytes, values: 74x9 75x10}
      - {series: inforce_state_ceiling_bytes, values: 100x20}
    promql_expr_test:
      - expr: *filling
        eval_time: 9m
        exp_samples: []
      - expr: *filling
        eval_time: 12m
        exp_samples: [{value: 1}]
