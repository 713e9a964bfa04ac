// The parts of the HTTP API's answers that the console reads. /openapi.json has them in full.

import type { Watch } from "./live.js";

/** A number that may have been kept as its digits; see `post` in api.js. */
export type Numeral = number | string;
export type Cell = Numeral | boolean | null;

export interface Distribution {
  chart?: Chart;
  days: {
    time: string;
    entities: number;
    null_share?: number;
    degraded_share?: number;
    median?: number;
    psi?: number;
    problem?: string;
  }[];
}

export interface Actor {
  identity?: { username?: string };
  name: string;
  team: string;
  roles: string[];
}
export interface Field {
  name: string;
  type: string;
}
export interface Range {
  from: string;
  to: string | null;
}

export interface Table {
  schema: { id: number; name: string; entity_column: string };
  kind: "source" | "stored_view";
  team: string;
  max_lag?: string;
  stream?: { kafka?: { topic: string }; watermark: { kind: string } };
}

export interface TableStanding {
  coverage: Range[];
  gaps: Range[];
  stream_gaps: Gap[];
  watermark?: string;
  lag_ms?: number;
  problems?: string[];
  kafka?: { problems: string[] };
}

export interface Gap {
  id: number;
  target: string;
  status: "open" | "accepted" | "filled" | "closed";
  cause: string;
  detail: string;
  from: string;
  to: string | null;
  missing: Range[];
  acceptance?: { at: string; author: string; reason: string };
  way_on?: string;
}

/** A feature that a read would now not give whole. */
export interface Shortfall {
  status: "not_available" | "degraded";
  reason: string;
  whole_from?: string | null;
}

export type ViewDefinition = { id: string; team: string } & (
  | { kind: "aggregated"; features: { name: string }[] }
  | { kind: "stored"; schema: { fields: Field[] }; ttl?: string }
  | { kind: "derived"; uses?: Record<string, string>; features: { name: string; expr: string }[] }
);

export interface View {
  definition: ViewDefinition;
  table_id: number;
  entity: string;
  states: { defined_at: string; published_at: string | null; uses: string[] }[];
  pauses: { stopped_at: string; resumed_at: string | null }[];
}

export interface Policy {
  definition: { name: string; checks: Check[] };
}

export interface Catalog {
  policies?: Policy[];
  tables: Table[];
  views: View[];
  retired: string[];
  descriptions?: Record<string, string>;
  formulas?: Record<string, string>;
}
export interface Manifest {
  model: string;
  version: number;
  aliases: string[];
  canary_of: string[];
  rollback_for: string[];
  features: string[];
}

export interface Chart {
  title: string;
  kind: "lines" | "bars";
  x_label: string;
  y_label: string;
  categories: string[];
  series: { name: string; x: number[]; y: number[] }[];
}

export interface GateResult {
  version: number;
  check: string;
  policy?: string;
  passed: boolean;
  author: string;
  evidence: string;
  metrics: Record<string, number>;
  charts: Chart[];
  recorded_at: string;
  team: string;
  limits?: Check;
  holdout?: string;
}

export interface Check {
  kind: string;
  metric?: string;
  name?: string;
}
export interface Verdict {
  objections: string[];
  passed: GateResult[];
  results: GateResult[];
}

export interface Canary {
  version: number;
  share: number;
}

export interface Monitor {
  model: string;
  name: string;
  team: string;
  alias: string;
  every: string;
  window: string;
  checks: Check[];
  on_fail: "alert" | "rollback";
  status: "passing" | "failing" | "unmeasured" | "idle";
  rolled_back: boolean;
  results: MonitorResult[];
}

export interface MonitorResult {
  check: string;
  version: number;
  passed?: boolean;
  requests: number;
  evidence: string;
  measured_at: string;
  action?: string;
}

export interface Readiness {
  model: string;
  canary?: Canary;
  alias: string;
  version: number;
  target?: number;
  ready: boolean;
  resumes: string[];
  missing_feeds: string[];
  targets: number[];
  refusals: string[];
  warnings: string[];
  holder_refusals: string[];
  refusing: number[];
}

export interface ModelSummary {
  name: string;
  description?: string;
  team: string;
  versions: number;
  aliases: Record<string, number>;
}

export interface ModelVersion {
  version: number;
  digest: string;
  author: string;
  registered_at: string;
  spec: {
    features: { name?: string; ref: string }[];
    tolerate_lag: string;
    model: { kind: string; weights?: number[] };
    tags: Record<string, string>;
  };
}

export interface Model {
  name: string;
  description?: string;
  team: string;
  aliases: Record<string, number>;
  canaries?: Record<string, Canary>;
  versions: ModelVersion[];
  gate?: { definition: { checks: Check[] } };
  results: GateResult[];
  overrides: { tolerate_lag: string; until: string; author: string; reason: string }[];
  rollbacks: Readiness[];
}

export interface Move {
  alias: string;
  kind: "promote" | "rollback" | "canary" | "end_canary" | "withdraw";
  canary?: Canary;
  version: number;
  previous: number;
  accepted_at: string;
  author: string;
  reason?: string;
  forced: boolean;
  approvals: { check: string; policy?: string; recorded_at: string }[];
}

export interface Rehearsal {
  version: number;
  accepted_at?: string;
  resumed: string[];
  warnings: string[];
}

export interface Decision {
  id: string;
  entity: string;
  as_of: string;
  outcome: string;
  model: string;
  alias: string;
  version?: Numeral;
  score?: Numeral;
  lag_ms?: Numeral;
  caller: string;
  reference?: string;
  inputs?: Record<string, Cell>;
  refusal?: string;
  unknown_entity?: boolean;
  reasons?: Reason[];
  entities?: Record<string, string | null>;
}

export interface Reason {
  code: string;
  weight: Numeral;
}

export interface DecisionPage {
  decisions: Decision[];
  next?: string;
}

export interface Row {
  target: string;
  event_time: string;
  accepted_at: string;
  id?: Numeral;
  load?: Numeral;
  standing: string;
  deleted: boolean;
  values: Record<string, Cell>;
}

export interface History {
  as_of: string;
  rows: Row[];
  truncated: boolean;
  withheld?: string[];
  erased_at?: string;
  retained_from?: Record<string, string>;
}
export interface Value {
  value: Cell;
  status: string;
  degraded?: boolean;
}
export interface ExplainedFeature {
  name: string;
  feature: string;
  share?: Numeral;
  then: Value;
  corrected: Value;
  now: Value;
}

export interface Explanation {
  decision: Decision;
  provenance: {
    kind: string;
    author: string;
    registered_at: string;
    move: Move;
    results: GateResult[];
    earlier_failures: GateResult[];
  };
  bias?: Numeral;
  gaps?: Gap[];
  reproduced: boolean;
  not_replayed?: string;
  corrected_score?: Numeral;
  corrected_reasons?: Reason[];
  features: ExplainedFeature[];
  rows: {
    target: string;
    whose?: { entity_type: string; entity: string; via?: string; ago?: string };
    seen_count: Numeral;
    seen: Row[];
    later_count: Numeral;
    later: Row[];
  }[];
}

export interface Copy {
  shard: number;
  role: string;
  state: string;
  epoch: number;
  accepted: number;
  applied: number;
}
export interface NodeStatus {
  name: string;
  url: string;
  zone: string;
  live: boolean;
  leader: boolean;
  seated: boolean;
  slow?: string;
  draining: boolean;
  disk: "ample" | "low" | "full";
  copies: Copy[];
}

export interface ShardProblem {
  shard: number;
  kind: "unwritable" | "under_replicated";
  reason: string;
  lacking: string[];
}

export interface Status {
  time: string;
  time_problem?: string;
  registry_problem?: string;
  restore_problem?: string;
  archive?: { problems: string[] };
  restore_point?: { as_of?: string; age_ms?: number; problem?: string };
  shards: number;
  copies: number;
  nodes: NodeStatus[];
  shard_problems: ShardProblem[];
  pending_loads: number;
  nightly?: { finished_at: string; checked: number; mismatches: number };
  rollbacks: Readiness[];
}

export interface Load {
  id: number;
  target: string;
  kind: string;
  status: string;
  from?: string;
  to?: string;
  author: string;
  begun_at: string;
}
export interface Backfill {
  view: string;
  shards_done: number;
  shards: number;
}
export interface AuditEntry {
  time: string;
  author: string;
  team: string;
  action: string;
  subject: string;
  detail: string;
  reason?: string;
}

/** What a page is opened with. */
export interface Visit {
  /** The path's segments after the section's name. */
  path: string[];
  /** What the page remembered in this entry of the browser's history. */
  state: Record<string, string>;
  actor: Actor;
  /** Draws whatever the page says about the present. */
  live: Watch;
}
