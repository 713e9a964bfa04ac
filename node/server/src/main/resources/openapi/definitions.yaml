paths:
  /v1/apply:
    post:
      operationId: apply
      tags: [Definitions]
      summary: Apply definitions
      description: Needs rights only for what it changes. A reader may make any dry run.
      security: [{token: [writer]}, {token: [model_owner]}, {token: [reader]}]
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                files: {$ref: '#/components/schemas/DefinitionFiles'}
                dry_run: {type: boolean}
                reason: {type: string}
      responses:
        '200':
          description: What changed, or would.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_at, changes, backfilling]
                properties:
                  accepted_at: {$ref: '#/components/schemas/TimeOrNull'}
                  changes: {type: array, items: {type: string}}
                  diff:
                    type: array
                    description: Only in a dry run. A value that is not set is null.
                    items:
                      type: object
                      required: [object, key, old, new]
                      properties:
                        object: {type: string}
                        key: {type: string}
                        old: {additionalProperties: true}
                        new: {additionalProperties: true}
                  forbidden: {type: string, description: Why the token of a dry run could not apply it.}
                  backfilling: {type: array, items: {$ref: '#/components/schemas/ViewId'}}
  /v1/catalog:
    get:
      operationId: getCatalog
      tags: [Definitions]
      summary: List tables, views, gates and policies
      responses:
        '200':
          description: Everything that is defined.
          content:
            application/json:
              schema:
                type: object
                required: [tables, views, gates, policies]
                properties:
                  tables: {type: array, items: {$ref: '#/components/schemas/Table'}}
                  views: {type: array, items: {$ref: '#/components/schemas/View'}}
                  gates: {type: array, items: {$ref: '#/components/schemas/Gate'}}
                  policies: {type: array, items: {$ref: '#/components/schemas/Policy'}}
                  retired: {type: array, items: {type: string}}
                  oidc:
                    type: object
                    description: Only while single sign-on is on.
                    required: [issuer, audience, groups]
                    properties:
                      issuer: {type: string}
                      audience: {type: string}
                      clients: {type: array, items: {type: string}}
                      groups:
                        type: object
                        additionalProperties:
                          type: object
                          required: [team, roles]
                          properties:
                            team: {type: string}
                            roles: {type: array, items: {$ref: '#/components/schemas/Role'}}
                  descriptions:
                    type: object
                    description: By SOURCE, SOURCE:FIELD, VIEW@vN, VIEW@vN:FEATURE or "model NAME".
                    additionalProperties: {type: string}
                  formulas:
                    type: object
                    description: By VIEW@vN:FEATURE, each aggregate in words. They are for people, and may be reworded.
                    additionalProperties: {type: string}
                  readers:
                    type: object
                    description: By restricted source or view, the teams that may read it besides its own.
                    additionalProperties: {type: array, items: {type: string}}
  /v1/tables/{target}:
    get:
      operationId: getTable
      tags: [Definitions]
      summary: Show a table's coverage and lag
      parameters: [{name: target, in: path, required: true, schema: {type: string}}]
      responses:
        '200':
          description: The watermark, lag and hidden rows are absent while a shard does not answer.
          content:
            application/json:
              schema:
                type: object
                required: [schema, team, coverage, gaps]
                properties:
                  schema: {$ref: '#/components/schemas/TableSchema'}
                  team: {type: string}
                  description: {type: string}
                  retired: {type: boolean}
                  retention: {type: string}
                  retained_from: {type: string, format: date-time, description: A read that needs older rows gets 410.}
                  origin: {type: string, format: date-time, description: An older event is refused.}
                  fixed_entity: {type: boolean}
                  omissible:
                    type: object
                    description: The fields that streamed rows may leave out.
                    required: [optional, awaited, presumed]
                    properties:
                      optional: {type: array, items: {type: string}}
                      awaited: {type: array, items: {type: string}, description: 'Added later, and named by no row yet.'}
                      presumed: {type: array, items: {type: string}, description: 'Made optional by an upgrade, so a load must name them, and a posted row too if it would erase a value.'}
                      checks_names: {type: boolean, description: 'Whether a doubtful undeclared name is refused, as it is once the upgrade to 0.6.0 is finished.'}
                  problems: {type: array, items: {type: string}, description: One for each of those that no row has had.}
                  coverage: {type: array, items: {$ref: '#/components/schemas/Range'}}
                  gaps: {type: array, items: {$ref: '#/components/schemas/Range'}}
                  stream_gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}
                  watermark: {$ref: '#/components/schemas/Time'}
                  lag_ms: {type: integer}
                  hidden_rows: {type: integer}
                  warning: {type: string, description: What to do about the hidden rows.}
                  kafka:
                    type: object
                    required: [problems, undeclared_fields]
                    properties:
                      problems: {type: array, items: {type: string}}
                      undeclared_fields: {type: array, items: {type: string}}
  /v1/backfills:
    get:
      operationId: listBackfills
      tags: [Definitions]
      summary: List running backfills
      responses:
        '200':
          description: Their progress.
          content:
            application/json:
              schema:
                type: object
                required: [pending]
                properties:
                  pending:
                    type: array
                    items:
                      type: object
                      required: [view, shards_done, shards]
                      properties:
                        view: {$ref: '#/components/schemas/ViewId'}
                        shards_done: {type: integer}
                        shards: {type: integer}
  /v1/views/{view}/stop:
    post:
      operationId: stopView
      tags: [Definitions]
      summary: Stop computing a view
      security: [{token: [writer]}, {token: [model_owner]}]
      parameters:
        - {name: view, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {force: {type: boolean}, reason: {type: string}}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/Accepted'}}}
  /v1/views/{view}/resume:
    post:
      operationId: resumeView
      tags: [Definitions]
      summary: Resume a view
      security: [{token: [writer]}, {token: [model_owner]}]
      parameters:
        - {name: view, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/IdempotencyKey'}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {reason: {type: string}}
      responses:
        '200':
          description: The change is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/Accepted'}}}
components:
  schemas:
    DefinitionFiles:
      type: array
      items:
        type: object
        required: [name, text]
        properties: {name: {type: string}, text: {type: string, description: YAML or JSON.}}
    TableSchema:
      type: object
      required: [id, name, entity_column, time_column, fields, time_rules, max_future]
      properties:
        id: {type: integer}
        name: {$ref: '#/components/schemas/Target'}
        entity_column: {type: string}
        key_parts: {type: array, items: {type: string}, description: The columns of a composite key.}
        paths: {type: object, additionalProperties: {type: string}, description: 'By column, where a record has it.'}
        id_column: {type: string}
        time_column: {type: string}
        fields: {type: array, items: {$ref: '#/components/schemas/Field'}}
        time_rules: {type: object, additionalProperties: {type: string}}
        optional: {type: array, items: {type: string}, description: 'The fields that rows may leave out, or `*` for all.'}
        max_future: {$ref: '#/components/schemas/Duration'}
        ignore: {type: array, items: {type: string}, description: Undeclared names that mean nothing.}
        whole_deletions: {type: boolean, description: A change feed's deletion has its row's real entity.}
    Stream:
      type: object
      required: [complete_from, watermark]
      properties:
        kafka:
          type: object
          required: [brokers, topic, properties, format, start_from, keyed_by_entity]
          properties:
            brokers: {type: string}
            topic: {type: string}
            properties: {type: object, additionalProperties: {type: string}}
            format: {enum: [json, avro, protobuf], description: 'Under `format: debezium`, its `encoding`.'}
            connector:
              type: object
              description: 'What a table with `format: debezium` keeps of its connector''s settings.'
              required: [name, table, heartbeats, notifications, since, has_swept]
              properties:
                name: {type: string, description: Its `topic.prefix`.}
                table: {type: string}
                heartbeats: {type: string}
                notifications: {type: string}
                view_id: {type: string}
                since: {$ref: '#/components/schemas/Time'}
                has_swept: {type: boolean, description: Every shard has applied a whole snapshot.}
                former_topic_id: {type: string}
            schema_registry: {type: string}
            start_from: {type: string}
            keyed_by_entity: {type: boolean}
            keyed_by_row: {type: boolean}
            partitioner: {enum: [furrow]}
            skip_without_key: {type: boolean}
            max_lateness: {type: string}
            renamed: {type: object, additionalProperties: {type: string}}
            optional: {type: array, items: {type: string}}
            required: {type: array, items: {type: string}}
        complete_from: {$ref: '#/components/schemas/Start'}
        fixed_entity: {type: boolean, description: No update of a change feed gives a row to another entity.}
        watermark:
          type: object
          required: [kind, producers]
          properties: {kind: {enum: [event_time, producers, caught_up]}, producers: {type: array, items: {type: string}}}
        lanes: {type: array, items: {type: object}, description: Where each writer's promises are kept after each change of its watermark.}
        restarts: {type: array, items: {type: integer}, description: 'When a topic came or went, or its watermark came to ask for more, in microseconds.'}
    Table:
      type: object
      required: [schema, kind, team, created_at, fields_added_at, origin]
      properties:
        schema: {$ref: '#/components/schemas/TableSchema'}
        kind: {enum: [source, stored_view]}
        team: {type: string}
        created_at: {$ref: '#/components/schemas/Time'}
        fields_added_at:
          type: array
          items: {type: integer}
          description: Microseconds, for each field. The least 64-bit integer means from the start.
        http_beside_kafka: {type: boolean, description: 'It has a topic, and has been sent rows over HTTP too.'}
        unposted:
          $ref: '#/components/schemas/Range'
          description: For a source without a topic, the acceptance times at which it is known never to have been posted a row.
        load_schedule:
          type: object
          description: A batch source's `load_every`, which is absent for a month, and its `load_ends_at`.
          properties: {every: {$ref: '#/components/schemas/Duration'}, ends_at: {$ref: '#/components/schemas/TimeOrNull'}}
        former_stream:
          type: object
          description: What fed a source before it was declared a batch source.
          required: [until, settings]
          properties: {until: {$ref: '#/components/schemas/Time'}, settings: {$ref: '#/components/schemas/Stream'}}
        former_rules:
          type: array
          description: How its lag was judged before its settings changed, oldest first.
          items:
            type: object
            required: [until, always_current, keyed_until, partitions]
            properties:
              until: {$ref: '#/components/schemas/Time'}
              always_current: {type: boolean}
              keyed_until: {type: [string, 'null']}
              partitions: {type: integer}
              grew: {type: boolean}
              ranged: {type: boolean}
              rekeyed: {type: boolean}
              max_lag: {$ref: '#/components/schemas/Duration'}
        origin: {$ref: '#/components/schemas/Start'}
        stream: {$ref: '#/components/schemas/Stream'}
        max_lag: {$ref: '#/components/schemas/Duration'}
    View:
      type: object
      required: [definition, table_id, entity, states, pauses]
      properties:
        definition:
          oneOf:
            - {$ref: '#/components/schemas/AggregatedView'}
            - {$ref: '#/components/schemas/StoredView'}
            - {$ref: '#/components/schemas/DerivedView'}
        table_id: {type: integer}
        entity: {type: string}
        states:
          type: array
          items:
            type: object
            required: [defined_at, published_at, last_field, uses]
            properties:
              defined_at: {$ref: '#/components/schemas/Time'}
              published_at: {$ref: '#/components/schemas/TimeOrNull'}
              last_field: {type: integer}
              days: {type: string, description: "The zone whose calendar days it counts, and after a space its rules, encoded."}
              part_zones: {type: array, items: {type: string}, description: "The zones of its tables, written as `days` is, if it takes parts of a time such as `getDate()`."}
              over_loads: {type: boolean, description: "Its window leaves out a load's end, as the load does."}
              uses: {type: array, items: {$ref: '#/components/schemas/FeatureRef'}}
          description: One for each feature, in order.
        pauses:
          type: array
          items:
            type: object
            required: [stopped_at, resumed_at]
            properties:
              stopped_at: {$ref: '#/components/schemas/Time'}
              resumed_at: {$ref: '#/components/schemas/TimeOrNull'}
    AggregatedView:
      type: object
      required: [kind, id, team, source, features]
      properties:
        kind: {const: aggregated}
        id: {$ref: '#/components/schemas/ViewId'}
        team: {type: string}
        source: {type: string}
        features:
          type: array
          items:
            type: object
            required: [name, agg]
            properties:
              name: {type: string}
              agg: {enum: [count, sum, avg, min, max, first, last, variance, stddev, count_distinct, time_since_last, percentile, mode, approx_distinct, approx_percentile, nth_last, slope]}
              of: {type: string}
              where: {type: string}
              latest_per: {type: string}
              window: {type: string, description: 'A duration, the month so far, or whole months before it.', examples: [30d, month, 3mo]}
              hop: {$ref: '#/components/schemas/Duration'}
              newest: {type: integer}
              p: {type: number}
              n: {type: integer}
    StoredView:
      type: object
      required: [kind, id, team, schema]
      properties:
        kind: {const: stored}
        id: {$ref: '#/components/schemas/ViewId'}
        team: {type: string}
        schema: {$ref: '#/components/schemas/TableSchema'}
        ttl: {$ref: '#/components/schemas/Duration'}
        stream: {$ref: '#/components/schemas/Stream'}
        max_lag: {$ref: '#/components/schemas/Duration'}
    DerivedView:
      type: object
      required: [kind, id, team, uses, inputs, features]
      properties:
        kind: {const: derived}
        id: {$ref: '#/components/schemas/ViewId'}
        team: {type: string}
        uses: {type: object, additionalProperties: {$ref: '#/components/schemas/FeatureRef'}}
        inputs: {type: array, items: {$ref: '#/components/schemas/Field'}}
        features:
          type: array
          items:
            type: object
            required: [name, expr]
            properties: {name: {type: string}, expr: {type: string}}
