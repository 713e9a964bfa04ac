paths:
  /get-online-features:
    post:
      operationId: getOnlineFeatures
      tags: [Feast]
      summary: Read features as a Feast client does
      security: [{token: [reader]}, {token: [scorer]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entities]
              properties:
                entities: {type: object, additionalProperties: {type: array, items: {$ref: '#/components/schemas/Cell'}}}
                features: {type: array, items: {type: string}, description: "Needs reader. VIEW:is_degraded says for each entity whether a value is degraded; without it, such a value gets 409."}
                feature_service: {type: string, description: A model's name. Needs scorer.}
                full_feature_names: {type: boolean}
                include_feature_view_version_metadata: {type: boolean, description: Ignored.}
                sequence_length: {const: 1}
                sequence_offset: {const: 0}
                sequence_order: {type: string, description: Ignored.}
      responses:
        '200':
          description: One column for the key, then one for each feature.
          content:
            application/json:
              schema:
                type: object
                required: [metadata, results]
                properties:
                  metadata:
                    type: object
                    required: [feature_names]
                    properties:
                      feature_names: {type: array, items: {type: string}}
                      degraded: {type: boolean, description: "Some row has lag that is tolerated, or a value that may lack rows."}
                  results:
                    type: array
                    items:
                      type: object
                      required: [values, statuses, event_timestamps]
                      properties:
                        values: {type: array, items: {$ref: '#/components/schemas/Cell'}}
                        statuses: {type: array, items: {type: string}}
                        event_timestamps: {type: array, items: {$ref: '#/components/schemas/Time'}}
  /push:
    post:
      operationId: push
      tags: [Feast]
      summary: Push a data frame
      security: [{token: [writer]}]
      parameters: [{$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/WriteId'}, {$ref: '#/components/parameters/RetrySince'}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Push'}}}}
      responses:
        '200':
          description: Every row is durable.
          content: {application/json: {schema: {$ref: '#/components/schemas/Written'}}}
  /write-to-online-store:
    post:
      operationId: writeToOnlineStore
      tags: [Feast]
      summary: Write a data frame
      security: [{token: [writer]}]
      parameters: [{$ref: '#/components/parameters/Deadline'}, {$ref: '#/components/parameters/WriteId'}, {$ref: '#/components/parameters/RetrySince'}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Push'}}}}
      responses:
        '200':
          description: Every row is durable.
          content: {application/json: {schema: {$ref: '#/components/schemas/Written'}}}
  /v2:
    get:
      operationId: getServerMetadata
      tags: [Inference]
      summary: Describe the inference server
      responses:
        '200':
          description: Its name and version.
          content:
            application/json:
              schema:
                type: object
                required: [name, version, extensions]
                properties:
                  name: {type: string}
                  version: {type: string}
                  extensions: {type: array, items: {type: string}}
  /v2/health/live:
    get:
      operationId: getLive
      tags: [Inference]
      summary: Say that the process runs
      security: []
      responses:
        '200':
          description: It runs.
          content:
            application/json:
              schema:
                type: object
                required: [live]
                properties: {live: {type: boolean}}
  /v2/health/ready:
    get:
      operationId: getServerReady
      tags: [Inference]
      summary: Say whether the node can serve
      security: []
      responses:
        '200':
          description: It can.
          content:
            application/json:
              schema:
                type: object
                required: [ready]
                properties: {ready: {type: boolean}}
  /v2/models/{name}:
    get:
      operationId: describeChampion
      tags: [Inference]
      summary: Describe a model's champion
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        '200':
          description: Its tensors.
          content: {application/json: {schema: {$ref: '#/components/schemas/ModelMetadata'}}}
        default: {$ref: '#/components/responses/InferenceError'}
  /v2/models/{name}/ready:
    get:
      operationId: getChampionReady
      tags: [Inference]
      summary: Say whether a model's champion can answer
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        '200':
          description: It can.
          content:
            application/json:
              schema:
                type: object
                required: [name, ready]
                properties: {name: {type: string}, ready: {type: boolean}}
        default: {$ref: '#/components/responses/InferenceError'}
  /v2/models/{name}/infer:
    post:
      operationId: inferChampion
      tags: [Inference]
      summary: Score with a model's champion
      security: [{token: [scorer]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Inference'}}}}
      responses:
        '200':
          description: The scores.
          content: {application/json: {schema: {$ref: '#/components/schemas/Inferred'}}}
        default: {$ref: '#/components/responses/InferenceError'}
  /v2/models/{name}/versions/{version}:
    get:
      operationId: describeVersion
      tags: [Inference]
      summary: Describe a version that holds an alias
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
      responses:
        '200':
          description: Its tensors.
          content: {application/json: {schema: {$ref: '#/components/schemas/ModelMetadata'}}}
        default: {$ref: '#/components/responses/InferenceError'}
  /v2/models/{name}/versions/{version}/ready:
    get:
      operationId: getVersionReady
      tags: [Inference]
      summary: Say whether a version that holds an alias can answer
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
      responses:
        '200':
          description: It can.
          content:
            application/json:
              schema:
                type: object
                required: [name, ready]
                properties: {name: {type: string}, ready: {type: boolean}}
        default: {$ref: '#/components/responses/InferenceError'}
  /v2/models/{name}/versions/{version}/infer:
    post:
      operationId: inferVersion
      tags: [Inference]
      summary: Score with a version that holds an alias
      security: [{token: [scorer]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: version, in: path, required: true, schema: {type: integer}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Inference'}}}}
      responses:
        '200':
          description: The scores.
          content: {application/json: {schema: {$ref: '#/components/schemas/Inferred'}}}
        default: {$ref: '#/components/responses/InferenceError'}
components:
  schemas:
    Push:
      type: object
      required: [df]
      properties:
        push_source_name: {type: string}
        feature_view_name: {type: string, description: The same.}
        df: {type: object, additionalProperties: {type: array, items: {$ref: '#/components/schemas/Cell'}}}
        to: {enum: [online, online_and_offline]}
        allow_registry_cache: {type: boolean}
        transform_on_write: {type: boolean}
    Tensor:
      type: object
      required: [name]
      properties:
        name: {type: string}
        datatype: {type: string}
        shape: {type: array, items: {type: integer}}
        data: {type: array, items: {}}
        parameters: {type: object}
    ModelMetadata:
      type: object
      required: [name, versions, platform, inputs, outputs]
      properties:
        name: {type: string}
        versions: {type: array, items: {type: string}}
        platform: {type: string}
        inputs: {type: array, items: {$ref: '#/components/schemas/Tensor'}}
        outputs: {type: array, items: {$ref: '#/components/schemas/Tensor'}}
    Inference:
      type: object
      required: [inputs]
      properties:
        id: {type: string, description: Becomes the decisions' reference.}
        inputs: {type: array, items: {$ref: '#/components/schemas/Tensor'}}
        outputs: {type: array, items: {type: object, required: [name], properties: {name: {type: string}, parameters: {type: object}}}, description: All by default.}
        parameters:
          type: object
          properties:
            as_of: {$ref: '#/components/schemas/Time', description: Replays that instant.}
            durable: {type: boolean, description: Waits for the decision log.}
    Inferred:
      type: object
      required: [model_name, outputs, parameters]
      properties:
        model_name: {type: string}
        model_version: {type: string, description: Absent if a canary answered for only some rows.}
        id: {type: string}
        outputs: {type: array, items: {$ref: '#/components/schemas/Tensor'}}
        parameters:
          type: object
          required: [degraded]
          properties: {degraded: {type: boolean}}
  responses:
    InferenceError:
      description: The protocol's error, which starts with Furrow's code. It is Furrow's own if the URL can't be read.
      content:
        application/json:
          schema:
            oneOf:
              - type: object
                required: [error]
                properties: {error: {type: string}}
              - {$ref: '#/components/schemas/Error'}
