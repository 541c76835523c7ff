// Bar charts, drawn in SVG.

import { briefly, count, html, seconds, svg } from "./dom.js";

const [HEIGHT, LEFT, TOP, BOTTOM] = [190, 40, 8, 20];

/**
 * Each of `bars` has a `title`, perhaps a `label`, and `values` by CSS class, later ones drawn over earlier ones.
 * `share` maps a value to 0..1, and `lines` are the values and labels of the scale.
 */
function chart(name, width, bars, share, lines) {
  const y = (value) => HEIGHT - BOTTOM - share(value) * (HEIGHT - BOTTOM - TOP);
  const step = Math.min(48, (width - LEFT) / bars.length);
  const scale = lines.map(([value, label]) => [
    svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, label),
  ]);
  const drawn = bars.map(({ title, label, values }, index) => {
    const x = LEFT + index * step;
    const rectangles = Object.entries(values).map(([kind, value]) =>
      svg("rect", { class: kind, x, width: step * 0.82, y: y(value), height: y(0) - y(value) }));
    return svg("g", {}, svg("title", {}, title), rectangles, label && svg("text", { x, y: HEIGHT - 4 }, label));
  });
  return svg("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": name }, scale, drawn);
}

/** On a logarithmic scale, since the first rounds are a million times the last. */
export function roundsChart(rounds) {
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(...rounds.map((it) => Math.max(it.derived, it.new))))));
  const share = (value) => (value ? (Math.log10(value) + 0.3) / (decades + 0.3) : 0);
  const lines = Array.from({ length: decades + 1 }, (_, decade) => [10 ** decade, briefly(10 ** decade)]);
  const labelEvery = 5 * Math.ceil(rounds.length / 50);
  const bars = rounds.map((it) => ({
    title: `round ${it.round}: ${count(it.derived)} derived, ${count(it.shipped)} shipped, ` +
      `${count(it.new)} new, ${seconds(it.seconds)}`,
    label: it.round % labelEvery === 0 && String(it.round),
    values: { derived: it.derived, shipped: it.shipped, new: it.new },
  }));
  const legend = ["derived", "shipped", "new"].map((kind) => html("span", { class: kind }, kind));
  return [chart("Triples by round", innerWidth > 800 ? 720 : 360, bars, share, lines), html("p", { class: "legend" }, legend)];
}

export function loadChart(load) {
  const all = load.flatMap((node) => node.work);
  const mean = all.reduce((sum, work) => sum + work) / all.length || 1;
  const top = Math.max(1.5, Math.max(...all) / mean);
  const labelEvery = Math.ceil(load.length / 6);
  const bars = load.flatMap(({ node, work }, index) => work.map((amount, worker) => ({
    title: `node ${node}, worker ${worker}: ${(amount / mean).toFixed(2)} times the mean`,
    label: worker === 0 && index % labelEvery === 0 && `node ${node}`,
    values: { [index % 2 ? "shipped" : "new"]: amount / mean },
  })));
  return chart("Load by worker", 360, bars, (value) => value / top, [[0, "0"], [1, "mean"], [top, `${top.toFixed(1)}×`]]);
}
