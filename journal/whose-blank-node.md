# Whose blank node is it?

`erase` followed every blank node that hung from the person. The review of 0.4 erased a doctor, and lost her patient and a cohort with her.
The graph cannot settle it: `:ada :lives [ :street "High" ]` and `:ada :treats [ :allergy "nuts" ]` have one shape. These rules were weighed on the examples that are now in the test:

| rule | why not |
|---|---|
| Follow a node that nothing else refers to | That is the patient. |
| Follow none | The address stays, under a success. |
| Always ask | Every script then passes the switch, and is as blind as before. |
| Ask if the node has a class or a property of the person's | A doctor and a patient need share none. |
| Ask if its class is called Person, Patient or the like | The classes of OBO are numbers. |
| Ask if it has any class, a name, a label, or a link with another IRI | This was built first. An independent test lost a patient who had only a record number and a diagnosis. |
| **Also ask if it has several values, unless its link ends in `address`, `about` or `note`** | Chosen. |

The wrong guess was a list of words that make a node suspect: any word that it lacks costs data. A word that the second list lacks costs a question.
A node with one value says nothing once its link is gone. Doubt spreads along links between blank nodes, in both directions: a cohort is unclear because its members are.

Release 0.6 dropped these words, and [always asks](the-filter.md#whose-is-a-linked-node), unless the operator has named the path.
