# Prometheus alert rules for a grid. A page means that callers are harmed, or are one failure from it.
# docs/runbook.md says what to do about each alert.
#
# The rules on groups use the gateways' metrics, which are the judgement that `meridian status` prints. A dead
# group has no metrics of its own, so a rule on those would be silent just when it matters.
groups:
  - name: meridian
    interval: 15s
    rules:
      # Every gateway must agree. One that is cut off raises MeridianGatewayCutOff instead.
      - alert: MeridianGroupDown
        expr: min by (group) (meridian_grid_group_problem{problem="no_quorum"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} is down"
          description: "It has no leader with a majority. `meridian status {{ $labels.group }}` says what each replica waits for."

      - alert: MeridianNoGateway
        expr: absent(meridian_grid_group_up)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway reports on the grid"
          description: "Either no client can call, or Prometheus can't scrape the gateways. The alerts on groups are blind meanwhile."

      - alert: MeridianCallsStalled
        expr: max by (group) (meridian_grid_group_problem{problem="calls_stalled"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Calls wait in group {{ $labels.group }}, and don't run"
          description: "`meridian status {{ $labels.group }}` names the services, and what they wait for."

      - alert: MeridianStreamStuck
        expr: max by (group) (meridian_grid_group_problem{problem="stream_stalled"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A stream between group {{ $labels.group }} and another live group delivers nothing"
          description: "`meridian status {{ $labels.group }}` names the other group. Suspect the network between them."

      # The registry aborts such a move 18 s after it is first reported, so one sample is enough, and is remembered.
      # For the same reason, don't scrape the gateways less often than every 15 s.
      - alert: MeridianMoveStuck
        expr: max by (group) (max_over_time(meridian_grid_group_problem{problem="move_stalled"}[1m])) == 1
        labels: {severity: page}
        annotations:
          summary: "A move to or from group {{ $labels.group }} has stopped advancing"
          description: "`meridian moves` says what it waits for, or why it was aborted."

      - alert: MeridianGroupAtItsLimit
        expr: >-
          max by (group) (meridian_grid_group_replicas_ready) == floor(max by (group) (meridian_grid_group_replicas) / 2) + 1
          and max by (group) (meridian_grid_group_replicas_ready) < max by (group) (meridian_grid_group_replicas)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} can't lose another replica"
          description: "Bring the others back, or use `meridian replace`."

      - alert: MeridianGroupDegraded
        expr: min by (group) (meridian_grid_group_problem{problem="replicas_missing"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Some replicas of group {{ $labels.group }} are not ready"
          description: "If a machine is gone for good, use `meridian replace`."

      - alert: MeridianReplicaSlow
        expr: max by (group) (avg_over_time(meridian_grid_group_problem{problem="replica_slow"}[5m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of group {{ $labels.group }} is far slower than its peers"
          description: "`meridian status {{ $labels.group }}` names it, and says whether it lacks CPU time or has a slow disk."

      - alert: MeridianNodeDown
        expr: up{job=~"meridian-.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't be scraped"
          description: "Restart it, or use `meridian replace`."

      - alert: MeridianWrongClock
        expr: abs(meridian_clock_seconds - timestamp(meridian_clock_seconds)) > 10
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off"
          description: "Put it right. Calls may be refused while a gateway's clock is more than a minute off."

      - alert: MeridianLeadersFlapping
        expr: max by (group) (changes(meridian_replica_term[10m])) > 5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} keeps holding elections"
          description: "Look for a slow disk, a starved CPU or a lossy link."

      - alert: MeridianReplicaReopened
        expr: increase(meridian_replica_reopens_total[30m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.group }}/{{ $labels.replica }} stopped on an error"
          description: "It heals from its peers. Its log says why it stopped: suspect its disk."

      - alert: MeridianDiskNearlyFull
        expr: meridian_replica_disk_free_bytes < 1024 * 1024 * 1024
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.group }}/{{ $labels.replica }} has under 1 GiB free"
          description: "A full group refuses new data. Move its largest services away: `meridian top`, `meridian move`."

      - alert: MeridianGroupHot
        expr: max by (group) (meridian_replica_busy_ratio) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} is nearly always busy"
          description: "Calls to it wait. Use `meridian rebalance`."

      # Waits rise and fall while a backlog stands, so this takes more than half of the samples, not all in a row.
      - alert: MeridianCallsSlow
        expr: max by (group) (avg_over_time(meridian_grid_group_problem{problem="calls_slow"}[2m])) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Calls to group {{ $labels.group }} wait for 5 s or more"
          description: "`meridian status {{ $labels.group }}` names the services, and where their calls wait."

      - alert: MeridianCallsFailing
        expr: sum(rate(meridian_gateway_calls_total{kind="outcome_unknown"}[5m])) / sum(rate(meridian_gateway_calls_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "More than 1% of calls end with no known outcome"
          description: "Some group is down or overloaded. See `meridian status`."

      # A refused call has not run, and its caller has been told so. But refusals that last mean that something is too small.
      - alert: MeridianCallsRefused
        expr: sum(rate(meridian_gateway_calls_total{code=~"overloaded|busy"}[5m])) / sum(rate(meridian_gateway_calls_total[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than 1% of clients' calls are refused for want of capacity"
          description: "`meridian top` names the services."

      - alert: MeridianGroupRefusing
        expr: max by (group, cause) (avg_over_time(meridian_grid_group_refused_per_second[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} keeps turning calls away ({{ $labels.cause }})"
          description: "`meridian status {{ $labels.group }}` says on whose account, and how full the group's pools are."

      - alert: MeridianGatewayCutOff
        expr: >-
          count by (instance) (
            meridian_grid_group_replicas_ready / meridian_grid_group_replicas <= 0.5
            and on (group) max by (group) (meridian_grid_group_replicas_ready / meridian_grid_group_replicas) > 0.5)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Gateway {{ $labels.instance }} can't reach {{ $value }} of the groups that other gateways reach"
          description: "Its calls to them depend on a relay, if they arrive at all. Take it out of the load balancer, and check its network."

      - alert: MeridianRevocationsStale
        expr: time() - meridian_gateway_revocations_timestamp_seconds > 300
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Gateway {{ $labels.instance }} isn't hearing from the registry"
          description: "It may still accept tokens that have been revoked since."

      - alert: MeridianBackupOverdue
        expr: max(meridian_grid_backup_overdue) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The last backup is too old"
          description: "`meridian status` says how old. Read the log of `meridian backup`, or start it again."
