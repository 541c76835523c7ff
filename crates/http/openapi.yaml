openapi: 3.1.0
info:
  title: tessera
  version: 0.6.0
  license: { name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0 }
  description: >-
    Every node of a cluster answers the same. Whatever may succeed later, on this node or another, is a 503 with
    Retry-After. If the cluster has a secret, requests need a token from `tessera token`, with the role that the
    operation names: `admin` includes `write`, and that `read`.
    A token that is confined to graphs or to datasets may use only the operations whose `x-confined` says so, and gets 403 from the others.
    A client that knows only Basic authentication may send the token as its password, with any user name.
    A request is a 400 if it has a parameter that its operation is not described with here, or two values for one that is no list.
security: [token: [read]]

paths:
  /batches:
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The batches that were saved or withdrawn most recently
      parameters:
        - { name: limit, in: query, schema: { type: integer, default: 200 } }
        - { name: kind, in: query, schema: { $ref: "#/components/schemas/Source/properties/kind" }, description: Only those of this kind. }
        - { name: prefix, in: query, schema: { type: string }, description: Only those whose id begins with this. }
        - { name: since, in: query, schema: { type: integer }, description: Only those with a higher sequence. }
        - { name: adds-to, in: query, schema: { type: string }, description: "Only those that add to one of these named graphs and are not withdrawn. IRIs, with spaces between them. It reads the batches, so give `since` too." }
      responses:
        "200":
          description: "The latest first. A list of over 256 KiB is streamed, which needs HTTP/1.1, and one of over 1,000 batches waits its turn among the exports."
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/ListedBatch" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /batches/{id}:
    parameters: [$ref: "#/components/parameters/Batch", $ref: "#/components/parameters/Draft"]
    put:
      servers: &whole-or-dataset
        - { url: /, description: All graphs. }
        - { url: "/datasets/{dataset}", variables: { dataset: { default: NAME } }, description: "The closure of one dataset's graphs alone, which the header Tessera-Dataset then names. It is a 404 in a version that lacks the dataset, and takes no `draft`." }
      x-confined: [graphs, datasets]
      summary: Save a batch
      description: The body may be of any size. The client picks the id, so a retry is safe. A batch adds its triples, unless it replaces a graph or is a patch. `tessera ingest` sends a large file as `application/vnd.tessera.chunks`, a form that may change with any release.
      security: [token: [write]]
      parameters:
        - { name: Content-Encoding, in: header, schema: { enum: [gzip, zstd] } }
        - { name: graph, in: query, schema: { type: string, maxLength: 2048 }, description: The IRI of the graph for triples that name none. }
        - { name: replace, in: query, schema: { type: boolean }, description: "It is the new release of the source that owns that graph, of which only the difference from the head is stored. If the source's head has the same rows, the id gets an empty batch, and the answer is a 200 that names the head." }
        - { name: source, in: query, schema: { type: string }, description: "In place of `graph`, the name of a source of quads, or the IRI of a source's one graph. With `replace`, the body is a release, and the source owns each graph in it. Otherwise it is that source's own RDF Patch, without blank nodes. It makes the next release of the head, and is no edit." }
        - { name: again, in: query, schema: { type: boolean }, description: "With `replace`: it ends the edits of the graph, which then holds exactly this." }
        - $ref: "#/components/parameters/Reason"
        - { name: edit, in: query, schema: { type: boolean }, description: "It may add to a source's graph. A patch is an edit without this." }
        - { name: files, in: query, schema: { type: integer }, description: "For the record, how many files the release was made of." }
        - { name: file, in: query, schema: { type: string }, description: "With `replace`: the body is the file of the release with this name, with blank nodes of its own. This node only stages it, for up to 12 hours, in the place of any other of that name. It is dropped if its token is revoked, or if the node needs the room. A body of the type `application/vnd.tessera.files`, with one such name on each line and the same other parameters, saves those files as the release. It may go to any node." }
        - { name: helper, in: query, schema: { type: integer }, description: "With `file`: this node passes the request on to the one that `GET /uploads/helper` has named. After a 503, send the file without it." }
        - { name: sender, in: query, schema: { type: string }, description: "With such a list, as in `3/48`: it names the files of one of so many senders, who count from 0. The list of the last one saves the release, or gets 410 and names the parts that were lost. So does its repeat while those are missing, unless the header `tessera-request` has another number. It is a 409 if the senders differ in `graph`, `draft`, `again` or their count." }
        - { name: prefixes, in: query, schema: { type: string }, description: "Declarations as in Turtle, which count in place of those of the body." }
        - { name: imports, in: query, schema: { type: string }, description: "For the record, the IRIs of the graphs that were replaced along with it, with spaces between them. Each is absolute, and has at most 2,048 bytes." }
        - { name: erasure, in: query, schema: { type: boolean }, description: "It is the patch of `tessera erase`, which needs the role `admin`. It may only delete, and reaches protected graphs too." }
        - { name: first, in: query, schema: { type: string }, description: "The id under which the same file was first sent. Its blank nodes are then those of that batch, and not new ones." }
        - { name: in-force, in: query, schema: { type: boolean }, description: "The batch has been saved. It is a 412 unless, after all saved batches, each quad that it adds is asserted and none that it deletes. Graphs that the token may not read do not count. A source's patch may have a new id, and is then saved only if it changes no row of the head." }
        - { name: parent, in: query, schema: { type: string }, description: "For a release, the id of the head that it is to follow. It is a 412 if it would change another, as a late try would." }
        - { name: followers, in: query, schema: { type: string }, description: "With `in-force`, ids with spaces between them. The quads that those batches have rows for do not count." }
        - { name: part, in: query, schema: { enum: [own, import, dropped] }, description: "With `replace`, what the batch is to a release. For `import` and `dropped` it is a 409 if the graph holds triples that no import put there, and for `dropped` also if any graph or draft imports it." }
        - { name: release, in: query, schema: { type: string }, description: "With such a `part`, the id of the release's own batch. Withdrawing that withdraws its imports too." }
        - { name: hold, in: query, schema: { type: integer }, description: "A random number. The import is not saved yet, but held for up to 12 hours, for a request that gives that number as `with`." }
        - { name: with, in: query, schema: { type: integer }, description: "The imports of the same release that are held under this number are saved together with this batch." }
        - { name: held, in: query, schema: { type: integer, default: 0 }, description: "How many those are. It is a 412 if they must be sent again." }
        - { name: tenth, in: query, schema: { type: boolean, default: true }, description: "With `replace`: a 409 if the batch would leave under a tenth of its graph, as a failed download would. In a draft, publishing gets that answer. Also a 409 if the rows cannot tell whether a node is an erased person's. With `false`, such a node loses only its links." }
        - $ref: "#/components/parameters/IfMatch"
      requestBody:
        required: true
        content:
          { application/n-triples: {}, application/n-quads: {}, text/turtle: {}, application/trig: {}, application/rdf+xml: {}, application/ld+json: {}, text/owl-functional: {}, application/owl+xml: {}, text/owl-manchester: {}, text/obo: {}, text/sssom+tsv: {}, application/rdf-patch: {}, application/vnd.tessera.files: {} }
      responses:
        "201": { $ref: "#/components/responses/Batch", description: "The acknowledgement: the batch is saved for good." }
        "202": { $ref: "#/components/responses/Batch", description: "With `hold` or `file`: the batch is not saved yet, and its `sequence` is 0. To a list of files the answer is instead an object with the `files` that no node has, or else the `parts` of the senders that are awaited." }
        "200": { $ref: "#/components/responses/Batch", description: "It was saved before, with the same content. If that could no longer be read, this has refilled it." }
        "400": { $ref: "#/components/responses/Problem", description: "Bad input, of which nothing is saved." }
        "409": { $ref: "#/components/responses/Problem", description: "This id was saved with other content, graph or kind, or another draft has it; a plain file has a row for a source's graph; or a release may be a failed download." }
        "410": { $ref: "#/components/responses/Problem", description: "The batch is lost, and only a backup can refill it." }
        "412": { $ref: "#/components/responses/Changed" }
        "415": { $ref: "#/components/responses/Problem", description: An unknown format or compression. }
        default: { $ref: "#/components/responses/Problem" }
    get:
      x-confined: [graphs, datasets]
      summary: A batch's acknowledgement
      parameters:
        - { name: confirmed, in: query, schema: { type: boolean }, description: "It is a 503 until the batch's record is on as many machines as a 201 needs, and a copy of each chunk has been read. The record of an upload that got no 201 may not be." }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "404": { $ref: "#/components/responses/Problem", description: No such batch was saved. }
        "409": { $ref: "#/components/responses/Problem", description: "With `draft`: another draft has this id." }
        "410": { $ref: "#/components/responses/Problem", description: The batch is lost. }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      servers: *whole-or-dataset
      x-confined: [graphs, datasets]
      summary: Leave a batch out from the next version on
      description: The imports that came with it go too, unless another release needs them, and those that are needed again come back.
      security: [token: [write]]
      parameters: [$ref: "#/components/parameters/IfMatch", $ref: "#/components/parameters/UnlessUndone"]
      responses:
        "202": { $ref: "#/components/responses/Withdrawal" }
        "404": { $ref: "#/components/responses/Problem", description: No such batch was saved. }
        "409": { $ref: "#/components/responses/Problem", description: "It is from before a purge, and is not lost or a purge is in progress." }
        "412": { $ref: "#/components/responses/Changed" }
        default: { $ref: "#/components/responses/Problem" }
  /batches/{id}/withdrawal:
    parameters: [$ref: "#/components/parameters/Batch", $ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: Whether a batch has been withdrawn
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        "404": { $ref: "#/components/responses/Problem", description: It has not. }
        default: { $ref: "#/components/responses/Problem" }
  /batches/{id}/content:
    parameters: [$ref: "#/components/parameters/Batch", $ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: What a batch contained, even if it has been withdrawn
      security: [token: [write]]
      responses:
        "200":
          description: Its rows. Comments say where it clears a graph, or deletes from every graph.
          content: { application/rdf-patch: {} }
        "404": { $ref: "#/components/responses/Problem", description: No such batch was saved. }
        "410": { $ref: "#/components/responses/Problem", description: A purge has rewritten it. }
        default: { $ref: "#/components/responses/Problem" }
  /batches/{id}/undone-by:
    parameters: [$ref: "#/components/parameters/Batch", $ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The later batches that remove something that a batch adds, or add something that it removes
      description: If a purge has taken rows out of the batch, or there is too much to read, all that might do so are listed. After a purge it is not known which graphs a patch has cleared. For a batch that has lost rows, a token that is confined to datasets gets one entry without an id.
      parameters: [{ name: limit, in: query, schema: { type: integer } }]
      responses:
        "200":
          description: The replacements first.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/ListedBatch" } } } }
        "404": { $ref: "#/components/responses/Problem", description: No such batch was saved. }
        default: { $ref: "#/components/responses/Problem" }
  /sources:
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The sources, each with its latest release
      description: Batches count that no version has yet. A source is left out if the token may not see its head.
      parameters:
        - { name: graph, in: query, schema: { type: string }, description: Only the source that owns the graph with this IRI. }
        - { name: corrections, in: query, schema: { type: boolean }, description: Also count each source's corrections. }
      responses:
        "200":
          description: In the order of their names.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [source, graphs, head]
                  properties:
                    source: { type: string, description: Its name. }
                    graphs: { type: array, items: { type: string }, description: The IRIs of the graphs that it owns. }
                    head: { $ref: "#/components/schemas/ListedBatch" }
                    unclear: { type: integer, description: How many nodes of the head have lost only their links to a blocked term. }
                    mixed: { type: boolean, description: "Whether the head may differ from its release, because an earlier one was lost, a restore has put another between, another source has shown records of an erased person, or a purged correction of it is retired. The next release is then compared even if its files are the same." }
                    older_files: { $ref: "#/components/schemas/Names", description: "The plain files that tessera 0.5 or earlier added after the release. They count as edits. Not with `graph`." }
                    is_overdue: { type: boolean, description: Whether the head is older than is expected. }
                    corrections: { oneOf: [$ref: "#/components/schemas/StateCounts", type: "null"] }
        default: { $ref: "#/components/responses/Problem" }
  /parts:
    get:
      x-confined: [graphs, datasets]
      summary: The releases of several senders that are not saved yet
      responses:
        "200":
          description: In the order of their ids. One that has expired is listed for 30 days.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [waiting, again, count, awaited, at_ms, has_expired]
                  properties:
                    waiting: { type: string, description: Its id. }
                    graph: { type: [string, "null"] }
                    draft: { type: [string, "null"] }
                    again: { type: boolean }
                    count: { type: integer, description: How many parts it has. }
                    awaited: { type: array, items: { type: integer }, description: "Those that have yet to come. With none, it is being saved or has been refused." }
                    at_ms: { type: integer, description: "When the last part came, in Unix time." }
                    has_expired: { type: boolean, description: Whether all parts must be sent again. }
        default: { $ref: "#/components/responses/Problem" }
  /corrections:
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The edits of sources' graphs in the latest version, and how they stand to the heads
      description: A confined token sees those of the batches that it knows, in the graphs that it may read and change.
      security: [token: [write]]
      parameters:
        - { name: graph, in: query, schema: { type: string }, description: Only the rows in the graph with this IRI. }
        - { name: state, in: query, schema: { $ref: "#/components/schemas/CorrectionState" } }
        - { name: orphaned, in: query, schema: { type: boolean }, description: "Only the added rows of records that their source has dropped, and that nothing links to. Not for a confined token." }
        - { name: tagged, in: query, schema: { type: integer }, description: "With `orphaned`: those in the tagged version with this number, unless that has outlived a purge." }
        - { name: after, in: query, schema: { type: string }, description: The `next` of the page before. }
        - { name: limit, in: query, schema: { type: integer, default: 1000, maximum: 1000 } }
      responses:
        "200":
          description: In the order in which they took effect.
          content:
            application/json:
              schema:
                type: object
                required: [corrections, next]
                properties:
                  corrections: { type: array, items: { $ref: "#/components/schemas/Correction" } }
                  next: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }
  /corrections/{id}:
    parameters: [$ref: "#/components/parameters/Batch", $ref: "#/components/parameters/Draft"]
    delete:
      x-confined: [graphs, datasets]
      summary: Retire a correction
      description: It withdraws the batch, also after a purge. What the purge has erased comes back with the next release.
      security: [token: [write]]
      responses:
        "202": { $ref: "#/components/responses/Withdrawal" }
        "404": { $ref: "#/components/responses/Problem", description: The batch is no correction. }
        "409": { $ref: "#/components/responses/Problem", description: "It also edits a graph that has no source, or a purge is under way, or since a purge it can be retired only outside a draft." }
        default: { $ref: "#/components/responses/Problem" }
  /holdings:
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: What a replacement of a graph would take the place of
      description: Batches count that no version has yet. Of a graph that the token may not read, only its own batches do.
      security: [token: [write]]
      parameters:
        - { name: graph, in: query, required: true, schema: { type: string }, description: The graph's IRI. }
        - { name: by-hand, in: query, schema: { type: boolean }, description: Also look for triples that no import has put there. }
      responses:
        "200":
          description: Repeats count, and deletions that still wait do not, so `triples` can be too many.
          content:
            application/json:
              schema:
                type: object
                properties:
                  triples: { type: integer }
                  by_hand: { type: [string, "null"], description: "The id of a batch that has put such triples there. It is empty if the token may not see that batch." }
        default: { $ref: "#/components/responses/Problem" }
  /graphs:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: A page of the graphs that hold any triple
      parameters:
        - $ref: "#/components/parameters/PinnedVersion"
        - $ref: "#/components/parameters/At"
        - { name: from, in: query, schema: { type: integer, default: 0 }, description: The `next` of the page before. }
        - { name: limit, in: query, schema: { type: integer, default: 10000, maximum: 10000 }, description: A page has fewer once its names have 1 MiB. }
      responses:
        "200":
          description: The page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Graphs" } } }
        "404": { $ref: "#/components/responses/Unpublished" }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
  /uploads:
    get:
      summary: How busy this node is with uploads, so that a client can send a large batch to a node that is free
      responses:
        "200":
          description: The node's load.
          content:
            application/json:
              schema:
                type: object
                required: [uploads, workers]
                properties:
                  uploads: { type: integer, description: The uploads that it is working on. }
                  workers: { type: integer, description: The cores that parse them. }
                  seconds_since_last: { type: integer, description: "Since an upload last ended, if one has." }
        default: { $ref: "#/components/responses/Problem" }
  /uploads/helper:
    get:
      x-confined: [graphs]
      summary: An idle node that would stage a file of a release sooner than this one
      description: It waits up to two seconds for one, which then keeps itself free for five.
      security: [token: [write]]
      parameters:
        - { name: bytes, in: query, required: true, schema: { type: integer }, description: The size of the file as it is sent. }
        - { name: seconds, in: query, required: true, schema: { type: integer }, description: In so many seconds the sender would end without a helper. }
        - { name: since, in: query, required: true, schema: { type: integer }, description: So many seconds ago it began. }
        - { name: parts, in: query, required: true, schema: { type: integer }, description: How many senders the release has. }
      responses:
        "200":
          description: The node, if there is one.
          content: { application/json: { schema: { type: object, required: [helper], properties: { helper: { type: [integer, "null"], description: For the parameter of that name. } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /prefixes:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The prefixes that are well known, or that a batch has declared
      responses:
        "200":
          description: The namespace of each. A prefix keeps its first meaning.
          content: { application/json: { schema: { type: object, additionalProperties: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }

  /runs:
    parameters: [$ref: "#/components/parameters/Draft"]
    post:
      x-confined: [graphs, datasets]
      summary: Start a run, or name the one in progress
      description: With nothing waiting, and unless it is a rebuild, the run ends at once as `published` with the version that there is. A token that is confined to datasets knows a run by the number of its version.
      security: [token: [write]]
      parameters:
        - $ref: "#/components/parameters/LastCancellation"
        - { name: rebuild, in: query, schema: { type: boolean }, description: Start from the saved batches alone. }
      responses:
        "202":
          description: The run.
          content:
            application/json:
              schema: { type: object, required: [run], properties: { run: { type: integer } } }
        default: { $ref: "#/components/responses/Problem" }
  /runs/last-cancellation:
    get:
      x-confined: [graphs, datasets]
      summary: The number of the last cancellation, so that no try of a request undoes a later one
      responses:
        "200":
          description: What to send as Tessera-Last-Cancellation.
          content: { application/json: { schema: { type: integer } } }
        default: { $ref: "#/components/responses/Problem" }
  /runs/{run}:
    get:
      x-confined: [graphs, datasets]
      summary: A run's report, live while it runs
      parameters:
        - { name: run, in: path, required: true, schema: { type: integer } }
        - { name: wait_ms, in: query, schema: { type: integer, maximum: 60000 }, description: How long to wait at most. }
        - { name: wait_for, in: query, schema: { enum: [end, changes], default: end }, description: What to wait for. }
      responses:
        "200":
          description: The report.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        "404": { $ref: "#/components/responses/Problem", description: It is not one of the latest 64 runs. }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Cancel a run, at any stage
      description: Its batches stay saved, can be withdrawn, and wait for the next run. A run that has failed stays failed. Only an admin may cancel a purge, or a run that publishes a deletion for followers before a purge, which ends the purge too.
      security: [token: [write]]
      parameters: [{ name: run, in: path, required: true, schema: { type: integer } }]
      responses:
        "200":
          description: It has ended, and publishes nothing. This is its report.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        "404": { $ref: "#/components/responses/Problem", description: It is not one of the latest 64 runs. }
        "409": { $ref: "#/components/responses/Problem", description: It has published. }
        default: { $ref: "#/components/responses/Problem" }

  /drafts:
    get:
      x-confined: [graphs]
      summary: All drafts
      security: [token: [write]]
      responses:
        "200":
          description: In the order of their names.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Draft" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /drafts/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-confined: [graphs]
      summary: One draft
      security: [token: [write]]
      responses:
        "200": { $ref: "#/components/responses/Draft" }
        "404": { $ref: "#/components/responses/NoDraft" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      x-confined: [graphs]
      summary: Create a draft without changes, unless there is one of this name
      security: [token: [write]]
      responses:
        "200": { $ref: "#/components/responses/Draft" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      x-confined: [graphs]
      summary: Discard a draft
      security: [token: [write]]
      parameters: [$ref: "#/components/parameters/DraftId", $ref: "#/components/parameters/IfChanges"]
      responses:
        "200": { $ref: "#/components/responses/Draft", description: The draft as it was. }
        "409": { $ref: "#/components/responses/Problem", description: The draft has other changes than were seen. }
        "404": { $ref: "#/components/responses/NoDraft" }
        default: { $ref: "#/components/responses/Problem" }
  /drafts/{name}/publish:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-confined: [graphs]
      summary: Publish all the changes of a draft in one version, or none of them
      description: Live changes that are only saved are published first. A draft without changes ends, and gives the latest version. The publication goes on if the connection breaks, and the same request joins it. A draft that changes the rules needs the role admin.
      security: [token: [write]]
      parameters:
        - $ref: "#/components/parameters/DraftId"
        - $ref: "#/components/parameters/IfChanges"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/LastCancellation"
        - $ref: "#/components/parameters/UnlessUndone"
        - { name: force, in: query, schema: { type: boolean }, description: "Skips the checks that give 409. It needs the role admin, and the version's record says so." }
      responses:
        "200": { $ref: "#/components/responses/Version" }
        "404": { $ref: "#/components/responses/NoDraft" }
        "409": { $ref: "#/components/responses/Problem", description: "The version would have a new contradiction or violation, an update would have another effect, a withdrawn batch has been purged, or the draft's run has failed." }
        "412": { $ref: "#/components/responses/Changed" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      x-confined: [graphs]
      summary: Stop the publication of a draft, and cancel its runs
      security: [token: [write]]
      parameters: [$ref: "#/components/parameters/DraftId"]
      responses:
        "200": { $ref: "#/components/responses/Draft" }
        "404": { $ref: "#/components/responses/NoDraft" }
        default: { $ref: "#/components/responses/Problem" }

  /tags:
    get:
      x-confined: [graphs]
      summary: All tags
      responses:
        "200": { $ref: "#/components/responses/Tags" }
        default: { $ref: "#/components/responses/Problem" }
  /lost-tags:
    get:
      x-confined: [graphs]
      summary: The tags whose versions were lost, or did not come through a restore
      description: One that `GET /tags` lists too lacks a file, gives 503, and comes back with that file.
      responses:
        "200": { $ref: "#/components/responses/Tags", description: The number that each tag's version had. }
        default: { $ref: "#/components/responses/Problem" }
  /redacted-tags:
    get:
      x-confined: [graphs]
      summary: The tags whose versions have lost what was erased
      description: "Each answer from such a version has the header `Tessera-Redacted: true`."
      responses:
        "200": { $ref: "#/components/responses/Tags", description: The number of each tag's version. }
        default: { $ref: "#/components/responses/Problem" }
  /tags/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      summary: Keep a version under a name
      security: [token: [write]]
      parameters:
        - { name: version, in: query, schema: { type: integer }, description: By default the latest. }
      responses:
        "200": { $ref: "#/components/responses/Tags" }
        "409": { $ref: "#/components/responses/Problem", description: "Another version has the tag, or a purge is under way." }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Delete a tag
      security: [token: [write]]
      responses:
        "200": { $ref: "#/components/responses/Tags" }
        "404": { $ref: "#/components/responses/Problem", description: There is no such tag. }
        default: { $ref: "#/components/responses/Problem" }

  /versions/latest:
    servers: *whole-or-dataset
    get:
      x-confined: [graphs, datasets]
      summary: The record of the latest version
      responses:
        "200": { $ref: "#/components/responses/Version" }
        default: { $ref: "#/components/responses/Problem" }
  /versions/{version}:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/VersionOrTag"]
    get:
      x-confined: [graphs, datasets]
      summary: The record of a version, which is kept for good
      responses:
        "200": { $ref: "#/components/responses/Version" }
        "404": { $ref: "#/components/responses/Unpublished" }
        default: { $ref: "#/components/responses/Problem" }
  /versions/{version}/triples:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The closure of a version, or what it asserts or infers
      description: A stream that cannot be completed is broken off, never ended cleanly.
      parameters:
        - $ref: "#/components/parameters/VersionOrTag"
        - $ref: "#/components/parameters/At"
        - { name: form, in: query, schema: { enum: [expanded, canonical, asserted, inferred], default: expanded }, description: "`asserted` has the quads as they were written. `inferred` has the rest of `expanded`." }
        - { name: graphs, in: query, schema: { type: array, items: { type: string } }, description: "With `asserted`: only this graph, or those that begin so if it ends in `*`. The unnamed graph is `urn:tessera:unnamed`." }
      responses:
        "200":
          description: Each triple or quad once, on a line of its own, in no order. It is N-Triples, but for `asserted`, which is N-Quads unless `Accept` asks otherwise.
          headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
          content: { application/n-triples: {}, application/n-quads: {}, application/trig: {}, text/turtle: {} }
        "404": { $ref: "#/components/responses/Unpublished" }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
  /versions/{version}/changes:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: The patch that turns the export of another version into that of this one
      description: A stream that cannot be completed is broken off, never ended cleanly.
      parameters:
        - $ref: "#/components/parameters/VersionOrTag"
        - $ref: "#/components/parameters/At"
        - { name: since, in: query, schema: { type: [integer, string] }, description: A number or a tag. By default the version before. }
        - { name: wait, in: query, schema: { type: number, maximum: 1800 }, description: "Holds the request for up to so many seconds, until there is a version after `since`. If none comes, the patch to `latest` is empty." }
        - { name: form, in: query, schema: { enum: [expanded, canonical, asserted, inferred], default: expanded }, description: "`asserted` has the quads that were added and deleted, as they were written, with a comment where the triple holds in both versions. `inferred` has the rest of `expanded`. These two get 410 unless both versions are kept." }
      responses:
        "200":
          description: The rows of an RDF Patch. Each changes something, and no two are about the same triple and graph.
          headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
          content: { application/rdf-patch: {} }
        "404": { $ref: "#/components/responses/Unpublished" }
        "410": { $ref: "#/components/responses/Problem", description: These changes are no longer kept. }
        default: { $ref: "#/components/responses/Problem" }
  /versions/{version}/report:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/VersionOrTag"]
    get:
      summary: What a version changed, by predicate, with its cliques and contradictions
      description: It is worked out for each request, from the last version before it that is still kept, or else from version 0.
      x-confined: [graphs, datasets]
      responses:
        "200":
          description: The same as the `changes` of a run.
          content: { application/json: { schema: { $ref: "#/components/schemas/Changes" } } }
        "404": { $ref: "#/components/responses/Unpublished" }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
  /versions/{version}/verify:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Version"]
    post:
      x-confined: [graphs, datasets]
      summary: Check a version against its checksums, its batches and its rules
      description: For a token that is confined to datasets, only the copies of the dataset's own files are checked, `copies` is 0, and no step or problem is named.
      security: [token: [write]]
      parameters:
        - { name: sample, in: query, schema: { type: integer, default: 1000 }, description: About how many facts to prove. }
        - { name: fingerprint-only, in: query, schema: { type: boolean, default: false }, description: Check nothing but the number of triples. }
        - { name: progress, in: query, schema: { type: boolean, default: false }, description: Answer with lines of JSON as it goes. }
      responses:
        "200":
          description: >-
            What was found. With `progress`, lines `{"step": {"step", "done", "total"}}`, and one that is
            `{"done": what was found}` or `{"failed": why}`, after which asking again may help.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Verification" } }
            application/x-ndjson: {}
        "404": { $ref: "#/components/responses/Unpublished" }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }

  /sparql:
    servers: *whole-or-dataset
    parameters:
      - $ref: "#/components/parameters/Draft"
      - $ref: "#/components/parameters/PinnedVersion"
      - $ref: "#/components/parameters/At"
      - { name: infer, in: query, schema: { type: boolean, default: true }, description: "If false, only asserted triples are seen." }
      - { name: same-as, in: query, schema: { enum: [expanded, canonical], default: expanded }, description: The form that is seen. }
      - { name: plan, in: query, schema: { type: string, enum: ["true", "false", analyze] }, description: "Say how the query would be evaluated, and how many solutions each step is expected to give. `analyze` runs it, and adds how many were found." }
      - { name: timeout, in: query, schema: { type: number, default: 60, maximum: 1800 }, description: In seconds. }
      - { name: default-graph-uri, in: query, schema: { $ref: "#/components/schemas/Names" }, description: In place of FROM. }
      - { name: named-graph-uri, in: query, schema: { $ref: "#/components/schemas/Names" }, description: In place of FROM NAMED. }
    get:
      x-confined: [graphs, datasets]
      summary: The query operation of the SPARQL 1.1 Protocol; without parameters, the service description
      parameters:
        - { name: query, in: query, schema: { type: string } }
        - { name: If-None-Match, in: header, schema: { type: string }, description: The ETag of an earlier answer. }
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "304": { description: The version is still the one that the ETag names. }
        "400": { $ref: "#/components/responses/BadQuery" }
        "404": { $ref: "#/components/responses/Unpublished" }
        "406": { $ref: "#/components/responses/Unacceptable" }
        "410": { $ref: "#/components/responses/Dropped" }
        "422": { $ref: "#/components/responses/OverLimit" }
        "424": { $ref: "#/components/responses/ServiceFailed" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      x-confined: [graphs, datasets]
      summary: The query and update operations of the SPARQL 1.1 Protocol
      description: An update needs the role `write`. It becomes one batch, and is answered once a version holds it. Updates are serializable. The parameters may also be in the form. A query is a 400 if it has one that only an update obeys, and the other way round.
      parameters:
        - { name: using-graph-uri, in: query, schema: { $ref: "#/components/schemas/Names" }, description: In place of USING. }
        - { name: using-named-graph-uri, in: query, schema: { $ref: "#/components/schemas/Names" }, description: In place of USING NAMED. }
        - { name: default-graph, in: query, schema: { enum: [all, unnamed], default: all }, description: The graphs that a DELETE takes triples from if it names none. }
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/BatchOfWrite"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IfMatch"
      requestBody:
        required: true
        content:
          application/sparql-query: {}
          application/sparql-update: {}
          application/x-www-form-urlencoded:
            schema: { type: object, properties: { query: { type: string }, update: { type: string } }, additionalProperties: true }
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "202": { $ref: "#/components/responses/OnlySaved" }
        "409": { $ref: "#/components/responses/OtherContent" }
        "412": { $ref: "#/components/responses/Changed" }
        "400": { $ref: "#/components/responses/BadQuery" }
        "404": { $ref: "#/components/responses/Unpublished" }
        "406": { $ref: "#/components/responses/Unacceptable" }
        "410": { $ref: "#/components/responses/Dropped" }
        "422": { $ref: "#/components/responses/OverLimit" }
        "424": { $ref: "#/components/responses/ServiceFailed" }
        default: { $ref: "#/components/responses/Problem" }
  /queries:
    get:
      x-confined: [graphs, datasets]
      summary: The queries and updates that are being evaluated, on all nodes
      description: The role `admin` sees them all. Any other sees those that were sent with a token of the same name.
      responses:
        "200":
          description: The list.
          content:
            application/json:
              schema:
                type: object
                required: [queries, unreachable]
                properties:
                  queries: { type: array, items: { $ref: "#/components/schemas/RunningQuery" }, description: The oldest first. }
                  unreachable: { $ref: "#/components/schemas/Names", description: "The nodes that are up but did not answer, and whose queries are missing." }
        default: { $ref: "#/components/responses/Problem" }
  /queries/{id}:
    delete:
      x-confined: [graphs, datasets]
      summary: Cancel a query or an update that GET /queries shows to the same token
      description: Its client gets a 422, or a broken stream if the answer has begun. One that is about to end may still do so.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The query, which is stopping.
          content: { application/json: { schema: { $ref: "#/components/schemas/RunningQuery" } } }
        "404": { $ref: "#/components/responses/Problem", description: "It has ended, or is somebody else's." }
        default: { $ref: "#/components/responses/Problem" }
  /store:
    servers: *whole-or-dataset
    parameters:
      - $ref: "#/components/parameters/Draft"
      - { name: graph, in: query, schema: { type: string }, description: The IRI of a named graph. }
      - { name: default, in: query, allowEmptyValue: true, schema: { type: string }, description: The unnamed graph instead. }
    get:
      x-confined: [graphs, datasets]
      summary: What a graph asserts, by the SPARQL 1.1 Graph Store Protocol
      parameters: [$ref: "#/components/parameters/PinnedVersion", $ref: "#/components/parameters/At"]
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "404": { $ref: "#/components/responses/Problem", description: The named graph holds nothing. }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      x-confined: [graphs, datasets]
      summary: Replace a graph, and wait for a version that holds the batch
      security: [token: [write]]
      parameters: &write-parameters
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/BatchOfWrite"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IfMatch"
        - { name: If-None-Match, in: header, schema: { enum: ["*"] }, description: The graph must hold nothing. }
      requestBody: &graph
        required: true
        content: { application/n-triples: {}, application/n-quads: {}, text/turtle: {}, application/trig: {}, application/rdf+xml: {}, application/ld+json: {}, text/owl-functional: {}, application/owl+xml: {}, text/owl-manchester: {}, text/obo: {}, text/sssom+tsv: {} }
      responses: &write-responses
        "200": { $ref: "#/components/responses/Written" }
        "201": { $ref: "#/components/responses/Written", description: The graph held nothing before. }
        "202": { $ref: "#/components/responses/OnlySaved" }
        "409": { $ref: "#/components/responses/OtherContent" }
        "412": { $ref: "#/components/responses/Changed" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      x-confined: [graphs, datasets]
      summary: Add to a graph, and wait for a version that holds the batch
      description: Without `graph` or `default`, N-Quads, TriG or JSON-LD are added to the graphs that they name.
      security: [token: [write]]
      parameters: *write-parameters
      requestBody: *graph
      responses: *write-responses
    delete:
      x-confined: [graphs, datasets]
      summary: Empty a graph, and wait for a version that holds the batch
      security: [token: [write]]
      parameters: *write-parameters
      responses: *write-responses
  /explain:
    servers: *whole-or-dataset
    parameters: [$ref: "#/components/parameters/Draft"]
    get:
      x-confined: [graphs, datasets]
      summary: Why a fact holds
      parameters:
        - { name: s, in: query, required: true, schema: { $ref: "#/components/schemas/Term" } }
        - { name: p, in: query, required: true, schema: { $ref: "#/components/schemas/Term" } }
        - { name: o, in: query, required: true, schema: { $ref: "#/components/schemas/Term" } }
        - $ref: "#/components/parameters/PinnedVersion"
        - $ref: "#/components/parameters/At"
      responses:
        "200":
          description: One proof.
          headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
          content:
            application/json: { schema: { $ref: "#/components/schemas/Proof" } }
            text/plain: {}
        "400": { $ref: "#/components/responses/Problem", description: "A term is not written as N-Triples does, or only an earlier release accepted the version's rules." }
        "404": { $ref: "#/components/responses/Problem", description: The fact does not hold. }
        "410": { $ref: "#/components/responses/Dropped" }
        "422": { $ref: "#/components/responses/Problem", description: "It holds, but the search for a proof was given up, or the proof is too large." }
        default: { $ref: "#/components/responses/Problem" }

  /validation:
    servers: *whole-or-dataset
    parameters:
      - $ref: "#/components/parameters/Draft"
      - $ref: "#/components/parameters/PinnedVersion"
      - $ref: "#/components/parameters/At"
      - { name: infer, in: query, schema: { type: boolean }, description: "Whether to validate the closure's canonical form, and not what is asserted. By default as the standing shapes were set, and false for a POST." }
    get:
      x-confined: [graphs, datasets]
      summary: The SHACL report of a version, for the standing shapes
      responses:
        "200":
          description: The report, whether or not the data conforms. Comments at its end sum it up.
          headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
          content: { text/turtle: {} }
        "404": { $ref: "#/components/responses/Problem", description: "The cluster has no shapes, or no such version." }
        "410": { $ref: "#/components/responses/Dropped" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      x-confined: [graphs, datasets]
      summary: The SHACL report of a version, for the shapes that are sent. Nothing is changed
      security: [token: [write]]
      requestBody: { required: true, content: { text/turtle: {} } }
      responses:
        "200":
          description: The report.
          headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
          content: { text/turtle: {} }
        "400": { $ref: "#/components/responses/Problem", description: Bad shapes. }
        default: { $ref: "#/components/responses/Problem" }

  /status:
    get:
      x-confined: [graphs, datasets]
      summary: The state of the cluster
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /whoami:
    get:
      x-confined: [graphs, datasets]
      summary: The name in the token, and what it may do
      responses:
        "200":
          description: A list that is null sets no limit.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: { type: [string, "null"] }
                  role: { enum: [read, write, admin] }
                  datasets: { type: [array, "null"], items: { type: string }, description: The datasets that it may read. }
                  graphs: { type: [array, "null"], items: { type: string }, description: The patterns of the graphs that it may change. }
        default: { $ref: "#/components/responses/Problem" }
  /login:
    get:
      summary: Where and how the console signs in
      security: []
      responses:
        "200":
          description: Empty if the node has no OpenID provider.
          content:
            application/json:
              schema:
                type: object
                properties:
                  authorization_endpoint: { type: [string, "null"] }
                  token_endpoint: { type: [string, "null"] }
                  client_id: { type: string }
                  audience: { type: string }
                  scope: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /metrics:
    get:
      x-confined: [graphs]
      summary: This node's metrics for Prometheus, even when the cluster cannot answer
      description: If the cluster has a secret, a node that cannot ask a quorum whether the token is revoked gives only `tessera_ready`.
      responses:
        "200": { description: The metrics., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get:
      summary: Whether this node is alive
      security: []
      responses:
        "200": { description: It is., content: { text/plain: {} } }
  /readyz:
    get:
      summary: Whether this node has caught up, has got back the batches that its disk lost, and is in touch with the cluster
      security: []
      responses:
        "200": { description: It has., content: { text/plain: {} } }
        "503": { $ref: "#/components/responses/Problem", description: What it is waiting for. }
  /:
    get:
      summary: The console
      security: []
      responses:
        "200": { description: "The page, which holds no data.", content: { text/html: {} } }
  /console/{file}:
    get:
      summary: A part of the console
      security: []
      parameters:
        - { name: file, in: path, required: true, schema: { type: string } }
      responses:
        "200": { description: The file., content: { text/javascript: {}, text/css: {}, text/plain: {}, image/svg+xml: {} } }
        "404": { $ref: "#/components/responses/Problem" }
  /openapi.yaml:
    get:
      summary: This description
      security: []
      responses:
        "200": { description: The description., content: { application/yaml: {} } }

  /admin/init:
    post:
      summary: Create the cluster; a 503 until enough nodes have appeared
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties:
                nodes: { type: integer, minimum: 1, description: How many must have appeared. }
                rules: { $ref: "#/components/schemas/RuleSets" }
                batch_copies: { $ref: "#/components/schemas/Copies" }
                segment_copies: { $ref: "#/components/schemas/Copies" }
                partitions: { type: integer, minimum: 1, maximum: 4096, description: "Of each closure that is built from the batches. By default 4 for each worker, and more for large data." }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        "400": { $ref: "#/components/responses/Problem", description: Bad rules or numbers. }
        "409": { $ref: "#/components/responses/Problem", description: "It exists, with other settings." }
        default: { $ref: "#/components/responses/Problem" }
  /admin/turn:
    get:
      summary: Take a turn for one try of an operator's request, so that it has no effect if it arrives after a later one
      security: [token: [admin]]
      responses:
        "200":
          description: What to send as Tessera-Turn.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Problem" }
  /admin/rules:
    parameters: [$ref: "#/components/parameters/Turn", $ref: "#/components/parameters/Draft"]
    put:
      summary: Change the rules from the next version on
      security: [token: [admin]]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RuleSets" } } }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        "400": { $ref: "#/components/responses/Problem", description: Bad rules. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/shapes:
    parameters: [$ref: "#/components/parameters/Turn"]
    get:
      summary: The standing shapes
      security: [token: [admin]]
      responses:
        "200": { description: Their graph., content: { text/turtle: {} } }
        "404": { $ref: "#/components/responses/Problem", description: There are none. }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Set the standing shapes, which apply at once to every version
      security: [token: [admin]]
      parameters:
        - { name: infer, in: query, schema: { type: boolean, default: false }, description: "Validate the closure's canonical form, and not what is asserted." }
      requestBody: { required: true, content: { text/turtle: {} } }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        "400": { $ref: "#/components/responses/Problem", description: "The shapes are ill-formed, have no target, or use what tessera lacks." }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Leave the cluster without shapes
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/archive:
    put:
      summary: Have the nodes write backups by themselves, or stop that
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: [string, "null"], description: "A folder that all nodes share, or s3://BUCKET/PREFIX. Null stops." }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/archive/wait:
    put:
      summary: Acknowledge changes only once the archive has them, or end that
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: boolean }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/protected:
    get:
      summary: The patterns of the graphs that change only by publishing a draft
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Protected" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Protect the graphs of these patterns, and no others
      description: A pattern is the IRI of a graph, or the start of one followed by `*`. Any other write or withdrawal that would reach such a graph is then a 403.
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
      responses:
        "200": { $ref: "#/components/responses/Protected" }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      summary: Protect the graphs of more patterns, or of fewer
      security: [token: [admin]]
      parameters:
        - { name: remove, in: query, schema: { type: boolean }, description: Take these patterns away. }
        - $ref: "#/components/parameters/Turn"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
      responses:
        "200": { $ref: "#/components/responses/Protected" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/grants:
    get:
      summary: What each group of the OpenID provider may do
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Grants" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/grants/{name}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/SentName"]
    put:
      summary: Say what a group may do, in the place of its earlier grant
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Rights" } } }
      responses:
        "200": { $ref: "#/components/responses/Grants" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Take a group's grant away
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      responses:
        "200": { $ref: "#/components/responses/Grants" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/revoked:
    get:
      summary: The names whose tokens are refused
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Revoked" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/revoked/{name}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/SentName"]
    put:
      summary: Refuse every token of this name
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      responses:
        "200": { $ref: "#/components/responses/Revoked" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Accept the tokens of this name again
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      responses:
        "200": { $ref: "#/components/responses/Revoked" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/datasets:
    get:
      summary: The datasets
      security: [token: [admin]]
      responses:
        "200":
          description: By their names.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Dataset" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/datasets/{name}:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }, $ref: "#/components/parameters/Turn"]
    put:
      summary: Give some graphs a closure of their own, from the next version on
      description: It may be repeated. It is a 409 if the dataset exists with other graphs or rules.
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [graphs]
              properties:
                graphs: { $ref: "#/components/schemas/Dataset/properties/graphs" }
                rules: { $ref: "#/components/schemas/RuleSets", description: "Without any it has the cluster's, less the .srl files." }
      responses:
        "200": &dataset
          description: The dataset.
          content: { application/json: { schema: { $ref: "#/components/schemas/Dataset" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Take a dataset out of all versions at once. Its graphs stay
      security: [token: [admin]]
      responses:
        "200": *dataset
        default: { $ref: "#/components/responses/Problem" }
  /admin/copies:
    parameters: [$ref: "#/components/parameters/Turn"]
    put:
      summary: Change the numbers of copies
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                batch: { $ref: "#/components/schemas/Copies" }
                segment: { $ref: "#/components/schemas/Copies" }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/changes-kept:
    parameters: [$ref: "#/components/parameters/Turn"]
    put:
      summary: Change for how many seconds the changes between versions are kept
      security: [token: [admin]]
      requestBody:
        required: true
        content: { application/json: { schema: { type: integer, minimum: 0 } } }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /obo-iris:
    get:
      x-confined: [graphs, datasets]
      summary: Which IRIs the ids of OBO get in this cluster
      responses:
        "200":
          description: While it is `undecided`, a file is refused if release 0.5 gave one of its ids another IRI.
          content: { application/json: { schema: { enum: [current, former, undecided] } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/obo-iris:
    parameters: [$ref: "#/components/parameters/Turn"]
    put:
      summary: Choose between those of the OWL API and those of release 0.5
      security: [token: [admin]]
      requestBody:
        required: true
        content: { application/json: { schema: { enum: [current, former] } } }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/versions-kept:
    parameters: [$ref: "#/components/parameters/Turn"]
    put:
      summary: Change how many of the latest versions keep their files
      security: [token: [admin]]
      requestBody:
        required: true
        content: { application/json: { schema: { type: integer, minimum: 2 } } }
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/nodes/{node}:
    parameters: [$ref: "#/components/parameters/Node", $ref: "#/components/parameters/Turn"]
    delete:
      summary: Forget a node; a 503 until its data has moved and its vote is gone, and while the other voters would have no quorum
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Status" }
        "404": { $ref: "#/components/responses/Problem", description: There is no such node. If an earlier try has removed it then it may be stopped now. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/nodes/{node}/drain:
    parameters: [$ref: "#/components/parameters/Node", $ref: "#/components/parameters/Turn"]
    put:
      summary: Start moving all data away from a node
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Call that off
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/mentions:
    parameters: [$ref: "#/components/parameters/Draft"]
    post:
      summary: All that the latest version asserts about some terms and their aliases, and the batches that sent it
      security: [token: [admin]]
      parameters:
        - { name: unclear, in: query, schema: { type: boolean, default: true }, description: Whether to list the triples of unclear nodes. }
        - { name: tagged, in: query, schema: { type: integer }, description: "A tagged version, to search what a purge would keep of it." }
        - { name: kept, in: query, schema: { type: integer }, description: "An earlier version, to search in the place of the latest." }
        - { name: take, in: query, schema: { type: boolean, default: false }, description: Whether the unclear nodes count as records. }
      requestBody:
        required: true
        description: Terms as N-Triples writes them. A list of two is a term and a record that is known to be its own. An object is one of the `leads` of another answer, or has a term under `spared` that is not the person's.
        content: { application/json: { schema: { type: array, items: { type: [string, array, object] } } } }
      responses:
        "200":
          description: What `tessera erase` would delete.
          content:
            application/json:
              schema:
                type: object
                required: [version, terms, quads, unclear, drafted_graphs, batches, only_in_batches, unknown, records, within, similar, cluster]
                properties:
                  version: { type: integer }
                  terms: { $ref: "#/components/schemas/Names", description: "Those that its files have, and their aliases." }
                  quads: { type: array, items: { $ref: "#/components/schemas/Names" }, description: "Three terms each, and a fourth for a named graph." }
                  batches: { type: array, items: { $ref: "#/components/schemas/ListedBatch" } }
                  unclear: { type: array, items: { $ref: "#/components/schemas/Names" }, description: "The further triples that would go if the unclear nodes were records." }
                  further_links: { type: array, items: { $ref: "#/components/schemas/Names" }, description: "Up to 20 triples by which yet other nodes link to the records, or to the unclear nodes, or that are in graphs which those name." }
                  owned: { type: array, items: { $ref: "#/components/schemas/Names" }, description: "What `/admin/block` needs to keep the records out, each after the term that owns it. Their triples are among the `quads`." }
                  leads: { type: array, items: { type: object }, description: "The aliases, records, waypoints and keys to look for in other versions and drafts. Each has a `term`, a `kind` and an `owner`." }
                  shared: { type: array, items: { type: object }, description: Those of the leads that somebody else has too. }
                  doubted: { $ref: "#/components/schemas/Names", description: "The unclear nodes, and the further ones that those lead to." }
                  earlier: { type: array, items: { type: integer }, description: The earlier versions that are kept or have a tag. }
                  corrected: { type: array, items: { type: integer }, description: Those of them whose next version has brought only edits. }
                  needs_rebuild: { type: boolean, description: "Whether a purge can keep this tagged version only after a redaction, which may be empty." }
                  undecided: { $ref: "#/components/schemas/Names", description: "If a term is blocked already, the latest releases in which unclear nodes have lost their links to a blocked term." }
                  without_key: { $ref: "#/components/schemas/Names", description: "The blank nodes among the terms, the records and their aliases that a later release could bring back, since no rule gives a key for them." }
                  drafted_graphs: { $ref: "#/components/schemas/Names", description: Patterns of the graphs to which the draft's own batches may add any of the triples. }
                  only_in_batches: { $ref: "#/components/schemas/Names", description: "Those that only batches have, such as withdrawn ones, and not the version, unless as a datatype." }
                  unknown: { $ref: "#/components/schemas/Names", description: "Those that neither the version nor any batch has, and that no erasure has found." }
                  records: { $ref: "#/components/schemas/Names", description: "The records of batches, the rules and the settings that have any of them. No purge erases those." }
                  within: { $ref: "#/components/schemas/Names", description: "Up to 20 longer terms in any batch that have the whole IRI of a term which the version lacks." }
                  similar: { $ref: "#/components/schemas/Names", description: "Up to 20 such terms, and as many records, that have only the last part of an IRI or the text of a literal." }
                  cluster: { type: integer, description: The cluster that answers. }
        "422": { $ref: "#/components/responses/Problem", description: "There are more triples than the node has memory for, which is at least 100,000." }
        default: { $ref: "#/components/responses/Problem" }
  /admin/block:
    post:
      summary: Leave these terms out of every later release, and answer 400 to any other write that adds one
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/Turn"
        - { name: unclear, in: query, schema: { enum: [keep, erase] }, description: What a release keeps of the nodes that are linked with the terms. It takes the place of an earlier answer. }
        - { name: erased, in: query, schema: { type: boolean }, description: "The terms are being erased, so `/admin/mentions` is never again to call them unknown. The records stay out even if somebody else shares them." }
        - { name: wait, in: query, schema: { type: boolean }, description: "The records are blocked from when their terms are, which may be in a later request." }
      requestBody:
        required: true
        description: Terms as N-Triples writes them. A list of two is a term and one of its records, which is blocked only as a subject.
        content: { application/json: { schema: { type: array, items: { type: [string, array] } } } }
      responses:
        "200": { description: How many terms are blocked now., content: { application/json: { schema: { type: integer } } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/unblock:
    post:
      summary: Accept these terms and their records again
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/Turn"
        - { name: waiting, in: query, schema: { type: boolean, default: false }, description: "Lift no block, and only drop the records that still wait for one." }
      requestBody:
        required: true
        description: Terms as N-Triples writes them.
        content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
      responses:
        "200": { description: How many terms are blocked now., content: { application/json: { schema: { type: integer } } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/owns:
    get:
      summary: List the paths from a person to that person's records
      security: [token: [admin]]
      responses:
        "200": { description: The paths., content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      summary: Add or remove such paths, which erasures and later releases follow
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/Turn"
        - { name: remove, in: query, schema: { type: boolean }, description: Remove these paths. }
      requestBody:
        required: true
        description: "IRIs between < and >, with / between them, each perhaps after ^ and before +."
        content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
      responses:
        "200": { description: All paths., content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } } }
        "400": { $ref: "#/components/responses/Problem", description: One of them is no such path. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/expectations:
    get:
      summary: List what is expected of sources
      security: [token: [admin]]
      responses:
        "200": { description: By the patterns of their graphs., content: { application/json: { schema: { $ref: "#/components/schemas/Expectations" } } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      summary: Set that for some patterns, or remove it with null
      description: Of the patterns that cover a graph, the most exact counts. A release that loses more gets 409, unless `tenth=false`. In a draft, its publication does.
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Expectations" } } }
      responses:
        "200": { description: All of them., content: { application/json: { schema: { $ref: "#/components/schemas/Expectations" } } } }
        "400": { $ref: "#/components/responses/Problem", description: A pattern or a limit is invalid. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/erasures-repeated:
    post:
      summary: Say that the erasures which a release up to 0.5 made without a block have been repeated
      security: [token: [admin]]
      parameters: [$ref: "#/components/parameters/Turn"]
      responses:
        "200": { description: The status no longer asks for that., content: { application/json: { schema: { type: "null" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/redactions/{version}:
    parameters:
      - $ref: "#/components/parameters/Turn"
      - { name: version, in: path, required: true, schema: { type: integer } }
    post:
      summary: Delete triples and their conclusions from what a purge will keep of a tagged version
      security: [token: [admin]]
      requestBody:
        required: true
        description: A patch that only deletes.
        content: { application/rdf-patch: {} }
      responses:
        "200": { description: Readers get the result after the next purge., content: { application/json: { schema: { type: "null" } } } }
        "404": { $ref: "#/components/responses/Problem", description: The version has no tag. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/purge:
    parameters: [$ref: "#/components/parameters/Turn"]
    post:
      summary: Erase from every disk what the batches so far no longer assert
      description: The run publishes a version, drops all earlier ones that have no tag, and is `running` until every node that is up has erased. The batches so far can no longer be withdrawn.
      security: [token: [admin]]
      parameters:
        - { name: Tessera-Request, in: header, schema: { type: integer }, description: "A random number that is the same in each try. A try after a lost answer then learns the run of the first, and starts no second purge." }
        - { name: drop-tags, in: query, schema: { type: boolean }, description: "Drops tagged versions too, with their tags." }
        - { name: keep-tags, in: query, schema: { type: boolean }, description: "Lets tagged versions keep what has been deleted or replaced since, but not what an erasure has taken." }
      responses:
        "409": { $ref: "#/components/responses/Problem", description: "There are tags, and the request does not say what becomes of them, or one cannot be kept." }
        "202":
          description: The run, which follows any that is in progress, and the tags that keep deleted data.
          content:
            application/json:
              schema: { type: object, required: [run, kept_tags], properties: { run: { type: integer }, kept_tags: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/recover:
    post:
      summary: Go on without voters or seeds that are gone for good, losing what only they knew
      description: Changes nothing if any node reports a leader. A node that was removed answers 409. Without a quorum, a token that can be revoked gets 403. `tessera admin recover --secret-file` makes one that cannot.
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /admin/backup:
    get:
      summary: All of the catalog that cannot be recomputed, at one moment
      security: [token: [admin]]
      responses:
        "200":
          description: The history.
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        default: { $ref: "#/components/responses/Problem" }
  /admin/backup/batches/{id}/{chunk}:
    get:
      summary: One chunk of a batch, as it is stored
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/Batch"
        - { name: chunk, in: path, required: true, schema: { type: integer }, description: From 0. }
        - { name: checksum, in: query, schema: { type: string }, description: "The one in the history. A chunk with another is not the same, and is a 404." }
      responses:
        "200": { description: The chunk., content: { application/octet-stream: {} } }
        "404": { $ref: "#/components/responses/Problem", description: There is no such chunk. }
        "410": { $ref: "#/components/responses/Problem", description: The chunk is lost. }
        default: { $ref: "#/components/responses/Problem" }
  /admin/restore:
    parameters: [$ref: "#/components/parameters/Turn"]
    get:
      summary: The records of the batches that no node that is up has whole, and that a backup could refill
      security: [token: [admin]]
      responses:
        "200":
          description: None while history is lost, or a restore awaits batches.
          content: { application/json: { schema: { $ref: "#/components/schemas/History/properties/batches" } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Begin to restore a backup into an empty cluster, or into one that has lost history
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [backup, last_seen, history]
              properties:
                backup: { type: string, description: "Its name, by which a repeated request is recognised." }
                last_seen: { type: integer, description: The last version that clients of the old cluster may have seen. }
                history: { $ref: "#/components/schemas/History" }
                accept_data_loss: { type: boolean, description: "Lets a cluster that has lost history go on, even if the backup does not have all of it." }
                keep_lost_batches: { type: boolean, description: "Takes lost batches back even if a patch or replacement that has since been purged may have removed some of their triples." }
                part:
                  type: [object, "null"]
                  description: >-
                    Lets an empty cluster take a history of any length. Each part has the next batches by their sequence numbers, and is sent once the
                    cluster awaits none of the part before. Its versions are version 0, the last, those that its batches name, and any others up to
                    `complete_through` that no earlier part had.
                  required: [number, is_last, complete_through]
                  properties:
                    number: { type: integer, description: From 0. }
                    is_last: { type: boolean }
                    complete_through: { type: integer, description: No batch of a later part names this version or an earlier one. }
                rules: { oneOf: [$ref: "#/components/schemas/RuleSets", type: "null"], description: "The rules to publish under, with their texts, in the place of the backup's or the cluster's." }
      responses:
        "200":
          description: "The batches that the cluster still awaits. One of a draft is named as in its `record`."
          content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
        "409": { $ref: "#/components/responses/Problem", description: "The cluster is not empty, another restore has begun, this one has published under other rules, or the backup lacks some of the lost history." }
        "413": { $ref: "#/components/responses/Problem", description: "The history needs to be sent in parts, or nodes with more memory." }
        default: { $ref: "#/components/responses/Problem" }
  /admin/restore/batches/{id}:
    parameters: [$ref: "#/components/parameters/Batch"]
    put:
      summary: Supply a batch that a restore awaits, or refill one that is lost
      security: [token: [admin]]
      requestBody:
        required: true
        description: Its chunks, each after its length in four bytes, big-endian.
        content: { application/octet-stream: {} }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "404": { $ref: "#/components/responses/Problem", description: No restore awaits it. }
        default: { $ref: "#/components/responses/Problem" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, bearerFormat: JWT }
  parameters:
    SentName:
      name: sent-name
      in: query
      description: The name once more. If a proxy has changed the one in the path, the request gets 400.
      schema: { type: string }
    Batch: { name: id, in: path, required: true, schema: { type: string, maxLength: 255 } }
    Node: { name: node, in: path, required: true, schema: { type: integer }, description: Its id in the status. }
    Version: { name: version, in: path, required: true, schema: { type: integer } }
    VersionOrTag: { name: version, in: path, required: true, schema: { type: [integer, string] }, description: "Its number, a tag, or `latest`." }
    PinnedVersion: { name: version, in: query, schema: { type: [integer, string] }, description: "Its number or a tag. By default the latest. A version stays for ten minutes after a read has named its number." }
    At: { name: at, in: query, schema: { type: string, format: date-time }, description: "Reads the last version that was published by then, and is a 410 if that is gone, and a 404 if there was none." }
    Draft: { name: draft, in: query, schema: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.-]{0,99}$" }, description: "A change goes to this draft, and creates it if need be. A read sees the draft with every change that it has had, and any `version` must be its base. A run first makes the latest version its base. It needs the role write. A change may have a random number in the header Tessera-Request. It then gets 409 once a draft that has had that number is discarded." }
    DraftId: { name: id, in: query, schema: { type: string }, description: "The id of the draft that is meant. With it, a repeated publication gets the first answer, and a late request cannot reach a later draft of that name." }
    IfChanges: { name: if-changes, in: query, schema: { type: integer }, description: "How many changes the sender has seen in the draft. The request gets 409 if the draft has another number." }
    UnlessUndone: { name: unless-undone, in: query, schema: { type: boolean }, description: "Gives 412 if a patch or a replacement is to be withdrawn that a later live batch has undone in part, or may have. For a withdrawal in a draft, give it to the publication." }
    Name: { name: name, in: path, required: true, schema: { type: string } }
    Wait: { name: wait, in: query, schema: { type: boolean, default: true }, description: "If false, a write is only saved." }
    BatchOfWrite: { name: Tessera-Batch, in: header, schema: { type: string }, description: "The id for a write's batch, which makes a retry safe." }
    Reason: { name: Tessera-Reason, in: header, schema: { type: string }, description: "Why the edit is made: up to 1,000 bytes of UTF-8, percent-encoded. The list of corrections shows it, unless an erasure touches it." }
    Turn: { name: Tessera-Turn, in: header, schema: { type: string }, description: "A new answer of GET /admin/turn. The request gets 503 once an operator's request of a later turn has come, or the leader has changed." }
    LastCancellation: { name: Tessera-Last-Cancellation, in: header, schema: { type: integer }, description: "What GET /runs/last-cancellation answered before the first try. The request gets 409 rather than start again what has been cancelled since. Purges and updates take it too." }
    IfMatch: { name: If-Match, in: header, schema: { type: string }, description: "A version, by its ETag or as in \"7\", that must lack no batch or withdrawal." }
  headers:
    Batch: { schema: { type: string }, description: The batch that a write became. }
    Version: { schema: { type: integer }, description: "The one version that answered. If `Tessera-Draft` names a draft, its base." }

  responses:
    Grants:
      description: The rights of each group.
      content: { application/json: { schema: { type: object, additionalProperties: { $ref: "#/components/schemas/Rights" } } } }
    Revoked:
      description: The names whose tokens are refused.
      content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
    Problem:
      description: 401 without a valid token, 403 beyond its role, 503 if a retry may help, or another error.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Unpublished: { $ref: "#/components/responses/Problem", description: The version has not been published. }
    Dropped: { $ref: "#/components/responses/Problem", description: The version's files have been dropped. }
    Tags:
      description: The version of each tag.
      content: { application/json: { schema: { type: object, additionalProperties: { type: integer } } } }
    Protected:
      description: The patterns.
      content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } }
    NoDraft: { $ref: "#/components/responses/Problem", description: There is no such draft. }
    Draft:
      description: The draft.
      content: { application/json: { schema: { $ref: "#/components/schemas/Draft" } } }
    BadQuery: { $ref: "#/components/responses/Problem", description: "Bad syntax, a SERVICE that is not allowed, or something that tessera does not do." }
    Unacceptable: { $ref: "#/components/responses/Problem", description: No format in Accept suits the query. }
    OverLimit: { $ref: "#/components/responses/Problem", description: "The query went over its time or its memory, or was cancelled." }
    ServiceFailed: { $ref: "#/components/responses/Problem", description: An endpoint that the query names with SERVICE has failed. }
    Batch:
      description: The batch.
      content: { application/json: { schema: { $ref: "#/components/schemas/Batch" } } }
    Written:
      description: A version holds the batch.
      headers: { Tessera-Batch: { $ref: "#/components/headers/Batch" }, Tessera-Version: { $ref: "#/components/headers/Version" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Written" } } }
    OnlySaved: { $ref: "#/components/responses/Written", description: "The batch is saved, but no run was wanted, or it failed or was cancelled." }
    OtherContent: { $ref: "#/components/responses/Problem", description: The batch's id was saved with other content. }
    Changed: { $ref: "#/components/responses/Problem", description: A batch or withdrawal is on record that the version in If-Match lacks; or with If-None-Match the graph exists. }
    Withdrawal:
      description: The first version that leaves the batch out. A withdrawal in a draft is acknowledged with 0.
      content:
        application/json:
          schema: { type: object, required: [version], properties: { version: { type: integer } } }
    Version:
      description: The record.
      content: { application/json: { schema: { $ref: "#/components/schemas/Version" } } }
    Status:
      description: The state of the cluster.
      content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
    Answer:
      description: The answer, in a format that Accept allows. It is whole, or the stream is broken off. For an update, its batch.
      headers: { Tessera-Version: { $ref: "#/components/headers/Version" } }
      content:
        application/sparql-results+json: {}
        application/json: {}
        application/sparql-results+xml: {}
        text/csv: {}
        text/tab-separated-values: {}
        text/turtle: {}
        application/n-triples: {}
        application/rdf+xml: {}
        text/plain: {}

  schemas:
    Rights:
      type: object
      required: [role]
      properties:
        role: { enum: [read, write, admin] }
        datasets: { type: array, items: { type: string }, description: "If there are any, it reads only these, and without `graphs` changes only their graphs." }
        graphs: { type: array, items: { type: string }, description: "If there are any, it changes only the graphs of these patterns." }
    Term: { type: string, description: As N-Triples writes it., examples: ["<http://example.org/tp53>"] }
    Names: { type: array, items: { type: string } }
    Copies: { type: [integer, "null"], minimum: 1, description: "If left out, as it is or by default." }
    RuleSets:
      type: array
      description: An empty list means owl-horst, and the set none means no rules. A file without a rule is refused.
      items:
        type: object
        required: [name]
        properties:
          name: { type: string, description: "rdfs, equality, owl-horst, owl-rl, owl-rl-restrictions, consistency, datatypes, owl-el, none, or the name of a file of yours." }
          text: { type: [string, "null"], description: "That file's text: SPARQL-RL if its name ends in .srl, or else Notation3. What it imports must be among the files." }
    Problem:
      type: object
      required: [status, title, detail]
      properties:
        status: { type: integer }
        title: { type: string }
        detail: { type: string, description: "What went wrong, and what to do about it." }
        line: { type: integer, description: "Of bad input, from 1." }
        column: { type: integer }
    Batch:
      type: object
      required: [batch, triples, version, sequence]
      properties:
        batch: { type: string }
        triples: { type: integer, description: Repeats and deletions included. }
        version: { type: integer, description: "The first version that holds it, or 0 while it is in a draft." }
        sequence: { type: integer, description: Rises in the order in which batches take effect. A draft counts its own from 1. A token that is confined to datasets has numbers of its own. }
        left_out: { type: string, description: "Only in the answer to an upload: how many triples about erased terms a release has lost, and what the document has that its syntax makes no triples of, such as keys that a JSON-LD context does not define." }
    Written:
      type: object
      description: The last three say what the batch did at its place in the order, once a version holds it.
      required: [batch, triples, version, sequence]
      properties:
        batch: { type: string }
        triples: { type: integer }
        version: { type: integer }
        sequence: { type: integer }
        left_out: { $ref: "#/components/schemas/Batch/properties/left_out" }
        added: { type: integer, description: "The triples that came into a graph, once for each graph." }
        deleted: { type: integer, description: "The triples that left a graph, once for each graph." }
        still_holding: { type: integer, description: "The triples that it was to delete and did not add again, and that its version has all the same." }
    Graphs:
      type: object
      required: [version, graphs, next]
      properties:
        version: { type: integer }
        next: { type: [integer, "null"], description: "If there are more, the `from` of the next page of this version." }
        graphs:
          type: array
          items:
            type: object
            required: [graph, triples, last_batch]
            properties:
              graph: { type: [string, "null"], description: Its IRI. Null is the unnamed graph. }
              triples: { type: integer }
              last_batch:
                description: The last batch whose request named the graph.
                oneOf: [$ref: "#/components/schemas/ListedBatch", type: "null"]
    RunningQuery:
      type: object
      required: [id, node, by, version, seconds, text]
      properties:
        id: { type: string }
        node: { type: string, description: The address of the node that was asked. }
        by: { type: string, description: The name in its token if any and the address that it came from. }
        version: { type: integer, description: The version that it reads. }
        seconds: { type: number, description: How long it has been running. }
        text: { type: string, description: "Its first 4,096 characters." }
    Source:
      type: object
      description: How a batch was sent.
      properties:
        kind: { enum: [add, replace, patch] }
        graph: { type: [string, "null"], description: The one that the request named. }
        sender: { type: string, description: The name in its token if any and the address that it came from. Empty if it was saved by 0.1. }
        saved_ms: { type: integer, description: Unix time. }
        prefixes: { type: object, additionalProperties: { type: string }, description: Those that it was the first to declare. }
        imports: { $ref: "#/components/schemas/Names", description: "What a replacement imports: the graphs that were replaced along with it, and the other objects of its owl:imports." }
        delivery: { type: [object, "null"], description: "The parameters `part`, `release`, `files` and `tenth` of a replacement, the `repeats` that `tenth` has not counted, `is_edit` if it came through /store, and `keeps_edits` if it left the edits of its graph in force. A release may have its `rows`, and the `difference` that was stored: the `base` that it was compared with, and how many rows `came` and `went`. One of quads has its `graphs`: those that it has `named`, and those that it has `emptied`." }
        traces: { type: object, description: "Only in a backup, to be restored as it is. What later requests need to know of the batch, such as a keyed hash of its rows." }
    Dataset:
      type: object
      required: [dataset, graphs, rules, since, computed_in, triples, bytes]
      properties:
        dataset: { type: string }
        graphs: { type: array, minItems: 1, items: { type: string }, description: "Each is the IRI of a graph, or the start of one followed by `*`." }
        rules: { type: [array, "null"], items: { type: string }, description: "The names of its rule files, unless it follows the cluster's." }
        since: { type: [integer, "null"], description: "The first version that has it, once that is published." }
        computed_in: { type: [integer, "null"], description: The last version for which a run worked on it. }
        triples: { type: [integer, "null"], description: The lines of its canonical form in the latest version. }
        bytes: { type: integer, description: The size of one copy of its closure in that version. }
    ListedBatch:
      type: object
      required: [batch, triples, version, sequence, kind, graph, sender, saved_ms, bytes, withdrawn]
      properties:
        sequence: { type: integer }
        kind: { $ref: "#/components/schemas/Source/properties/kind" }
        graph: { $ref: "#/components/schemas/Source/properties/graph" }
        sender: { $ref: "#/components/schemas/Source/properties/sender" }
        saved_ms: { $ref: "#/components/schemas/Source/properties/saved_ms" }
        prefixes: { $ref: "#/components/schemas/Source/properties/prefixes" }
        imports: { $ref: "#/components/schemas/Source/properties/imports" }
        delivery: { $ref: "#/components/schemas/Source/properties/delivery" }
        bytes: { type: integer, description: The size of one copy. }
        batch: { type: string }
        triples: { type: integer }
        version: { type: integer }
        withdrawn: { type: [integer, "null"], description: The first version that leaves it out. }
        purged: { $ref: "#/components/schemas/Purged" }
        folded: { $ref: "#/components/schemas/Folded" }
        lost: { type: boolean, description: Present if no node has some chunk of it. }
    Version:
      type: object
      description: Only a dataset's record lacks `rules` and `triples`, once the version is no longer kept.
      required: [version, batches, withdrawn]
      properties:
        version: { type: integer }
        batches: { $ref: "#/components/schemas/Names", description: "Those that it is the first to hold, in order. After a restore of lost history, also those that now follow them." }
        withdrawn: { $ref: "#/components/schemas/Names", description: Those that it is the first to leave out. }
        rules: { $ref: "#/components/schemas/Names" }
        triples: { type: integer, description: The lines of its canonical form. }
        published_at: { type: string, format: date-time, description: "Version 0 has none, nor has one that release 0.3 published." }
        from_draft:
          type: object
          required: [draft, published_by, forced]
          properties: { draft: { type: string }, published_by: { type: string }, forced: { type: boolean } }
    Draft:
      type: object
      required: [draft, id, owner, created_ms, age_seconds, base, changes, running]
      properties:
        draft: { type: string }
        id: { type: string, description: Tells it from any other draft that has had its name. }
        owner: { type: string, description: Who made its first change. }
        created_ms: { type: integer, description: In Unix time. }
        age_seconds: { type: integer }
        is_refused: { type: boolean, description: Whether a publication has been refused since its last change. }
        base: { type: integer, description: The version that its changes come after. }
        changes:
          type: array
          items:
            type: object
            required: [change]
            properties:
              change: { enum: [batch, withdrawal, rules] }
              batch: { type: string }
              kind: { $ref: "#/components/schemas/Source/properties/kind" }
              graph: { type: [string, "null"] }
              triples: { type: integer }
              sender: { type: string }
              saved_ms: { type: integer }
              rules: { $ref: "#/components/schemas/Names" }
        run: { type: [integer, "null"], description: "The run that has made its closure with all of these changes, if one has." }
        triples: { type: [integer, "null"], description: The lines of that closure's canonical form. }
        running: { type: array, items: { type: integer }, description: Its runs that have not ended. }
    History:
      type: object
      required: [rules, versions, batches]
      properties:
        cluster: { type: [integer, "null"], description: The cluster that it was read from. }
        revision: { type: integer, description: "Of two histories of one cluster, the later has the higher revision." }
        rules: { $ref: "#/components/schemas/RuleSets", description: Those of the next version. }
        shapes:
          type: [object, "null"]
          description: The standing shapes, unless they have never been set.
          required: [number, infer, graph]
          properties:
            number: { type: integer, description: Shapes that were set later have a higher number. }
            infer: { type: boolean }
            graph: { type: string, description: As N-Triples. Empty if the shapes were cleared. }
            seen: { type: array, items: { type: array, items: { type: integer } }, description: Tells the changes that this one has replaced from those on another side of a fork. }
        settings:
          type: array
          description: The last change of each standing setting, such as a protected graph or a tag.
          items:
            type: object
            required: [kind, name, number, value]
            properties:
              kind: { type: string }
              name: { type: string, description: "Of a setting that has been removed, a hash of its name." }
              number: { type: integer, description: A later change of the same setting has a higher number. }
              value: { type: [string, "null"], description: Null if the setting has been removed. }
              seen: { type: array, items: { type: array, items: { type: integer } }, description: As for the shapes. }
        drafts:
          type: array
          items:
            type: object
            required: [draft, id, owner, created_ms, changes]
            properties:
              draft: { type: string }
              id: { type: integer }
              owner: { type: string }
              created_ms: { type: integer }
              changes: { type: array, items: { type: object, required: [change] }, description: "A batch has a `record` like those in `batches`, whose `batch` names its chunks." }
              links: { type: array, items: { type: [object, "null"] }, description: "One for each change, as for a batch." }
              replaced_rules: { type: array, items: { type: integer }, description: The hash of the live rules that its own are meant to replace. }
              is_partial: { type: boolean, description: "A salvage has left out changes that its cluster still has, so no other cluster takes this draft." }
        draft_ids: { type: array, items: { type: object }, description: Tells the drafts that have ended from those that the history never had. }
        other_places: { type: array, items: { type: object }, description: "In a salvage, the places of batches that it lacks, or that were sent on both sides of a fork." }
        withdrawn_and_purged: { type: array, items: { type: string }, description: "In a salvage, the batches that one side of a fork has withdrawn, and the other has purged." }
        overruled: { type: array, items: { type: object }, description: "In a salvage, the changes of settings, shapes and rules that have given way to those on another side of a fork." }
        rule_changes:
          type: array
          items:
            type: object
            required: [number, id, after, hash]
            properties:
              number: { type: integer, description: Later changes have higher numbers. }
              id: { type: integer, description: Tells it from the same change on another side of a fork. }
              after: { type: integer, description: "The id of the change that had set the rules before, or 0." }
              hash: { type: string, pattern: "^[0-9a-f]{32}$", description: Of the new rules. }
              rules: { oneOf: [$ref: "#/components/schemas/RuleSets", type: "null"], description: Only a salvage has them. }
        purges:
          type: array
          items:
            type: object
            required: [version, id]
            properties:
              version: { type: integer }
              id: { type: integer, description: Tells it from a purge of the same version on another side of a fork. }
        versions:
          type: array
          items:
            type: object
            required: [version, triples]
            properties:
              version: { type: integer }
              rules: { oneOf: [$ref: "#/components/schemas/RuleSets", type: "null"], description: Null if as before. }
              published_ms: { type: [integer, "null"] }
              from_draft: { $ref: "#/components/schemas/Version/properties/from_draft" }
              draft_id: { type: integer, description: The id of that draft. }
              batches: { type: array, items: { type: string }, description: "Those that it lists, if lost batches were once put back among them." }
              triples: { type: integer }
        batches:
          type: array
          items:
            type: object
            required: [batch, content_hash, chunks, version]
            properties:
              batch: { type: string }
              sequence: { type: integer }
              source: { $ref: "#/components/schemas/Source" }
              link: { type: object, description: "Its `id` tells this place in the order from any other, and `after` is that of the batch before." }
              content_hash: { type: string, pattern: "^[0-9a-f]{64}$" }
              chunks: { type: integer }
              checksums: { type: array, items: { type: string }, description: "One for each chunk. While they stay the same, so do the chunks." }
              version: { type: integer }
              withdrawn: { type: [integer, "null"] }
              purged: { $ref: "#/components/schemas/Purged" }
              folded: { $ref: "#/components/schemas/Folded" }
    Folded:
      description: What is left of a release that later ones have followed. It can no longer be withdrawn.
      type: object
      required: [triples_sent, triples_left, is_rewritten]
      properties:
        triples_sent: { type: integer }
        triples_left: { type: integer }
        is_rewritten: { type: boolean, description: "It was stored as a difference, and now has all its rows." }
        covered_in: { type: [integer, "null"], description: "The first version in which a later release takes its place." }
    Purged:
      description: What is left of a batch from before a purge. Null for any other.
      type: [object, "null"]
      required: [triples_sent, triples_left]
      properties:
        triples_sent: { type: integer }
        triples_left: { type: integer }
        version: { type: [integer, "null"], description: "That of the last purge, once one has published." }
    Verification:
      type: object
      required: [version, problems, triples, fingerprint]
      properties:
        version: { type: integer }
        problems: { type: array, items: { type: string }, description: The version is the closure of its batches if there are none. }
        copies: { type: integer, description: The copies of files that passed their checksums. }
        asserted: { type: integer, description: The triples of its batches that were looked for. }
        proved: { type: integer, description: The facts of the sample that were proved. }
        undecided: { type: integer, description: Those that were neither proved nor refuted. }
        triples: { type: integer }
        fingerprint: { type: string, description: Of the canonical form. }
        contradictions: { $ref: "#/components/schemas/Contradictions", description: "They are in the data, and so are no problems of the version. All count as new." }
    Proof:
      type: object
      required: [triple]
      oneOf: [required: [rule], required: [batch]]
      properties:
        triple: { type: string, description: A line of N-Triples. }
        batch: { type: [string, "null"], description: The earliest batch that asserts it. }
        graphs: { type: array, items: { type: [string, "null"] }, description: "The IRI of every graph that holds it, and null for the unnamed one." }
        rule: { type: string, description: The rule that concludes it. }
        axioms: { type: array, items: { type: string }, description: "For a step of owl-el, the axioms that it follows from, in Manchester syntax with labels. None can be dropped." }
        conditions: { type: array, items: { type: string }, description: "For a rule of an .srl file, what it took besides its premises, in words that begin with absent, counted, computed or tested." }
        premises: { type: array, items: { $ref: "#/components/schemas/Proof" } }
        repeated: { const: true, description: "In a huge proof, in place of premises that were given before." }
    Run:
      type: object
      required: [run, state, rebuild, version, seconds, round, rounds, attempts, work_max_over_mean, load, derived_by_rule]
      properties:
        run: { type: integer }
        draft: { type: string, description: "The draft whose closure it computes. Then it publishes nothing, `published` means done, and `version` is the draft's base." }
        state: { enum: [running, published, failed, cancelled] }
        error: { type: string, description: Why it failed. }
        rebuild: { type: boolean, description: Whether it computes the closure anew. }
        from_batches: { type: boolean, description: Whether it does so from the saved batches alone. }
        version: { type: integer, description: "The version that it published, or is going to." }
        seconds: { type: number, description: "The time to publish, or so far." }
        round: { type: integer, description: "The latest round, from 0." }
        rounds: { type: array, items: { $ref: "#/components/schemas/Round" } }
        attempts: { type: array, items: { $ref: "#/components/schemas/Attempt" } }
        restarts:
          type: object
          description: Present while the run keeps starting again. Two or more attempts in a row have ended, and it has kept none of their work.
          required: [attempts, from_round, lost_seconds, last_cause]
          properties:
            attempts: { type: integer }
            from_round: { type: integer }
            lost_seconds: { type: number }
            last_cause: { type: string }
        work_max_over_mean: { type: number, description: The busiest worker's work over the mean. }
        load:
          type: array
          items:
            type: object
            required: [node, work]
            properties: { node: { type: integer }, work: { type: array, items: { type: integer }, description: By worker. } }
        derived_by_rule:
          type: array
          items:
            type: object
            required: [rule, derived, work, seconds]
            properties:
              rule: { type: string }
              derived: { type: integer, description: "Conclusions, known ones included; for the rule `equality`, triples rewritten." }
              work: { type: integer, description: "Entries read, look-ups made and partial matches taken up." }
              seconds: { type: number, description: "Time spent joining it, summed over the workers." }
        changes: { $ref: "#/components/schemas/Changes" }
        dataset: { type: string, description: The dataset that it is working on. }
        no_changes_because: { type: string, description: "Why it has published and will never have `changes`." }
        phases:
          type: array
          items: { type: object, required: [phase, seconds], properties: { phase: { type: string }, seconds: { type: number } } }
        peak_memory_bytes: { type: integer, description: "Of any one process, in any attempt." }
        closure_bytes: { type: integer, description: One copy of the closure's segments. }
        written_bytes: { type: integer, description: One copy of those that its last attempt wrote. }
        unfinished_purge: { type: boolean, description: "Present once the run has ended, for as long as the status says the same." }
        loading:
          type: object
          description: Present while it loads batches. A large load goes in up to eight portions.
          required: [loaded_triples, triples]
          properties:
            loaded_triples: { type: integer, description: The triples of the portions that are done. }
            triples: { type: integer, description: The triples of all those batches. }
        waiting_for: { type: string, description: "What it waits for, if that may need an operator: a lost batch, or a node that has not erased." }
    Round:
      type: object
      required: [round, derived, shipped, new, retired, seconds]
      properties:
        round: { type: integer }
        derived: { type: integer, description: "Triples loaded, concluded, or rewritten because cliques merged; duplicates included." }
        shipped: { type: integer, description: "What was sent for them: triples, or records and sets that stand for many." }
        new: { type: integer }
        retired: { type: integer, description: "Triples retired because a reason for them was deleted. Those that have another come back as new." }
        seconds: { type: number }
        bytes_shipped: { type: integer }
        exchanges: { type: integer, description: How often all workers waited for one another. }
    Attempt:
      type: object
      required: [from_round, last_round, ended_by]
      properties:
        started_after_ms: { type: integer }
        from_round: { type: integer }
        last_round: { type: integer }
        ended_by: { type: [string, "null"] }
    Expectations:
      type: object
      additionalProperties:
        type: [object, "null"]
        properties:
          max_loss_percent: { type: [number, "null"], description: "By how much one release may shrink the source, each predicate of it, and each class." }
          min_triples: { type: integer, default: 100, description: A predicate or a class that has fewer is not held to that. }
          every_seconds: { type: [integer, "null"], description: A source is overdue once its head is older. }
    CorrectionState: { enum: [applies, agreed, conflict] }
    StateCounts:
      type: object
      required: [applies, agreed, conflict]
      properties: { applies: { type: integer }, agreed: { type: integer }, conflict: { type: integer } }
    CorrectedRow:
      type: object
      required: [graph, triple, adds, state, rival]
      properties:
        graph: { type: string }
        triple: { type: array, items: { $ref: "#/components/schemas/Term" } }
        adds: { type: boolean, description: Otherwise it is deleted. }
        state: { $ref: "#/components/schemas/CorrectionState" }
        rival: { type: [array, "null"], items: { $ref: "#/components/schemas/Term" }, description: "In a conflict, a triple that the source has instead." }
    Correction:
      type: object
      required: [batch, sender, saved_ms, reason, state, graphs, counts, purged_masks, rows]
      properties:
        batch: { type: string }
        sender: { type: string }
        saved_ms: { type: integer }
        reason: { type: [string, "null"] }
        state: { $ref: "#/components/schemas/CorrectionState", description: That of its worst row. }
        graphs: { type: array, items: { type: string } }
        counts: { $ref: "#/components/schemas/StateCounts", description: The rows that have had no later edit. }
        purged_masks: { type: integer, description: Further deletions of which a purge has left only hashes. They apply. }
        rows: { type: array, items: { $ref: "#/components/schemas/CorrectedRow" }, description: "Up to 20, the worst first." }
    Changes:
      type: object
      description: Appears a moment after publication. Triples are counted in the canonical form.
      required: [since, removed, removed_is_estimate, predicates_changed, predicates, largest_cliques, grown_cliques, split_cliques, ignored_constructs, contradictions, conflicts, layers]
      properties:
        conflicts:
          type: object
          description: The rows of corrections that have come into conflict.
          required: [count, examples]
          properties:
            count: { type: integer }
            examples: { type: array, items: { type: array, prefixItems: [type: string, $ref: "#/components/schemas/CorrectedRow"] }, description: Each with the id of its correction. }
        since: { type: integer, description: The version that it is compared with. }
        removed: { type: integer, description: The triples of that version that are gone. }
        removed_is_estimate: { type: boolean, description: Whether they were counted in a sample. }
        predicates_changed: { type: integer }
        predicates:
          type: array
          description: Those that changed most.
          items:
            type: object
            required: [predicate, triples, added]
            properties: { predicate: { $ref: "#/components/schemas/Term" }, triples: { type: integer }, added: { type: integer } }
        largest_cliques: { type: array, items: { $ref: "#/components/schemas/Clique" } }
        grown_cliques: { type: array, items: { $ref: "#/components/schemas/Clique" }, description: Those that grew suddenly. }
        split_cliques: { type: array, items: { $ref: "#/components/schemas/Clique" }, description: "Those that split, each with the members of its largest part." }
        ignored_constructs:
          type: array
          description: The OWL constructs that the version has and its rules ignore, the most frequent first.
          items:
            type: object
            required: [construct, triples, used_by]
            properties:
              construct: { type: string, description: "Such as owl:intersectionOf." }
              triples: { type: integer, description: How many of its triples no rule reads. }
              used_by: { $ref: "#/components/schemas/Names", description: The built-in rule sets that would read some of those. }
        contradictions: { $ref: "#/components/schemas/Contradictions" }
        layers:
          type: object
          description: What the order of the rules has kept from them, if some are in SPARQL-RL.
          required: [unconcluded, equated_constants]
          properties:
            unconcluded:
              type: array
              description: The other rules that would conclude more if they read what those conclude, as far as a sample shows.
              items:
                type: object
                required: [rule, example]
                properties: { rule: { type: string }, example: { type: array, items: { $ref: "#/components/schemas/Term" } } }
            equated_constants:
              type: array
              description: Pairs of equal constants. An atom with the first may miss what a head with the second concludes.
              items: { type: array, items: { $ref: "#/components/schemas/Term" } }
    Contradictions:
      type: array
      description: One item for each rule that is violated, those with most new contradictions first.
      items:
        type: object
        required: [rule, count, new, examples]
        properties:
          rule: { type: string, description: Such as cax-dw. }
          count: { type: integer, description: How many things violate it. A clique counts once. }
          new: { type: integer, description: "How many of them did not in the version before. If count is over 50,000, there may be more." }
          examples: { type: array, items: { $ref: "#/components/schemas/Term" }, description: A few of the new ones. }
          roots: { type: array, items: { $ref: "#/components/schemas/Term" }, description: "Of unsatisfiable classes, a few that are not so because another is." }
    Clique:
      type: object
      required: [member, members, members_before]
      properties:
        member: { $ref: "#/components/schemas/Term" }
        members: { type: integer }
        members_before: { type: integer, description: The size of the largest clique that one of them was in. }
    Status:
      type: object
      required: [version, triples, rules, batches, pending_batches, run, last_run, under_replicated, nodes]
      properties:
        version: { type: integer }
        triples: { type: integer }
        contradictions: { $ref: "#/components/schemas/Contradictions" }
        contradictions_version: { type: integer, description: The version that they were counted in. It is the latest a moment after its publication. }
        rules: { $ref: "#/components/schemas/Names", description: Those of the next run. }
        batches: { type: integer }
        pending_batches: { type: integer, description: Those that no version holds yet. }
        pending_withdrawals: { type: integer, description: Withdrawals that no version shows yet. }
        pending_rules: { type: boolean, description: Whether the rules differ from those of the latest version. }
        unfinished_purge: { type: boolean, description: "Whether a purge has failed or was cancelled, and none has been accepted since. What it was to erase is still on the disks." }
        erasures_to_repeat: { type: integer, description: "Only from GET /status: how many erasures a release up to 0.5 has made, until POST /admin/erasures-repeated." }
        restored_version: { type: integer, description: "The version that the last restore has published, or 0. That restore had just the batches of this or an earlier version." }
        unfinished_restore: { type: boolean, description: "Whether a restore has begun and not finished, so that queries get 503." }
        run: { type: [integer, "null"], description: The run in progress. }
        last_run: { type: [integer, "null"], description: The run that was started last. }
        under_replicated: { type: integer, description: "The files that are short of copies. Those of an earlier version whose holders are all gone are not counted, though that version answers 503 until one returns." }
        failed_datasets: { $ref: "#/components/schemas/Names", description: "Why each dataset that cannot be read has failed, if any." }
        former_archives: { $ref: "#/components/schemas/Names", description: "The places that the archive has left, if any. No purge reaches them." }
        archive:
          description: Present if the nodes write an archive.
          type: object
          required: [place, backup, version, lag_seconds, error, wait]
          properties:
            place: { type: string }
            backup: { type: [string, "null"], description: The name of its last backup. }
            version: { type: integer, description: The latest version in that backup. }
            lag_seconds: { type: integer, description: For how long it has lacked something. }
            error: { type: [string, "null"], description: Why the last try to write it failed. }
            wait: { type: boolean, description: Whether a change is acknowledged only once the archive has it. }
        lost_batches:
          description: Present if some chunk of a batch is on no node, or only on nodes that are gone.
          type: object
          required: [count, batches, ways_out]
          properties:
            count: { type: integer }
            batches: { $ref: "#/components/schemas/Names", description: The first hundred. }
            ways_out: { type: string }
        batch_copies: { type: integer }
        segment_copies: { type: integer }
        versions_kept: { type: integer, description: How many of the latest versions can be read. }
        changes_kept_seconds: { type: integer, description: How long the changes between versions are kept. }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
    Node:
      type: object
      required: [id, address, machine, live]
      properties:
        id: { type: integer }
        address: { type: string }
        machine: { type: string }
        zone: { type: string, description: Empty if the node has no `--zone`. }
        workers: { type: integer }
        speed_percent: { type: integer, description: "How quickly its workers have reasoned lately. The typical node has 100, and a much slower one is given less work." }
        short_of_room:
          description: "Null unless its disk has under one and a half times the room that a night needs."
          type: [object, "null"]
          properties: { room_bytes: { type: integer }, needed_bytes: { type: integer } }
        live: { type: boolean, description: Whether it has been heard from lately. }
        gone: { type: boolean, description: Whether its copies are being made anew. }
        voter: { type: boolean }
        leader: { type: boolean }
        draining: { type: boolean }
        stored_bytes: { type: integer }
