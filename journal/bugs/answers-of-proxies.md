# What a proxy answered was taken for the cluster's word

Found by the review of 0.4.

**`client-redirect-gives-wrong-answer`.** After a 301 the HTTP library repeated a POST as a GET, and `validate` said that bad data conforms. The client now follows only 307 and 308. It refuses a web page, a 404 that is not a node's,
and an export, patch, report or answer that names no version. A header that marks every answer of a node would be simpler, but a new command could then not back up a cluster of 0.4.
Test: `what_a_proxy_answers_in_the_place_of_a_node_is_no_answer`.

**`proxy-cache-serves-older-version`.** Only answers read from a closure had `Cache-Control`, so a cache kept `/versions/latest` and purged batches. One layer now gives `no-store` to every answer that has no such header.
Test: `no_answer_may_be_served_from_a_cache_unasked`.

**`client-lost-answer-fails-drop`.** A repeated `DELETE` got 404, which `tag --delete` and `dataset drop` blamed on the user. They now look first. I first took any 404 after a retry for success,
but with one dead node in the list that said "dropped" of a misspelt name. Test: `a_deletion_whose_first_answer_was_lost_has_succeeded`.
