// Pictures of a term's neighbours, and of the links that hold a clique together.

import { ASSERTED, select, splitTriple, values } from "./api.js";
import { card, html, note, svg } from "./dom.js";
import { byName, expand, isIri, labelOf, learnNames, nameOf, shorten } from "./names.js";
import { proof, prove } from "./proof.js";
import { pageOf } from "./terms.js";

const NEIGHBOURS_MAX = 10;
const MEMBERS_MAX = 24;
const PROOFS_MAX = 8;
const [BOX, GAP, ROW] = [180, 160, 34];

export async function neighboursPicture(it, version) {
  // A restriction is drawn as one arrow, as `part of` for `part of some blood`.
  const arrows = (from, to) => `${values("?it", [it])} { ${from} ?p ${to} } UNION
    { ${from} rdfs:subClassOf|(owl:equivalentClass/owl:intersectionOf/rdf:rest*/rdf:first) ?r . ?r owl:onProperty ?p ; owl:someValuesFrom|owl:hasValue ${to} }
    FILTER(isIRI(?other) && isIRI(?p) && ?other != ?it && ?p != owl:sameAs && ?p != rdfs:isDefinedBy && !STRSTARTS(STR(?other), STR(owl:)))`;
  const ask = (pattern) => select(`SELECT DISTINCT ?other ?p { ${pattern} } LIMIT ${10 * NEIGHBOURS_MAX}`, { ...ASSERTED, version });
  const found = await Promise.all([arrows("?other", "?it"), arrows("?it", "?other")].map(ask));
  if (found.flat().length === 0) return null;
  await learnNames(found.flat(2), version);
  const [incoming, outgoing] = found.map(varied);
  const column = (rows) => rows.map(([other]) => ({ term: other, text: nameOf(other), isCutAtStart: !labelOf(other) }));
  const columns = [incoming, [[it]], outgoing].map(column);
  const edges = [
    ...incoming.map(([, p], row) => ({ from: columns[0][row], to: columns[1][0], text: nameOf(p), isNamedAtStart: true })),
    ...outgoing.map(([, p], row) => ({ from: columns[1][0], to: columns[2][row], text: nameOf(p) })),
  ];
  const isWhole = found.every((rows) => rows.length <= NEIGHBOURS_MAX);
  return card("Neighbours", picture("Neighbours", it, columns, edges), note(`${isWhole ? "The" : "Some of the"} asserted links. A restriction is drawn as one arrow.`));
}

/** So many of `rows` as fit, with as many different predicates as possible. */
function varied(rows) {
  const groups = [...Map.groupBy(rows, ([, predicate]) => predicate).values()];
  const chosen = groups.flatMap((group) => group.map((row, rank) => ({ row, rank }))).sort((one, other) => one.rank - other.rank);
  return chosen.slice(0, NEIGHBOURS_MAX).map(({ row }) => row).sort((one, other) => byName(one[1], other[1]) || byName(one[0], other[0]));
}

/** Follows the asserted links from `it`. What joins it to the other `aliases` is read off their proofs. */
export async function cliquePicture(it, version, aliases) {
  const [sameAs, links, reached] = [expand("owl:sameAs"), new Map(), new Set([it])];
  const link = (one, other, rule) => one !== other && links.set(String([one, other].sort()), { ends: [one, other], rule });
  for (let level = [it]; level.length > 0 && reached.size <= MEMBERS_MAX;) {
    const pattern = `{ ${values("?a", level)} ?a owl:sameAs ?b } UNION { ${values("?b", level)} ?a owl:sameAs ?b }`;
    const found = await select(`SELECT ?a ?b { ${pattern} FILTER(!isLiteral(?b)) } LIMIT ${4 * MEMBERS_MAX}`, { ...ASSERTED, version });
    found.forEach((ends) => link(...ends));
    level = found.flat().filter((member) => !reached.has(member) && reached.add(member));
  }
  function collect({ triple, rule, premises = [] }) {
    const [one, predicate, other] = splitTriple(triple);
    if (predicate !== sameAs || rule?.startsWith("eq-")) return premises.forEach(collect);
    link(one, other, rule);
    reached.add(one).add(other);
  }
  for (let proofs = 0, alias; proofs < PROOFS_MAX && reached.size <= MEMBERS_MAX && (alias = aliases.find((it) => !reached.has(it))); proofs++) {
    collect(await prove([it, sameAs, alias], version));
    reached.add(alias);
  }

  const box = (member) => ({ term: member, text: isIri(member) ? shorten(member).join("") : "a blank node", isCutAtStart: true });
  const [boxes, columns] = [new Map([[it, box(it)]]), []];
  for (let level = [it]; level.length > 0;) {
    columns.push(level.map((member) => boxes.get(member)));
    const next = level.flatMap((member) => [...links.values()].flatMap(({ ends }) => (ends.includes(member) ? ends : [])));
    level = next.filter((member) => !boxes.has(member) && boxes.size < MEMBERS_MAX && boxes.set(member, box(member)));
  }
  const reason = html("div", {});
  const edges = [...links.values()].filter(({ ends }) => ends.every((end) => boxes.has(end))).map(({ ends: [one, other], rule }) => ({
    from: boxes.get(one),
    to: boxes.get(other),
    text: rule ? `by ${rule}` : "asserted",
    isInferred: Boolean(rule),
    onclick: () => reason.replaceChildren(proof([one, sameAs, other], version)),
  }));
  const extent = boxes.size > aliases.length ? "The links" : "The nearest links";
  return card("What makes them the same", picture("The links of the clique", it, columns, edges), note(`${extent}. Click one for its source.`), reason);
}

/** `columns` hold boxes, which `edges` join. */
function picture(name, centre, columns, edges) {
  columns = columns.filter((column) => column.length > 0);
  const [width, height] = [columns.length * (BOX + GAP) - GAP, Math.max(...columns.map((column) => column.length)) * ROW + 10];
  columns.forEach((column, x) => column.forEach((box, y) => Object.assign(box, { x: x * (BOX + GAP), y: height / 2 + (y - (column.length - 1) / 2) * ROW })));
  const cut = (text, length, atStart) => (text.length <= length ? text : atStart ? `…${text.slice(1 - length)}` : `${text.slice(0, length - 1)}…`);

  function edge({ from, to, text, isNamedAtStart, isInferred, onclick }) {
    const [left, right] = from.x <= to.x ? [from, to] : [to, from];
    const [start, end] = [left.x + BOX, left.x === right.x ? right.x + BOX : right.x];
    // It runs level where its name stands, and bends at the other end.
    const [bend, straight] = isNamedAtStart ? [end - 20, `H ${end - 40}`] : [start + 20, ""];
    const d = `M ${start} ${left.y} ${straight} C ${bend} ${left.y} ${bend} ${right.y} ${Math.min(bend + 20, end)} ${right.y} H ${end}`;
    const place = isNamedAtStart ? { x: start + 5, y: left.y - 5 } : { x: end - 9, y: right.y - 5, "text-anchor": "end" };
    return svg("g", { class: isInferred ? "edge inferred" : "edge", ...(onclick && { onclick, role: "button" }) },
      svg("title", {}, text), svg("path", { d }), !onclick && svg("polygon", { points: `${end},${right.y} ${end - 7},${right.y - 4} ${end - 7},${right.y + 4}` }),
      start !== end && svg("text", place, cut(text, 19)));
  }
  const drawn = ({ term, text, x, y, isCutAtStart }) => svg("a", { href: pageOf(term), class: term === centre ? "here" : "" },
    svg("title", {}, `${text}\n${term}`),
    svg("rect", { x, y: y - 13, width: BOX, height: 26, rx: 5 }),
    svg("text", { x: x + BOX / 2, y: y + 4, "text-anchor": "middle" }, cut(text, isCutAtStart ? 22 : 25, isCutAtStart)));
  const size = { width: width + 20, height, viewBox: `-1 0 ${width + 20} ${height}` };
  return svg("svg", { class: columns.length > 3 ? "picture" : "picture fits", ...size, role: "group", "aria-label": name }, edges.map(edge), columns.flat().map(drawn));
}
