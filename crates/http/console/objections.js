// The contradictions and the violations of the shapes that a draft has and its base lacks.

import { CANONICAL, opening, pinned, request, select, values } from "./api.js";
import { badge, card, count, html, later, note, table, unfolding } from "./dom.js";
import { expand, isIri, isResource, learnNames, literal, shorten } from "./names.js";
import { proof, why } from "./proof.js";
import { term } from "./terms.js";
import { CONTRADICTIONS, LIMITS } from "./words.js";

const [ROWS_SHOWN, ROWS_MAX, CONTRADICTIONS_MAX, PROOFS_MAX] = [15, 1000, 50000, 3];
const REPORT_CHARACTERS_MAX = 16 << 20;

/** The rows that only the second of two sides has, as a card. If there are none, there is no card either. */
async function newIn(sides, read, title, headings, cells) {
  const [before, after] = await Promise.all(sides.map(read));
  const old = new Set(before.found.map(({ key }) => key));
  const fresh = after.found.filter(({ key }) => !old.has(key));
  await learnNames(fresh.slice(0, ROWS_MAX).flatMap(({ it, focusNode, value }) => [it, focusNode, value]).filter(Boolean), sides[1]);
  const isWhole = before.isWhole && after.isWhole;
  return (fresh.length > 0 || !isWhole) && card([title, " ", badge(count(fresh.length), "bad")],
    html("div", { class: "facts" }, table(headings, fresh.slice(0, ROWS_MAX).map(cells), "", ROWS_SHOWN)),
    !isWhole && note("There are too many to compare them all here. Publishing does compare them."));
}

export const objections = async (sides) => (await Promise.all([contradictions(sides), violations(sides)])).filter(Boolean);

function contradictions(sides) {
  async function read(side) {
    const rows = await select(`SELECT ?it ?rule { ?it tessera:violates ?rule } LIMIT ${CONTRADICTIONS_MAX}`, { ...CANONICAL, ...pinned(side) });
    return { found: rows.map(([it, rule]) => ({ it, rule, key: it + rule })), isWhole: rows.length < CONTRADICTIONS_MAX };
  }
  return newIn(sides, read, "New contradictions", ["what", "is wrong", "#"], ({ it, rule }) => {
    const name = shorten(rule)[1];
    return [term(it), [CONTRADICTIONS.get(name), " ", badge(name, "bad")], why([it, expand("tessera:violates"), rule], sides[1])];
  });
}

function violations(sides) {
  async function read(side) {
    const noShapes = (error) => (error.status === 404 ? new Response("") : Promise.reject(error));
    const { text, isWhole } = await opening(await request(`validation?${new URLSearchParams(pinned(side))}`).catch(noShapes), REPORT_CHARACTERS_MAX);
    // A node writes each property of a result on a line of its own.
    const results = text.split("\n  ] ;\n").slice(0, -1).map((it) => Object.fromEntries([...it.matchAll(/\n {4}(?:sh|tessera):(\w+) ([^\n]*?)(?= ;\n|$)/g)].map((match) => match.slice(1))));
    return { isWhole, found: results.map((it) => ({ ...it, key: String([it.focusNode, it.resultPath, it.value, it.sourceShape, it.sourceConstraintComponent, it.limit]) })) };
  }
  return newIn(sides, read, "New violations of the shapes", ["what", "is wrong", "value", "#", "#"], (it) => {
    const component = it.sourceConstraintComponent.replace("ConstraintComponent", "");
    const limit = it.limit && [LIMITS.get(component.replace("sh:", "")) ?? component, " ", limitShown(it.limit)];
    const words = it.resultMessage ? [literal(it.resultMessage).value, limit && [" (", limit, ")"]] : limit ?? component;
    return [
      term(it.focusNode),
      [it.resultPath && [isIri(it.resultPath) ? term(it.resultPath) : it.resultPath, ": "], words],
      it.value && term(it.value),
      badge(it.resultSeverity.replace("sh:", "").toLowerCase(), it.resultSeverity === "sh:Violation" ? "bad" : "busy"),
      isResource(it.focusNode) && unfolding("why?", "reason", () => later(evidence(it, sides[1]))),
    ];
  });
}

/** A limit is a term, or a list of terms in brackets. */
const limitShown = (limit) => (limit.match(/<[^>]*>|"(?:\\.|[^"\\])*"\S*/g) ?? []).map((it, at) => [at > 0 && ", ", isIri(it) ? term(it) : literal(it).value]);

/** Proofs of the values that are at fault. If a value is missing, of the classes that make the shape apply. */
async function evidence({ focusNode, resultPath, value }, draft) {
  for (const predicate of [resultPath, expand("rdf:type")].filter((it) => it && isIri(it))) {
    const query = `SELECT ?o { ${values("?it", [focusNode])} ?it ${predicate} ?o } LIMIT ${PROOFS_MAX}`;
    const objects = value && predicate === resultPath ? [value] : (await select(query, pinned(draft))).flat();
    if (objects.length > 0) return html("div", {}, objects.map((object) => proof([focusNode, predicate, object], draft)));
  }
  return note("No single fact is at fault. tessera validate --draft has the whole result.");
}
