paths:
  /v1/models/{name}/score:
    post:
      operationId: score
      tags: [Serving]
      summary: Score an entity
      description: >-
        Refused with `stale` if a feed lags by more than the model tolerates, and with `overloaded` if
        requests have been queueing on the node for a second.
      security: [{token: [scorer]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/Timeout'}
        - name: Furrow-Call-Id
          in: header
          description: The same for a request's hedges and retries, which gates and monitors then count once.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entity]
              properties:
                entity: {$ref: '#/components/schemas/Entity'}
                entities: {$ref: '#/components/schemas/Entities'}
                alias: {type: string, description: 'Default: champion.'}
                inputs: {$ref: '#/components/schemas/Cells'}
                float_types: {$ref: '#/components/schemas/FloatTypes'}
                float32: {type: array, items: {type: string}, description: Short for float_types of FP32.}
                reference: {type: string, description: The caller's name for the decision.}
                include_features: {type: boolean}
                reasons: {type: integer, description: "How many adverse reasons to give at most, up to 100."}
                as_of: {$ref: '#/components/schemas/Time', description: Replays that instant.}
                batch: {type: boolean, description: "Part of a job, so a gate does not take it for live traffic."}
                durable: {type: boolean, description: Waits for the decision log.}
      responses:
        '200':
          description: The score, from one instant.
          content:
            application/json:
              schema:
                type: object
                required: [model, version, score, as_of, lag_ms, decision_id]
                properties:
                  model: {type: string}
                  version: {type: integer}
                  score: {$ref: '#/components/schemas/Score'}
                  as_of: {$ref: '#/components/schemas/Time'}
                  lag_ms: {type: integer}
                  degraded: {type: boolean, description: 'The answer accepted more than 5 s of lag, or a value may lack rows.'}
                  unknown_entity: {type: boolean, description: "No table had a row of the entity, or of another key of the request."}
                  unknown_types: {type: array, items: {type: string}, description: "The types of those keys, unless only the subject's is unknown."}
                  decision_id: {type: string}
                  reasons: {$ref: '#/components/schemas/Reasons'}
                  features: {$ref: '#/components/schemas/Cells'}
            application/cbor:
              schema:
                type: object
                description: >-
                  The same fields, for `Accept: application/cbor`. The Java client adds `; names=FINGERPRINT`.
                  If that is the fingerprint of the version's feature names, `features` is an array of the
                  values alone, in the manifest's order.
  /v1/read:
    post:
      operationId: read
      tags: [Serving]
      summary: Read features at any pair of times
      security: [{token: [reader]}]
      parameters: [{$ref: '#/components/parameters/Timeout'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entity, features]
              properties:
                entity: {$ref: '#/components/schemas/Entity'}
                entities: {$ref: '#/components/schemas/Entities'}
                features: {type: array, items: {$ref: '#/components/schemas/FeatureRef'}}
                event_time: {$ref: '#/components/schemas/Time', description: 'Default: as_of.'}
                as_of: {$ref: '#/components/schemas/Time', description: 'Default: the newest instant.'}
                inputs: {$ref: '#/components/schemas/Cells'}
                float_types: {$ref: '#/components/schemas/FloatTypes'}
                float32: {type: array, items: {type: string}, description: Short for float_types of FP32.}
      responses:
        '200':
          description: The values, in the order asked.
          content:
            application/json:
              schema:
                type: object
                required: [event_time, as_of, values]
                properties:
                  event_time: {$ref: '#/components/schemas/Time'}
                  as_of: {$ref: '#/components/schemas/Time'}
                  lag_ms: {type: integer, description: How far the slowest stream is behind the present or a batch table behind event_time. Absent if as_of was given.}
                  degraded: {type: boolean, description: That lag is over 5 s.}
                  values:
                    type: array
                    items:
                      type: object
                      required: [feature, value, status, event_time, accepted_at]
                      properties:
                        feature: {$ref: '#/components/schemas/FeatureRef'}
                        value: {$ref: '#/components/schemas/Cell'}
                        status: {$ref: '#/components/schemas/ValueStatus'}
                        degraded: {type: boolean, description: Rows that it depends on may be missing.}
                        event_time: {$ref: '#/components/schemas/TimeOrNull'}
                        accepted_at: {$ref: '#/components/schemas/TimeOrNull'}
  /v1/history:
    post:
      operationId: getHistory
      tags: [Serving]
      summary: List every version of an entity's rows
      security: [{token: [reader]}]
      parameters: [{$ref: '#/components/parameters/Timeout'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entity]
              properties:
                entity: {$ref: '#/components/schemas/Entity'}
                entities: {$ref: '#/components/schemas/Entities', description: The other parts of the target's composite key.}
                entity_type: {type: string, description: An entity's column. Needed where tables of several types have the key.}
                target: {$ref: '#/components/schemas/Target'}
                from: {$ref: '#/components/schemas/Time'}
                to: {$ref: '#/components/schemas/Time'}
                as_of: {$ref: '#/components/schemas/Time'}
                limit: {type: integer, description: 'Default 10,000, at most 100,000.'}
      responses:
        '200':
          description: The rows, table by table.
          content:
            application/json:
              schema:
                type: object
                required: [as_of, rows, truncated]
                properties:
                  as_of: {$ref: '#/components/schemas/Time'}
                  rows: {type: array, items: {$ref: '#/components/schemas/RowVersion'}}
                  truncated: {type: boolean}
                  erased_at: {$ref: '#/components/schemas/Time', description: When the entity was last erased.}
                  withheld: {type: array, items: {type: string}, description: The tables that the token's team may not read.}
                  retained_from:
                    type: object
                    description: By table, the event time before which its retention has ended its rows.
                    additionalProperties: {type: string, format: date-time}
  /v1/training-sets:
    post:
      operationId: outlineTrainingSet
      tags: [Serving]
      summary: Pin a snapshot for a training set
      security: [{token: [reader]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                model: {type: string}
                version: {type: integer}
                features:
                  type: array
                  items: {$ref: '#/components/schemas/FeatureRef'}
                  description: In place of model and version.
                definitions: {$ref: '#/components/schemas/DefinitionFiles', description: Views to try as if they were applied.}
                hindsight: {type: boolean, description: 'Each row is read as known at the snapshot, and not as served at its own time.'}
                snapshot: {$ref: '#/components/schemas/Time', description: Rebuilds an earlier set.}
      responses:
        '200':
          description: The set's shape.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, entity_column, inputs, columns, max_rows]
                properties:
                  snapshot: {$ref: '#/components/schemas/Time'}
                  entity_column: {type: string}
                  entities: {type: array, items: {type: string}, description: Which of the labels' fields are keys of other entity types.}
                  inputs: {type: array, items: {$ref: '#/components/schemas/Field'}}
                  columns:
                    type: array
                    items:
                      type: object
                      required: [name, feature, type]
                      properties:
                        name: {type: string}
                        feature: {$ref: '#/components/schemas/FeatureRef'}
                        type: {type: string}
                  max_rows: {type: integer, description: The most labels in one call for rows.}
                  marks_unknown: {type: boolean, description: "Whether the rows have `_unknown_entity`, as they do from release 0.6.0 on."}
                  takes_arrow: {type: boolean, description: "Whether every node reads `arrow_labels`, as they do from release 0.6.0 on."}
  /v1/training-sets/rows:
    post:
      operationId: getTrainingRows
      tags: [Serving]
      summary: Compute features for a piece of the labels
      security: [{token: [reader]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshot]
              properties:
                model: {type: string}
                version: {type: integer}
                features:
                  type: array
                  items: {$ref: '#/components/schemas/FeatureRef'}
                  description: In place of model and version.
                definitions: {$ref: '#/components/schemas/DefinitionFiles', description: Views to try as if they were applied.}
                hindsight: {type: boolean, description: 'Each row is read as known at the snapshot, and not as served at its own time.'}
                snapshot: {$ref: '#/components/schemas/Time'}
                labels:
                  type: array
                  items: {$ref: '#/components/schemas/Cells'}
                  description: Each has the entity column, event_time and any inputs.
                encoded_labels: {type: string, contentEncoding: base64, description: The same in the binary row format.}
                arrow_labels: {type: string, contentEncoding: base64, description: 'The same as an Arrow stream of one batch, with the types that writes take.'}
      responses:
        '200':
          description: An Arrow stream with one row for each label, in order.
          content: {application/vnd.apache.arrow.stream: {}}
  /v1/exports:
    post:
      operationId: beginExport
      tags: [Serving]
      summary: Pin an instant for an export of a table's rows
      security: [{token: [reader]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Export'}}}
      responses:
        '200':
          description: Its columns, what its range lacks, and a cursor for each shard.
          content:
            application/json:
              schema:
                type: object
                required: [as_of, fields, columns, gaps, uncovered, withheld, erasures, cursors]
                properties:
                  as_of: {$ref: '#/components/schemas/Time'}
                  fields: {type: integer, description: How many of the columns are the table's own.}
                  columns: {type: array, items: {$ref: '#/components/schemas/Field'}}
                  gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}
                  uncovered: {type: array, items: {$ref: '#/components/schemas/Range'}}
                  uncovered_fields: {type: object, additionalProperties: {type: array, items: {$ref: '#/components/schemas/Range'}}, description: The times in which an added field's nulls say nothing.}
                  watermark: {$ref: '#/components/schemas/Time'}
                  lag_ms: {type: integer}
                  late: {type: array, items: {$ref: '#/components/schemas/Range'}, description: The event times that the stream had yet to reach.}
                  rejects: {type: integer, description: The rejected records that may belong in the range.}
                  horizon: {$ref: '#/components/schemas/Time', description: The retention has taken earlier rows.}
                  erasures: {type: integer, description: The entities of its type that were erased after as_of.}
                  erased_keys: {type: integer, description: How often a purge has taken another entity's key from its rows since as_of.}
                  restore: {type: string, description: A restore that was not confirmed at as_of.}
                  withheld: {type: array, items: {type: string}, description: The models whose decisions are left out.}
                  cursors: {type: array, items: {type: string}}
  /v1/exports/rows:
    post:
      operationId: exportRows
      tags: [Serving]
      summary: Give the page of an export that starts at a cursor
      security: [{token: [reader]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Export'}}}
      responses:
        '200':
          description: An Arrow stream. Its schema's metadata furrow.next has the next cursor, or is empty after the last page. The header Furrow-Next repeats a cursor.
          content: {application/vnd.apache.arrow.stream: {}}
  /v1/score-sets:
    post:
      operationId: beginScoreSet
      tags: [Serving]
      summary: Audit a score set, and pin its version and times
      security: [{token: [scorer]}]
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/SentAt'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ScoreSet'}}}
      responses:
        '200':
          description: The set's shape.
          content:
            application/json:
              schema:
                type: object
                required: [as_of, event_time, version, entity_column, entities, inputs, columns, max_rows]
                properties:
                  as_of: {$ref: '#/components/schemas/Time'}
                  event_time: {$ref: '#/components/schemas/Time'}
                  version: {type: integer}
                  entity_column: {type: string}
                  entities: {type: array, items: {type: string}, description: Which of the inputs are keys of other entity types.}
                  inputs: {type: array, items: {$ref: '#/components/schemas/Field'}}
                  columns: {type: array, items: {$ref: '#/components/schemas/Field'}, description: All but the reasons.}
                  max_rows: {type: integer, description: The most keys in one call for rows.}
  /v1/score-sets/keys:
    post:
      operationId: listScoreSetKeys
      tags: [Serving]
      summary: List a page of the keys of the table in `all`
      security: [{token: [scorer]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ScoreSet'}}}
      responses:
        '200':
          description: Some keys of every shard.
          content:
            application/json:
              schema:
                type: object
                required: [pieces, progress]
                properties:
                  pieces: {type: array, items: {type: string}, description: Each is the encoded_keys of a call for rows.}
                  next: {type: string, description: The next page's cursor.}
                  progress: {type: number, description: From 0 to 1.}
  /v1/score-sets/rows:
    post:
      operationId: getScoreSetRows
      tags: [Serving]
      summary: Score a piece of the keys
      security: [{token: [scorer]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ScoreSet'}}}
      responses:
        '200':
          description: An Arrow stream with one row for each key, in order.
          content: {application/vnd.apache.arrow.stream: {}}
components:
  schemas:
    Export:
      type: object
      required: [target]
      properties:
        target: {type: string, description: 'A source, a stored view such as bureau@v1, or decisions.'}
        as_of: {$ref: '#/components/schemas/Time', description: A page needs it.}
        from: {$ref: '#/components/schemas/Time'}
        to: {$ref: '#/components/schemas/Time'}
        versions: {type: boolean}
        fields: {type: integer, description: 'For a page: the number that the export began with.'}
        cursor: {type: string, description: For a page.}
    ScoreSet:
      type: object
      description: Later calls repeat the first, with the version and times that it answered.
      required: [model]
      properties:
        model: {type: string}
        version: {type: integer, description: 'Default: the champion at as_of.'}
        event_time: {$ref: '#/components/schemas/Time', description: 'Default: as_of.'}
        as_of: {$ref: '#/components/schemas/Time', description: 'Default: the newest instant.'}
        all: {$ref: '#/components/schemas/Target', description: Takes every key of this table. It needs the role reader too.}
        reasons: {type: integer}
        cursor: {type: string, description: For a page of keys after the first.}
        keys: {type: array, items: {$ref: '#/components/schemas/Cells'}, description: For rows. Each has the entity column and any inputs.}
        encoded_keys: {type: string, contentEncoding: base64, description: The same in the binary row format.}
    Score: {type: [number, 'null'], description: Null for an external model.}
    Reasons:
      type: array
      description: The adverse ones, largest first.
      items:
        type: object
        required: [code, weight]
        properties:
          code: {type: string}
          weight: {type: number, description: The score less the score with the code's features at their baseline.}
    ValueStatus: {enum: [present, missing, expired, not_available]}
    RowVersion:
      type: object
      required: [target, event_time, accepted_at, standing, deleted, values]
      properties:
        target: {$ref: '#/components/schemas/Target'}
        event_time: {$ref: '#/components/schemas/Time'}
        id: {type: [string, integer]}
        accepted_at: {$ref: '#/components/schemas/Time'}
        load: {type: integer, description: Absent if streamed.}
        standing: {enum: [current, superseded, hidden, reverted]}
        deleted: {type: boolean}
        values: {$ref: '#/components/schemas/Cells'}
