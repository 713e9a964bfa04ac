# Run by `promtool test rules`.
rule_files: [../deploy/alerts.yaml]
tests:
  - name: every node dies
    interval: 1m
    input_series:
      - {series: 'furrow_registry_leader{instance="a"}', values: 1x5 stale}
    promql_expr_test:
      - {expr: &pages 'count(ALERTS{alertstate="firing", severity="page"})', eval_time: 5m}
      - {expr: *pages, eval_time: 8m, exp_samples: [{value: 1}]}
  - name: a table has its first rejects
    interval: 1m
    input_series:
      - {series: 'furrow_ingest_rejects_total{table="t"}', values: _x20 50x20}
    promql_expr_test:
      - {expr: &rejects 'count(ALERTS{alertstate="firing", table="t"})', eval_time: 19m}
      - {expr: *rejects, eval_time: 22m, exp_samples: [{value: 1}]}
      - {expr: *rejects, eval_time: 35m}
  - name: every way to score gets 409 or 410
    interval: 1m
    input_series:
      - {series: furrow_registry_leader, values: 1x20}
      - {series: 'furrow_http_requests_seconds_count{route="/v1/models/{name}/score", status="200"}', values: 0+1000x5 5000x10}
      - {series: 'furrow_http_requests_seconds_count{route="/v1/models/{name}/score", status="409"}', values: 0+5x5 1000+1000x10}
      - {series: 'furrow_http_requests_seconds_count{route="/v2/models/{name}/infer", status="410"}', values: _x6 0+1000x10}
      - {series: 'furrow_http_requests_seconds_count{route="/get-online-features", status="409"}', values: _x6 0+1000x10}
    promql_expr_test:
      - {expr: *pages, eval_time: 5m}
      - {expr: *pages, eval_time: 10m, exp_samples: [{value: 3}]}
  - name: inference gets 503
    interval: 1m
    input_series:
      - {series: furrow_registry_leader, values: 1x20}
      - {series: 'furrow_http_requests_seconds_count{route="/v2/models/{name}/infer", status="503"}', values: 0+1000x10}
    promql_expr_test:
      - {expr: *pages, eval_time: 5m, exp_samples: [{value: 1}]}
