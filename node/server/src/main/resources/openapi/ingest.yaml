paths:
  /v1/sources/{name}/events:
    post:
      operationId: writeEvents
      tags: [Ingest]
      summary: Stream events into a source
      security: [{token: [writer]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/WriteId'}, {$ref: '#/components/parameters/RetrySince'}]
      requestBody: {$ref: '#/components/requestBodies/Rows'}
      responses:
        '200':
          description: Every row is durable.
          content: {application/json: {schema: {$ref: '#/components/schemas/Written'}}}
  /v1/views/{name}/rows:
    post:
      operationId: writeRows
      tags: [Ingest]
      summary: Stream rows into a stored view
      security: [{token: [writer]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/WriteId'}, {$ref: '#/components/parameters/RetrySince'}]
      requestBody: {$ref: '#/components/requestBodies/Rows'}
      responses:
        '200':
          description: Every row is durable.
          content: {application/json: {schema: {$ref: '#/components/schemas/Written'}}}
  /v1/time:
    get:
      operationId: getTime
      tags: [Ingest]
      summary: Give the cluster's time, in which deadlines are set
      parameters: [{name: zone, in: query, schema: {type: string}, description: A time zone whose rules to give too.}]
      responses:
        '200':
          description: The newest committed instant that this node has.
          content:
            application/json:
              schema:
                type: object
                required: [time, slowdown]
                properties:
                  time: {$ref: '#/components/schemas/Time'}
                  slowdown: {type: integer, description: 'How many times slower than real time it passes: 2 while it is ahead of the clocks, else 1.'}
                  calendar: {type: string, description: "The zone's rules, in the form that the command line reads."}
  /v1/sources/{name}/heartbeat:
    post:
      operationId: sendSourceHeartbeat
      tags: [Ingest]
      summary: Say how far a source is complete
      security: [{token: [writer]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Heartbeat'}}}}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/HeartbeatReceipt'}}}
  /v1/views/{name}/heartbeat:
    post:
      operationId: sendViewHeartbeat
      tags: [Ingest]
      summary: Say how far a stored view is complete
      security: [{token: [writer]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Heartbeat'}}}}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/HeartbeatReceipt'}}}
  /v1/rejects:
    get:
      operationId: listRejects
      tags: [Ingest]
      summary: List bad Kafka records
      description: Only the table's own team sees them.
      security: [{token: [reader]}, {token: [writer]}]
      parameters:
        - {name: target, in: query, schema: {$ref: '#/components/schemas/Target'}}
        - {name: limit, in: query, description: 'Default 100, at most 10,000.', schema: {type: integer}}
      responses:
        '200':
          description: The oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [rejects, more]
                properties:
                  rejects:
                    type: array
                    items:
                      type: object
                      required: [target, time, partition, offset, reason, value]
                      properties:
                        target: {$ref: '#/components/schemas/Target'}
                        time: {$ref: '#/components/schemas/Time'}
                        partition: {type: integer}
                        offset: {type: integer}
                        entity: {type: string, description: 'The entity that it marks, if any.'}
                        reason: {type: string}
                        value: {type: string}
                  more: {type: boolean}
  /v1/rejects/replay:
    post:
      operationId: replayRejects
      tags: [Ingest]
      summary: Read bad records again under the present definition
      security: [{token: [writer]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target]
              properties:
                target: {$ref: '#/components/schemas/Target'}
                overwrite: {type: boolean, description: Also replace streamed rows that have other values.}
      responses:
        '200':
          description: How many are valid now.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_at, replayed, remaining]
                properties:
                  accepted_at: {$ref: '#/components/schemas/Time'}
                  replayed: {type: integer}
                  remaining: {type: integer}
                  conflicting: {type: integer, description: Remaining only because a streamed row has their identity.}
  /v1/rejects/discard:
    post:
      operationId: discardRejects
      tags: [Ingest]
      summary: Give up bad records
      description: Clears their entities' marks. Without `entity`, it also closes their gaps. It is audited.
      security: [{token: [writer]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target]
              properties:
                target: {$ref: '#/components/schemas/Target'}
                entity: {$ref: '#/components/schemas/Entity'}
                reason: {type: string}
      responses:
        '200':
          description: How many were given up.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_at, discarded, closed_gaps]
                properties:
                  accepted_at: {$ref: '#/components/schemas/Time'}
                  discarded: {type: integer}
                  closed_gaps: {type: array, items: {type: integer}}
  /v1/loads:
    post:
      operationId: beginLoad
      tags: [Ingest]
      summary: Begin a load, import or patch
      security: [{token: [writer]}]
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/SentAt'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target]
              properties:
                target: {$ref: '#/components/schemas/Target'}
                kind: {$ref: '#/components/schemas/LoadKind'}
                from: {$ref: '#/components/schemas/Time', description: A patch has no range.}
                to: {$ref: '#/components/schemas/Time'}
                available_after: {$ref: '#/components/schemas/Duration'}
                files: {type: array, items: {$ref: '#/components/schemas/LoadFile'}}
                options: {type: string, description: 'What the command line needs to resume it, in at most 64,000 characters.'}
                reason: {type: string, description: For the audit log.}
      responses:
        '200':
          description: The load.
          content: {application/json: {schema: {$ref: '#/components/schemas/Load'}}}
    get:
      operationId: listLoads
      tags: [Ingest]
      summary: List loads
      parameters:
        - {name: target, in: query, schema: {$ref: '#/components/schemas/Target'}}
        - {name: limit, in: query, description: Default 100., schema: {type: integer}}
      responses:
        '200':
          description: The newest first.
          content:
            application/json:
              schema:
                type: object
                required: [loads]
                properties: {loads: {type: array, items: {$ref: '#/components/schemas/Load'}}}
  /v1/loads/{id}:
    get:
      operationId: getLoad
      tags: [Ingest]
      summary: Show a load with its report
      parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
      responses:
        '200':
          description: The report is for readers, and the writers of the table's team.
          content: {application/json: {schema: {$ref: '#/components/schemas/Load'}}}
  /v1/loads/{id}/rows:
    post:
      operationId: stageRows
      tags: [Ingest]
      summary: Stage rows, invisibly
      security: [{token: [writer]}]
      parameters: [{name: id, in: path, required: true, schema: {type: integer}}, {$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/WriteId'}, {$ref: '#/components/parameters/RetrySince'}]
      requestBody: {$ref: '#/components/requestBodies/Rows'}
      responses:
        '200':
          description: Every row is durable.
          content: {application/json: {schema: {$ref: '#/components/schemas/Written'}}}
  /v1/loads/{id}/publish:
    post:
      operationId: publishLoad
      tags: [Ingest]
      summary: Compare a load, and publish it on all shards at once
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                dry_run: {type: boolean}
                max_removed: {type: number, description: 'A fraction of the range. Default: 0.01.'}
                hide_patches: {type: boolean}
                keep_last_duplicate: {type: boolean, description: Accepts differing rows of one identity.}
                allow_empty: {type: boolean, description: Accepts a load or import that has no rows.}
                rows: {type: integer, description: 'How many different rows it must have. Required, except in a dry run or if an earlier call gave it.'}
                rows_may_repeat: {type: boolean, description: '`rows` counts an input that may have an identity twice.'}
      responses:
        '200':
          description: What it changed, or would.
          content:
            application/json:
              schema:
                type: object
                required: [id, accepted_at, added, changed, removed, unchanged, hidden_patches, streamed, stream_mismatches, fields]
                properties:
                  id: {type: integer}
                  accepted_at: {$ref: '#/components/schemas/TimeOrNull'}
                  dry_run: {type: boolean}
                  added: {type: integer}
                  changed: {type: integer}
                  removed: {type: integer}
                  unchanged: {type: integer}
                  hidden_patches: {type: integer}
                  streamed: {type: integer}
                  stream_mismatches: {type: integer}
                  fields: {type: array, items: {$ref: '#/components/schemas/FieldDifference'}}
                  conflicting_duplicates: {type: integer}
                  warning: {type: string, description: 'Present for a change feed, which serves no batch.'}
  /v1/loads/{id}/abandon:
    post:
      operationId: abandonLoad
      tags: [Ingest]
      summary: Drop an unpublished load
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      responses:
        '200':
          description: The change is committed.
          content:
            application/json:
              schema:
                type: object
                required: [id, accepted_at]
                properties: {id: {type: integer}, accepted_at: {$ref: '#/components/schemas/Time'}}
  /v1/loads/{id}/revert:
    post:
      operationId: revertLoad
      tags: [Ingest]
      summary: Undo a published load from now on
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {reason: {type: string}}
      responses:
        '200':
          description: The change is committed.
          content:
            application/json:
              schema:
                type: object
                required: [id, accepted_at]
                properties:
                  id: {type: integer}
                  accepted_at: {$ref: '#/components/schemas/Time'}
                  warnings: {type: array, items: {type: string}, description: The versions in use whose scores it has stopped.}
components:
  schemas:
    Written:
      type: object
      required: [accepted_at, rows]
      properties:
        accepted_at: {$ref: '#/components/schemas/Time'}
        rows: {type: integer}
        undeclared_fields: {type: array, items: {type: string}}
        hidden_rows: {type: integer, description: 'Rows that no read will see, since a load or import owns their event times, or a patch has the same row.'}
        warning: {type: string, description: What to do about the hidden rows.}
    Heartbeat:
      type: object
      required: [time]
      properties:
        time: {type: [string, number], description: Read by the table's rules for times.}
        producer: {type: string}
    HeartbeatReceipt:
      type: object
      required: [accepted_at]
      properties:
        accepted_at: {$ref: '#/components/schemas/Time'}
        warning: {type: string, description: Names the shards that did not confirm it within 2.5 s.}
    LoadKind: {enum: [load, import, patch]}
    LoadFile:
      type: object
      required: [name, sha256]
      properties: {name: {type: string}, sha256: {type: string}}
    Load:
      type: object
      required: [id, target, kind, status, author, begun_at, published_at, reverted_at]
      properties:
        id: {type: integer}
        target: {$ref: '#/components/schemas/Target'}
        kind: {$ref: '#/components/schemas/LoadKind'}
        status: {enum: [staging, sealed, published, reverted, abandoned]}
        from: {$ref: '#/components/schemas/Time'}
        to: {$ref: '#/components/schemas/Time'}
        available_after: {$ref: '#/components/schemas/Duration'}
        field_count: {type: integer, description: How many of its table's fields it covers.}
        author: {type: string}
        begun_at: {$ref: '#/components/schemas/Time'}
        published_at: {$ref: '#/components/schemas/TimeOrNull'}
        reverted_at: {$ref: '#/components/schemas/TimeOrNull'}
        rows: {type: integer, description: The count that its loader stated.}
        files: {type: array, items: {$ref: '#/components/schemas/LoadFile'}}
        options: {type: string, description: 'What the command line needs to resume it, in at most 64,000 characters.'}
        report:
          type: object
          required: [added, changed, removed, unchanged, hidden_patches, streamed, stream_mismatches, fields]
          properties:
            added: {type: integer}
            changed: {type: integer}
            removed: {type: integer}
            unchanged: {type: integer}
            hidden_patches: {type: integer}
            streamed: {type: integer}
            stream_mismatches: {type: integer}
            fields: {type: array, items: {$ref: '#/components/schemas/FieldDifference'}}
            conflicting_duplicates: {type: integer}
    FieldDifference:
      type: object
      required: [field, changed, examples]
      properties:
        field: {type: string}
        changed: {type: integer}
        examples:
          type: array
          items:
            type: object
            required: [entity, event_time]
            properties:
              entity: {type: string}
              event_time: {$ref: '#/components/schemas/Time'}
              before: {type: string}
              after: {type: string}
  requestBodies:
    Rows:
      required: true
      description: An array, JSON Lines, or the binary row format. Checked whole before any row is stored. A row names every field that is not optional, if only as null.
      content:
        application/json: {schema: {type: array, items: {type: object}}}
        application/x-ndjson: {}
        application/vnd.furrow.rows: {}
        application/vnd.apache.arrow.stream: {}
