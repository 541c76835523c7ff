# Schemas that fit no table

**The problem.** The first run of 12 billion triples of `generate --dump` [did not get past its first round of rules](where-the-time-goes.md). At 1.2 billion that round took 10 s, and from 3 to 24 million it grew linearly.

## Finding it
The profile had only `match_slice` and the sorting of shipped rows, and at small sizes `rdfs9` was the dearest rule. So the first guess was that the superclasses of giant classes no longer fitted their broadcast table. That was wrong.

Something that is linear at two sizes and not at a third has crossed a limit. So a throw-away build divided each of the engine's limits by 500, and ran 24 million triples. With the limit for look-ups nothing changed. With that for the schema, `rdfp15` went from no work to six times that of all other rules.

The ontology has 1.5 million `someValuesFrom` restrictions at that size, which fit no worker's table. Such a rule's schema is joined like any other data, and two things went wrong:
1. Its predicate variable was then open. So it scanned *every* triple, and looked up the types of every object, although no triple has the restrictions' property.
2. Rows for a hub object go to every partition, unless the hub's triples are broadcast. That was only done for predicates of under a million triples.

Real ontologies of that size would have met both.

## The options
| | |
|---|---|
| Raise the limits | Moves the cliff. Not built. |
| Ask in each round which predicates the schema names | An exchange more in every round of every night. Not built. |
| **Keep a table of only those predicates** | Millions of restrictions are on a few properties. The table may have too many rows, since the schema's atoms are still joined. So it only grows, and deletion need not know of it. |

The second was mended by dropping the condition. The rest of it already weighs the rows against the triples, and a hub with too many is dropped from the table.

## What each gains
`tessera reason --workers 12 --plan` on 1.2 million restrictions and 2 million individuals of two types each. The figures are the work of `rdfp15` and the user CPU of the whole command, from one run each on a busy machine.

| triples of the restrictions' properties | before | with the table of predicates | and hubs of large predicates |
|---|--:|--:|--:|
| none | 1,390 million; 20.8 s | 0; 4.6 s | |
| 2 million | 2,746 million; 36.4 s | 1,391 million; 18.9 s | 13 million; 7.7 s |

A rule with two such variables, such as a property chain, gets a table of only one. A schema that names its predicate as a subject, such as `rdfs:domain`, has about as many predicates as triples, and gets none.
