// Correcting or deleting an asserted triple. Each edit is a SPARQL update, and so a batch that can be withdrawn.

import { inFull, tags, update, values } from "./api.js";
import { count, failure, html, note, unfolding } from "./dom.js";
import { isBlank, isResource, literal } from "./names.js";
import { prove } from "./proof.js";
import { suggest, typedTerm } from "./search.js";

export const batchLink = (batch) => html("a", { href: `#batch/${encodeURIComponent(batch)}` }, batch);

/** Has the page say what an update did, and show the version that it made. */
export function announce({ batch, version, added, deleted, still_holding: stillHolding }) {
  const effect = added === undefined ? `Saved for version ${version}.` : `Version ${version}: ${count(added)} added, ${count(deleted)} deleted.`;
  const remark = stillHolding ? ` Of those to be deleted, ${count(stillHolding)} still hold: they follow from other facts.` : "";
  dispatchEvent(new CustomEvent("edited", { detail: [effect, remark, " The batch is ", batchLink(batch), "."] }));
}

/** A button for a row of a table, which shows a form below it. */
export function edit(fact, version) {
  const tag = tags.get(version);
  return unfolding("edit", "editor", () => editor(fact.map(inFull), version, tag));
}

function editor(fact, version, tag) {
  const object = fact[2];
  const isLiteral = !isResource(object);
  const field = isLiteral
    ? html("textarea", { "aria-label": "New value", rows: 2 }, literal(object).value)
    : html("input", { "aria-label": "New value", placeholder: "A label, an id or an IRI to put in its place", autocomplete: "off", required: "" });
  const trouble = html("div", {});

  /** A literal keeps its language or datatype. */
  function typed() {
    if (isLiteral) return JSON.stringify(withLineEndsOf(literal(object).value, field.value)) + object.slice(object.lastIndexOf('"') + 1);
    const term = typedTerm(field.value.trim());
    if (term && /^<[^<>]*>$/.test(term)) return term;
    throw new Error("Choose one of the suggestions, or write an id or an IRI.");
  }
  async function save(replacement) {
    controls.disabled = true;
    try {
      announce(await replace(fact, replacement(), version, tag));
    } catch (error) {
      const advice = { 403: "Sign out, and in again with such a token.", 412: "Nothing was saved. Load this page again, once any waiting batches are published." };
      trouble.replaceChildren(failure(error), note(advice[error.status]));
    }
    controls.disabled = false;
  }
  const controls = html("fieldset", { class: "bar" },
    html("div", { class: "field" }, field, html("div", { class: "suggestions" })),
    html("button", {}, "Correct"),
    html("button", { type: "button", onclick: () => save(() => undefined) }, "Delete the triple"));
  const form = html("form", { onsubmit: (event) => (event.preventDefault(), save(typed)) }, controls, trouble);
  if (!isLiteral) suggest(form, (it) => (field.value = it));
  return form;
}

/** A text area ends all lines with LF. This gives the lines of `edited` the ends that they had in `original`. */
function withLineEndsOf(original, edited) {
  const [old, ends, lines] = [original.split(/\r\n?|\n/), original.match(/\r\n?|\n/g) ?? [], edited.split("\n")];
  const [changed, added] = [lines.findIndex((line, at) => line !== old[at]), lines.length - old.length];
  const end = (at) => ends[at < changed || changed < 0 ? at : Math.max(changed, at - added)] ?? ends.at(-1) ?? "\n";
  return lines.map((line, at) => (at < lines.length - 1 ? line + end(at) : line)).join("");
}

/** Deletes `fact` from every graph, and gives each of them the same with any new `object`, unless something has changed since `version`, whose ETag is `tag`. */
async function replace(fact, object, version, tag) {
  const variables = ["?s", "?p", "?o"];
  const [s, p, o] = fact.map((term, at) => (isBlank(term) ? variables[at] : term));
  const blanks = fact.map((term, at) => (isBlank(term) ? values(variables[at], [term]) : "")).join(" ");
  const graphs = object ? (await prove(fact, version)).graphs : [];
  if (object && !graphs?.length) throw new Error("Its proof does not say which graphs hold it. Correct it with an update.");
  const inserted = graphs.map((graph) => (graph ? `GRAPH <${graph}> { ${s} ${p} ${object} }` : `${s} ${p} ${object} .`));
  return update(`DELETE { ${s} ${p} ${o} } INSERT { ${inserted.join(" ")} } WHERE { ${blanks} }`, {}, { "If-Match": tag });
}
