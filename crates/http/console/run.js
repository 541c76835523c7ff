// One run, live while it lasts, and what it changed.

import { get } from "./api.js";
import { loadChart, roundsChart } from "./charts.js";
import { badge, card, columns, count, failure, html, note, seconds, size, table } from "./dom.js";
import { newConflicts } from "./sources.js";
import { term } from "./terms.js";

const ROWS_MAX = 8;
const TONES = { running: "busy", published: "good", failed: "bad", cancelled: "bad" };

/** Without a `number`, it follows the latest run. */
export async function runPage(status, number) {
  if (!status.last_run) return [card("No run yet", note("Save some data with tessera ingest, then start tessera run."))];
  const wanted = Number(number || status.last_run);
  const run = await get(`runs/${wanted}`).catch((error) => (error.status === 404 && wanted <= status.last_run ? undefined : Promise.reject(error)));
  if (!run) return [heading({ run: wanted }, status.last_run), note("Its report is no longer kept. That of a draft's run goes with the draft.")];
  const rules = run.derived_by_rule.slice(0, ROWS_MAX).map(({ rule, derived, seconds }) => [rule, count(derived), seconds.toFixed(2)]);
  const waiting = note("No round has finished yet.");
  return [
    heading(run, status.last_run),
    run.error && failure({ message: run.error }),
    run.restarts && failure({ message: `It keeps starting again from round ${run.restarts.from_round}. The last attempt ended because ${run.restarts.last_cause}` }),
    run.loading && note(`It has loaded ${count(run.loading.loaded_triples)} of ${count(run.loading.triples)} triples.`),
    figures(run),
    ...contradictions(run.changes),
    newConflicts(run.changes),
    columns(
      card("Triples by round", run.rounds.length ? roundsChart(run.rounds) : waiting),
      card("Load by worker", run.load.length ? loadChart(run.load) : waiting.cloneNode(true)),
    ),
    columns(
      predicates(run),
      card("Derived by rule", table(["rule", "#derived", "#seconds"], rules)),
    ),
    columns(cliques(run.changes), card("Attempts", attempts(run))),
    ...ignored(run.changes),
    ...layers(run.changes),
  ];
}

function heading({ run, state, rebuild, version }, latest) {
  const step = (to, text) => to >= 1 && to <= latest && html("a", { href: to === latest ? "#run" : `#run/${to}` }, text);
  return html("div", { class: "heading" },
    html("h1", {}, `Run ${run}`),
    state && badge(state, TONES[state]),
    state && note(`${rebuild ? "builds" : "extends the closure to"} version ${version}`),
    html("nav", {}, step(run - 1, "← earlier"), step(run + 1, "later →")));
}

function figures(run) {
  const sum = (name) => count(run.rounds.reduce((total, round) => total + round[name], 0));
  const shown = {
    [run.state === "published" ? "time to publish" : "time"]: seconds(run.seconds),
    "rounds": count(run.round + 1),
    "derived": sum("derived"),
    "new": sum("new"),
    "busiest worker / mean": run.load.length ? run.work_max_over_mean.toFixed(2) : "–",
    "closure on disk": run.closure_bytes ? size(run.closure_bytes) : "–",
  };
  const figure = ([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  return html("dl", {}, Object.entries(shown).map(figure));
}

function predicates({ changes, no_changes_because: reason, state, version }) {
  if (reason) return card("What changed", note(`This cannot be worked out: ${reason}`));
  if (!changes) return card("What changed", note(["failed", "cancelled"].includes(state) ? "Nothing." : "This is worked out after publication."));
  const rows = changes.predicates.slice(0, ROWS_MAX).map(({ predicate, added, triples }) =>
    [term(predicate), (added > 0 ? "+" : "") + count(added), count(triples)]);
  const others = changes.predicates_changed - rows.length;
  return card(`Changed since version ${changes.since}`,
    table(["predicate", "#added", "#triples"], rows, "Nothing."),
    changes.removed > 0 && note(`${changes.removed_is_estimate ? "About " : ""}${count(changes.removed)} triples were removed.`),
    note(others > 0 && `And ${count(others)} more. `, changes.since > 0 && html("a", { href: `#changes/${version}` }, "See the triples.")));
}

function ignored(changes) {
  const rows = (changes?.ignored_constructs ?? []).map(({ construct, triples, used_by }) =>
    [construct, count(triples), used_by.join(", ") || "no built-in set"]);
  return rows.length ? [card("Ignored by these rules", table(["construct", "#triples", "would be used by"], rows))] : [];
}

function layers(changes) {
  const spaced = (terms) => terms.flatMap((text) => [term(text), " "]);
  const unconcluded = (changes?.layers?.unconcluded ?? []).map(({ rule, example }) => [rule, spaced(example)]);
  const equated = (changes?.layers?.equated_constants ?? []).map((pair) => pair.map((text) => term(text)));
  return [
    unconcluded.length && card("Not concluded from what .srl rules conclude", table(["rule", "for one"], unconcluded)),
    equated.length && card("Equal constants in .srl rules", table(["a rule that reads", "may miss what is concluded later of"], equated)),
  ].filter(Boolean);
}

/** A card if there are any, and else nothing. */
function contradictions(changes) {
  const listed = (terms) => terms.map((text, at) => [at > 0 && " · ", term(text)]);
  const rows = (changes?.contradictions ?? []).map((it) =>
    [it.rule, count(it.count), count(it.new), [listed(it.examples), it.roots && html("div", {}, "roots: ", listed(it.roots))]]);
  return rows.length ? [card(html("a", { href: "#contradictions" }, "Contradictions"), table(["rule", "#in all", "#new", "some of the new"], rows))] : [];
}

/** Those that grew suddenly first, since they are how a wrong link shows. */
function cliques(changes) {
  const { grown_cliques: grown = [], split_cliques: split = [], largest_cliques: largest = [] } = changes ?? {};
  const row = (flag) => ({ member, members, members_before }) =>
    [[term(member), " ", flag && badge(flag, "busy")], count(members_before), count(members)];
  const others = largest.filter(({ member }) => grown.every((clique) => clique.member !== member));
  const rows = [...grown.map(row("grew suddenly")), ...split.map(row("split")), ...others.slice(0, 5).map(row())];
  return card("Largest cliques", table(["one of the names", "#before", "#members"], rows, changes ? "None." : "Not known yet."));
}

function attempts(run) {
  const rows = run.attempts.map((it) =>
    [seconds(it.started_after_ms / 1000), `${it.from_round}–${it.last_round}`, it.ended_by ?? badge("running", "busy")]);
  return table(["after", "rounds", "ended by"], rows, "Waiting for nodes.");
}
