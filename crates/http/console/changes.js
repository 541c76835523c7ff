// What a version or a draft asserts and deletes, and apart from that what follows, by the thing that each triple is about.

import { select } from "./api.js";
import { badge, card, count, html, later, note, table } from "./dom.js";
import { byName, isBlank, isIri, learnNames, nameAsIn, nameOf } from "./names.js";
import { absent, aliasesOf, copiesAmong, readParts, turnover } from "./patch.js";
import { why } from "./proof.js";
import { id, term, toldApart } from "./terms.js";

const [ROWS_SHOWN, ROWS_MAX, THINGS_PER_PAGE, ALIASES_SHOWN] = [15, 1000, 30, 3];
/** So many things are given their labels at once. */
const THINGS_NAMED = 2000;
/** A part of a draft with no more things than this shows all their triples at once. */
const THINGS_UNFOLDED = 3;
const UNNAMED = "<urn:tessera:unnamed>";

/** For each form of a patch: its title, and the words for its rows. */
const WORDS = {
  asserted: { title: "Asserted and deleted", heading: "asserted", removed: "deleted", nothing: "Nothing is asserted or deleted." },
  inferred: { title: "What follows", heading: "inferred", removed: "removed", nothing: "Nothing else comes or goes." },
  expanded: { title: "Facts that came and went", heading: "all", removed: "removed", nothing: "No fact came or went." },
};
const UNTOLD = "What was asserted can no longer be told from what was inferred, as the versions are not both kept. The version's batches have it.";

export async function changesPage(status, number) {
  const version = Number(number || status.version);
  nameAsIn(version, version - 1);
  // Changes are kept for longer than their versions. Without those, terms have their latest labels, and there are no proofs.
  const ifKept = (it) => select("SELECT * {}", { version: it }).then(() => it, (error) => ([404, 410].includes(error.status) ? undefined : Promise.reject(error)));
  const sides = await Promise.all([version - 1, version].map(ifKept));
  return [html("h1", {}, `What version ${version} changed`), await overview(version, sides)];
}

/** All that a version or a draft changes, with its figures. */
export async function overview(version, sides) {
  const effect = await readEffect(version, sides);
  const lists = await Promise.all(effect.parts.map((part) => thingsCard(part, effect)));
  const filter = html("input", { type: "search", placeholder: "Filter by label or id", "aria-label": "Filter", oninput: () => lists.forEach((it) => it.filter(filter.value)) });
  return html("div", { class: "stack" },
    figures(effect),
    html("div", { class: "columns" }, html("div", { class: "stack" }, html("div", { class: "bar filter" }, html("h2", {}, "By thing"), filter), lists.map((it) => it.card)), predicatesCard(effect.parts)));
}

/** The same in brief, for a draft that has `edited` one thing. */
export async function editCards(draft, sides, edited) {
  const effect = await readEffect(draft, sides);
  return Promise.all(effect.parts.map(async (part) => (await thingsCard(part, effect, edited)).card));
}

async function readEffect(version, sides) {
  const parts = await readParts(version);
  const written = parts.length > 1 ? [...new Set(parts[0].changes.map(({ triple }) => triple[0]))].filter(isIri) : [];
  const [came, went, aliases] = await Promise.all([turnover(parts, true, sides), turnover(parts, false, sides), aliasesOf(written, sides)]);
  return { parts, sides, came, went, aliases, isDraft: typeof version === "string" };
}

const signed = (changes) => [true, false].map((isAdded) => count(changes.filter((change) => change.isAdded === isAdded).length));
const balance = (changes) => `+${signed(changes).join(" −")}`;
const grouped = (changes, position) => [...Map.groupBy(changes, ({ triple }) => triple[position])].sort(([, one], [, other]) => other.length - one.length);

function figures({ came, went }) {
  const figure = (name, found, isWhole) => html("div", {}, html("dt", {}, name), html("dd", {}, found ? `${isWhole ? "" : "at least "}${count(found.size)}` : "unknown"));
  return html("dl", {}, ["terms", "classes"].map((kind) => [figure(`new ${kind}`, came[kind], came.isWhole), figure(`removed ${kind}`, went[kind], went.isWhole)]));
}

function predicatesCard(parts) {
  const byPart = parts.map(({ changes }) => new Map(grouped(changes, 1)));
  const rows = grouped(parts.flatMap(({ changes }) => changes), 1).map(([predicate]) => [term(predicate), ...byPart.map((it) => it.has(predicate) && balance(it.get(predicate)))]);
  return card("By predicate", table(["predicate", ...parts.map(({ form }) => `#${WORDS[form].heading}`)], rows, "Nothing.", ROWS_SHOWN));
}

function totals({ form, changes, isWhole }) {
  const [added, removed] = signed(changes);
  return `${isWhole ? "" : "Only the start, of which tessera diff has the rest: "}${added} ${added === "1" ? "triple" : "triples"} added and ${removed} ${WORDS[form].removed}`;
}

/** The thing that was `edited` comes first. Then come the new ones, those that are gone, the most changed, and on demand the blank nodes. */
async function thingsCard(part, { sides, came, went, aliases, isDraft }, edited = undefined) {
  const { form, changes } = part;
  const all = grouped(changes, 0).map(([subject, some]) => ({ subject, some }));
  const [repeats, things] = [true, false].map((isRepeat) => all.filter(({ subject }) => (form === "inferred" && aliases.has(subject)) === isRepeat));
  const rank = ({ subject }) => [subject === edited, came.terms?.has(subject), went.terms?.has(subject), !isBlank(subject), true].indexOf(true);
  things.sort((one, other) => rank(one) - rank(other));
  const learn = (page) => learnBoth(page.map(({ subject, some }) => ({ isAdded: some.at(-1).isAdded, triple: [subject] })), sides);
  // Whoever decides on a draft must see all that it asserts.
  const showsBlanks = isDraft && form === "asserted";
  const isShown = ({ subject }) => showsBlanks || !isBlank(subject) || subject === edited;
  await learn(things.filter(isShown).slice(0, THINGS_NAMED));

  function thing({ subject, some }) {
    const mark = (came.terms?.has(subject) && badge("new term", "good")) || (went.terms?.has(subject) && badge("removed term", "bad"));
    const details = html("details", {}, html("summary", {}, term(subject), html("small", {}, ` ${balance(some)} `), mark));
    details.addEventListener("toggle", () => details.append(later(triplesOf(some, form, sides, isDraft))), { once: true });
    details.open = subject === edited || (isDraft && things.length <= THINGS_UNFOLDED);
    return details;
  }
  function pages(left) {
    const rest = left.slice(THINGS_PER_PAGE);
    return [...left.slice(0, THINGS_PER_PAGE).map(thing), onDemand(rest, `show more of the other ${count(rest.length)}`)].filter(Boolean);
  }
  function onDemand(some, words) {
    const show = ({ target }) => target.replaceWith(later(learn(some.slice(0, THINGS_PER_PAGE)).then(() => html("div", {}, pages(some)))));
    return some.length > 0 && html("button", { class: "link", onclick: show }, words);
  }
  const [list, blanks] = [html("div", { class: "things" }), things.filter((it) => !isShown(it))];
  function filter(text) {
    const matches = ({ subject }) => `${nameOf(subject)} ${subject}`.toLowerCase().includes(text.toLowerCase());
    list.replaceChildren(...pages(things.filter((it) => isShown(it) && matches(it))));
  }
  filter("");
  const names = repeats.slice(0, ALIASES_SHOWN).map(({ subject }, at) => [at > 0 && ", ", id(subject)]);
  return {
    filter,
    card: card(WORDS[form].title,
      form === "expanded" && note(UNTOLD),
      note(changes.length > 0 ? totals(part) : WORDS[form].nothing),
      things.length > blanks.length && list,
      blanks.length > 0 && html("div", { class: "things" }, onDemand(blanks, `show ${count(blanks.length)} blank ${blanks.length === 1 ? "node" : "nodes"}`)),
      repeats.length > 0 && note(`Of those, ${balance(repeats.flatMap(({ some }) => some))} only repeat the changes under other names of the same things: `, names, repeats.length > ALIASES_SHOWN && ` and ${count(repeats.length - ALIASES_SHOWN)} more`, "."),
      things.length > THINGS_NAMED && !edited && note(`The filter knows the labels of the first ${count(THINGS_NAMED)}.`)),
  };
}

/** What was removed may have a label, or be a restriction, only in the version before. */
async function learnBoth(changes, sides) {
  for (const isAdded of [true, false]) {
    await learnNames(changes.filter((it) => it.isAdded === isAdded).flatMap(({ triple }) => triple), sides[Number(isAdded)]);
  }
}

async function triplesOf(changes, form, sides, isDraft) {
  const first = changes.slice(0, ROWS_MAX);
  const [copies] = await Promise.all([copiesAmong(first, sides), learnBoth(first, sides)]);
  const shown = form === "inferred" ? first.filter((it) => !copies.has(it)) : first;
  // A mistyped class looks like any other, but for this.
  const objects = shown.filter((it) => it.isAdded).map(({ triple }) => triple[2]).filter(isIri);
  const unknown = isDraft && form === "asserted" ? await absent(objects, sides[0], ["?it ?p ?o", "?s ?p ?it"]) : new Set();
  shown.sort((one, other) => byName(one.triple[1], other.triple[1]));
  const cell = toldApart(shown.flatMap(({ triple }) => triple));
  function row(change) {
    const { isAdded, triple, graph = UNNAMED, remark } = change;
    const remarks = [remark, copies.has(change) && `an equal one ${isAdded ? "held already" : "still holds"}`, isAdded && unknown.has(triple[2]) && "not used before"];
    // Of a triple that holds on both sides, one asks why it does so without this row.
    const side = sides[Number(remark ? !isAdded : isAdded)];
    return [
      badge(isAdded ? "added" : WORDS[form].removed, isAdded ? "good" : "bad"),
      cell(triple[1]),
      [cell(triple[2]), graph !== UNNAMED && html("small", {}, " in ", id(graph)), remarks.filter(Boolean).map((it) => [" ", badge(it, "busy")])],
      form !== "expanded" && badge(form, form),
      side !== undefined && why(triple, side),
    ];
  }
  const hidden = first.length - shown.length;
  return html("div", { class: "facts" },
    shown.length > 0 && table(["#", "predicate", "object", "#", "#"], shown.map(row), "", ROWS_SHOWN),
    hidden > 0 && note(`Left out: ${count(hidden)} that ${hidden === 1 ? "is a copy of an expression" : "are copies of expressions"} which it has both before and after.`),
    changes.length > ROWS_MAX && note(`These are of the first ${count(ROWS_MAX)}. tessera diff has the rest.`));
}
