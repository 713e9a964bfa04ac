paths:
  /v1/gaps:
    get:
      operationId: listGaps
      tags: [Ingest]
      summary: List the gaps in streams
      parameters: [{name: target, in: query, schema: {$ref: '#/components/schemas/Target'}}]
      responses:
        '200':
          description: The newest first.
          content:
            application/json:
              schema:
                type: object
                required: [gaps]
                properties: {gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}}
  /v1/gaps/{id}/accept:
    post:
      operationId: acceptGap
      tags: [Ingest]
      summary: Do without a gap's rows, and give degraded answers
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody: {$ref: '#/components/requestBodies/GapReason'}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/Accepted'}}}
  /v1/gaps/{id}/reopen:
    post:
      operationId: reopenGap
      tags: [Ingest]
      summary: Take an acceptance back
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody: {$ref: '#/components/requestBodies/GapReason'}
      responses:
        '200':
          description: The change is committed.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_at]
                properties:
                  accepted_at: {$ref: '#/components/schemas/Time'}
                  warnings: {type: array, items: {type: string}, description: The versions in use whose scores it has stopped.}
  /v1/gaps/{id}/close:
    post:
      operationId: closeGap
      tags: [Ingest]
      summary: Say that a gap's rows have been streamed again
      security: [{token: [writer]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
        - {$ref: '#/components/parameters/Deadline'}
        - {$ref: '#/components/parameters/SentAt'}
      requestBody: {$ref: '#/components/requestBodies/GapReason'}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/Accepted'}}}
components:
  requestBodies:
    GapReason:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [reason]
            properties: {reason: {type: string, description: For the audit log.}}
  schemas:
    Gap:
      type: object
      required: [id, target, status, cause, detail, from, to, missing, opened_at]
      properties:
        id: {type: integer}
        target: {$ref: '#/components/schemas/Target'}
        status: {enum: [open, accepted, filled, closed]}
        cause: {enum: [retention, compaction, truncation, unchecked, recreated, skipped, rejects, restore, unloaded, dropped, renamed, deletion, recovery, retired, upgrade, moved, misread, broken, untried, flattened, snapshot]}
        detail: {type: string}
        from: {$ref: '#/components/schemas/Start'}
        to: {$ref: '#/components/schemas/TimeOrNull', description: Null while the cause lasts.}
        missing: {type: array, items: {$ref: '#/components/schemas/Range'}, description: What no load owns.}
        missing_ahead: {type: array, items: {$ref: '#/components/schemas/Range'}, description: The times after `to` at which a lost row may be dated. They only mark values.}
        opened_at: {$ref: '#/components/schemas/Time'}
        acceptance:
          type: object
          required: [at, range, author, reason]
          properties:
            at: {$ref: '#/components/schemas/Time'}
            range: {$ref: '#/components/schemas/Range'}
            author: {type: string}
            reason: {type: string}
        way_on: {type: string, description: What the table's team can do about it.}
