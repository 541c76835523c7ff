// Requests to the node that served the page. The console only reads.

/** Answers with the response, or fails with the problem's detail and status. */
async function request(path, options = {}) {
  const token = sessionStorage.getItem("token");
  const headers = { ...options.headers, ...(token && { Authorization: `Bearer ${token}` }) };
  const response = await fetch(path, { ...options, headers });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  throw Object.assign(new Error(problem.detail), { status: response.status });
}

export const get = async (path) => (await request(path)).json();

/**
 * The first `rowsMax` rows of a query's answer, each a list of terms as N-Triples writes them. The rest is never
 * fetched: closing the stream stops the query on every node.
 */
export async function sparql(parameters, rowsMax, signal) {
  const response = await request("sparql", {
    method: "POST",
    headers: { Accept: "text/tab-separated-values, application/n-triples" },
    body: new URLSearchParams(parameters),
    signal,
  });
  const lines = await firstLines(response, rowsMax + 2);
  const isGraph = response.headers.get("Content-Type").includes("n-triples");
  const headings = isGraph ? ["subject", "predicate", "object"] : lines.shift().split("\t");
  const rows = lines.map(isGraph ? splitTriple : (line) => line.split("\t").map(inFull));
  const version = response.headers.get("Tessera-Version");
  return { version, headings, rows: rows.slice(0, rowsMax), hasMore: rows.length > rowsMax };
}

export const splitTriple = (line) => line.match(/^(\S+) (\S+) (.*) \.$/s).slice(1);

async function firstLines(response, count) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let [lines, unfinished] = [[], ""];
  while (lines.length < count) {
    const { value, done } = await reader.read();
    if (done) return unfinished ? [...lines, unfinished] : lines;
    lines = lines.concat((unfinished + value).split("\n"));
    unfinished = lines.pop();
  }
  await reader.cancel();
  return lines.slice(0, count);
}

const BARE_LITERALS = { boolean: /^(true|false)$/, integer: /^[+-]?\d+$/, decimal: /^[+-]?\d*\.\d+$/, double: /^[+\-.\d]/ };

/** TSV writes numbers and booleans bare. */
function inFull(term) {
  const [type] = Object.entries(BARE_LITERALS).find(([, pattern]) => pattern.test(term)) ?? [];
  return type ? `"${term}"^^<http://www.w3.org/2001/XMLSchema#${type}>` : term;
}
