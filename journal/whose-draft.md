# Who may discard a draft

Any token that may write can discard anybody's draft, or delete a tag. The review of 0.4 listed that as a loss. We left it.

It breaks no promise: a draft's changes stay until it is published or discarded, and the manual says who may do either. The same token can withdraw any live batch, and a confined one reaches only drafts of its own graphs.
To keep drafts to their owners would stop a reviewer from publishing the nightly job's draft, and means nothing on a cluster without tokens.
