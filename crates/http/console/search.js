// Finding things by label, by synonym or by name: as one types, and on a page.

import { CANONICAL, inFull, select, values } from "./api.js";
import { card, html, note, table } from "./dom.js";
import { DEFINITIONS, expand, labelOf, learnNames, literal } from "./names.js";
import { id, pageOf, term } from "./terms.js";

const [SUGGESTIONS_MAX, RESULTS_MAX, NAMESAKES_MAX] = [8, 50, 20];
const PAUSE_MS = 100;

/** Each thing once, with the closest of its labels and synonyms that match. A million may share a label, so those are found first. */
export async function search(words, limit, signal) {
  const matching = `?it tessera:search (${JSON.stringify(words)} ?name ?p ?distance ${6 * limit})`;
  const labels = await select(`SELECT ?name ?p ?identified { SELECT DISTINCT ?name ?p ?distance ((?distance < 0) AS ?identified) { ${matching} } }
    ORDER BY ?distance STRLEN(?name) (?p != rdfs:label) ?name LIMIT ${3 * limit}`, CANONICAL, signal);
  const bearing = (name, p, identified) => (identified === "true" ? `${matching} FILTER(?distance < 0)` : `?it ${p} ${inFull(name)}`);
  const bearers = labels.map((label, rank) => `{ SELECT ?it (${rank} AS ?rank) { ${bearing(...label)} } LIMIT ${NAMESAKES_MAX} }`);
  const rows = labels.length ? await select(`SELECT ?it ?rank { ${bearers.join(" UNION ")} } ORDER BY ?rank ?it`, CANONICAL, signal) : [];
  const found = [...Map.groupBy(rows.map(([it, rank]) => [it, labels[rank][0]]), ([it]) => it).values()].slice(0, limit);
  await learnNames(found.map(([[it]]) => it));
  return found.map(([[it, name]]) => ({ it, synonym: literal(name).value !== labelOf(it) && literal(name).value }));
}

/** The term that a person means by `<iri>`, `http://…`, `owl:Thing` or `GO:0005634`. */
export const typedTerm = (typed) => (/^<\S+>$|^_:\S+$/.test(typed) ? typed : /^(\w+:\/\/|urn:)\S+$/.test(typed) ? `<${typed}>` : expand(typed));

export async function searchPage(_, words) {
  const found = await search(words, RESULTS_MAX);
  const defined = await select(`SELECT ?it ?p ?text { ${values("?it", found.map(({ it }) => it))} VALUES ?p { ${DEFINITIONS.join(" ")} } ?it ?p ?text } LIMIT 10000`);
  const definition = (it) => DEFINITIONS.flatMap((name) => defined.filter(([thing, p]) => thing === it && p === expand(name)))[0]?.[2];
  const rows = found.map(({ it, synonym }) =>
    [[term(it), synonym && html("small", {}, ` also called ${synonym}`), definition(it) && html("p", { class: "note excerpt" }, literal(definition(it)).value)], id(it)]);
  return [card(`Labels and synonyms with “${words}”`,
    table(["label", "#id"], rows, "None. An IRI is looked up if it is written in <>."),
    rows.length >= NAMESAKES_MAX && note(`These are the closest, with at most ${NAMESAKES_MAX} things for each label. More words will narrow them down.`))];
}

/** Suggests terms as one types into `form`. Each links to its page, unless there is something to `choose` it for. */
export function suggest(form, choose) {
  const [input, list] = [form.querySelector("input"), form.querySelector(".suggestions")];
  let asking;
  function close() {
    asking?.abort();
    list.replaceChildren();
  }
  input.addEventListener("input", async () => {
    asking?.abort();
    const [{ signal }, words] = [(asking = new AbortController()), input.value.trim()];
    if (words.length < 3 || typedTerm(words)) return close();
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    // The page of results says what is wrong, if anything is.
    const found = await search(words, SUGGESTIONS_MAX, signal).catch(() => []);
    const chosen = (it) => choose && { onclick: (event) => (event.preventDefault(), choose(it)) };
    const suggestion = ({ it, synonym }) =>
      html("a", { href: pageOf(it), ...chosen(it) }, html("span", {}, labelOf(it), synonym && html("small", {}, ` ${synonym}`)), html("small", {}, id(it).textContent));
    if (!signal.aborted) list.replaceChildren(...found.map(suggestion));
  });
  form.addEventListener("keydown", (event) => {
    const [stops, step] = [[input, ...list.children], { ArrowDown: 1, ArrowUp: -1 }[event.key]];
    if (event.key === "Escape") close();
    if (!step) return;
    event.preventDefault();
    stops[stops.indexOf(event.target) + step]?.focus();
  });
  for (const event of ["submit", "reset"]) form.addEventListener(event, close);
  addEventListener("click", (event) => event.target !== input && close());
}

export function runSearchBox(form) {
  suggest(form);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const typed = form.querySelector("input").value.trim();
    location.hash = typedTerm(typed) ? pageOf(typedTerm(typed)) : `#search/${encodeURIComponent(typed)}`;
  });
}
