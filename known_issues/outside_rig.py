"""Small stand-ins for the services that a cluster relies on: name servers, a bucket and an OpenID provider. All are on loopback."""

import atexit
import base64
import ctypes
import http.server
import json
import os
import re
import socket
import struct
import subprocess
import threading
import time
import urllib.parse

from rig import TESSERA, Cluster, file, scene, tessera

CONTROL = bool(os.environ.get("CONTROL"))


def in_background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def serve(handler, port):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), handler)
    server.handle_error = lambda *_: None
    in_background(server.serve_forever)


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, status, body=b"", headers=()):
        self.send_response(status)
        for header in [("Content-Length", len(body)), *headers]:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def setup(self):
        super().setup()
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def log_message(self, *_):
        pass


class NameServer:
    """Says that every name is 127.0.0.1, unless it `is_down`. It is silent then, as a machine that is off."""

    def __init__(self, address):
        self.address, self.is_down, self.questions = address, False, 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        in_background(self.serve)

    def serve(self):
        while True:
            query, client = self.socket.recvfrom(512)
            self.questions += 1
            question = query[12 : query.index(0, 12) + 5]
            record = (
                b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 3600, 4, 127, 0, 0, 1) if question[-4:-2] == b"\0\1" else b""
            )
            if not self.is_down:
                self.socket.sendto(
                    query[:2] + struct.pack(">5H", 0x8580, 1, bool(record), 0, 0) + question + record, client
                )


def own_mounts():
    """What this process mounts from now on is seen only by it and its children. Call it before any thread or node starts."""
    scene(
        ctypes.CDLL(None).unshare(0x20000) == 0 and subprocess.run(["mount", "--make-rprivate", "/"]).returncode == 0,
        "cannot make a mount namespace",
    )


def use_name_servers(*addresses):
    """Gives this process and its children an /etc/resolv.conf of their own."""
    own_mounts()
    settings = file("resolv.conf", "".join(f"nameserver {it}\n" for it in addresses))
    scene(subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"]).returncode == 0, "cannot mount")
    return [NameServer(it) for it in addresses]


def hang(folder):
    """Makes every call below `folder` wait, as on NFS while its server is away: a FUSE mount that nobody serves. Returns what ends that."""
    libc = ctypes.CDLL(None)
    scene(os.access("/dev/fuse", os.W_OK), "there is no /dev/fuse")
    device = [os.open("/dev/fuse", os.O_RDWR)]
    scene(
        libc.mount(b"away", bytes(folder), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device[0]) == 0,
        "cannot mount FUSE",
    )

    def end():
        if device:
            libc.umount2(bytes(folder), 2)
            os.close(device.pop())

    atexit.register(end)
    return end


class NamedCluster(Cluster):
    """Its nodes know each other by name, as in all files of deploy/."""

    def name(self, node):
        return f"node{node}.cluster.test:{self.port + 10 * node}"

    def start(self, node):
        command = [
            TESSERA,
            "node",
            "--data",
            self.disk(node),
            "--listen",
            self.address(node),
            "--advertise",
            self.name(node),
            "--machine",
            f"m{node}",
            "--seeds",
            ",".join(map(self.name, range(self.size))),
            "--workers",
            1,
            "--memory",
            "2GiB",
            *self.flags,
        ]
        log = open(self.folder / f"{node}.log", "ab")
        self.processes[node] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)


class Bucket:
    """A bucket. `before(method, key, body)` may wait, or return a status or a body to answer with in place of doing the request. A listing's key is its prefix."""

    def __init__(self, port=28500):
        self.objects, self.before, self.requests = {}, lambda *_: None, []
        self.env = {
            "AWS_ACCESS_KEY_ID": "test-id",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
            "AWS_ALLOW_HTTP": "true",
        }
        bucket, objects, stamp = (
            self,
            self.objects,
            [("ETag", '"1"'), ("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")],
        )

        class Requests(Handler):
            def do(self):
                path, _, query = self.path.partition("?")
                key, body = (
                    urllib.parse.unquote(path)[len("/bucket/") :],
                    self.rfile.read(int(self.headers["Content-Length"] or 0)),
                )
                key = urllib.parse.parse_qs(query)["prefix"][0] if "list-type" in query else key
                bucket.requests.append((time.time(), self.command, key))
                if status := bucket.before(self.command, key, body):
                    return self.answer(200, status, stamp) if isinstance(status, bytes) else self.answer(status)
                if self.command == "PUT" and (source := self.headers["x-amz-copy-source"]):
                    objects[key] = objects[urllib.parse.unquote(source).lstrip("/")[len("bucket/") :]]
                    self.answer(200, b"<CopyObjectResult><ETag>1</ETag></CopyObjectResult>", stamp)
                elif self.command == "PUT":
                    objects[key] = body
                    self.answer(200, headers=stamp)
                elif self.command in ("POST", "DELETE"):
                    keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [key]
                    for it in keys:
                        objects.pop(it, None)
                    self.answer(
                        200,
                        (
                            "<DeleteResult>"
                            + "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in keys)
                            + "</DeleteResult>"
                        ).encode(),
                    )
                elif "list-type" in query:
                    rows = [
                        f"<Contents><Key>{name}</Key><Size>{len(it)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                        for name, it in sorted(objects.copy().items())
                        if name.startswith(key)
                    ]
                    self.answer(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())
                elif (content := objects.get(key)) is None:
                    self.answer(404)
                elif part := self.headers["Range"]:
                    first, last = map(int, re.findall(r"\d+", part))
                    self.answer(
                        206,
                        content[first : last + 1],
                        [*stamp, ("Content-Range", f"bytes {first}-{last}/{len(content)}")],
                    )
                else:
                    self.answer(200, content, stamp)

            do_GET = do_PUT = do_POST = do_DELETE = do

        serve(Requests, port)


def encoded(data):
    return (
        base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()
    )


def openssl(*words, input=None):
    return subprocess.run(["openssl", *map(str, words)], input=input, capture_output=True, check=True).stdout


class Provider:
    """An OpenID provider with one RSA key. `flags` make a node trust it, and `admin` is a token of tessera's own."""

    def __init__(self, port=28600):
        self.issuer, self.key, secret = (
            f"http://127.0.0.1:{port}",
            file("provider.pem", openssl("genrsa", 2048)),
            file("secret", os.urandom(16).hex()),
        )
        modulus = bytes.fromhex(openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().split("=")[1])
        self.documents = documents = {
            "/.well-known/openid-configuration": {"issuer": self.issuer, "jwks_uri": self.issuer + "/keys"},
            "/keys": {"keys": [{"kty": "RSA", "use": "sig", "kid": "first", "n": encoded(modulus), "e": "AQAB"}]},
        }
        self.flags = ["--secret-file", secret, "--oidc-issuer", self.issuer, "--oidc-audience", "tessera"]
        self.admin = tessera("token", "--secret-file", secret, "--role", "admin", "--name", "operator").stdout.strip()

        class Requests(Handler):
            def do_GET(self):
                self.answer(200, json.dumps(documents[self.path]).encode())

        serve(Requests, port)

    def token(self, subject, groups, header=None, **claims):
        if header is None:
            header = {}
        claims = {
            "iss": self.issuer,
            "aud": "tessera",
            "sub": subject,
            "groups": groups,
            "exp": int(time.time()) + 600,
            "jti": os.urandom(8).hex(),
            **claims,
        }
        text = encoded({"alg": "RS256", "kid": "first", **header}) + "." + encoded(claims)
        return text + "." + encoded(openssl("dgst", "-sha256", "-sign", self.key, input=text.encode()))


def bearer(token):
    return {"Authorization": f"Bearer {token}"}
