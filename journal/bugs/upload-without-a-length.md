# An upload without a length was saved as an empty batch

**How it showed.** A client of HTTP/1.0 sent a replacement with no `Content-Length`, meaning to end it by closing its half of the connection. It got 201, and the graph was emptied.

**Cause.** Such a request has no body as far as hyper is concerned. **Fix.** `PUT /batches/{id}`, and `PUT` and `POST /store`, answer 411.

**Test.** `a_body_that_only_a_close_would_end_is_not_taken_for_an_empty_one`. **Cost:** an empty upload in HTTP/1.0 must say `Content-Length: 0`.

The same request to `/sparql` was an empty update, and got 200. It now gets 411 too, as do shapes at `/admin/shapes` and `/validation`.
