# Where joins happen, and what to do about hubs

## The problem
Most OWL-Horst rules join two triples on one term, as subject of one and object of the other. Filing every triple under both its
subject and its object makes all such joins local. But 41% of the generated input is `rdf:type`, and at 3 billion five classes have
105 million instances each: their owners would each hold about three times a worker's fair share of all by-object entries. And the
usual cure, copying the schema to everyone, fails on a hierarchy of 6 million classes whose closure is most of a billion triples.

## Options (reasoned about first; those measured are in [trade-offs.md](trade-offs.md))
1. *Both orders stay with the subject.* No skew and no second exchange. But a new `x type c` must then find all `u p x`, which means
   showing every delta to every worker, and every look-up by object asks all nodes.
2. *By object, except `rdf:type`.* It needs the superclasses of every class at every worker, or a fetch with two more exchanges a
   round. It also stops working when `rdf:type` is renamed, and does nothing for a common object that is not a class.
3. *By object, except for hubs found in the data.* A term is either light, and everything about it meets at its owner, or heavy, and
   its uses stay where they are while its own few triples are mirrored.

## The choice
The third. What made it simple was to notice that **no agreement is needed before declaring a hub**. A look-up by a hub asks every
partition, so its entries may lie anywhere, including where they were put before it became one. Each partition samples its own
delta, keeps what looks heavy, and announces it in the exchange that it was going to make anyway. Nothing ever moves. One flag
(`KEPT`) records where a triple's by-object entry went, so that a later amendment can follow it.

The class hierarchy is then ordinary partitioned data. Only atoms that tell a rule about *predicates* are treated as schema and
mirrored, since there are few predicates.

Both orders sort by predicate first. That makes a delta come grouped by the rules that it triggers, a new schema triple a range
scan, and the columns of a block alike, which is where the 11.6 bytes a fact come from. The price is that "all triples of this
term" costs a step for each predicate. Equality asks that in bulk, and leaps over what is absent. With 5,000 predicates
(`benchmarks/shapes.py predicates`) there was no cliff: 6.9 million facts in 2.9 s of CPU.

Hub *subjects*, and the thresholds for many partitions, came later: see [skew.md](skew.md).
