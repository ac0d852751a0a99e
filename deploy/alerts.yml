# Prometheus alert rules for a grid. A page means that callers are harmed, or are one failure from it.
groups:
  - name: meridian
    rules:
      - alert: MeridianGroupHasNoLeader
        expr: max by (group) (meridian_replica_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no leader"
          description: "Its services don't answer. `meridian status` says what each replica waits for."

      - alert: MeridianGroupAtItsLimit
        expr: >-
          sum by (group) (meridian_replica_ready) <= floor(max by (group) (meridian_replica_group_size) / 2) + 1
          and sum by (group) (meridian_replica_ready) < max by (group) (meridian_replica_group_size)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} can't lose another replica"
          description: "Bring the others back, or use `meridian replace`."

      - alert: MeridianGroupDegraded
        expr: sum by (group) (meridian_replica_ready) < max by (group) (meridian_replica_group_size)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} has only {{ $value }} replicas ready"
          description: "If a machine is gone for good, use `meridian replace`."

      - alert: MeridianNodeDown
        expr: up{job=~"meridian-.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't be scraped"
          description: "Restart it, or use `meridian replace`."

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

      - alert: MeridianStreamStuck
        expr: max by (group) (meridian_replica_stream_backlog_age_seconds and meridian_replica_leader == 1) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} can't hand its messages on"
          description: "`meridian status` names the group that isn't taking them."

      - alert: MeridianMoveStuck
        expr: max by (group) (meridian_replica_stuck_moves and meridian_replica_leader == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A move at group {{ $labels.group }} is stuck"
          description: "`meridian moves` says what it waits for; `meridian cancel` ends it."

      - alert: MeridianCallsFailing
        expr: sum(rate(meridian_gateway_calls_total{kind="outcome_unknown"}[5m])) / sum(rate(meridian_gateway_calls_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "More than 1% of calls end with no known outcome"
          description: "Some group is down or overloaded. See `meridian status`."

      - alert: MeridianGatewayCutOff
        expr: meridian_gateway_leaders == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Gateway {{ $labels.instance }} reaches no group"
          description: "Take it out of the load balancer, and check its network."

      - alert: MeridianRevocationsStale
        expr: time() - meridian_gateway_revocations_timestamp_seconds > 300
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Gateway {{ $labels.instance }} isn't hearing from the registry"
          description: "It may still accept tokens that have been revoked since."
