// What a version or a draft adds and removes, by the thing that each triple is about.

import { ASSERTED, inFull, opening, pinned, request, select, splitTriple, values } from "./api.js";
import { badge, card, count, html, later, note, table } from "./dom.js";
import { byName, expand, isBlank, isIri, learnNames, nameAsIn, nameOf } from "./names.js";
import { why } from "./proof.js";
import { term, toldApart } from "./terms.js";

const [ROWS_SHOWN, ROWS_MAX, THINGS_PER_PAGE, TERMS_PER_QUERY] = [15, 1000, 30, 500];
/** So many things are given their labels at once, and so many are tested for being new or gone. */
const THINGS_NAMED = 2000;
/** A draft that changes no more things than this shows all their triples at once. */
const THINGS_UNFOLDED = 3;
const PATCH_CHARACTERS_MAX = 32 << 20;

export async function changesPage(status, number) {
  const version = Number(number || status.version);
  nameAsIn(version, version - 1);
  // Changes are kept for longer than their versions. Without those, terms have their latest labels, and there are no proofs.
  const sides = version - 1 > status.version - status.versions_kept ? [version - 1, version] : undefined;
  const patch = await readPatch(`versions/${version}/changes?form=canonical`);
  return [
    html("div", { class: "heading" }, html("h1", {}, `What version ${version} changed`), note(totals(patch))),
    await patchCards(patch, sides),
  ];
}

export async function readPatch(path) {
  const { text, isWhole } = await opening(await request(path), PATCH_CHARACTERS_MAX);
  return { isWhole, changes: text.split("\n").slice(0, -1).map((line) => ({ isAdded: line[0] === "A", triple: splitTriple(line.slice(2)) })) };
}

const signed = (changes) => [true, false].map((isAdded) => count(changes.filter((change) => change.isAdded === isAdded).length));
const grouped = (changes, position) => [...Map.groupBy(changes, ({ triple }) => triple[position])].sort(([, one], [, other]) => other.length - one.length);

export function totals({ changes, isWhole }) {
  const [added, removed] = signed(changes);
  return `${isWhole ? "" : "Only the start, of which tessera diff has the rest: "}${added} ${added === "1" ? "triple" : "triples"} added and ${removed} removed`;
}

/** `sides` are the version before and the version or draft after, if both can be read. */
export async function patchCards({ changes }, sides) {
  const rows = grouped(changes, 1).map(([predicate, some]) => [term(predicate), ...signed(some)]);
  return [
    changes.some(({ triple }) => triple[1] === expand("owl:sameAs")) &&
      note("Things that are the same have their facts under one of their names. Where that name has changed, the facts show as removed and added."),
    html("div", { class: "columns" },
      card("By thing", await thingsList(changes, sides)),
      card("By predicate", table(["predicate", "#added", "#removed"], rows, "Nothing.", ROWS_SHOWN))),
  ];
}

/** The thing that was `edited` comes first. Then come the new ones, those that are gone, the most changed, and the blank nodes. */
export async function thingsList(changes, sides, edited = undefined) {
  const things = grouped(changes, 0).map(([subject, some]) => ({ subject, some }));
  const [fresh, gone] = await Promise.all([true, false].map((isAdded) => onOneSideOnly(things.filter(({ subject }) => !isBlank(subject)), isAdded, sides)));
  const rank = ({ subject }) => [subject === edited, fresh.has(subject), gone.has(subject), !isBlank(subject), true].indexOf(true);
  things.sort((one, other) => rank(one) - rank(other));
  const learn = (page) => learnBoth(page.map(({ subject, some }) => ({ isAdded: some.at(-1).isAdded, triple: [subject] })), sides);
  await learn(things.slice(0, THINGS_NAMED));

  function thing({ subject, some }) {
    const [added, removed] = signed(some);
    const mark = (fresh.has(subject) && badge("new term", "good")) || (gone.has(subject) && badge("removed term", "bad"));
    const details = html("details", {}, html("summary", {}, term(subject), html("small", {}, ` +${added} −${removed} `), mark));
    details.addEventListener("toggle", () => details.append(later(triplesOf(some, sides))), { once: true });
    details.open = subject === edited || (typeof sides?.[1] === "string" && things.length <= THINGS_UNFOLDED);
    return details;
  }
  function pages(left) {
    const rest = left.slice(THINGS_PER_PAGE);
    const next = () => more.replaceWith(later(learn(rest.slice(0, THINGS_PER_PAGE)).then(() => html("div", {}, pages(rest)))));
    const more = rest.length > 0 && html("button", { class: "link", onclick: next }, `show more of the other ${count(rest.length)}`);
    return [...left.slice(0, THINGS_PER_PAGE).map(thing), more].filter(Boolean);
  }
  const list = html("div", { class: "things" }, pages(things));
  const filter = ({ target }) => list.replaceChildren(...pages(things.filter(({ subject }) => `${nameOf(subject)} ${subject}`.toLowerCase().includes(target.value.toLowerCase()))));
  const placeholder = things.length > THINGS_NAMED ? `Filter the first ${count(THINGS_NAMED)}` : `Filter ${count(things.length)} things`;
  return things.length === 0 ? note("Nothing changes.") : [!edited && html("input", { type: "search", placeholder, "aria-label": "Filter", oninput: filter }), list];
}

/** The things that are new, or else those that are gone. If the versions cannot be asked, a label that comes or goes with a type must tell. */
async function onOneSideOnly(things, isAdded, sides) {
  const telling = ["rdfs:label", "rdf:type"].map(expand);
  const signs = (some) => telling.filter((predicate) => some.some(({ triple }) => triple[1] === predicate)).length;
  const likely = things.filter(({ some }) => some.every((it) => it.isAdded === isAdded)).map(({ subject, some }) => [subject, signs(some)]);
  if (!sides) return new Set(likely.filter(([, seen]) => seen === telling.length).map(([subject]) => subject));
  const likeliest = likely.sort(([, one], [, other]) => other - one).slice(0, THINGS_NAMED);
  return absent(likeliest.map(([subject]) => subject), sides[isAdded ? 0 : 1], ["?it ?p ?o"]);
}

/** Those of the `terms` that match none of the `patterns` in a version. */
async function absent(terms, version, patterns) {
  const [left, test] = [new Set(terms), patterns.map((it) => `EXISTS { ${it} }`).join(" || ")];
  for (let start = 0; start < terms.length; start += TERMS_PER_QUERY) {
    const query = `SELECT ?it { ${values("?it", terms.slice(start, start + TERMS_PER_QUERY))} FILTER(${test}) }`;
    for (const [it] of await select(query, pinned(version))) left.delete(it);
  }
  return left;
}

/** What was removed may have a label, or be a restriction, only in the version before. */
async function learnBoth(changes, sides) {
  for (const isAdded of [true, false]) {
    await learnNames(changes.filter((it) => it.isAdded === isAdded).flatMap(({ triple }) => triple), sides?.[Number(isAdded)]);
  }
}

async function triplesOf(changes, sides) {
  const shown = changes.slice(0, ROWS_MAX);
  await learnBoth(shown, sides);
  const query = `SELECT ?p ?o { ${values("?it", [shown[0].triple[0]])} ?it ?p ?o } LIMIT 10000`;
  const asserted = await Promise.all((sides ?? []).map(async (side) => new Set((await select(query, { ...ASSERTED, ...pinned(side) })).map((row) => String(row.map(inFull))))));
  const origin = ({ isAdded, triple }) => (asserted[Number(isAdded)]?.has(String(triple.slice(1))) ? "asserted" : "inferred");
  // A mistyped class looks like any other, but for this.
  const objects = shown.filter((it) => it.isAdded && origin(it) === "asserted").map(({ triple }) => triple[2]).filter(isIri);
  const unknown = typeof sides?.[1] === "string" ? await absent(objects, sides[0], ["?it ?p ?o", "?s ?p ?it"]) : new Set();
  shown.sort((one, other) => origin(one).localeCompare(origin(other)) || byName(one.triple[1], other.triple[1]));
  const cell = toldApart(shown.flatMap(({ triple }) => triple));
  const row = (change) => {
    const { isAdded, triple } = change;
    return [
      badge(isAdded ? "added" : "removed", isAdded ? "good" : "bad"),
      cell(triple[1]),
      [cell(triple[2]), unknown.has(triple[2]) && [" ", badge("not used before", "busy")]],
      sides && badge(origin(change), origin(change)),
      sides && why(triple, sides[Number(isAdded)]),
    ];
  };
  return html("div", { class: "facts" }, table(["#", "predicate", "object", "#", "#"], shown.map(row), "", ROWS_SHOWN));
}
