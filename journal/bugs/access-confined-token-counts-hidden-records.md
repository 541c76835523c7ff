# A blank node's label counted hidden records

**Found by** the review of 0.4.

**How it showed.** The label of the one public node ended in the number of hidden ones before it.

**Cause.** Nodes without a label were numbered through their whole file.

**Fix.** Each graph of a batch has its own numbers, after the hash of its name. The cutter of TriG resolves a graph's name once that graph has such a node, so pieces are still parsed at once. A keyed hash of the old number would need a secret that every retry and restore shares. Labels are part of the hash that tells a retry, so a batch's record says which numbering it has, and a file of 0.4 gets the old one again. An update still numbers its new nodes through all graphs.

**Test.** `the_label_of_a_blank_node_does_not_count_those_of_other_graphs`, `a_file_that_an_earlier_release_has_saved_gets_its_old_labels_again` and `each_graph_of_a_batch_numbers_its_blank_nodes_wherever_it_is_cut`.

**Cost.** Such a label in a named graph has 17 more bytes. To bound the memory, the graphs of a file after the first 65,536 share 65,536 more series by their hashes. An upload of TriG, JSON-LD or RDF/XML reads the catalog once more.
