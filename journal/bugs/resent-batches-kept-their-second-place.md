# A lost batch that was sent again could keep its second place

**Found** by an independent test of the runbooks, in two ways. After a rollback a client sent Tuesday's release, and then Monday's again. The restore left Monday's in force.
And after a rollback to the last batch of release 0.4, a release was sent again, and its lost correction was put before it.

**Cause.** Such a batch went back only if another lost batch had followed it, and only if its link led back to the fork. No link led back through batches of 0.4.

**Fix** (`catalog/fork`). The batch also goes back if the cluster has it behind one that belongs after it, and either removes. Otherwise the order makes no difference, and no rebuild is spent on it.
The first link leads to the last batch of 0.4, and without links another time of saving shows that a batch was sent twice.

**Tests.** `the_last_lost_batch_counts_where_it_was_first_sent_too` (drafts), and `a_batch_that_was_sent_again_keeps_its_first_place_after_batches_without_links` (catalog).

**Cost.** None outside a restore.
