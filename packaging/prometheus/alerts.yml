# Alert rules for hosts that Prometheus scrapes as the job "cutover".
groups:
  - name: cutover
    rules:
      - alert: CutoverHostDown
        # A rollout has its own timeout for a host that it has emptied.
        expr: >-
          up{job="cutover"} == 0
          unless on (instance) last_over_time(cutover_rollout_host_state{state=~"ready|patching"}[30m]) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it is dead, power it off and fence it."
      - alert: CutoverHostLoopStalled
        expr: cutover_host_loop_responsive == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The host loop of {{ $labels.instance }} is stalled, and so are its VMs."
      - alert: CutoverSendStalled
        expr: max by (job, instance, peer_host) (cutover_stalled_send_seconds) > 1
        labels: {severity: critical}
        annotations:
          summary: "A VM on {{ $labels.instance }} has waited {{ $value | humanizeDuration }} for a peer on {{ $labels.peer_host }}."
      - alert: CutoverSlowSends
        expr: >-
          increase(cutover_send_latency_seconds_count[10m])
          > ignoring (le) increase(cutover_send_latency_seconds_bucket{le="0.2"}[10m]) + 0.5
        labels: {severity: warning}
        annotations:
          summary: "An operation of a VM on {{ $labels.instance }} took over 200 ms."
      - alert: CutoverVmLost
        expr: max by (job) (cutover_fleet_vms{state="lost"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are lost. See cutover vm list --state lost."
      - alert: CutoverVmSuspended
        # The second term is for a fenced source.
        expr: >-
          cutover_sealed_vm > 0
          or max by (job) (cutover_fleet_vms{state="suspended"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A handoff waits for one of its hosts or for etcd. See cutover vm list --state suspended."
      - alert: CutoverPeerVmGone
        expr: increase(cutover_peers_lost_total[5m]) > 0
        labels: {severity: info}
        annotations:
          summary: "A peer of a VM on {{ $labels.instance }} was lost or destroyed."
      - alert: CutoverDirectoryUnavailable
        expr: cutover_directory_available == 0 unless cutover_directory_refusing_writes == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd. Its VMs run on, but cannot migrate."
      - alert: CutoverDirectoryRefusesWrites
        expr: cutover_directory_refusing_writes == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd refuses the writes of {{ $labels.instance }}, so no VM can migrate. See etcdctl alarm list."
      - alert: CutoverDirectoryRecovering
        expr: max by (job) (cutover_directory_recovering) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The directory waits for a host's report, so no VM can be created or declared lost. See cutover vm list."
      - alert: CutoverVmDuplicate
        expr: increase(cutover_duplicate_vms_stopped_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Two hosts ran one VM, and {{ $labels.instance }} dropped its copy with that copy's changes."
      - alert: CutoverHostDuplicate
        expr: cutover_host_waiting_for_name == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} runs VMs, but another daemon has its name, so they cannot move or be found."
      - alert: CutoverCertificateExpiring
        expr: cutover_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its CA, expires in {{ $value | humanizeDuration }}."
      - alert: CutoverMigrationsFailing
        expr: increase(cutover_migration_attempts_total{outcome="aborted"}[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "Migrations from {{ $labels.instance }} keep aborting. See cutover vm history."
      - alert: CutoverSlowHandoff
        expr: >-
          increase(cutover_migration_handoff_seconds_count[10m])
          > ignoring (le) increase(cutover_migration_handoff_seconds_bucket{le="0.2"}[10m])
        labels: {severity: warning}
        annotations:
          summary: "A handoff from {{ $labels.instance }} took over 200 ms."
      - alert: CutoverDrainStuck
        expr: cutover_host_draining == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been draining for 30 minutes. See cutover drain status."
      - alert: CutoverRolloutStopped
        expr: max by (job) (cutover_rollout_state{state="stopped"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "The rollout has stopped itself, and the patch may be bad. See cutover rollout status."
      - alert: CutoverRolloutHostFailed
        expr: cutover_rollout_host_state{state="failed"} == 1 and on (instance) cutover_host_cordoned == 1
        labels: {severity: warning}
        annotations:
          summary: "The patch of {{ $labels.instance }} has failed, and it is out of service. See cutover rollout status."
