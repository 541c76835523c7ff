// The hierarchy of classes or properties, as it is inferred or asserted. Branches are fetched when they are opened.

import { ASSERTED, inFull, select, values } from "./api.js";
import { html, later, note } from "./dom.js";
import { byName, isIri, learnNames } from "./names.js";
import { term } from "./terms.js";

const CHILDREN_MAX = 300;
const ANCESTORS_MAX = 200;
/** The whole tree starts with so many levels open, where a level has few branches. */
const [LEVELS_OPEN, FEW] = [3, 4];
/**
 * To find a class's inferred children, all its descendants must be tested. If they are many, the children that are asserted too are
 * shown first. If they are very many, the others are sought only on request.
 */
const [MANY, VERY_MANY] = [3000, 100_000];
/** To find the roots takes as long as to test one descendant for so many triples of the hierarchy. */
const TRIPLES_PER_TEST = 20;

const UNDER = "rdfs:subClassOf|rdfs:subPropertyOf";

/** Equivalent classes are not below each other, and nothing is below those that hold everything. */
const strictlyBelow = (low, high) => `{ ${low} ${UNDER} ${high}
  FILTER(isIRI(${low}) && isIRI(${high}) && ${low} != ${high} && ${low} != owl:Nothing && ${high} NOT IN (owl:Thing, rdfs:Resource))
  FILTER NOT EXISTS { ${high} ${UNDER} ${low} } }`;

/** A class that is defined as `A and …` is a child of A. */
const assertedChild = (child, parent) => `{ ${child} ${UNDER} ${parent} } UNION
  { ${child} owl:equivalentClass/owl:intersectionOf/rdf:rest*/rdf:first ${parent} } FILTER(isIRI(${child}) && isIRI(${parent}))`;

/** `below` holds at least of a child and its parent, and `childOf` only of them. */
const HIERARCHIES = {
  inferred: {
    view: {},
    below: strictlyBelow,
    childOf: (child, parent) => `${strictlyBelow(child, parent)} FILTER NOT EXISTS { ${strictlyBelow(child, "?between")} ${strictlyBelow("?between", parent)} }`,
  },
  asserted: { view: ASSERTED, below: assertedChild, childOf: assertedChild },
};

const chosen = () => (sessionStorage.getItem("hierarchy") === "asserted" ? "asserted" : "inferred");
const below = (low, high) => HIERARCHIES[chosen()].below(low, high);
const childOf = (child, parent) => HIERARCHIES[chosen()].childOf(child, parent);
const ask = (query, version) => select(query, { ...HIERARCHIES[chosen()].view, version });

/** A card with the tree that `draw` makes, and a choice of hierarchy that holds for all pages. */
function treeCard(title, tree, draw) {
  const holder = html("div", {}, tree);
  function choose({ target }) {
    sessionStorage.setItem("hierarchy", target.value);
    holder.replaceChildren(later(draw().then((tree) => tree ?? note("It has neither parent nor child."))));
  }
  const options = Object.keys(HIERARCHIES).map((name) => html("option", name === chosen() ? { selected: "" } : {}, name));
  return html("section", {}, html("div", { class: "bar title" }, html("h2", {}, title), html("select", { "aria-label": "Hierarchy", onchange: choose }, options)), holder);
}

export const wholeTree = (version) => treeCard("Classes", later(fromRoots(version)), () => fromRoots(version));

export async function treeAround(it, version) {
  const tree = isIri(it) && (await waysTo(it, version));
  return tree && treeCard("Tree", tree, () => waysTo(it, version));
}

/** The classes and the properties that have children and no parent. */
async function fromRoots(version) {
  function roots(under) {
    const parents = `{ SELECT DISTINCT ?it { [] ${under} ?it } }`;
    const isRoot = `FILTER NOT EXISTS { ${below("?it", "?parent")} } FILTER EXISTS { ${below("?child", "?it")} }`;
    const asserted = `${parents} FILTER NOT EXISTS { ?it ${under} ?parent FILTER(isIRI(?parent) && ?parent != ?it && ?parent != owl:Thing) }`;
    return level({ all: `${parents} ${isRoot}`, test: isRoot, asserted, triples: `[] ${under} []`, triplesPerTest: TRIPLES_PER_TEST }, version, [], LEVELS_OPEN);
  }
  const [classes, properties] = await Promise.all(["rdfs:subClassOf", "rdfs:subPropertyOf"].map(roots));
  return html("div", {}, classes, html("h2", {}, "Properties"), properties);
}

/** Every way down to `it`, and its children. */
async function waysTo(it, version) {
  const [links, seen] = [[], new Set([it])];
  for (let level = [it]; level.length > 0 && seen.size < ANCESTORS_MAX;) {
    const found = await ask(`SELECT DISTINCT ?it ?up { ${values("?it", level)} ${childOf("?it", "?up")} } LIMIT ${ANCESTORS_MAX}`, version);
    links.push(...found.filter(([child, parent]) => child !== parent));
    level = found.map(([, parent]) => parent).filter((parent) => !seen.has(parent) && seen.add(parent));
  }
  const offspring = await childrenOf(it, version);
  if (links.length === 0 && !offspring.querySelector(".term")) return null;
  await learnNames([...seen], version);
  const opened = new Set();
  function way(node) {
    if (opened.has(node)) return branch(node, true, version);
    opened.add(node);
    if (node === it) return html("details", { open: "", class: "here" }, html("summary", {}, term(it)), offspring);
    const onTheWay = links.filter(([, parent]) => parent === node).map(([child]) => child).sort(byName);
    const siblings = html("button", { class: "link", title: "Show the other children" }, "…");
    const children = html("div", {}, onTheWay.map(way));
    siblings.addEventListener("click", () => {
      siblings.remove();
      children.append(later(childrenOf(node, version, onTheWay)));
    });
    return html("details", { open: "" }, html("summary", {}, term(node), " ", siblings), children);
  }
  const roots = [...seen].filter((node) => links.every(([child]) => child !== node)).sort(byName);
  return html("div", { class: "tree" }, (roots.length ? roots : [it]).map(way));
}

function childrenOf(parent, version, ...rest) {
  const [up, isChild] = [inFull(parent), childOf("?it", inFull(parent))];
  return level({ all: isChild, test: isChild, asserted: `?it ${UNDER} ${up}`, triples: `[] rdfs:subClassOf ${up}`, triplesPerTest: 1 }, version, ...rest);
}

/** The solutions of `all`, which take as long to find as there are `triples`. Most of them match `asserted`, and pass `test`. */
async function level({ all, test, asserted, triples, triplesPerTest }, version, except = [], levelsOpen = 0) {
  const [[count]] = chosen() === "inferred" ? await ask(`SELECT (COUNT(*) AS ?count) { ${triples} }`, version) : [[0]];
  if (count / triplesPerTest <= MANY) {
    const rows = await found(all, version);
    return html("div", { class: "tree" }, branches(rows, version, except, levelsOpen), rows.length === 0 && levelsOpen === LEVELS_OPEN && note("None has a parent."));
  }
  const likely = await select(`SELECT DISTINCT ?it { ${asserted} FILTER isIRI(?it) } LIMIT ${CHILDREN_MAX + 1}`, { ...ASSERTED, version });
  const first = await found(`${values("?it", likely.flat())} ${test}`, version);
  const others = () => later(found(all, version).then((rows) => branches(rows, version, [...except, ...first.map(([node]) => node)], 0)));
  const onclick = ({ target }) => target.replaceWith(others());
  const rest = () => (count / triplesPerTest <= VERY_MANY ? others() : html("button", { class: "link", onclick }, "Look for more that are only inferred"));
  return html("div", { class: "tree" }, branches(first, version, except, levelsOpen), first.length <= CHILDREN_MAX && rest());
}

/** Each with whether it has children. */
async function found(pattern, version) {
  const query = `SELECT ?it (EXISTS { ${below("?child", "?it")} } AS ?more) { { SELECT DISTINCT ?it { ${pattern} } LIMIT ${CHILDREN_MAX + 1} } }`;
  const rows = await ask(query, version);
  await learnNames(rows.map(([node]) => node), version);
  return rows;
}

function branches(rows, version, except, levelsOpen) {
  const shown = rows.slice(0, CHILDREN_MAX).filter(([node]) => !except.includes(node)).sort(([one], [other]) => byName(one, other));
  return html("div", {},
    shown.map(([node, hasChildren]) => branch(node, hasChildren === "true", version, shown.length > FEW ? 0 : levelsOpen)),
    rows.length > CHILDREN_MAX && note("There are more, which a search can find."));
}

function branch(node, hasChildren, version, levelsOpen = 0) {
  if (!hasChildren) return html("div", { class: "leaf" }, term(node));
  const details = html("details", {}, html("summary", {}, term(node)));
  details.addEventListener("toggle", () => details.append(later(childrenOf(node, version, [], levelsOpen - 1))), { once: true });
  details.open = levelsOpen > 0;
  return details;
}
