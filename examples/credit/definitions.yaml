sources:
  - name: loans              # A row for each loan, whenever its balance or status changes.
    team: credit
    entity: borrower_id
    id: id
    time: at
    fields: {loan_id: string, status: string, balance: decimal(2), days_past_due: long}
    time_zone: Europe/Prague
    origin: 2025-10-01T00:00:00Z
    complete_from: 2026-03-01T00:00:00Z
    watermark: caught_up
  - name: salaries
    team: credit
    entity: borrower_id
    id: id
    time: at
    fields: {amount: decimal(2)}
    time_zone: Europe/Prague
    origin: 2025-10-01T00:00:00Z
    complete_from: 2026-03-01T00:00:00Z
    watermark: caught_up
views:
  - name: debt
    version: 1
    team: credit
    source: loans
    features:
      exposure: {agg: sum, of: balance, latest_per: loan_id, where: "status == 'open'"}
      arrears: {agg: max, of: days_past_due, latest_per: loan_id, where: "status == 'open'"}
  - name: income
    version: 1
    team: credit
    source: salaries
    features:
      last_quarter: {agg: sum, of: amount, window: 3mo, align: month}
      so_far: {agg: sum, of: amount, window: month}
      trend: {agg: slope, of: amount, window: 90d}
