# The server merges the files of this folder into /openapi.json, and adds each call's error answer and body limit.
openapi: '3.1.0'
info:
  title: Furrow
  version: '1'
  description: >-
    Every node serves every call. A security requirement names a role; an administrator has them all. Unknown
    fields in a request are refused, and answers may gain fields. `x-body-limit` is the largest body that a call
    takes, in bytes. Every answer repeats its request's `Furrow-Request-Id` header, if it had one.
servers: [{url: /}]
security: [{token: []}]
paths:
  /health:
    get:
      operationId: getHealth
      tags: [Node]
      summary: Say that the process runs
      security: []
      responses:
        '200':
          description: It runs.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties: {status: {type: string}}
  /ready:
    get:
      operationId: getReady
      tags: [Node]
      summary: Say whether the node can serve
      security: []
      responses:
        '200':
          description: It can. Stream lag has no part in this.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties: {status: {type: string}}
  /metrics:
    get:
      operationId: getMetrics
      tags: [Node]
      summary: Show metrics
      security: []
      responses:
        '200':
          description: Prometheus's text format. The series of models and teams are left out without a valid token.
          content: {text/plain: {}}
  /openapi.json:
    get:
      operationId: getOpenApi
      tags: [Node]
      summary: Describe the API
      security: []
      responses:
        '200':
          description: This document.
          content: {application/json: {schema: {type: object}}}
  /:
    get:
      operationId: getConsole
      tags: [Node]
      summary: Open the web console
      security: []
      responses:
        '200':
          description: The page.
          content: {text/html: {}}
  /console/{file}:
    get:
      operationId: getConsoleFile
      tags: [Node]
      summary: Fetch one of the console's files
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        '200':
          description: The file.
          content: {text/javascript: {}, text/css: {}, image/svg+xml: {}}
components:
  securitySchemes: {token: {type: http, scheme: bearer}}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Makes a retried change happen once. The retry gets the first answer.
      schema: {type: string, maxLength: 200}
    Timeout:
      name: Furrow-Timeout
      in: header
      description: Milliseconds after which the answer is no longer wanted. Every call that only reads takes it.
      schema: {type: integer, minimum: 0}
    SentAt:
      name: Furrow-Sent-At
      in: header
      description: The cluster's time before this attempt. A change gets 408 if what it changes has changed since.
      schema: {$ref: '#/components/schemas/Time'}
    Deadline:
      name: Furrow-Deadline
      in: header
      description: No row or change is accepted later than this, by the cluster's time, which `GET /v1/time` gives.
      schema: {$ref: '#/components/schemas/Time'}
    WriteId:
      name: Furrow-Write-Id
      in: header
      description: The same in all attempts at one write, and in no other. Only one of them is stored.
      schema: {type: string}
    RetrySince:
      name: Furrow-Retry-Since
      in: header
      description: In a retry, the cluster's time before the first attempt. A shard that has forgotten writes as old stores nothing.
      schema: {$ref: '#/components/schemas/Time'}
  responses:
    Error:
      description: The call failed. After 429 or 503, retry as `Furrow-Retry` says.
      headers:
        Furrow-Retry:
          description: >-
            Comes with 429 and 503. `elsewhere` if another node may answer at once. `later` if every node would
            refuse now, as when a stream is stale.
          schema: {enum: [elsewhere, later]}
        Furrow-Shed:
          description: Comes with a 429 if the node gets more reads and scores than it can answer. Send it fewer.
          schema: {enum: ['true']}
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [bad_input, unauthenticated, forbidden, not_found, expired, refused, gone, too_large, overloaded, internal, stale, unavailable, outcome_unknown]
            message: {type: string}
            reasons: {type: array, items: {type: string}, description: Every rule that stands in the way.}
    Time: {type: string, format: date-time, description: 'RFC 3339 with a zone. Answers are in UTC, with microseconds.'}
    TimeOrNull: {type: [string, 'null'], format: date-time, description: 'Null if it has not happened, or has no end.'}
    Start: {anyOf: [{$ref: '#/components/schemas/Time'}, {const: '-infinity'}]}
    Range:
      type: object
      description: Includes from, and excludes to.
      required: [from, to]
      properties: {from: {$ref: '#/components/schemas/Start'}, to: {$ref: '#/components/schemas/TimeOrNull'}}
    Duration: {type: string, examples: ['500ms', '30m', '1d12h']}
    Entity: {type: [string, number], description: '7, "7" and 7.0 are one key; "007" is another. At most 256 bytes.'}
    Entities:
      type: object
      description: By entity type, the keys besides `entity`. Null gives `missing`; one that is needed and left out is a 400.
      additionalProperties: {type: [string, number, 'null']}
    Cell:
      type: [number, string, boolean, 'null']
      description: Longs and decimals are written exactly; a double may not hold them.
    Cells: {type: object, additionalProperties: {$ref: '#/components/schemas/Cell'}}
    FloatTypes:
      type: object
      additionalProperties: {type: string, enum: [FP32, FP16, BF16]}
      description: The inputs that the caller held as short floats, which may have rounded them.
    ViewId: {type: string, examples: [spend@v1]}
    FeatureRef: {type: string, examples: ['spend@v1:total_30d', 'conduct@v1:late via cards@v1:owner_id ago 90d']}
    Target: {type: string, description: 'A source, or a stored view such as bureau@v1.'}
    Field:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        type: {type: string, description: 'string, long, double, boolean, timestamp or decimal(N).'}
        key_of: {type: string, description: "The entity type whose keys it is declared to have, or `none`."}
    Accepted:
      type: object
      required: [accepted_at]
      properties: {accepted_at: {$ref: '#/components/schemas/Time'}}
