// Why a fact holds.

import { get, inFull, pinned, splitTriple } from "./api.js";
import { badge, html, later, unfolding } from "./dom.js";
import { learnNames } from "./names.js";
import { id, toldApart } from "./terms.js";
import { REASONS } from "./words.js";

/** How many steps of a proof are unfolded at first. The rest is drawn on demand, however deep it goes. */
const STEPS_UNFOLDED = 12;
/** So many are searched for terms with the same label. */
const STEPS_NAMED = 300;

export function prove(fact, version) {
  const [s, p, o] = fact.map(inFull);
  return get(`explain?${new URLSearchParams({ s, p, o, ...pinned(version) })}`);
}

export const proof = (fact, version) => html("div", { class: "proof" }, later(prove(fact, version).then((root) => draw(root, version))));

async function draw(root, version) {
  const steps = [root];
  for (let at = 0; at < Math.min(steps.length, STEPS_NAMED); at++) steps.push(...(steps[at].premises ?? []));
  const terms = steps.flatMap(({ triple }) => splitTriple(triple));
  await learnNames(terms, version);
  return step(root, toldApart(terms), { left: STEPS_UNFOLDED });
}

/** A button for a row of a table, which shows the proof below it. */
export const why = (fact, version) => unfolding("why?", "reason", () => proof(fact, version));

const byRule = (rule, repeated) =>
  badge([REASONS.has(rule) ? [REASONS.get(rule), " · "] : "by ", rule, repeated && ", as above"], "inferred");

/** The tooltip has the batch's whole id, with the hash that `tessera ingest` appends to a file's name, and the graphs. */
function asserted(batch, graphs) {
  const title = `batch ${batch}\nheld by ${graphs.map((graph) => graph ?? "the unnamed graph").join(", ")}`;
  return Object.assign(badge(`asserted in ${batch.replace(/-[0-9a-f]{16,32}$/, "")}`), { title });
}

/** A condition's text has IRIs, and an axiom's has that of whatever has no label. */
const withIds = (text) => text.split(/(<\w+:[^\s<>]+>)/).map((part, at) => (at % 2 ? id(part) : part));

/** What a rule took besides its premises. The words before the colon say of what kind that is. */
function condition(text) {
  const [, kind, rest] = text.match(/^(.*?): (.*)$/s);
  return html("div", { class: "leaf" }, badge(kind), " ", withIds(rest));
}

function step({ triple, batch, graphs, rule, axioms, conditions = [], premises = [], repeated }, show, unfolded) {
  const reason = rule ? byRule(rule, repeated) : asserted(batch, graphs ?? []);
  const line = [splitTriple(triple).map((text) => [show(text), " "]), reason];
  if (!premises.length && !conditions.length) return html("div", { class: "leaf" }, line);

  const details = html("details", {}, html("summary", {}, line));
  const below = (budget) => [...conditions.map(condition), ...(axioms?.map((text) => html("div", { class: "leaf" }, withIds(text))) ?? premises.map((it) => step(it, show, budget)))];
  const unfold = (budget) => details.children.length === 1 && details.append(...below(budget));
  details.addEventListener("toggle", () => unfold({ left: STEPS_UNFOLDED }));
  details.open = unfolded.left-- > 0;
  if (details.open) unfold(unfolded);
  return details;
}
