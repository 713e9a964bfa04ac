name: affordability
team: credit
features:
  - {name: exposure, ref: "debt@v1:exposure"}
  - {name: exposure_before, ref: "debt@v1:exposure", ago: 1mo}
  - {name: arrears, ref: "debt@v1:arrears"}
  - {name: income, ref: "income@v1:last_quarter"}
  - {name: so_far, ref: "income@v1:so_far"}
  - {name: trend, ref: "income@v1:trend"}
model: {kind: logistic, bias: -2, weights: [0.0002, -0.0001, 0.05, -0.0001, -0.0001, -0.01], missing: 0}
