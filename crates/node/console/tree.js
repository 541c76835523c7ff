// The hierarchy of classes or properties, as it is asserted. Branches are fetched when they are opened.

import { ASSERTED, select, values } from "./api.js";
import { card, html, later, note } from "./dom.js";
import { byName, isIri, learnNames } from "./names.js";
import { term } from "./terms.js";

const CHILDREN_MAX = 300;
const ANCESTORS_MAX = 200;
/** The whole tree starts with so many levels open, where a level has few branches. */
const [LEVELS_OPEN, FEW] = [3, 4];

/** A class that is defined as `A and …` is a child of A. */
const childOf = (child, parent) => `{ ${child} rdfs:subClassOf|rdfs:subPropertyOf ${parent} } UNION
  { ${child} owl:equivalentClass/owl:intersectionOf/rdf:rest*/rdf:first ${parent} } FILTER(isIRI(${child}) && isIRI(${parent}))`;

/** The classes and the properties that have children and no parent. */
export async function wholeTree(version) {
  const roots = (below) => `{ SELECT DISTINCT ?it { [] ${below} ?it } } FILTER isIRI(?it) FILTER NOT EXISTS { ${childOf("?it", "?parent")} }`;
  const [classes, properties] = await Promise.all(["rdfs:subClassOf", "rdfs:subPropertyOf"].map((below) => branches(roots(below), version, [], LEVELS_OPEN)));
  return html("section", {}, html("h2", {}, "Classes"), classes, html("h2", {}, "Properties"), properties);
}

/** Every way down to `it`, and its children. */
export async function treeAround(it, version) {
  if (!isIri(it)) return null;
  const [links, seen] = [[], new Set([it])];
  for (let level = [it]; level.length > 0 && seen.size < ANCESTORS_MAX;) {
    const found = await select(`SELECT DISTINCT ?it ?up { ${values("?it", level)} ${childOf("?it", "?up")} } LIMIT ${ANCESTORS_MAX}`, { ...ASSERTED, version });
    links.push(...found.filter(([child, parent]) => child !== parent));
    level = found.map(([, parent]) => parent).filter((parent) => !seen.has(parent) && seen.add(parent));
  }
  const below = await childrenOf(it, version);
  if (links.length === 0 && !below.querySelector(".term")) return null;
  await learnNames([...seen], version);
  const opened = new Set();
  function way(node) {
    if (opened.has(node)) return branch(node, true, version);
    opened.add(node);
    if (node === it) return html("details", { open: "", class: "here" }, html("summary", {}, term(it)), below);
    const onTheWay = links.filter(([, parent]) => parent === node).map(([child]) => child).sort(byName);
    const siblings = html("button", { class: "link", title: "Show the other children" }, "…");
    const children = html("div", {}, onTheWay.map(way));
    siblings.addEventListener("click", () => {
      siblings.remove();
      children.append(later(childrenOf(node, version, onTheWay)));
    });
    return html("details", { open: "" }, html("summary", {}, term(node), " ", siblings), children);
  }
  const roots = [...seen].filter((node) => links.every(([child]) => child !== node));
  return card("Tree", html("div", { class: "tree" }, (roots.length ? roots : [it]).map(way)));
}

const childrenOf = (parent, version, ...rest) => branches(`${values("?up", [parent])} ${childOf("?it", "?up")}`, version, ...rest);

async function branches(pattern, version, except = [], levelsOpen = 0) {
  const query = `SELECT ?it (EXISTS { ${childOf("?child", "?it")} } AS ?more) { { SELECT DISTINCT ?it { ${pattern} } LIMIT ${CHILDREN_MAX + 1} } }`;
  const rows = await select(query, { ...ASSERTED, version });
  await learnNames(rows.map(([node]) => node), version);
  const shown = rows.slice(0, CHILDREN_MAX).filter(([node]) => !except.includes(node)).sort(([one], [other]) => byName(one, other));
  return html("div", { class: "tree" },
    shown.map(([node, hasChildren]) => branch(node, hasChildren === "true", version, shown.length > FEW ? 0 : levelsOpen)),
    rows.length === 0 && levelsOpen > 0 && note("None has a parent."),
    rows.length > CHILDREN_MAX && note("There are more, which a search can find."));
}

function branch(node, hasChildren, version, levelsOpen = 0) {
  if (!hasChildren) return html("div", { class: "leaf" }, term(node));
  const details = html("details", {}, html("summary", {}, term(node)));
  details.addEventListener("toggle", () => details.append(later(childrenOf(node, version, [], levelsOpen - 1))), { once: true });
  details.open = levelsOpen > 0;
  return details;
}
