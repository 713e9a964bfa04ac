paths:
  /v1/models/{name}/versions/{version}/holdout:
    get:
      operationId: getHoldoutColumns
      tags: [Gates]
      summary: List the columns that a holdout needs
      security: [{token: [model_owner]}, {token: [approver]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
      responses:
        '200':
          description: The columns beside event_time.
          content:
            application/json:
              schema:
                type: object
                required: [entity_column, fields]
                properties:
                  entity_column: {type: string}
                  entities: {type: array, items: {type: string}, description: Which of the labels' fields are keys of other entity types.}
                  groups: {type: array, items: {type: string}, description: 'Which of them only name groups, and take any single value.'}
                  fields: {type: array, items: {$ref: '#/components/schemas/Field'}}
  /v1/models/{name}/versions/{version}/gate-runs:
    post:
      operationId: runGate
      tags: [Gates]
      summary: Measure a gate's checks, and record the results
      security: [{token: [model_owner]}, {token: [approver]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                holdout: {type: array, items: {$ref: '#/components/schemas/Cells'}}
                encoded_holdout: {type: string, contentEncoding: base64, description: The same in the binary row format.}
      responses:
        '200':
          description: The results, passed or not.
          content:
            application/json:
              schema:
                type: object
                required: [model, version, snapshot, passed, results, objections]
                properties:
                  model: {type: string}
                  version: {type: integer}
                  champion: {type: integer}
                  snapshot: {$ref: '#/components/schemas/Time'}
                  passed: {type: boolean, description: 'Whether every check of this run did, and counts.'}
                  results: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
                  objections: {type: array, items: {type: string}}
  /v1/models/{name}/versions/{version}/gate-results:
    get:
      operationId: getGateVerdict
      tags: [Gates]
      summary: Show how a version stands against its gate
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
      responses:
        '200':
          description: Today's objections, the passing results that count, and every result of the same model.
          content:
            application/json:
              schema:
                type: object
                required: [objections, passed, results]
                properties:
                  objections: {type: array, items: {type: string}}
                  passed: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
                  results: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
    post:
      operationId: recordGateResult
      tags: [Gates]
      summary: Vouch for a recorded check
      security: [{token: [approver]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [check, passed]
              properties: {check: {type: string}, passed: {type: boolean}, evidence: {type: string}}
      responses:
        '200':
          description: The result is committed.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_at, results]
                properties:
                  accepted_at: {$ref: '#/components/schemas/Time'}
                  results: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
  /v1/monitors:
    get:
      operationId: listMonitors
      tags: [Gates]
      summary: List the monitors and their recent results
      parameters: [{name: model, in: query, schema: {type: string}}]
      responses:
        '200':
          description: Each has up to 100 results, newest first.
          content:
            application/json:
              schema:
                type: object
                required: [monitors]
                properties: {monitors: {type: array, items: {$ref: '#/components/schemas/Monitor'}}}
components:
  schemas:
    Monitor:
      type: object
      required: [name, model, team, alias, every, window, checks, on_fail, status, rolled_back, results]
      properties:
        name: {type: string}
        model: {type: string}
        team: {type: string}
        alias: {type: string}
        every: {$ref: '#/components/schemas/Duration'}
        window: {$ref: '#/components/schemas/Duration'}
        checks: {type: array, items: {$ref: '#/components/schemas/Check'}}
        on_fail: {enum: [alert, rollback]}
        status: {enum: [passing, failing, unmeasured, idle], description: Of the versions that serve now.}
        rolled_back: {type: boolean, description: The alias's last move is this monitor's.}
        trouble: {type: string, description: Why its last run gave no results.}
        results:
          type: array
          items:
            type: object
            required: [check, version, requests, metrics, evidence, measured_at]
            properties:
              check: {type: string}
              version: {type: integer}
              passed: {type: boolean, description: Absent if it could not be measured.}
              requests: {type: integer}
              metrics: {type: object, additionalProperties: {type: number}}
              evidence: {type: string, description: 'Before the last run, only the start of a failure''s.'}
              holdout: {type: string, description: The digest of the rows that it compared with.}
              measured_at: {$ref: '#/components/schemas/Time'}
              action: {type: string, description: 'What on_fail rollback did, or why it did nothing.'}
    Gate:
      type: object
      required: [definition, version, changed_at]
      properties:
        definition:
          type: object
          required: [model, team, checks, results_valid_for, holdout, callers]
          properties:
            model: {type: string}
            team: {type: string}
            checks: {type: array, items: {$ref: '#/components/schemas/Check'}}
            results_valid_for: {$ref: '#/components/schemas/Duration'}
            holdout:
              type: object
              required: [min_entities, min_each]
              properties: {digest: {type: string}, min_entities: {type: integer}, min_each: {type: integer}}
            run_by: {type: string}
            callers: {type: array, items: {type: string}}
        version: {type: integer}
        changed_at: {$ref: '#/components/schemas/Time'}
    Policy:
      type: object
      required: [definition, version, changed_at]
      properties:
        definition:
          type: object
          description: Its other keys are those of a gate. A retired policy has no checks.
          required: [name, checks]
          properties:
            name: {type: string}
            checks: {type: array, items: {$ref: '#/components/schemas/Check'}}
          additionalProperties: true
        version: {type: integer}
        changed_at: {$ref: '#/components/schemas/Time'}
    Check:
      type: object
      description: Its other keys are the limits in the gate's definition.
      required: [kind]
      properties: {kind: {enum: [quality, drift, new_texts, null_rate, mismatch, shadow, adverse_impact, forbidden, recorded]}}
      additionalProperties: true
    GateResult:
      type: object
      required: [model, version, digest, check, gate_version, champion, passed, author, team, evidence, metrics, charts, callers, recorded_at, expires_at]
      properties:
        model: {type: string}
        version: {type: integer}
        digest: {type: string}
        check: {type: string}
        policy: {type: string, description: Whose check it is. Absent for the model's own gate.}
        gate_version: {type: integer}
        champion: {type: integer, description: 'The version it was compared with, or 0.'}
        passed: {type: boolean}
        author: {type: string}
        team: {type: string}
        evidence: {type: string}
        metrics: {type: object, additionalProperties: {type: number}}
        charts: {type: array, items: {$ref: '#/components/schemas/Chart'}}
        limits: {$ref: '#/components/schemas/Check', description: 'The measured check, as it then stood.'}
        holdout: {type: string, description: The digest of the rows that it was measured on.}
        callers: {type: object, additionalProperties: {type: integer}, description: The live requests of each token.}
        recorded_at: {$ref: '#/components/schemas/Time'}
        expires_at: {$ref: '#/components/schemas/Time'}
        annex: {type: string, description: 'Only if its evidence, metrics and charts are left out, since the shard with this page of the annex is out of reach.'}
    Chart:
      type: object
      required: [title, kind, x_label, y_label, categories, series]
      properties:
        title: {type: string}
        kind: {enum: [lines, bars]}
        x_label: {type: string}
        y_label: {type: string}
        categories: {type: array, items: {type: string}, description: For bars.}
        series:
          type: array
          items:
            type: object
            required: [name, x, y]
            properties:
              name: {type: string}
              x: {type: array, items: {type: number}, description: For lines.}
              y: {type: array, items: {type: number}}
