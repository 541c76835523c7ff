# Nights of dumps on 48 and 200 machines

## The questions for a cluster
[Eight machines](eight-machines.md) take a night of two billion triples in about 400 s. One machine cannot say what the slowest of 48 adds to that.

1. Does the first run of 12 billion end, now that [large schemas](large-schemas.md) are mended?
2. Is each of five nights of dumps visible within 600 s, with an ontology's release and with a lost machine, while 200 small queries a second are answered?
3. How long do three nights as patches take? This needs another graph, so 48 further machines run it at the same time.
4. If the first two hold: what grows from 48 machines to 200, at the same size for each?
