// Charts are drawn in a box of 100 by 100, which the style sheet stretches.

import { html, quiet, svg } from "./dom.js";
import { duration, rate } from "./format.js";

const box = (kind, label, ...shapes) =>
  svg("svg", { class: kind, viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label }, shapes);

// A round number that is at least the highest rate.
function ceiling(points) {
  const peak = Math.max(...points.map(([, value]) => value)) || 1;
  const unit = 10 ** Math.floor(Math.log10(peak));
  return unit * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * unit >= peak);
}

const secondsOf = (points) => points.at(-1)[0] - points[0][0];

function curve(points, top) {
  const place = ([time, value]) => [(100 * (time - points[0][0])) / secondsOf(points), 100 - (100 * value) / top];
  const line = points.map((point) => place(point).map((n) => n.toFixed(2))).join(" ");
  return [svg("polygon", { points: `0,100 ${line} 100,100` }), svg("polyline", { points: line })];
}

export function sparkline(points) {
  return box("sparkline", "Rate over time", points.length > 1 && curve(points, ceiling(points)));
}

export function rateChart(points) {
  if (points.length < 2) return html("div", { class: "chart empty" }, quiet("Measuring the rate…"));
  const top = ceiling(points);
  const labels = (kind, ...texts) => html("div", { class: kind }, texts.map((text) => html("span", {}, text)));
  return html("div", { class: "chart" },
    labels("rates", rate(top), rate(top / 2), "0"),
    box("plot", "Jobs done per second", svg("path", { d: "M0 0H100M0 50H100M0 100H100" }), curve(points, top)),
    labels("times", `${duration(secondsOf(points))} ago`, "done per second", "now"));
}

// parts are [class, amount].
export function progressBar(parts) {
  const total = parts.reduce((sum, [, amount]) => sum + amount, 0);
  let x = 0;
  return box("progress", "Progress", parts.map(([kind, amount]) => {
    const width = (100 * amount) / total;
    x += width;
    return svg("rect", { class: kind, x: x - width, width, height: 100 });
  }));
}
