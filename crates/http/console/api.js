// Requests to the node that served the page.

import { token } from "./session.js";

const READS_A_CLOSURE = /^(sparql|explain|graphs|prefixes|status|validation|versions)\b/;

/** The datasets that the token is confined to, if it is, and the one that is shown. */
export const datasets = { all: undefined, shown: undefined };

/** Undefined until the node has told. */
export const rights = { mayWrite: undefined };

/** The dataset that the sender of a link was looking at. */
export const linkedDataset = () => new URLSearchParams(location.hash.slice(1)).get("dataset");

/** Who is signed in at this window. Tokens without a name are told apart by their rights. */
let holder;

/** Drops the queries that somebody else has left in this browser, and notes whose the next ones are. */
export function claimStorage() {
  if (!holder) return;
  if ((localStorage.getItem("holder") ?? holder) !== holder) localStorage.clear();
  localStorage.setItem("holder", holder);
}

export async function learnDatasets(options) {
  const caller = await get("whoami", options);
  rights.mayWrite = caller.role !== "read";
  if (token()) holder = JSON.stringify(caller.name ?? caller);
  claimStorage();
  datasets.all = caller.datasets;
  if (datasets.all?.includes(linkedDataset())) sessionStorage.setItem("dataset", linkedDataset());
  datasets.shown = datasets.all?.find((name) => name === sessionStorage.getItem("dataset")) ?? datasets.all?.[0];
}

const PRESS_MS_MAX = 2000;
let pressed;
addEventListener("pointerdown", () => {
  pressed = new Promise((resolve) => {
    for (const event of ["pointerup", "pointercancel"]) addEventListener(event, () => setTimeout(resolve), { once: true });
    setTimeout(resolve, PRESS_MS_MAX);
  });
});

/** An answer that was drawn in the middle of a click would move the button from under the pointer, and the click would be lost. */
const betweenClicks = (answer) => answer.finally(() => pressed);

/** Answers with the response, or fails with the problem's detail and status. */
export async function request(path, options = {}) {
  const headers = { ...options.headers, ...(token() && { Authorization: `Bearer ${token()}` }) };
  // A token with one dataset reads that anyway. To name it would keep the token's updates from any further graphs that it may change.
  const prefix = datasets.all?.length > 1 && READS_A_CLOSURE.test(path) ? `datasets/${datasets.shown}/` : "";
  const response = await fetch(prefix + path, { ...options, headers });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  throw Object.assign(new Error(problem.detail), { status: response.status });
}

export const get = (path, options) => betweenClicks(request(path, options).then((it) => it.json()));

/** A browser sends a request again by itself if the connection closes. That must not start again a run that has been cancelled. */
const lastCancellation = async (signal) => ({ "Tessera-Last-Cancellation": await get("runs/last-cancellation", { signal }) });

export const send = async (method, path) => get(path, { method, headers: method === "POST" ? await lastCancellation() : {} });

/** The parameter that names a version, or a draft if `version` is a name. */
export const pinned = (version) => (typeof version === "string" ? { draft: version } : { version });

/** Answers with the report of a run once that has ended, and fails if the run has. */
export async function untilRun({ run }) {
  for (;;) {
    const report = await get(`runs/${run}`);
    if (["failed", "cancelled"].includes(report.state)) throw new Error(`Run ${run} has ${report.state === "failed" ? "failed" : "been cancelled"}.`);
    if (report.state !== "running") return report;
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
}

/** The node refuses to publish or discard a draft unless it has the `count` of changes that was shown. */
const asShown = ({ id, count }) => new URLSearchParams({ ...(id && { id }), "if-changes": count });

/** If the draft has ended, the answer to an earlier try may have been lost. Its id gets that answer again. */
export const publish = (shown, conditions = "") => send("POST", `drafts/${encodeURIComponent(shown.draft)}/publish?${asShown(shown)}${conditions}`);

export const discard = (shown) => request(`drafts/${encodeURIComponent(shown.draft)}?${asShown(shown)}`, { method: "DELETE", keepalive: true });

/** The namespace of each prefix that the cluster knows. */
export const prefixes = new Map();

export async function learnPrefixes(options) {
  for (const pair of Object.entries(await get("prefixes", options))) prefixes.set(...pair);
}

/** `query`, after declarations of the prefixes that it uses. */
export function declared(query) {
  const used = new Set(query.replace(/<\S*>|"(\\.|[^"])*"/g, "").match(/\w+(?=:)/g));
  return [...used].map((prefix) => `PREFIX ${prefix}: <${prefixes.get(prefix)}>\n`).join("") + query;
}

export const ASSERTED = { infer: false };
export const CANONICAL = { "same-as": "canonical" };

/** A browser has six connections to a node. Slow queries must leave one for the status, or the node would seem to be silent. */
let connectionsFree = 5;
const waiting = [];

async function withConnection(use) {
  if (connectionsFree-- <= 0) await new Promise((resolve) => waiting.push(resolve));
  try {
    return await use();
  } finally {
    connectionsFree++;
    waiting.shift()?.();
  }
}

/** The rows of a SELECT, each a list of terms as N-Triples writes them, but for bare numbers and booleans. */
export async function select(query, parameters = {}, signal = undefined) {
  const body = new URLSearchParams({ query: declared(query), ...parameters });
  const options = { method: "POST", headers: { Accept: "text/tab-separated-values" }, body, signal };
  const text = await betweenClicks(withConnection(async () => (await request("sparql", options)).text()));
  return text.split("\n").slice(1, -1).map((line) => line.split("\t"));
}

export const freshName = (kind) => `${kind}-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;

/** Answers once a version holds the update, or failing that, with the batch that is only saved. */
export async function update(text, parameters = {}, { batch = freshName("update"), reason, signal } = {}) {
  // A browser sends a request again by itself if the connection closes. With an id, it takes effect only once.
  const headers = { "Tessera-Batch": batch, ...(reason && { "Tessera-Reason": encodeURIComponent(reason) }), ...(await lastCancellation(signal)) };
  return (await request("sparql", { method: "POST", headers, signal, body: new URLSearchParams({ update: text, ...parameters }) })).json();
}

/** Gives `variable` each of some IRIs and blank nodes. */
export const values = (variable, terms) =>
  `VALUES ${variable} { ${terms.map((term) => term.replace(/^_:(.*)/, "<urn:tessera:blank:$1>")).join(" ")} }`;

/** About the first `length` characters of a response. Closing the stream stops the work on every node. */
export async function opening(response, length) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (text.length < length) {
    const { value, done } = await betweenClicks(reader.read());
    if (done) return { text, isWhole: true };
    text += value;
  }
  await reader.cancel();
  return { text, isWhole: false };
}

export const splitTriple = (line) => line.match(/^(\S+) (\S+) (.*) \.$/s).slice(1);

const BARE_LITERALS = { boolean: /^(true|false)$/, integer: /^[+-]?\d+$/, decimal: /^[+-]?\d*\.\d+$/, double: /^[+\-.\d]/ };

/** A term of a row, with its datatype even if it is a number or a boolean. */
export function inFull(term) {
  const [type] = Object.entries(BARE_LITERALS).find(([, pattern]) => pattern.test(term)) ?? [];
  return type ? `"${term}"^^<http://www.w3.org/2001/XMLSchema#${type}>` : term;
}
