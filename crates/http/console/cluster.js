// The nodes, and the versions with their batches.

import { get, opening, request } from "./api.js";
import { badge, card, count, failure, html, note, size, table } from "./dom.js";
import { batchLink } from "./edit.js";
import { PATCH_ROW } from "./patch.js";
import { term } from "./terms.js";

const VERSIONS_SHOWN = 10;
const NAMES_SHOWN = 5;
const [ROWS_SHOWN, ROWS_MAX, CHARACTERS_MAX] = [50, 1000, 1 << 20];
const UNFINISHED_PURGE = "A purge has failed or was cancelled, so what it was to erase is still on the disks. Repeat tessera admin purge.";

/** The gist, for the top of every page. */
export function health(status) {
  const live = status.nodes.filter((node) => node.live).length;
  const isWhole = live === status.nodes.length && status.under_replicated === 0;
  return [
    `version ${status.version} · ${count(status.triples)} triples `,
    status.nodes.length > 0 && html("a", { href: "#nodes" }, badge(`${live} of ${status.nodes.length} nodes up`, isWhole ? "good" : "bad")),
    status.lost_batches && [" ", html("a", { href: "#nodes" }, badge("batches are lost", "bad"))],
    status.archive?.lag_seconds > 60 && [" ", html("a", { href: "#nodes" }, badge("the archive is behind", "bad"))],
    status.unfinished_purge && [" ", html("a", { href: "#versions" }, badge("a purge is unfinished", "bad"))],
  ];
}

export function nodesPage(status) {
  const rows = status.nodes.map((node) => [
    node.id,
    node.address,
    node.zone ? `${node.machine} in ${node.zone}` : node.machine,
    node.live ? badge("up", "good") : badge(node.gone ? "gone" : "down", "bad"),
    ["leader", "voter", "draining"].filter((role) => node[role]).join(", "),
    node.workers,
    size(node.stored_bytes),
  ]);
  const copies = `A batch has ${status.batch_copies} copies, and a segment ${status.segment_copies}. `;
  const short = status.under_replicated;
  const lost = status.lost_batches;
  return [lost && card("Lost batches",
    html("p", {}, `No node has a whole copy of ${count(lost.count)} of the batches: `, some(lost.batches.map(batchLink))),
    note(lost.ways_out)), card("Nodes",
    table(["node", "address", "machine", "health", "roles", "#workers", "#stored"], rows),
    note(copies, short ? badge(`${count(short)} files are short of copies`, "bad") : "Every file has them.")), status.archive && archiveCard(status.archive)];
}

const archiveCard = ({ place, backup, version, lag_seconds: lag, error, wait }) => card("Archive",
  note(`${place} has ${backup ? `version ${version}` : "no backup yet"}${lag ? `, and is ${count(lag)} s behind` : ""}.${wait ? " Writes wait for it." : ""}`),
  error && failure({ message: error }));

/** The record of a version never changes. A restore skips some numbers, which have none, and a dataset has only those of its kept versions. */
const records = new Map();

async function record(version) {
  const skipped = (error) => ([404, 410].includes(error.status) ? null : Promise.reject(error));
  if (!records.has(version)) records.set(version, await get(`versions/${version}`).catch(skipped));
  return records.get(version);
}

export async function versionsPage(status, from) {
  const last = Math.min(/^[1-9]\d*$/.test(from) ? Number(from) : Infinity, status.version);
  const numbers = Array.from({ length: Math.min(VERSIONS_SHOWN, last) }, (_, age) => last - age);
  const pageFrom = (number, words) => html("a", { href: number < status.version ? `#versions/${number}` : "#versions" }, words);
  const [batches, ...versions] = await Promise.all([get("batches"), ...numbers.map(record)]);
  const changes = ({ version }) => version > 1 && html("a", { href: `#changes/${version}` }, "changes");
  const versionRows = versions.filter(Boolean)
    .map((it) => [it.version, some(it.batches.map(batchLink)), some(it.withdrawn.map(batchLink)), some(it.rules), count(it.triples), changes(it)]);
  const batchRows = batches.map((batch) =>
    [batchLink(batch.batch), batch.kind, new Date(batch.saved_ms).toLocaleString(), batch.sender, standing(batch, status.version), count(batch.triples)]);
  return [
    status.unfinished_purge && failure({ message: UNFINISHED_PURGE }),
    card("Versions",
      table(["version", "new batches", "withdrawn", "rules", "#triples", "#"], versionRows, "None has been published."),
      html("nav", {}, last < status.version && pageFrom(last + VERSIONS_SHOWN, "later versions"), last > VERSIONS_SHOWN && pageFrom(last - VERSIONS_SHOWN, "earlier versions")),
      note(`The next will follow these rules: ${status.rules.join(", ")}.`)),
    card("Batches",
      table(["batch", "kind", "saved", "by", "", "#triples"], batchRows),
      status.batches > batches.length && note(`These are the latest of ${count(status.batches)}.`)),
  ];
}

/** What a batch contained. */
export async function batchPage(_, id) {
  const { text, isWhole } = await opening(await request(`batches/${encodeURIComponent(id)}/content`), CHARACTERS_MAX);
  const lines = text.split("\n").slice(0, -1);
  const matches = lines.slice(0, ROWS_MAX).map((line) => line.match(PATCH_ROW)).filter(Boolean);
  const place = ([, code, , , , graph, remark]) => remark ?? `${code === "A" ? "to" : "from"} ${graph?.slice(1, -1) ?? "the unnamed graph"}`;
  const cards = [...Map.groupBy(matches, place)].map(([where, some]) =>
    card(`It ${some[0][1] === "A" ? "adds" : "deletes"} ${where}`,
      html("div", { class: "facts" }, table(["subject", "predicate", "object"], some.map((match) => match.slice(2, 5).map(term)), "", ROWS_SHOWN))));
  return [
    html("h1", {}, `Batch ${id}`),
    lines.filter((line) => line.startsWith("#")).map((line) => note(`It ${line.slice(2)}.`)),
    cards.length > 0 ? cards : note("It has no triples."),
    (!isWhole || lines.length > ROWS_MAX) && note("This is only the start, of which tessera batches has the rest."),
  ];
}

function standing({ version, withdrawn }, latest) {
  if (withdrawn) return badge(`withdrawn from version ${withdrawn} on`, "bad");
  return version > latest ? badge(`waits for version ${version}`, "busy") : `since version ${version}`;
}

function some(names) {
  const more = names.length - NAMES_SHOWN;
  return [names.slice(0, NAMES_SHOWN).map((name, at) => [at > 0 && ", ", name]), more > 0 && ` and ${count(more)} more`];
}
