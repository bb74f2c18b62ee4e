# For `promtool test rules`: each rule fires for the host "bad", "slow" or "full", and none for "ok".
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="cutover",instance="ok"}', values: 1x90}
      - {series: 'cutover_host_loop_responsive{instance="ok"}', values: 1x90}
      - {series: 'cutover_peers_lost_total{instance="ok"}', values: 3x90}
      - {series: 'cutover_directory_available{instance="ok"}', values: 1x90}
      - {series: 'cutover_migration_attempts_total{outcome="aborted",instance="ok"}', values: 9x90}
      - {series: 'cutover_migration_handoff_seconds_count{instance="ok"}', values: 0+2x90}
      - {series: 'cutover_migration_handoff_seconds_bucket{le="0.2",instance="ok"}', values: 0+2x90}
      - {series: 'cutover_host_draining{instance="ok"}', values: 0x40 1x50}
      - {series: 'cutover_migration_attempts_total{outcome="cancelled",instance="ok"}', values: 0+9x90}
      - {series: 'cutover_stalled_send_seconds{instance="ok"}', values: 0.3x90}
      - {series: 'cutover_send_latency_seconds_count{instance="ok"}', values: 7+900x90}
      - {series: 'cutover_send_latency_seconds_bucket{le="0.2",instance="ok"}', values: 0+900x90}
      - {series: 'cutover_fleet_vms{state="running",job="ok"}', values: 5x90}
      - {series: 'cutover_fleet_vms{state="lost",job="ok"}', values: 0x90}
      - {series: 'cutover_directory_refusing_writes{instance="ok"}', values: 0x90}
      - {series: 'cutover_certificate_expiry_timestamp_seconds{instance="ok"}', values: 1300000x90}
      - {series: 'cutover_stalled_send_seconds{instance="bad"}', values: 0+30x90}
      - {series: 'cutover_send_latency_seconds_count{instance="slow"}', values: 0+900x70 63901+900x19}
      - {series: 'cutover_send_latency_seconds_bucket{le="0.2",instance="slow"}', values: 0+900x90}
      - {series: 'cutover_fleet_vms{state="lost",job="bad",instance="first"}', values: 2x90}
      - {series: 'cutover_fleet_vms{state="lost",job="bad",instance="second"}', values: 2x90}
      - {series: 'cutover_directory_available{instance="full"}', values: 0x90}
      - {series: 'cutover_directory_refusing_writes{instance="full"}', values: 1x90}
      - {series: 'cutover_certificate_expiry_timestamp_seconds{instance="bad"}', values: 1200000x90}
      - {series: 'up{job="cutover",instance="bad"}', values: 0x90}
      - {series: 'cutover_host_loop_responsive{instance="bad"}', values: 0x90}
      - {series: 'cutover_peers_lost_total{instance="bad"}', values: 0+1x90}
      - {series: 'cutover_directory_available{instance="bad"}', values: 0x90}
      - {series: 'cutover_migration_attempts_total{outcome="aborted",instance="bad"}', values: 0+1x90}
      - {series: 'cutover_migration_handoff_seconds_count{instance="slow"}', values: 0+2x90}
      - {series: 'cutover_migration_handoff_seconds_bucket{le="0.2",instance="slow"}', values: 0+1x90}
      - {series: 'cutover_host_draining{instance="bad"}', values: 1x90}
      - {series: 'cutover_directory_recovering{job="ok"}', values: 0x76 1x2 0x11}
      - {series: 'cutover_directory_recovering{job="bad"}', values: 1x90}
      - {series: 'cutover_duplicate_vms_stopped_total{instance="ok"}', values: 0x90}
      - {series: 'cutover_duplicate_vms_stopped_total{instance="bad"}', values: 0x10 1x79}
      - {series: 'cutover_host_waiting_for_name{instance="ok"}', values: 0x79 1 0x9}
      - {series: 'cutover_host_waiting_for_name{instance="bad"}', values: 1x90}
      # Each host goes on with other handoffs.
      - {series: 'cutover_sealed_vm{vm="web",epoch="1",instance="ok"}', values: _x78 1 stale}
      - {series: 'cutover_sealed_vm{vm="web",epoch="5",instance="ok"}', values: _x79 1 stale}
      - {series: 'cutover_sealed_vm{vm="web",epoch="9",instance="ok"}', values: _x80 1 stale}
      - {series: 'cutover_sealed_vm{vm="web",epoch="1",instance="slow"}', values: 1x90}
      - {series: 'cutover_fleet_vms{state="suspended",job="bad"}', values: 1x90}
      - {series: 'up{job="cutover",instance="rebooting"}', values: 1x60 0x29}
      - {series: 'cutover_rollout_host_state{state="patching",instance="rebooting"}', values: 0x59 1 stale}
      - {series: 'cutover_rollout_host_state{state="failed",instance="full"}', values: 1x90}
      - {series: 'cutover_host_cordoned{instance="full"}', values: 1x90}
      - {series: 'cutover_rollout_state{state="stopped",job="ok"}', values: 0x90}
      - {series: 'cutover_rollout_state{state="stopped",job="bad"}', values: 1x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CutoverHostDown",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverHostLoopStalled",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverSendStalled",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverSlowSends",instance="slow"}', value: 1}
          - {labels: '{alertname="CutoverVmLost"}', value: 1}
          - {labels: '{alertname="CutoverDirectoryRecovering"}', value: 1}
          - {labels: '{alertname="CutoverVmDuplicate",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverHostDuplicate",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverDirectoryRefusesWrites",instance="full"}', value: 1}
          - {labels: '{alertname="CutoverCertificateExpiring",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverVmSuspended",instance="slow"}', value: 1}
          - {labels: '{alertname="CutoverVmSuspended"}', value: 1}
          - {labels: '{alertname="CutoverPeerVmGone",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverDirectoryUnavailable",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverMigrationsFailing",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverSlowHandoff",instance="slow"}', value: 1}
          - {labels: '{alertname="CutoverDrainStuck",instance="bad"}', value: 1}
          - {labels: '{alertname="CutoverRolloutStopped"}', value: 1}
          - {labels: '{alertname="CutoverRolloutHostFailed",instance="full"}', value: 1}
