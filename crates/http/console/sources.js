// The sources, and the corrections that lie over their releases.

import { get, rights } from "./api.js";
import { actions, askingFirst, badge, card, count, failure, html, later, note, size, table, tell } from "./dom.js";
import { batchLink, retire } from "./edit.js";
import { id, term } from "./terms.js";

const [SOURCES_SHOWN, PAGE] = [100, 100];
const TONES = { applies: "busy", agreed: "good", conflict: "bad" };
const WAYS_OUT = "If the source is right, retire the correction. If the correction is, delete the source's value on its term's page.";
const date = (ms) => new Date(ms).toLocaleString();
const spaced = (terms) => terms.map((it) => [term(it), " "]);

export async function sourcesPage() {
  const rows = (await get("sources?corrections=true")).map(({ source, head, corrections, is_overdue: isOverdue }) => {
    const { difference, files } = head.delivery ?? {};
    const states = Object.keys(TONES).filter((it) => corrections[it] > 0).map((it) => [badge(`${it} ${count(corrections[it])}`, TONES[it]), " "]);
    return [
      rights.mayWrite ? html("a", { href: `#sources/${encodeURIComponent(source)}` }, source) : source,
      [date(head.saved_ms), " ", isOverdue && badge("overdue", "bad")],
      batchLink(head.batch),
      states,
      count(files ?? 1),
      count(head.triples),
      difference ? `+${count(difference.came)} −${count(difference.went)}` : "all",
      size(head.bytes),
    ];
  });
  const headings = ["source", "last release", "batch", "corrections", "#files", "#triples", "#last change", "#size"];
  const waiting = (await get("parts")).map((it) => [it.waiting, it.graph ?? "", date(it.at_ms), it.has_expired ? badge("expired", "bad") : it.awaited.join(", ")]);
  return [
    card("Sources", table(headings, rows, "None. A graph gets one with tessera ingest --replace.", SOURCES_SHOWN)),
    waiting.length > 0 && card("Releases that are not saved yet", table(["release", "source", "last part", "waits for parts"], waiting)),
  ];
}

export async function correctionsPage(status, source) {
  const { graphs } = (await get("sources")).find((it) => it.source === source) ?? {};
  if (!graphs) return [failure({ message: `There is no source ${source}.` })];
  // A source may own many graphs. A correction is shown with its rows in other sources too, as it is retired whole.
  const owned = new Set(graphs);
  async function page(state, after) {
    const { corrections, next } = await get(`corrections?${new URLSearchParams({ state, limit: PAGE, ...(after && { after }) })}`);
    const rows = corrections.filter((it) => it.graphs.some((graph) => owned.has(graph))).map((it) => correctionRow(it, source));
    if (rows.length === 0 && next) return page(state, next);
    const more = next && html("button", { class: "link", onclick: () => more.replaceWith(later(page(state, next))) }, "show more");
    return html("div", {}, table(["change", "reason", "by", "saved", "batch", ""], rows), more, state === "conflict" && rows.length > 0 && !after && note(WAYS_OUT));
  }
  return [
    html("div", { class: "heading" }, html("h1", {}, `Corrections of ${source}`), note(`in version ${status.version}`)),
    card("In conflict: the source has a third value", later(page("conflict"))),
    card("Applying: the source still says otherwise", later(page("applies"))),
    card("Agreed: the source now says the same", later(page("agreed"))),
  ];
}

const rowOf = ({ adds, triple, graph, rival, state }, source) =>
  html("div", {}, badge(adds ? "adds" : "deletes", TONES[state]), " ", spaced(triple), graph !== source && html("small", {}, "in ", id(`<${graph}>`), " "),
    rival && [html("small", {}, "where the source now has "), spaced(rival[0] === triple[0] ? rival.slice(2) : rival)]);

function correctionRow({ batch, sender, saved_ms: saved, reason, rows, counts, purged_masks: purged }, source) {
  const others = counts.applies + counts.agreed + counts.conflict - rows.length;
  const end = async () => tell(`Version ${(await retire(batch)).version}: the correction is retired.`);
  const change = [rows.map((it) => rowOf(it, source)), others > 0 && note(`And ${count(others)} more.`), purged > 0 && note(`A purge has erased the text of ${count(purged)} of its deletions.`)];
  const { ask, place } = askingFirst("The source's values will hold again.", "Retire it for good", end);
  return [change, reason, sender, date(saved), batchLink(batch), [actions({ Retire: ask }), place]];
}

/** A card if the `changes` of a run have any, and else nothing. */
export function newConflicts(changes) {
  const { count: all, examples } = changes?.conflicts ?? {};
  return all > 0 && card(["New conflicts with corrections ", badge(count(all), "bad")], table(["correction", "batch"], examples.map(([batch, row]) => [rowOf(row), batchLink(batch)])));
}
