openapi: 3.0.3
info:
  title: Shardline
  version: "1"
  description: A sharded and replicated tuple space. Every node serves this on its one port.
  license: {name: Apache-2.0}
servers: [{url: /}]
security: [{token: []}, {}]

paths:
  /v1/spaces/{space}/out:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: out
      summary: Write `tuple` or `tuples`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                tuple: {$ref: "#/components/schemas/Tuple"}
                tuples: {$ref: "#/components/schemas/Tuples"}
                priority: {$ref: "#/components/schemas/Priority"}
                delay_ms: {$ref: "#/components/schemas/Delay"}
                then: {$ref: "#/components/schemas/Tuple"}
                allow_parked: {type: boolean}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/in:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: in
      summary: Remove a match, waiting for one.
      description: Repeat it with the same `id` until it is answered, and then acknowledge it. A group's members cannot be taken.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, id]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/inp:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: inp
      summary: Remove a match if there is one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, id]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/acknowledge:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: acknowledge
      summary: Free the tuples that an `in` or `inp` keeps for its repeats. Give that take's arguments.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, id]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: object, additionalProperties: false}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/rd:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: rd
      summary: Read a match, waiting for one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/rdp:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: rdp
      summary: Read a match if there is one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/update:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: update
      summary: Change one tuple atomically. See the schema Update.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [kind, pattern]
              properties:
                kind: {$ref: "#/components/schemas/UpdateKind"}
                pattern: {$ref: "#/components/schemas/Pattern"}
                field: {$ref: "#/components/schemas/Position"}
                delta: {$ref: "#/components/schemas/Value"}
                tuple: {$ref: "#/components/schemas/Tuple"}
                expected: {$ref: "#/components/schemas/Tuple"}
                initial: {$ref: "#/components/schemas/Tuple"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Updated"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/claim:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: claim
      summary: Take a match under a lease, waiting for one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                lease_ms: {type: integer, minimum: 1000, maximum: 604800000, default: 10000}
                max_age_ms: {type: integer, minimum: 1, maximum: 604800000, description: Ends the claim however often it is renewed.}
                tries: {type: integer, minimum: 1, default: 5, description: This many failed tries park the job.}
                tag: {type: string, description: "Names the version of the worker's code, which a bag may require."}
                reads: {type: array, maxItems: 16, description: Patterns to read for each job., items: {$ref: "#/components/schemas/Template"}}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Claimed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/finish:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: finish
      summary: End a claim and write its results, exactly once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Give claim, or claims from one claim request, which are finished or refused together.
              properties:
                claim: {$ref: "#/components/schemas/ClaimID"}
                claims: {type: array, minItems: 1, maxItems: 1024, items: {$ref: "#/components/schemas/ClaimID"}}
                tuple: {$ref: "#/components/schemas/Tuple"}
                tuples: {$ref: "#/components/schemas/Tuples"}
                updates: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Update"}}
                priority: {$ref: "#/components/schemas/Priority"}
                delay_ms: {$ref: "#/components/schemas/Delay"}
                then: {$ref: "#/components/schemas/Tuple"}
                allow_parked: {type: boolean}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/release:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: release
      summary: Hand a job back without counting a try.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [claim]
              properties:
                claim: {$ref: "#/components/schemas/ClaimID"}
                delay_ms: {$ref: "#/components/schemas/Delay"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/fail:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: fail
      summary: Hand a job back and count a failed try.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [claim]
              properties:
                claim: {$ref: "#/components/schemas/ClaimID"}
                error: {type: string, description: The first 4 KiB are kept.}
                delay_ms: {$ref: "#/components/schemas/Delay"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Failed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/renew:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: renew
      summary: Start a claim's lease again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [claim]
              properties:
                claim: {$ref: "#/components/schemas/ClaimID"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/bag:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: bag
      summary: Give a bag's width and shards.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/BagSpan"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/set_bag:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: setBag
      summary: Choose whether a bag may spread over several shards, and whether it keeps only its best tuples.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, version]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                width: {$ref: "#/components/schemas/Width"}
                keep:
                  description: How many of its best tuples the bag keeps on each of its shards.
                  oneOf: [{type: integer, minimum: 1, maximum: 100000}, {type: string, enum: [all]}]
                field: {type: integer, minimum: 1, maximum: 63, description: "The int or float field to rank by, counted from 0. The default is the last."}
                lowest: {type: boolean, description: Lower is better.}
                rate: {oneOf: [{type: number}, {type: string, enum: [none]}], description: How many of the bag's jobs may start in a second.}
                require_tag: {type: string, description: "Gives the bag's jobs only to claims with this tag, or to any if it is empty."}
                confirm: {type: boolean, description: Lets keep delete tuples that are stored already.}
                version: {$ref: "#/components/schemas/Version"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/BagSpan"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/count:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: count
      summary: Count matches.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/scan:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: scan
      summary: List a page of waiting matches.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: From the previous page.}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/watch:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: watch
      summary: Wait for a page of the matches that a cursor has not seen. A page may be empty, and always has the next cursor.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: From an earlier page of any watch of this pattern.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/top:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: top
      summary: List the best waiting matches, best first. Without max, it lists ten.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, field]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                field: {$ref: "#/components/schemas/Position"}
                max: {$ref: "#/components/schemas/Max"}
                lowest: {type: boolean, default: false, description: Lower is better.}
                strict_types: {type: boolean, default: false, description: Do not look for better tuples that differ by int against float.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [tuples], properties: {tuples: {$ref: "#/components/schemas/Tuples"}, note: {type: string, description: Given if a cap has discarded a tuple that belongs among these.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/parked:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: parked
      summary: List a page of parked matches.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: From the previous page.}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/ParkedPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/held:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: held
      summary: List a page of claimed matches, with who holds each. A page has at most 4,096.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: From the previous page.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/HeldPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/take_back:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: takeBack
      summary: End a listed claim without counting a try, and have its job served next.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [claim]
              properties:
                claim: {$ref: "#/components/schemas/ClaimID"}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/requeue:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: requeue
      summary: Put a batch of parked matches back.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: Empty at first and then from the previous reply. It passes over jobs that are parked again.}
                afresh: {type: boolean, description: Drops the jobs' saved progress.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Requeued"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/move:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: move
      summary: Give a batch of waiting matches another priority or space.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                priority: {$ref: "#/components/schemas/Priority"}
                to_space: {type: string}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: Empty at first and then from the previous reply. Each request then takes a batch on all shards at once.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Moved"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/cancel:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: cancel
      summary: Remove a batch of delayed or waiting matches.
      description: Give each request a new id, and repeat it until it is answered. Without a cursor it also needs space_id.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern, id]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                max: {$ref: "#/components/schemas/Max"}
                cursor: {type: string, nullable: true, description: Empty at first and then from the previous reply. Each request then takes a batch on all shards at once.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Removed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/wait:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: wait
      summary: Wait until no match is waiting, claimed or delayed, and no load of such tuples is unfinished.
      description: It fails with jobs_left if it finds jobs that differ only by int against float, and with no_space if the space is emptied meanwhile. Unless allow_empty is set, it fails with no_jobs for a stage that has never had a job while the space has other tuples, and with past_unknown if the cluster cannot tell.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pattern]
              properties:
                pattern: {$ref: "#/components/schemas/Pattern"}
                after: {type: array, maxItems: 16, description: Earlier stages that must be done at the same instant., items: {$ref: "#/components/schemas/Pattern"}}
                allow_empty: {type: boolean, description: Accept a stage that is not known to have had a job.}
                id: {$ref: "#/components/schemas/ID"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
                space_id: {$ref: "#/components/schemas/SpaceID"}
                exact: {$ref: "#/components/schemas/Exact"}
      responses:
        "200": {description: Every job is finished or parked., content: {application/json: {schema: {$ref: "#/components/schemas/Waited"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/values:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: putValue
      summary: Store the body as a large value.
      parameters:
        - {name: Shardline-Claim, in: header, description: The value appears only if this claim is finished., schema: {type: string}}
        - {name: space_id, in: query, schema: {$ref: "#/components/schemas/SpaceID"}}
      requestBody:
        content: {"*/*": {}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/LargeValue"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listValues
      summary: A page of the space's large values, which is empty at the end.
      parameters:
        - {name: after, in: query, description: The last reference of the page before., schema: {type: string}}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [values]
                properties:
                  values: {type: array, items: {$ref: "#/components/schemas/LargeValue"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/values/{ref}:
    parameters: [{name: ref, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getValue
      summary: A large value's bytes.
      responses:
        "200": {description: Done., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteValue
      summary: Delete a large value.
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [deleted]
                properties:
                  deleted: {type: boolean, description: Whether it existed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/save:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: save
      summary: Store the body as the saved progress of a claimed job.
      parameters:
        - {name: Shardline-Claim, in: header, description: The job's claim. It must be given., schema: {type: string}}
        - {name: serial, in: query, required: true, description: Counts the claim's saves from 1. One that is too low is refused with conflict., schema: {type: integer, minimum: 1}}
        - {name: ran_ms, in: query, description: All the run time that the state embodies., schema: {type: integer, minimum: 0}}
      requestBody:
        content: {"*/*": {}}
      responses:
        "200": {description: Confirmed., content: {application/json: {schema: {type: object, additionalProperties: false}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/saved:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get:
      operationId: saved
      summary: The bytes of a claimed job's last save.
      parameters:
        - {name: Shardline-Claim, in: header, description: The job's claim. It must be given., schema: {type: string}}
      responses:
        "200": {description: Done., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/pause:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: pause
      summary: Stop new claims of the bags that a pattern names.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PausedBags"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Space"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/unpause:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: unpause
      summary: Let claims of those bags go on.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PausedBags"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Space"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}/empty:
    parameters: [{$ref: "#/components/parameters/Space"}]
    post:
      operationId: emptySpace
      parameters: [{$ref: "#/components/parameters/SpaceID"}]
      summary: Delete a space's tuples, claims, request IDs and caps.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{space}:
    parameters: [{$ref: "#/components/parameters/Space"}]
    get:
      operationId: getSpace
      summary: A space's settings, and the version that a change of any setting must name.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Space"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createSpace
      summary: Create a space, unless it exists with the same keys.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                keys: {$ref: "#/components/schemas/Keys"}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Space"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setSpace
      summary: Change a space's quota or share.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [version]
              properties:
                version: {$ref: "#/components/schemas/Version"}
                max_bytes: {type: integer, minimum: 0, description: "0 ends the quota."}
                share: {type: integer, minimum: 1, maximum: 1000}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Space"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropSpace
      parameters: [{$ref: "#/components/parameters/SpaceID"}]
      summary: Delete a space. The default space is emptied instead.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces:
    get:
      operationId: listSpaces
      summary: List the spaces.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Spaces"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: The nodes and shards as this node sees them.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/targets:
    get:
      operationId: targets
      summary: Every node's address, for Prometheus' HTTP discovery.
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: {type: array, items: {type: object, required: [targets], properties: {targets: {type: array, items: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/bags:
    get:
      operationId: bags
      summary: The largest bags and the most awaited patterns.
      parameters: [{name: exact, in: query, schema: {$ref: "#/components/schemas/Exact"}}]
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Bags"}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Space: {name: space, in: path, required: true, schema: {type: string}, example: default}
    SpaceID: {name: space_id, in: query, required: true, schema: {type: integer}, description: "The id that getSpace gave. The space gets another when it is emptied or made anew."}
  responses:
    Error:
      description: A 4xx changed nothing. For 503 and 504, the code says what is known.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    LargeValue:
      type: object
      additionalProperties: false
      required: [ref, size]
      properties:
        ref: {type: string}
        size: {type: integer}
        stored: {type: string, format: date-time}
    Value:
      description: A number is a float if it has a point or an exponent, and an int otherwise.
      anyOf:
        - {type: string}
        - {type: number}
        - {type: boolean}
        - {type: object, additionalProperties: false, required: [bytes], properties: {bytes: {type: string, format: byte}}}
        - {type: object, additionalProperties: false, required: [float], properties: {float: {anyOf: [{type: number}, {type: string}]}}}
        - {type: object, additionalProperties: false, required: [int], properties: {int: {anyOf: [{type: integer}, {type: string}]}}}
    Wildcard:
      type: object
      description: With bounds, which are numbers, it is a range of int or float.
      additionalProperties: false
      required: [any]
      properties:
        any: {type: string, enum: [any, int, float, string, bytes, bool]}
        gt: {$ref: "#/components/schemas/Value"}
        ge: {$ref: "#/components/schemas/Value"}
        lt: {$ref: "#/components/schemas/Value"}
        le: {$ref: "#/components/schemas/Value"}
    Tuple: {type: array, minItems: 1, maxItems: 64, items: {$ref: "#/components/schemas/Value"}}
    Tuples: {type: array, items: {$ref: "#/components/schemas/Tuple"}}
    Pattern:
      type: array
      minItems: 1
      maxItems: 64
      items: {anyOf: [{$ref: "#/components/schemas/Value"}, {$ref: "#/components/schemas/Wildcard"}]}
    JobField:
      type: object
      description: The claimed job's field at this position.
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Position"}
    Template:
      type: array
      minItems: 1
      maxItems: 64
      items: {anyOf: [{$ref: "#/components/schemas/Value"}, {$ref: "#/components/schemas/Wildcard"}, {$ref: "#/components/schemas/JobField"}]}
    ID: {type: string, minLength: 1, maxLength: 256, description: "With it, a repeated request takes effect once and gets the same answer."}
    SpaceID: {type: integer, minimum: 1, description: "The id that getSpace gave. The request gets conflict if the space has been emptied or made anew since."}
    Timeout: {type: integer, minimum: 0, description: "Without it, in, rd, update, claim and wait have no limit, and the rest have 30 s."}
    Exact: {type: boolean, default: false, description: "Print large ints and whole floats as objects, which JavaScript can send back unchanged."}
    Max: {type: integer, minimum: 1, maximum: 65536, description: The most that the reply may hold; up to 1024 for a claim.}
    ClaimID: {type: string}
    Priority: {type: integer, minimum: 0, maximum: 9, description: The highest is served first.}
    Delay: {type: integer, minimum: 0, maximum: 31622400000, description: Milliseconds until the tuples appear.}
    Position: {type: integer, minimum: 0, maximum: 63}
    UpdateKind: {type: string, enum: [add, keep_max, keep_min, swap, set]}
    Keys: {type: object, additionalProperties: {$ref: "#/components/schemas/Position"}}
    Update:
      type: object
      description: add needs field and delta; keep_max and keep_min need field and tuple; swap needs expected and tuple; set needs tuple. A finish needs initial, except for a set, and takes no swap.
      additionalProperties: false
      required: [kind, pattern]
      properties:
        kind: {$ref: "#/components/schemas/UpdateKind"}
        pattern: {$ref: "#/components/schemas/Pattern"}
        field: {$ref: "#/components/schemas/Position"}
        delta: {$ref: "#/components/schemas/Value"}
        tuple: {$ref: "#/components/schemas/Tuple"}
        expected: {$ref: "#/components/schemas/Tuple"}
        initial: {$ref: "#/components/schemas/Tuple"}
    Empty:
      type: object
      additionalProperties: false
    Match:
      type: object
      description: tuples if the request had max, and tuple otherwise. None is [] or null.
      additionalProperties: false
      properties:
        tuple: {type: array, nullable: true, items: {$ref: "#/components/schemas/Value"}}
        tuples: {$ref: "#/components/schemas/Tuples"}
    Updated:
      type: object
      additionalProperties: false
      required: [tuple, changed]
      properties:
        tuple: {$ref: "#/components/schemas/Tuple"}
        changed: {type: boolean}
    Claim:
      type: object
      additionalProperties: false
      required: [claim, tuple, failures]
      properties:
        claim: {$ref: "#/components/schemas/ClaimID"}
        tuple: {$ref: "#/components/schemas/Tuple"}
        failures: {type: integer}
        saved: {$ref: "#/components/schemas/Saved"}
        priority: {type: integer, description: Given if it is above 0.}
        reads:
          type: array
          description: For each of the request's reads, a tuple, null for no match, or false if it was not read in time.
          items: {nullable: true, anyOf: [{$ref: "#/components/schemas/Tuple"}, {type: boolean, nullable: true}]}
    Claims:
      type: object
      description: The reply to a claim with max.
      additionalProperties: false
      required: [claims]
      properties:
        claims: {type: array, items: {$ref: "#/components/schemas/Claim"}}
    Claimed: {oneOf: [{$ref: "#/components/schemas/Claim"}, {$ref: "#/components/schemas/Claims"}]}
    Failed:
      type: object
      additionalProperties: false
      required: [parked]
      properties:
        parked: {type: boolean}
    Counts:
      type: object
      additionalProperties: false
      required: [waiting, claimed, parked, delayed]
      properties:
        waiting: {type: integer}
        claimed: {type: integer}
        parked: {type: integer}
        delayed: {type: integer, description: The part of claimed that is not due yet.}
    Waited:
      type: object
      additionalProperties: false
      required: [parked]
      properties:
        parked: {type: integer, description: The parked jobs of the pattern and of each earlier stage. It is 0 only if every job is finished.}
    Page:
      type: object
      additionalProperties: false
      required: [tuples, cursor]
      properties:
        tuples: {$ref: "#/components/schemas/Tuples"}
        cursor: {type: string, nullable: true, description: Null after the last page.}
    ParkedJob:
      type: object
      additionalProperties: false
      required: [tuple, failures]
      properties:
        tuple: {$ref: "#/components/schemas/Tuple"}
        failures: {type: integer}
        saved: {$ref: "#/components/schemas/Saved"}
        error: {type: string}
    ParkedPage:
      type: object
      additionalProperties: false
      required: [jobs, cursor]
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/ParkedJob"}}
        cursor: {type: string, nullable: true, description: Null after the last page.}
    HeldPage:
      type: object
      additionalProperties: false
      required: [jobs, cursor]
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/HeldJob"}}
        cursor: {type: string, nullable: true, description: Null after the last page.}
    HeldJob:
      type: object
      description: A read-only token gets no claim. The host and process are left out if they are not known.
      additionalProperties: false
      required: [tuple, age_ms, tries]
      properties:
        tuple: {$ref: "#/components/schemas/Tuple"}
        claim: {$ref: "#/components/schemas/ClaimID"}
        host: {type: string}
        process: {type: integer}
        age_ms: {type: integer}
        tries: {type: integer, description: The failed tries and this one.}
        priority: {$ref: "#/components/schemas/Priority"}
        detached: {type: boolean}
        gone: {type: boolean, description: "Given if the worker is connected to no node, so that the claim is running out."}
        tag: {type: string}
        saved: {$ref: "#/components/schemas/Saved"}
    Saved:
      type: object
      description: A job's last save.
      additionalProperties: false
      required: [size, ran_ms]
      properties:
        size: {type: integer}
        ran_ms: {type: integer, description: All the run time that the state embodies.}
        age_ms: {type: integer, description: Only held gives it.}
        tag: {type: string, description: That of the worker which saved. Only held gives it.}
    OverdueJob:
      type: object
      description: A tuple over 512 bytes is left out, with its text.
      additionalProperties: false
      required: [age_ms, tries]
      properties:
        tuple: {$ref: "#/components/schemas/Tuple"}
        text: {type: string}
        host: {type: string}
        process: {type: integer}
        age_ms: {type: integer}
        tries: {type: integer}
    Requeued:
      type: object
      additionalProperties: false
      required: [requeued]
      properties:
        requeued: {type: integer}
        cursor: {type: string, nullable: true, description: Only if the request had one. Null at the end.}
    Removed:
      type: object
      additionalProperties: false
      required: [removed]
      properties:
        removed: {type: integer}
        cursor: {type: string, nullable: true, description: Only if the request had one. Null at the end.}
    Moved:
      type: object
      additionalProperties: false
      required: [moved]
      properties:
        moved: {type: integer}
        cursor: {type: string, nullable: true, description: Only if the request had one. Null at the end.}
    Space:
      type: object
      additionalProperties: false
      required: [id, name]
      properties:
        id: {type: integer}
        name: {type: string}
        keys: {$ref: "#/components/schemas/Keys"}
        width: {type: string, enum: [auto], description: "Present if the space's bags widen by themselves."}
        joins_numbers: {type: boolean, description: "True if tuples that differ only by int against float share a shard."}
        max_bytes: {type: integer, description: "The quota, if there is one."}
        share: {type: integer, description: "Absent, it is 1."}
        pause_ends_ms: {type: object, additionalProperties: {type: integer}, description: "When those paused patterns end that do so by themselves, in Unix time."}
        pause_lengths_ms: {type: object, additionalProperties: {type: integer}, description: How long those were asked to last.}
        bytes: {type: integer, description: "The size of the space's tuples."}
        at_least: {type: boolean, description: "True if some shard's part is missing from bytes."}
        version: {$ref: "#/components/schemas/Version"}
        advice: {type: string, description: "Present in a list while the space is full."}
        paused: {type: array, items: {type: string}, description: "The paused patterns, as text."}
    PausedBags: {type: object, additionalProperties: false, required: [pattern, version], properties: {pattern: {$ref: "#/components/schemas/Pattern"}, version: {$ref: "#/components/schemas/Version"}, for_ms: {type: integer, description: Has a pause end by itself.}}}
    Version: {type: string, description: "As getSpace gives it. A setting is refused with conflict if the same thing may have been set since."}
    Width: {type: string, enum: [auto, ordered, wide]}
    BagSpan:
      type: object
      additionalProperties: false
      required: [width, shards]
      properties:
        width: {$ref: "#/components/schemas/Width"}
        shards: {type: array, items: {type: integer}, description: "Where the bag's tuples may be, its home first."}
        draining: {type: array, items: {type: integer}, description: Those that take no new tuples.}
        require_tag: {type: string}
        rate: {type: number}
        keep: {type: integer, description: Present if the bag keeps only this many of its best tuples.}
        field: {type: integer}
        lowest: {type: boolean}
        pending:
          description: A cap that has been asked for, and waits for some shard. Claims may be refused meanwhile.
          type: object
          additionalProperties: false
          properties: {keep: {type: integer}, field: {type: integer}, lowest: {type: boolean}}
    Spaces:
      type: object
      additionalProperties: false
      required: [spaces]
      properties:
        spaces: {type: array, items: {$ref: "#/components/schemas/Space"}}
    Status:
      type: object
      additionalProperties: false
      required: [cluster, nodes, shards]
      properties:
        cluster: {type: string}
        cluster_version: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        advice: {type: array, items: {type: string}}
    Node:
      type: object
      additionalProperties: false
      required: [id, addr, pid, up, state]
      properties:
        id: {type: string}
        addr: {type: string}
        pid: {type: integer}
        up: {type: boolean}
        zone: {type: string}
        state: {type: string}
        disk_full: {type: boolean}
        held_back: {type: string, description: "What work has been waiting at the node, and for which resource."}
        slow: {type: string, description: Why the node has given up its leaderships and clients.}
        supports: {type: integer, description: The highest cluster version that the node can follow.}
    Shard:
      type: object
      additionalProperties: false
      required: [id, leader, replicas, term, load]
      properties:
        id: {type: integer}
        leader: {type: string}
        replicas: {type: array, items: {type: string}}
        learners: {type: array, items: {type: string}}
        term: {type: integer}
        load: {type: number}
    Bags:
      type: object
      additionalProperties: false
      required: [bags, blocked, loads]
      properties:
        bags: {type: array, items: {$ref: "#/components/schemas/Bag"}}
        blocked: {type: array, items: {$ref: "#/components/schemas/Blocked"}}
        loads: {type: array, items: {$ref: "#/components/schemas/Load"}}
        bills: {type: array, items: {type: object}, description: "The bill of each space that has had workers, as docs/reference/metrics.md describes it."}
        missing: {type: array, items: {type: integer}}
        cut: {type: boolean, description: "Some shard left bags out, so bags may be missing or too small."}
        reservations: {type: integer}
        outbox: {type: integer}
        inserts: {type: integer}
        wake_ups: {type: integer}
    Bag:
      type: object
      additionalProperties: false
      required: [space, pattern, text, waiting, claimed, done, parked, removed, dropped, written, failed]
      properties:
        space: {type: string}
        pattern: {$ref: "#/components/schemas/Pattern"}
        text: {type: string}
        waiting: {type: integer}
        claimed: {type: integer}
        done: {type: integer}
        parked: {type: integer}
        removed: {type: integer, description: "Waiting tuples that were taken without a claim, as by cancel."}
        dropped: {type: integer, description: Parked jobs that were dropped.}
        discarded: {type: integer, description: The part of removed that a cap has dropped or kept out.}
        written: {type: integer}
        failed: {type: integer, description: Failed tries since each shard's leader was elected.}
        error: {type: string, description: The error of a try that failed in the last minute.}
        delayed: {type: integer, description: The part of claimed that is tuples which are not due yet.}
        urgent: {type: object, additionalProperties: {type: integer}, description: The waiting tuples of each priority above 0.}
        workers: {type: integer, description: "The clients that hold claims, and the requests that made detached ones."}
        median_ms: {type: integer, description: About how long recent jobs took from claim to finish.}
        mean_ms: {type: integer}
        p95_ms: {type: integer}
        overdue: {type: integer, description: Jobs that have been claimed for far longer than the rest.}
        oldest: {type: array, maxItems: 5, items: {$ref: "#/components/schemas/OverdueJob"}}
        longest: {type: array, maxItems: 5, items: {$ref: "#/components/schemas/OverdueJob"}, description: "The oldest claims, while too few lengths are known to call any overdue."}
        later:
          type: array
          maxItems: 5
          description: The jobs that keep saying "later".
          items:
            type: object
            properties:
              tuple: {type: array, items: {}}
              times: {type: integer}
              due_ms: {type: integer, description: What is left of its last delay.}
        youngest_ms: {type: integer, description: About the age of the newest claim.}
        paused: {type: boolean, description: "Given while the bag is paused."}
        rate: {type: number, description: How many of its jobs may start in a second.}
        require_tag: {type: string, description: Only workers with this tag get its jobs.}
        over_quota: {type: boolean, description: "Given while its space's quota refuses claims."}
        retries: {type: boolean, description: "Given if a job waits for another try, after it failed or lost its worker."}
        at_least: {type: boolean, description: "Given if a shard had too many claims to look at, so that workers and overdue may be too low."}
    Load:
      type: object
      description: A load that is running or was interrupted.
      additionalProperties: false
      required: [space, as, file, advice]
      properties:
        space: {type: string}
        as: {type: string}
        file: {type: string}
        advice: {type: string}
    Blocked:
      type: object
      additionalProperties: false
      required: [space, pattern, text, waiters]
      properties:
        space: {type: string}
        pattern: {$ref: "#/components/schemas/Pattern"}
        text: {type: string}
        waiters: {type: integer}
        at_least: {type: boolean, description: 'Given if a node was not heard from, so that its requests may count as one.'}
        only_reads: {type: boolean, description: Given if none of the requests would take its match.}
        advice: {type: string, description: Given when the stored tuples of this name have other types.}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Cause"}
    Cause:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid, too_large, no_space, no_value, exists, conflict, id_mismatch, claim_lost, shadowed, wrong_tag, scan_lost, overflow, jobs_left, no_jobs, past_unknown, disk_full, overloaded, unauthorized, forbidden, version, timeout, unavailable, outcome_unknown]}
        message: {type: string}
