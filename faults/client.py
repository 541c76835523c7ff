"""One method for each request of the HTTP API. Each records what it sent and got back, and returns that event.

An event's `status` is None if no whole answer came: the request may or may not have had its effect.
"""

import http.client
import json
import re
import socket
from urllib.parse import urlencode

from . import look_ups, updates
from .heavy_queries import HEAVY_QUERIES
from .queries import QUERIES, from_results


def leaves(proof):
    """Each (triple, batch) that a proof rests on. A step with neither premises nor a batch gets "" for one."""
    found, steps = set(), [proof]
    while steps:
        step = steps.pop()
        steps += step.get("premises", [])
        if not step.get("premises") and not step.get("repeated"):
            found.add((step["triple"], step.get("batch", "")))
    return found


class Client:
    def __init__(self, history, token, timeout):
        self.history, self.token, self.timeout = history, token, timeout

    def put(self, node, batch, text, flaw=None, repeat=1):
        """`flaw` is "bad" (a bad last line) or "half" (the connection closes early, at the end of a line).

        `repeat` sends the lines many times over, which makes a long upload without a large closure.
        """
        content = self.history.keep_sent(text)
        body = text * repeat + (b"<http://faults.example/s> <relative> 1 .\n" if flaw == "bad" else b"")
        headers = {"Content-Type": "application/n-triples", "Content-Length": str(len(body))}
        fields = dict(batch=batch, content=content, flaw=flaw, lines=body.count(b"\n"))
        if flaw == "half":
            body = body[: body.rindex(b"\n", 0, len(body) // 2) + 1]
        return self._request("put", node, "PUT", f"/batches/{batch}", fields, body=body, headers=headers)

    def patch(self, node, batch, rows, effect):
        """For a patch that deletes only what it has added itself. To the checker it is an upload of its `effect`."""
        fields = dict(batch=batch, content=self.history.keep_sent(effect), flaw=None, lines=rows.count(b"\n"))
        headers = {"Content-Type": "application/rdf-patch"}
        return self._request("put", node, "PUT", f"/batches/{batch}", fields, body=rows, headers=headers)

    def note_drafted(self, node, batch, text):
        """For a batch of a draft that is about to be published. To the checker it is an upload of unknown outcome."""
        fields = dict(batch=batch, content=self.history.keep_sent(text), flaw=None, lines=text.count(b"\n"))
        self.history.add("put", start=self.history.now(), node=node, **fields, status=None, error="in a draft")

    def purge(self, node):
        return self._request("purge", node, "POST", "/admin/purge", {})

    def update(self, node, batch, operations, wait, if_match):
        fields = dict(batch=batch, content=self.history.keep_sent(json.dumps(operations).encode()), if_match=if_match)
        headers = {
            "Content-Type": "application/sparql-update",
            "Tessera-Batch": batch,
            "If-Match": None if if_match is None else f'"{if_match}"',
        }
        path = "/sparql" if wait else "/sparql?wait=false"
        return self._request("update", node, "POST", path, fields, body=updates.sparql(operations), headers=headers)

    def store(self, node, batch, method, graph, lines, wait):
        """A write by the Graph Store Protocol. To the checker it is the update that has the same effect."""
        operations = [["clear", graph, None]] * (method != "POST") + [["insert", graph, line] for line in lines]
        content = self.history.keep_sent(json.dumps(operations).encode())
        fields = dict(batch=batch, content=content, if_match=None, method=method)
        headers = {"Content-Type": "application/n-triples", "Tessera-Batch": batch}
        path = "/store?" + urlencode({"graph": graph[1:-1], "wait": json.dumps(wait)})
        body = "".join(line + "\n" for line in lines).encode()
        return self._request("update", node, method, path, fields, body=body, headers=headers)

    def graph(self, node, graph):
        path, headers = "/store?" + urlencode({"graph": graph[1:-1]}), {"Accept": "application/n-triples"}
        fields = dict(graph=graph, pinned=None)
        return self._request("graph", node, "GET", path, fields, headers=headers, lines=lambda text: text)

    def batch(self, node, batch):
        return self._request("batch", node, "GET", f"/batches/{batch}", dict(batch=batch))

    def withdraw(self, node, batch):
        return self._request("withdraw", node, "DELETE", f"/batches/{batch}", dict(batch=batch))

    def withdrawal(self, node, batch):
        return self._request("withdrawal", node, "GET", f"/batches/{batch}/withdrawal", dict(batch=batch))

    def start_run(self, node, rebuild=False):
        return self._request(
            "start-run", node, "POST", "/runs?rebuild=true" if rebuild else "/runs", dict(rebuild=rebuild)
        )

    def run(self, node, run):
        return self._request("run", node, "GET", f"/runs/{run}", dict(run=run))

    def cancel(self, node, run):
        return self._request("cancel", node, "DELETE", f"/runs/{run}", dict(run=run))

    def version(self, node, pinned=None):
        path = f"/versions/{'latest' if pinned is None else pinned}"
        return self._request("version", node, "GET", path, dict(pinned=pinned))

    def export(self, node, pinned, form, meanwhile=None):
        """`meanwhile` is called when the answer has begun, before any of it is read."""
        path = f"/versions/{pinned}/triples?form={form}"
        return self._request(
            "export",
            node,
            "GET",
            path,
            dict(pinned=pinned, question=form),
            lines=lambda text: text,
            meanwhile=meanwhile,
        )

    def changes(self, node, since, pinned, form):
        def rows(text):
            return b"\n".join(line for line in text.splitlines() if not line.startswith((b"H ", b"TX", b"TC")))

        path = f"/versions/{pinned}/changes?since={since}&form={form}"
        return self._request("changes", node, "GET", path, dict(since=since, pinned=pinned, question=form), lines=rows)

    def query(self, node, name, pinned=None):
        query = (QUERIES | HEAVY_QUERIES).get(name)
        parameters = query.parameters() if query else look_ups.parameters(name)
        parameters |= {} if pinned is None else {"version": pinned}
        return self._request(
            "query",
            node,
            "GET",
            "/sparql?" + urlencode(parameters),
            dict(pinned=pinned, question=name),
            headers={"Accept": "application/sparql-results+json"},
            lines=lambda text: from_results(json.loads(text)),
        )

    def explain(self, node, triple):
        """`triple` is three terms. The event holds the proof's conclusion and its leaves."""
        path = "/explain?" + urlencode(dict(zip("spo", triple)))
        return self._request("explain", node, "GET", path, dict(pinned=None, triple=" ".join(triple) + " ."))

    def verify(self, node, version):
        return self._request("verify", node, "POST", f"/versions/{version}/verify?sample=20", dict(pinned=version))

    def access(self, node, role, token, needs, method, path, body):
        """A request with another token than the client's own, or with none."""
        headers = {"Authorization": token and f"Bearer {token}", "Content-Type": "application/n-triples"}
        fields = dict(role=role, needs=needs, request=f"{method} {path}")
        return self._request("access", node, method, path, fields, body=body, headers=headers)

    def status(self, node):
        return self._request("status", node, "GET", "/status", {})

    def ready(self, node):
        return self._request("ready", node, "GET", "/readyz", {})["status"] == 200

    def waits_for(self, node):
        """What a node says that it is waiting for, if anything."""
        told = self._request("ready", node, "GET", "/readyz", {})
        return str(told.get("body")) if told["status"] == 503 else ""

    def metric(self, node, name):
        """None if the node does not tell it."""

        def line(text):
            found.extend(re.findall(rb"^tessera_%b (\d+)$" % name.encode(), text, re.MULTILINE))
            return b"\n".join(found)

        found = []
        self._request("metric", node, "GET", "/metrics", dict(name=name), lines=line)
        return int(found[0]) if found else None

    def _request(self, kind, node, method, path, fields, body=None, headers=None, lines=None, meanwhile=None):
        start = self.history.now()
        connection = http.client.HTTPConnection(node, timeout=self.timeout)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        try:
            connection.request(method, path, body, {name: value for name, value in headers.items() if value})
            if fields.get("flaw") == "half":
                connection.sock.shutdown(socket.SHUT_WR)
            response = connection.getresponse()
            if meanwhile:
                meanwhile()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            return self.history.add(kind, start=start, node=node, **fields, status=None, error=repr(error))
        finally:
            connection.close()
        end = self.history.now()
        return self.history.add(kind, start=start, end=end, node=node, **fields, **self._answer(response, text, lines))

    def _answer(self, response, text, lines):
        answer = {"status": response.status}
        if response.status >= 400:
            answer |= {"type": response.getheader("Content-Type"), "retry_after": response.getheader("Retry-After")}
        if version := response.getheader("Tessera-Version"):
            answer["version"] = int(version)
            answer["etag"] = response.getheader("ETag")
        try:
            if lines and response.status == 200:
                answer["digest"] = self.history.keep_received(lines(text))
            else:
                answer["body"] = json.loads(text)
                for long_and_unpromised in ("rounds", "phases"):
                    answer["body"].pop(long_and_unpromised, None)
                if "triple" in answer["body"]:
                    answer["body"] = {"triple": answer["body"]["triple"], "leaves": sorted(leaves(answer["body"]))}
        except ValueError:
            answer["body"] = {"text": text[-300:].decode(errors="replace")}
        return answer
