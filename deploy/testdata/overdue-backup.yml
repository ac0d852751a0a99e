rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'meridian_grid_backup_overdue{instance="gw1"}', values: 0x9 1x9 0x9}
      - {series: 'meridian_grid_backup_overdue{instance="gw2"}', values: 0x29}
    promql_expr_test:
      - expr: &firing count(ALERTS{alertname="MeridianBackupOverdue", alertstate="firing", severity="ticket"})
        eval_time: 9m
      - {expr: *firing, eval_time: 16m, exp_samples: [{value: 1}]}
      - {expr: *firing, eval_time: 21m}
