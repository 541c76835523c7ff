#!/usr/bin/env python3
"""A listing that says `IsTruncated` is taken for all the files of a prefix if it has no continuation token, with status 0.

Promised: an `s3://` prefix stands for all files below it (loading.md).
Happens: a store that knows only the first version of ListObjects, as older Ceph and Swift do, ignores `list-type=2`. It answers with the first page,
IsTruncated and a NextMarker. The release then has only that page's files, which are 1,000 on a real store and two in the mock below.
Cause: cli/remote/bucket.rs:Objects::list relies on object_store, which reads only NextContinuationToken.
A correct command fetches all the files, or fails.
"""

import os
import sys
import urllib.parse

from connectors_rig import CONTROL, serve
from rig import Cluster, check, scene

files = {f"lab/part-{it}.nt": f"<e:sample{it}> <e:from> <e:lab> .\n".encode() for it in range(3)}


def answer(request):
    address = urllib.parse.urlsplit(request.path)
    if not address.query:
        return (
            200,
            {"ETag": '"1"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"},
            files[address.path.removeprefix("/landing/")],
        )
    after = dict(urllib.parse.parse_qsl(address.query)).get("continuation-token" if CONTROL else "marker", "")
    keys, name = [it for it in files if it > after], "NextContinuationToken" if CONTROL else "NextMarker"
    more = (
        f"<IsTruncated>true</IsTruncated><{name}>{keys[1]}</{name}>"
        if len(keys) > 2
        else "<IsTruncated>false</IsTruncated>"
    )
    page = "".join(
        f'<Contents><Key>{it}</Key><Size>{len(files[it])}</Size><ETag>"1"</ETag><LastModified>2024-01-01T00:00:00.000Z</LastModified></Contents>'
        for it in keys[:2]
    )
    return 200, {}, f"<ListBucketResult>{more}{page}</ListBucketResult>".encode()


os.environ.update(
    AWS_ENDPOINT=serve(answer),
    AWS_ALLOW_HTTP="true",
    AWS_ACCESS_KEY_ID="tester",
    AWS_SECRET_ACCESS_KEY="tester",
    AWS_REGION="us-east-1",
)
cluster = Cluster(1)
done = cluster.command("ingest", "--replace", "--graph", "http://example.org/lab", "s3://landing/lab/")
scene(done.returncode == 0 or not CONTROL, done.stderr)
cluster.run() if done.returncode == 0 else sys.exit(0)
count = len(cluster.select("SELECT * { ?sample <e:from> ?lab }"))
check(count == 3, f"status 0, but the release has {count} of the 3 files")
