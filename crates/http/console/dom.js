// The only way in which the console makes elements. Strings become text nodes and are never parsed as HTML,
// so no term, batch id or error message can inject anything.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const note = (...text) => html("p", { class: "note" }, text);
export const failure = (error) => html("p", { class: "failure", role: "alert" }, error.message);
export const badge = (text, tone = "") => html("span", { class: `badge ${tone}` }, text);
export const card = (title, ...content) => html("section", {}, html("h2", {}, title), content);
export const columns = (...cards) => html("div", { class: "columns" }, cards);

/** A place for what a promise will give, or for its failure. */
export function later(promise) {
  const place = html("p", { class: "note waiting" }, "Asking…");
  promise.catch(failure).then((content) => place.replaceWith(...[content].filter(Boolean)));
  return html("div", { class: "later" }, place);
}

/** Has the page say what was done, and show the latest version. */
export const tell = (...detail) => dispatchEvent(new CustomEvent("edited", { detail }));

/** Does some `work` that changes data, so that its failure is seen: in `place`, or at the top once that has left the page. */
export async function attempt(work, place) {
  const askFirst = (event) => event.preventDefault();
  addEventListener("beforeunload", askFirst);
  place.replaceChildren();
  await Promise.resolve().then(work).catch((error) => (place.isConnected ? place.append(failure(error)) : tell("Your last change has failed.", failure(error))));
  removeEventListener("beforeunload", askFirst);
}

/** A button for each of some named functions. All are off while one is at work, and its failure is shown below them. */
export function actions(named) {
  const trouble = html("div", {});
  const start = (work) => async () => {
    bar.disabled = true;
    await attempt(work, trouble);
    bar.disabled = false;
  };
  const bar = html("fieldset", { class: "bar actions" }, Object.entries(named).map(([name, work]) => html("button", { type: "button", onclick: start(work) }, name)));
  return html("div", {}, bar, trouble);
}

/** For `work` that cannot be undone: `ask` shows a `warning` in `place`, with a button of this `name` that does it. */
export function askingFirst(warning, name, work) {
  const place = html("div", {});
  return { place, ask: () => place.replaceChildren(note(warning), actions({ [name]: work, "Keep it": () => place.replaceChildren() })) };
}

/** A narrow screen has room for so many columns. Of a table with more, it shows each row as a paragraph. */
const COLUMNS_NARROW = 3;

/** A heading that starts with `#` is that of a column of figures. Rows beyond `shown` come on demand. */
export function table(headings, rows, ifEmpty = "None.", shown = Infinity) {
  if (rows.length === 0) return note(ifEmpty);
  const kind = (column) => ({ class: headings[column].startsWith("#") ? "figure" : "" });
  const head = headings.map((heading, column) => html("th", kind(column), heading.replace(/^#/, "")));
  const lines = rows.map((row) => html("tr", {}, row.map((cell, column) => html("td", { ...kind(column), "data-heading": headings[column].replace(/^#/, "") }, cell))));
  const showAll = html("button", { class: "link", onclick: () => last.replaceWith(...lines.slice(shown)) }, `show all ${count(rows.length)}`);
  const last = rows.length > shown && html("tr", {}, html("td", { colspan: headings.length }, showAll));
  return html("table", { class: headings.length > COLUMNS_NARROW ? "wide" : "" }, html("thead", {}, html("tr", {}, head)), html("tbody", {}, lines.slice(0, shown), last));
}

/** A button for a row of a table, which shows or hides a row of this `kind` below it. */
export function unfolding(label, kind, make) {
  let below;
  function toggle({ target }) {
    if (below?.isConnected) return below.remove();
    const row = target.closest("tr");
    row.after((below = html("tr", { class: `unfolded ${kind}` }, html("td", { colspan: row.cells.length }, make()))));
  }
  return html("button", { class: "link", onclick: toggle }, label);
}

export const count = (number) => number.toLocaleString("en");
export const briefly = (number) => number.toLocaleString("en", { notation: "compact" });
export const seconds = (number) => `${number.toFixed(number < 10 ? 2 : 1)} s`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
