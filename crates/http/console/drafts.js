// The drafts, and what one would do if it were published.

import { discard, get, publish, send, untilRun } from "./api.js";
import { overview } from "./changes.js";
import { actions, askingFirst, badge, card, count, html, later, note, table, tell } from "./dom.js";
import { nameAsIn } from "./names.js";
import { objections } from "./objections.js";
import { newConflicts } from "./sources.js";

const ROWS_SHOWN = 15;
const date = (ms) => new Date(ms).toLocaleString();

export async function draftsPage() {
  const rows = (await get("drafts")).sort((one, other) => other.created_ms - one.created_ms)
    .map((it) => [[html("a", { href: `#drafts/${it.draft}` }, it.draft), " ", it.is_refused && badge("refused", "bad")], it.owner, date(it.created_ms), it.base, count(it.changes.length)]);
  return [card("Drafts", table(["draft", "by", "begun", "#on version", "#changes"], rows, "None. Begin one with tessera ingest --draft NAME, or keep the preview of an edit."))];
}

export async function draftPage(status, name) {
  const { id, base, owner, created_ms: begun, changes } = await get(`drafts/${encodeURIComponent(name)}`);
  const [shown, sides] = [{ draft: name, id, count: changes.length }, [base, name]];
  nameAsIn(...sides);
  function leave(...words) {
    history.pushState(null, "", "#drafts");
    tell(...words);
  }
  async function makeLive() {
    const { version } = await publish(shown);
    leave(`Draft ${name} is now `, html("a", { href: `#changes/${version}` }, `version ${version}`), ".");
  }
  const drop = () => discard(shown).then(() => leave(`Draft ${name} is discarded.`));
  const rebase = async () => untilRun(await send("POST", `runs?draft=${name}`)).then(() => tell(`Draft ${name} is now on the latest version.`));
  const { ask, place } = askingFirst("Its changes cannot be brought back.", "Discard it for good", drop);

  const stack = (...cards) => html("div", { class: "stack" }, cards);
  const wrong = objections(sides).then((cards) => stack(cards.length > 0 ? cards : note("It brings no contradiction, and no violation of any shapes.")));
  // Those reads have had its run made.
  const report = wrong.then(() => get(`drafts/${encodeURIComponent(name)}`)).then(({ run }) => run && get(`runs/${run}?wait_ms=60000&wait_for=changes`));
  return [
    html("div", { class: "heading" }, html("h1", {}, `Draft ${name}`), note(`on version ${base} · begun ${date(begun)} by ${owner}`)),
    html("div", {}, actions({ Publish: makeLive, Discard: ask, ...(base < status.version && { [`Move it onto version ${status.version}`]: rebase }) }), place),
    later(wrong),
    later(report.then((it) => newConflicts(it?.changes))),
    later(overview(name, sides)),
    card("Its changes", table(["change", "graph", "by", "#triples"], changes.map(changeRow), "None.", ROWS_SHOWN)),
  ];
}

function changeRow({ change, batch, kind, graph, sender, triples, rules }) {
  if (change === "batch") return [`${kind}: ${batch}`, graph, sender, count(triples)];
  return [change === "rules" ? `the rules become ${rules.join(", ")}` : `the withdrawal of ${batch}`, "", "", ""];
}
