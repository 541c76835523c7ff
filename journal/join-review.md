# A review of the rule compiler and its joins

The engine of 46f79b2 was read by someone who had not written it, and then tried on rules made to hurt. No wrong closure, panic
or deadlock was found. Four costs were mended, and several remain. Times are from an unoptimised build on a busy machine, so only
their ratios mean anything. *Work* is the engine's own count.

## Random cases that reach the joins
The old random cases have bodies of four atoms and a few dozen triples. `conformance/large` draws bodies of up to ten atoms and
about 200 rules. The reference lists every match, and a star of ten atoms on a hub has billions. Projection would have made it
less plain, so instead it says which rules exceed a limit, and the case leaves those out. Asking once was not enough: with fewer
rules or triples fewer terms merge, and one seed in 900 kept the reference busy for minutes.

To learn what the 36 cases of the default suite reach, bugs were planted one at a time.

| planted in | caught by |
|---|---|
| uniting sets; numbering them in a message | the random cases |
| pausing for rows; pausing for candidates | the random cases |
| an intersection's second and third branch; its count of a hub; leaping over a hub | the random cases |
| the flags of what is found by running ahead | the random cases |
| an equivalence's literals, late schema, merged members, hub subjects, terms with only literals | the random cases |
| comparing two values | the random cases |
| the boundary of a slice | the random cases, once `join_cells_per_triple` could be lowered and each case had two dense paths |
| reading a long list in portions; the count of a long list | only `engine/tests/joins.rs`: no random case has such a list |
| the unsettled rules of a checkpoint | not by these 36 |
| the trigger's keys and the set's values when running ahead | nothing. The table checks the keys again, and running ahead may miss matches |

## Mended
| shape | cause | before | after |
|---|---|---|---|
| triangles over three hubs, 12,000 edges, one partition | an intersection read a list to count it, and again whenever the key changed | work of 12 million | under 240,000 |
| `?a :v ?b . ?c :to ?d . ?d :to ?e . ?f :to ?g . ?g :v ?h => ?a a :C` | the greedy order took `?a` before a part that only needs a match | 9 million derivations for 3,000 triples | work under 50 a triple |
| 1,000 idle rules `?x :to ?y . ?y :to ?z . ?z a :Cn` | constants were measured only for a rule that has its form to itself | work of 77,562 | 51,835, against 46,825 with no idle rules |
| 5,000 idle transitive rules, 300 rounds | every round searched them for equivalences | 2.6 times the time | 1.2 times |

## Not mended
Tests on values when running ahead, the first match of a known head, both kinds of idle rules, the counting of a hub's lists and
rounds of many passes were [mended later](join-costs.md).

| shape | cost |
|---|---|
| `?x a :R . ?x :to ?y . ?y :v ?v . ?v math:greaterThan 0 => ?y a :R` on a path | one round an edge: running ahead drops a row at a test on values |
| `?x a :R . ?x ?p ?y => ?y a :R` on a path, in two processes; also if a schema gives `?p` two values | 1,499 rounds for 3,000 edges: only fixed predicates are broadcast for running ahead |
| the same in one process, with 10,000 predicates | each step leaps through all predicates: 3.5 s for 20,000 edges |
| a cycle of 4, 5 or 6 atoms over a hub of 3,000 spokes, concluding `?x0 a :C` | work of 46 million, 29 million, and no end in 12 s. A match does not end the search for a head that is fully bound |
| `?a ?p ?b . ?b ?q ?c . ?c ?r ?a` over that hub | 9 million rows: an atom without a predicate takes no part in an intersection |
| `?a :v ?b . ?c :v ?d . ?b math:equalTo ?d` | all pairs are shipped and compared |
| a symmetric and transitive helper relation; symmetry by two inverse rules; transitivity written `?x :p ?y . ?z :p ?y` | 43, 15 and 300 derivations a pair for 301 members: they are not recognised |
| a recursive body of 16, 32 or 64 atoms | 0.08, 0.36 and 4.4 s to plan, on every worker, and again when a size has doubled |
| 5,000 idle rules `?x a :Cn . ?x :to ?z . ?z :to ?v . ?v math:greaterThan n`, 300 rounds | 9 times the time: rules that test values share no form, so each is started in each round |
| 5,000 idle rules `?x a :R . ?x :pn ?z`, 300 rounds | twice the time: each is looked at in each round in which `a` has a delta |
| a night that adds edges to a hub of a cyclic rule | reads the hub's lists to count them, up to `matches_max` entries each |

## What the long suite found afterwards
**Wrong conclusions**, from 8033a7e to 874d9a1. Rules share a form if their atoms have the same registers, and `?x :is :red => :some :are :red` has those of
`:a :is :blue => :a :seems :cold`: variables come first, so one variable fewer moves nothing. The second rule's constants were then read one
place off. Seed 30473 showed it, as a panic. The review had read this code, and the default seeds and all benchmarks had passed.

**A round with very many passes is quadratic.** Each pass of `insert` adds a segment, and the delta's segments are never merged. Three seeds whose closures
swell before their terms merge ran for minutes with a memory of one byte. Such cases now get more memory (4f67970); the engine is not mended.
