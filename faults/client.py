"""One method for each request of the HTTP API. Each records what it sent and got back, and returns that event.

An event's `status` is None if no whole answer came: the request may or may not have had its effect.
"""

import http.client
import json
import socket
from urllib.parse import urlencode

from .queries import QUERIES, from_results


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

    def batch(self, node, batch):
        return self._request("batch", node, "GET", f"/batches/{batch}", dict(batch=batch))

    def withdraw(self, node, batch):
        return self._request("withdraw", node, "DELETE", f"/batches/{batch}", dict(batch=batch))

    def start_run(self, node, rebuild=False):
        return self._request(
            "start-run", node, "POST", "/runs?rebuild=true" if rebuild else "/runs", dict(rebuild=rebuild)
        )

    def run(self, node, run):
        return self._request("run", node, "GET", f"/runs/{run}", dict(run=run))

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

    def query(self, node, name, pinned=None):
        parameters = QUERIES[name].parameters() | ({} if pinned is None else {"version": pinned})
        return self._request(
            "query",
            node,
            "GET",
            "/sparql?" + urlencode(parameters),
            dict(pinned=pinned, question=name),
            headers={"Accept": "application/sparql-results+json"},
            lines=lambda text: from_results(json.loads(text)),
        )

    def status(self, node):
        return self._request("status", node, "GET", "/status", {})

    def ready(self, node):
        return self._request("ready", node, "GET", "/readyz", {})["status"] == 200

    def _request(self, kind, node, method, path, fields, body=None, headers=None, lines=None, meanwhile=None):
        start = self.history.now()
        connection = http.client.HTTPConnection(node, timeout=self.timeout)
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})})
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
        try:
            if lines and response.status == 200:
                answer["digest"] = self.history.keep_received(lines(text))
            else:
                answer["body"] = json.loads(text)
                for long_and_unpromised in ("rounds", "phases"):
                    answer["body"].pop(long_and_unpromised, None)
        except ValueError:
            answer["body"] = {"text": text[-300:].decode(errors="replace")}
        return answer
