paths:
  /v1/decisions/search:
    post:
      operationId: searchDecisions
      tags: [Decisions]
      summary: Search the decision log
      description: A POST, so that entities' keys stay out of URLs.
      security: [{token: [reader]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                model: {type: string}
                entity: {$ref: '#/components/schemas/Entity'}
                entity_type: {type: string, description: An entity's column. Needed where tables of several types have the key.}
                reference: {type: string}
                outcomes: {type: array, items: {$ref: '#/components/schemas/Outcome'}}
                from: {$ref: '#/components/schemas/Time'}
                to: {$ref: '#/components/schemas/Time'}
                limit: {type: integer, description: 'Default 100, at most 10,000.'}
                cursor: {type: string}
      responses:
        '200':
          description: The newest first. A page may be short.
          content:
            application/json:
              schema:
                type: object
                required: [decisions]
                properties:
                  decisions: {type: array, items: {$ref: '#/components/schemas/Decision'}}
                  next: {type: string, description: The cursor for older ones.}
                  entity_column: {type: string}
                  withheld: {type: array, items: {type: string}, description: 'The models whose decisions were left out, since their inputs are restricted.'}
  /v1/disclosures/search:
    post:
      operationId: searchDisclosures
      tags: [Access]
      summary: List who was given restricted values
      description: Without the role approver, name a target of your own team.
      security: [{token: [approver]}, {token: [reader]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                target: {type: string, description: A source or view@vN.}
                entity: {$ref: '#/components/schemas/Entity'}
                team: {type: string}
                caller: {type: string}
                from: {$ref: '#/components/schemas/Time'}
                to: {$ref: '#/components/schemas/Time'}
                limit: {type: integer, description: 'Default 100, at most 10,000.'}
                cursor: {type: string}
      responses:
        '200':
          description: The newest first. A page may be short.
          content:
            application/json:
              schema:
                type: object
                required: [disclosures]
                properties:
                  next: {type: string, description: The cursor for older ones.}
                  disclosures:
                    type: array
                    items:
                      type: object
                      required: [id, entity, time, caller, team, way, targets, as_of]
                      properties:
                        id: {type: string}
                        entity: {type: string}
                        time: {$ref: '#/components/schemas/Time'}
                        caller: {type: string}
                        team: {type: string}
                        way: {enum: [read, score, history, explanation, decision, training_set, distribution, load_report, reject, export]}
                        targets: {type: array, items: {type: string}}
                        as_of: {$ref: '#/components/schemas/Time'}
  /v1/decisions/{id}:
    get:
      operationId: explainDecision
      tags: [Decisions]
      summary: Explain a decision
      security: [{token: [reader]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - name: events
          in: query
          description: Rows of each table. Default 50, at most 10,000.
          schema: {type: integer}
      responses:
        '200':
          description: A refused request has only its decision and entity type.
          content: {application/json: {schema: {$ref: '#/components/schemas/Explanation'}}}
components:
  schemas:
    Outcome: {enum: [answered, degraded, replayed, refused]}
    Decision:
      type: object
      required: [id, entity, as_of, outcome, model, alias, lag_ms, caller, live]
      properties:
        id: {type: string}
        entity: {type: string}
        entities: {$ref: '#/components/schemas/Entities'}
        as_of: {$ref: '#/components/schemas/Time'}
        outcome: {$ref: '#/components/schemas/Outcome'}
        model: {type: string}
        alias: {type: string}
        version: {type: integer}
        digest: {type: string}
        score: {type: number}
        reasons: {$ref: '#/components/schemas/Reasons'}
        lag_ms: {type: integer}
        live: {type: boolean, description: False for a replay or a row of a batch.}
        caller: {type: string}
        reference: {type: string}
        inputs: {$ref: '#/components/schemas/Cells'}
        float_types: {$ref: '#/components/schemas/FloatTypes'}
        refusal: {type: string}
        lag_cause: {type: string, enum: [feed, copy, interruption], description: Why it was refused as stale.}
        unknown_entity: {type: boolean, description: "No table had a row of the entity, or of another key of the request."}
    Explanation:
      type: object
      required: [decision]
      properties:
        decision: {$ref: '#/components/schemas/Decision'}
        provenance:
          type: object
          required: [kind, author, registered_at, move, promotion, results, earlier_failures]
          properties:
            kind: {type: string}
            author: {type: string}
            registered_at: {$ref: '#/components/schemas/Time'}
            move: {$ref: '#/components/schemas/AliasMove'}
            promotion: {$ref: '#/components/schemas/AliasMove'}
            earlier_failures: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
            results: {type: array, items: {$ref: '#/components/schemas/GateResult'}}
        now: {$ref: '#/components/schemas/Time'}
        entity_type: {type: string, description: The type of the decision's entity.}
        bias: {type: number}
        reproduced: {type: boolean, description: 'Whether a replay gave the logged score, bit for bit.'}
        not_replayed: {type: string, description: 'Why the score could not be replayed: its model no longer loads.'}
        reasons: {$ref: '#/components/schemas/Reasons'}
        corrected_reasons: {$ref: '#/components/schemas/Reasons'}
        corrected_score: {type: number}
        gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}
        unconfirmed_restore:
          type: object
          description: Present if every value was degraded, since a restore had not been confirmed at the decision's instant.
          required: [backup_as_of, restored_at]
          properties:
            backup_as_of: {$ref: '#/components/schemas/Time'}
            restored_at: {$ref: '#/components/schemas/Time'}
            confirmed_at: {$ref: '#/components/schemas/Time'}
        features:
          type: array
          items:
            type: object
            required: [name, feature, then, corrected, now]
            properties:
              name: {type: string}
              feature: {$ref: '#/components/schemas/FeatureRef'}
              share: {type: number, description: What it added to the bias.}
              then: {$ref: '#/components/schemas/ExplainedValue', description: What the model got.}
              corrected: {$ref: '#/components/schemas/ExplainedValue', description: 'The same instant, as known today.'}
              now: {$ref: '#/components/schemas/ExplainedValue'}
        rows:
          type: array
          items:
            type: object
            required: [target, seen_count, seen, later_count, later]
            properties:
              target: {$ref: '#/components/schemas/Target'}
              whose:
                type: object
                description: Left out for the subject's own rows at the decision's instant.
                required: [entity_type, entity]
                properties:
                  entity_type: {type: string}
                  entity: {type: string}
                  via: {$ref: '#/components/schemas/FeatureRef'}
                  ago: {type: string, examples: [90d, 1mo]}
              seen_count: {type: integer}
              seen: {type: array, items: {$ref: '#/components/schemas/RowVersion'}}
              later_count: {type: integer}
              later: {type: array, items: {$ref: '#/components/schemas/RowVersion'}}
    ExplainedValue:
      type: object
      required: [value, status, event_time, accepted_at]
      properties:
        value: {$ref: '#/components/schemas/Cell'}
        status: {$ref: '#/components/schemas/ValueStatus'}
        degraded: {type: boolean, description: Rows that it depends on may be missing.}
        event_time: {$ref: '#/components/schemas/TimeOrNull'}
        accepted_at: {$ref: '#/components/schemas/TimeOrNull'}
