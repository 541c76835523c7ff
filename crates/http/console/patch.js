// What a version or a draft changes, as the node tells it. A change is a row of a patch.
//
// `sides` are the version before and the version or draft after. One that can no longer be read is `undefined`.

import { opening, pinned, request, select, values } from "./api.js";
import { expand, isBlank, isIri, numberingByStructure, readNames } from "./names.js";

const CHARACTERS_MAX = 32 << 20;
const [TERMS_PER_QUERY, TERMS_TESTED_MAX, ROWS_MAX] = [500, 20000, 10000];

/** Its code, three terms, and perhaps a graph and a comment. */
export const PATCH_ROW = /^([AD]) (\S+) (\S+) ("(?:\\.|[^"\\])*"\S*|\S+) (?:(\S+) )?\.(?: # (.*))?$/s;

/** A change with a `remark` is of a triple that holds on both sides. */
async function readPart(path, form) {
  const { text, isWhole } = await opening(await request(`${path}form=${form}`), CHARACTERS_MAX);
  const change = ([, code, s, p, o, graph, remark]) => ({ isAdded: code === "A", triple: [s, p, o], graph, remark });
  return { form, isWhole, changes: text.split("\n").slice(0, -1).map((line) => change(line.match(PATCH_ROW))) };
}

/** The asserted part and the inferred one, or a single part if the node can no longer tell those apart. */
export function readParts(version) {
  const path = typeof version === "string" ? `versions/latest/changes?draft=${encodeURIComponent(version)}&` : `versions/${version}/changes?`;
  return Promise.all(["asserted", "inferred"].map((form) => readPart(path, form)))
    .catch(async (error) => (error.status === 410 ? [await readPart(path, "expanded")] : Promise.reject(error)));
}

/** Those of the `terms` that match none of the `patterns` in a version. */
export async function absent(terms, version, patterns) {
  const [left, test] = [new Set(terms), patterns.map((it) => `EXISTS { ${it} }`).join(" || ")];
  for (let start = 0; start < terms.length; start += TERMS_PER_QUERY) {
    const query = `SELECT ?it { ${values("?it", terms.slice(start, start + TERMS_PER_QUERY))} FILTER(${test}) }`;
    for (const [it] of await select(query, pinned(version))) left.delete(it);
  }
  return left;
}

/** The terms and the classes that came, or else those that went. Only the version in which a term would be missing can tell that it is. */
export async function turnover(parts, isAdded, sides) {
  const changes = parts.flatMap((it) => it.changes).filter(({ triple }) => isIri(triple[0]));
  const isOneSided = (change) => change.isAdded === isAdded && !change.remark;
  const [type, ...kinds] = ["rdf:type", "owl:Class", "rdfs:Class"].map(expand);
  const declarations = changes.filter(({ triple }) => triple[1] === type && kinds.includes(triple[2]));
  const onlyOneSided = (some) => [...Map.groupBy(some, ({ triple }) => triple[0])].filter(([, own]) => own.every(isOneSided)).map(([it]) => it);
  const [suspects, other] = [onlyOneSided(changes), sides[Number(!isAdded)]];
  const isTested = other !== undefined;
  const classes = onlyOneSided(declarations);
  const test = (terms, patterns) => absent(terms.slice(0, TERMS_TESTED_MAX), other, patterns);
  return {
    terms: isTested ? await test(suspects, ["?it ?p ?o"]) : suspects.length > 0 ? undefined : new Set(),
    classes: isTested ? await test(classes, kinds.map((kind) => `?it a ${kind}`)) : new Set(classes),
    isWhole: parts.every((it) => it.isWhole) && (!isTested || suspects.length <= TERMS_TESTED_MAX),
  };
}

/** For each other name that one of the `written` terms has on both sides, that term. All that changes of the one changes of the other. */
export async function aliasesOf(written, sides) {
  if (written.length === 0 || sides.includes(undefined)) return new Map();
  const query = `SELECT ?alias ?it { ${values("?it", written.slice(0, TERMS_PER_QUERY))} ?it owl:sameAs ?alias FILTER(?alias != ?it) } LIMIT ${ROWS_MAX}`;
  const [before, after] = await Promise.all(sides.map((side) => select(query, pinned(side))));
  const [stays, isWritten] = [new Set(before.map(String)), new Set(written)];
  return new Map(after.filter((pair) => stays.has(String(pair)) && !isWritten.has(pair[0])));
}

/**
 * Those of the `changes` of one subject that have an equal on the other side. An ontology has a blank node for each place where it
 * writes an expression, so a class can lose its parent's "part of some heart" and keep its own.
 */
export async function copiesAmong(changes, sides) {
  const copies = new Set();
  for (const [isAdded, some] of Map.groupBy(changes.filter(({ triple, remark }) => isBlank(triple[2]) && !remark), (it) => it.isAdded)) {
    const [own, other] = [sides[Number(isAdded)], sides[Number(!isAdded)]];
    if (other === undefined) continue;
    const query = `SELECT ?p ?o { ${values("?it", [some[0].triple[0]])} ?it ?p ?o FILTER isBlank(?o) } LIMIT ${ROWS_MAX}`;
    const pairs = [some.map(({ triple }) => triple.slice(1)), await select(query, pinned(other))];
    const numbers = new Map();
    const [ours, theirs] = await Promise.all([own ?? other, other].map(async (side, at) => {
      const number = numberingByStructure(await readNames(pairs[at].map(([, object]) => object), side), numbers);
      return pairs[at].map(([predicate, object]) => `${predicate} ${number(object)}`);
    }));
    const held = new Set(theirs);
    some.forEach((change, at) => held.has(ours[at]) && copies.add(change));
  }
  return copies;
}
