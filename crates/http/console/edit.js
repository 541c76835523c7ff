// Correcting or deleting an asserted triple. Each edit is a SPARQL update in a draft of its own, which is shown before it is published.

import { ASSERTED, datasets, discard, freshName, get, inFull, publish, rights, select, send, untilRun, update, values } from "./api.js";
import { editCards } from "./changes.js";
import { actions, attempt, badge, count, failure, html, note, tell, unfolding } from "./dom.js";
import { isBlank, isResource, literal, shorten } from "./names.js";
import { objections } from "./objections.js";
import { prove } from "./proof.js";
import { suggest, typedTerm } from "./search.js";

const SUBJECT_CHANGED = "Nothing was saved, as somebody has changed this triple's subject meanwhile. Load this page again.";
const BUILT_ON = "Nothing was undone, as somebody has changed the same triples since.";
const VERSION_GONE = "Nothing was saved, as the version that this page shows is no longer kept. Load this page again.";

/** The page of a batch is closed to a reader. */
export const batchLink = (batch) => (rights.mayWrite === false ? batch : html("a", { href: `#batch/${encodeURIComponent(batch)}` }, batch));

/** What an update did, and a way to undo it. */
function outcomeOf({ batch, version, added, deleted, still_holding: stillHolding }) {
  const effect = added === undefined ? `Saved for version ${version}.` : `Version ${version}: ${count(added)} added, ${count(deleted)} deleted.`;
  const remark = stillHolding ? ` Of those to be deleted, ${count(stillHolding)} still hold: they follow from other facts.` : "";
  return [effect, remark, " The batch is ", batchLink(batch), ".", actions({ Undo: () => undo(batch), Close: () => dispatchEvent(new Event("dismissed")) })];
}

/** Has the page say what an update did. The tab keeps that until it has something else to say. */
export function announce(written) {
  tell(...outcomeOf(written));
  sessionStorage.setItem("written", JSON.stringify(written));
}
for (const event of ["edited", "dismissed"]) addEventListener(event, () => sessionStorage.removeItem("written"));

/** What was announced before the page was loaded again. */
export const keptOutcome = () => (sessionStorage.getItem("written") ? outcomeOf(JSON.parse(sessionStorage.getItem("written"))) : []);

/** A draft for one change. If somebody adds another to it, it is neither published nor discarded. */
const freshDraft = () => ({ draft: freshName("edit"), count: 1 });

const [DISCARDING, RETRY_MS] = ["discarding ", 2000];

/** The tab notes it until the node has done or refused it, since a busy node may answer only when the page has gone. */
async function drop({ draft, count }) {
  sessionStorage.setItem(DISCARDING + draft, count);
  const isSettled = await discard({ draft, count }).then(() => true, (error) => error.status < 500);
  if (isSettled) sessionStorage.removeItem(DISCARDING + draft);
  else setTimeout(drop, RETRY_MS, { draft, count });
}
for (const [key, count] of Object.entries(sessionStorage)) if (key.startsWith(DISCARDING)) drop({ draft: key.slice(DISCARDING.length), count });

async function undo(batch) {
  const path = `batches/${encodeURIComponent(batch)}`;
  if ((await get(`${path}/undone-by?limit=1`)).length > 0) throw new Error(BUILT_ON);
  // It may wait for a run, so the node looks again when it takes effect.
  const condition = "unless-undone=true";
  // A draft is checked like an edit, and may change a protected graph.
  const { version } = await (datasets.all ? takeBack(`${path}?${condition}`) : takeBackInDraft(path, `&${condition}`))
    .catch((error) => Promise.reject(error.status === 412 ? new Error(BUILT_ON) : error));
  tell(`Version ${version}: the change is undone.`);
}

const takeBack = (path) => send("DELETE", path).then(async () => untilRun(await send("POST", "runs")));

async function takeBackInDraft(path, conditions) {
  const own = freshDraft();
  await send("DELETE", `${path}?draft=${own.draft}`);
  return publish(own, conditions).catch((refusal) => drop(own).then(() => Promise.reject(refusal)));
}

/** Ends a correction. In a protected graph that takes a draft. */
export function retire(batch) {
  const path = `corrections/${encodeURIComponent(batch)}`;
  return takeBack(path).catch((error) => (error.status === 403 && !datasets.all ? takeBackInDraft(path) : Promise.reject(error)));
}

/** The edit whose preview is shown. Its draft goes when the page does. */
let previewed;

export function endPreview() {
  if (previewed) drop(previewed);
  previewed?.place.replaceChildren();
  previewed = undefined;
}
for (const event of ["popstate", "pagehide", "edited"]) addEventListener(event, endPreview);

/** A button for a row of a table, which shows a form below it. */
export const edit = (fact, version) => unfolding("edit", "editor", () => editor(fact.map(inFull), version));

function editor(fact, version) {
  const object = fact[2];
  const isLiteral = !isResource(object);
  const field = isLiteral
    ? html("textarea", { "aria-label": "New value", rows: 2 }, literal(object).value)
    : html("input", { "aria-label": "New value", placeholder: "A label, an id or an IRI to put in its place", autocomplete: "off", required: "" });
  const reason = html("input", { "aria-label": "Reason", placeholder: "Why? (optional)", autocomplete: "off", maxlength: 300 });
  const [trouble, place] = [html("div", {}), html("div", {})];

  function typed() {
    if (isLiteral) return retyped(object, withLineEndsOf(literal(object).value, field.value));
    const term = typedTerm(field.value.trim());
    if (term && /^<[^<>]*>$/.test(term)) return term;
    throw new Error("Choose one of the suggestions, or write an id or an IRI.");
  }
  async function tryOut(replacement) {
    controls.disabled = true;
    trouble.replaceChildren();
    endPreview();
    const own = { ...freshDraft(), place };
    try {
      const wanted = await replacement();
      // Drafts are closed to a token that is confined to datasets.
      if (datasets.all) return await attempt(() => replace(fact, wanted, version, {}, reason.value).then(announce), trouble);
      previewed = own;
      place.replaceChildren(note("Working out what follows…"));
      const shown = await preview(own, fact[0], await replace(fact, wanted, version, { draft: own.draft }, reason.value));
      if (previewed === own) place.replaceChildren(shown);
      else drop(own);
    } catch (error) {
      if (previewed === own) endPreview();
      trouble.replaceChildren(failure(error));
    } finally {
      controls.disabled = false;
    }
  }
  const controls = html("fieldset", { class: "bar" },
    html("div", { class: "field" }, field, html("div", { class: "suggestions" })),
    reason,
    html("button", {}, "Correct"),
    html("button", { type: "button", onclick: () => tryOut(() => undefined) }, "Delete the triple"));
  const form = html("form", { onsubmit: (event) => (event.preventDefault(), tryOut(typed)), oninput: endPreview }, controls, trouble);
  if (!isLiteral) suggest(form, (it) => (field.value = it));
  return [form, place];
}

/** `text` with the language or datatype of the literal `old`. Only a literal that has a value can be compared with a number, a year or a month. */
async function retyped(old, text) {
  const fresh = JSON.stringify(text) + old.slice(old.lastIndexOf('"') + 1);
  const { datatype } = literal(old);
  const compared = (it) => `COALESCE(${it} = 0, ${it} = "0001"^^xsd:gYear, ${it} = "0001-01"^^xsd:gYearMonth)`;
  const [[had, has]] = datatype ? await select(`SELECT (${compared(old)} AS ?had) (${compared(fresh)} AS ?has) {}`) : [[]];
  if (had && !has) throw new Error(`That is not a valid ${shorten(datatype).join("")}.`);
  return fresh;
}

/** What the draft of one's `own` edit of `subject` would do, and the buttons that decide on it. */
async function preview(own, subject, written) {
  const { draft, id, base } = await get(`drafts/${own.draft}`);
  const [effect, wrong] = await Promise.all([editCards(draft, [base, draft], subject), objections([base, draft])]);
  async function save() {
    // From here on, leaving the page must not discard the draft.
    previewed = undefined;
    try {
      announce({ ...written, version: (await publish({ ...own, id })).version });
    } catch (error) {
      if (view.isConnected && !previewed) previewed = own;
      else drop(own);
      throw error.message.includes("would have another effect") ? new Error(SUBJECT_CHANGED) : error;
    }
  }
  function keep() {
    previewed = undefined;
    location.hash = `#drafts/${draft}`;
  }
  const view = html("div", { class: "preview" },
    html("div", {}, badge("Not saved yet", "busy")),
    wrong,
    effect,
    actions({ Save: save, Cancel: endPreview, "Keep as a draft": keep }));
  return view;
}

/** A text area ends all lines with LF. This gives the lines of `edited` the ends that they had in `original`. */
function withLineEndsOf(original, edited) {
  const [old, ends, lines] = [original.split(/\r\n?|\n/), original.match(/\r\n?|\n/g) ?? [], edited.split("\n")];
  const [changed, added] = [lines.findIndex((line, at) => line !== old[at]), lines.length - old.length];
  const end = (at) => ends[at < changed || changed < 0 ? at : Math.max(changed, at - added)] ?? ends.at(-1) ?? "\n";
  return lines.map((line, at) => (at < lines.length - 1 ? line + end(at) : line)).join("");
}

/** A query for a number that changes with what is asserted of `subject`, and with the graphs that assert it. */
function stateOf(subject) {
  const parts = ["STR(?graph)", "STR(?property)", "STR(?value)", "LANG(?value)", "STR(DATATYPE(?value))"].map((it) => `COALESCE(${it}, "")`);
  const digits = `SUBSTR(REPLACE(SHA1(CONCAT(${parts.join(', " ", ')})), "[a-f]", ""), 1, 12)`;
  const facts = `${values("?it", [subject])} { GRAPH <urn:tessera:unnamed> { ?it ?property ?value } } UNION { GRAPH ?graph { ?it ?property ?value } }`;
  return `SELECT (SUM(<http://www.w3.org/2001/XMLSchema#integer>(CONCAT("1", ${digits}))) AS ?state) { ${facts} }`;
}

/**
 * Deletes `fact` from every graph, and gives each of them the same with any new `object`. The update does nothing once the
 * subject differs from what it was in `version`. Publishing a draft tries it again, and so refuses it in just that case.
 */
async function replace(fact, object, version, parameters, reason) {
  const variables = ["?s", "?p", "?o"];
  const [s, p, o] = fact.map((term, at) => (isBlank(term) ? variables[at] : term));
  const blanks = fact.map((term, at) => (isBlank(term) ? values(variables[at], [term]) : "")).join(" ");
  const [[[state]], { graphs }] = await Promise.all([select(stateOf(fact[0]), { ...ASSERTED, version }), object ? prove(fact, version) : { graphs: [] }])
    .catch((error) => Promise.reject(error.status === 410 ? new Error(VERSION_GONE) : error));
  if (object && !graphs?.length) throw new Error("Its proof does not say which graphs hold it. Correct it with an update.");
  const inserted = graphs.map((graph) => (graph ? `GRAPH <${graph}> { ${s} ${p} ${object} }` : `${s} ${p} ${object} .`));
  const unchanged = `${blanks} ${s} ${p} ${o} { ${stateOf(fact[0])} } FILTER(?state = ${state})`;
  const written = await update(`DELETE { ${s} ${p} ${o} } INSERT { ${inserted.join(" ")} } WHERE { ${unchanged} }`, { ...ASSERTED, ...parameters }, { reason });
  if (written.triples === 0) throw new Error(SUBJECT_CHANGED);
  return written;
}
