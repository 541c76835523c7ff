"""What the reproductions about tables and addresses share: a small mapping, a web server, and a bucket."""

import atexit
import http.server
import os
import subprocess
import threading

from rig import TMP, file, scene, tessera, wait

CONTROL = bool(os.environ.get("CONTROL"))
XSD = "http://www.w3.org/2001/XMLSchema#"
os.environ["TESSERA_CACHE"] = str(TMP / "cache")


def mapping(path, *columns, iterator=None, key="id", name="mapping.ttl"):
    """Row ID gives <e:row/ID> <e:COLUMN> VALUE. A column is a name, or a name with a datatype. With an `iterator` the table is JSON."""
    reference = (lambda it: "$." + it) if iterator else str
    pairs = [(it, None) if isinstance(it, str) else it for it in columns]
    objects = " , ".join(
        f'[ rml:predicate <e:{column}> ; rml:objectMap [ rml:reference "{reference(column)}" '
        f"{f'; rml:datatype <{XSD}{datatype}>' if datatype else ''} ] ]"
        for column, datatype in pairs
    )
    kind = f'rml:JSONPath ; rml:iterator "{iterator}"' if iterator else "rml:CSV"
    return file(
        name,
        f'''@prefix rml: <http://w3id.org/rml/> .
<#Table> rml:logicalSource [ rml:source [ rml:path "{path}" ; rml:null "" ] ; rml:referenceFormulation {kind} ] ;
  rml:subjectMap [ rml:template "e:row/{{{reference(key)}}}" ] ; rml:predicateObjectMap {objects} .''',
    )


def mapped(mapping, place=TMP, *options):
    """The outcome of `tessera map`, and its triples as (row, column, text, datatype)."""
    import pyoxigraph

    done = tessera("map", mapping, place, *options)
    triples = (
        pyoxigraph.parse(done.stdout, pyoxigraph.RdfFormat.N_TRIPLES, lenient=True) if done.returncode == 0 else []
    )
    return done, sorted(
        {
            (it.subject.value[6:], it.predicate.value[2:], it.object.value, it.object.datatype.value.removeprefix(XSD))
            for it in triples
        }
    )


def serve(answer, port=8080):
    """`answer(request)` gives the status, the headers and the body of a GET."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            status, headers, body = answer(self)
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                if value is not None:
                    self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(body)
            self.close_connection = True

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def bucket(name="landing"):
    """Starts MinIO with one bucket, points the AWS_* variables at it, and gives a client."""
    import boto3

    keys = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "tester-secret"}
    os.environ.update(
        keys,
        AWS_ENDPOINT="http://127.0.0.1:9000",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )
    server = subprocess.Popen(
        [os.environ["MINIO"], "server", "--address", "127.0.0.1:9000", TMP / "minio"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env={
            **os.environ,
            "MINIO_ROOT_USER": "tester",
            "MINIO_ROOT_PASSWORD": "tester-secret",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "HOME": str(TMP),
        },
    )
    atexit.register(lambda: (server.kill(), server.wait()))
    client = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT"], region_name="us-east-1")

    def create():
        try:
            return client.create_bucket(Bucket=name)
        except Exception:
            return None

    scene(wait(create, 60, 0.5), "MinIO did not start")
    return client
