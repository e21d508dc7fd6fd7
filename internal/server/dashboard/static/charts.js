// Charts are drawn in a box of 100 by 100, which the style sheet stretches.

import { html, quiet, svg } from "./dom.js";
import { duration, rate } from "./format.js";

const box = (kind, label, ...shapes) =>
  svg("svg", { class: kind, viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label }, shapes);

// A round number that is at least this one.
function roundUp(number) {
  const peak = number || 1;
  const unit = 10 ** Math.floor(Math.log10(peak));
  return unit * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * unit >= peak);
}

const ceiling = (points) => roundUp(Math.max(...points.map(([, value]) => value)));
const secondsOf = (points) => points.at(-1)[0] - points[0][0];

// The points of a line, in a box that spans the points of `times` and these values.
function trace(points, times, bottom, top) {
  const place = ([time, value]) => [(100 * (time - times[0][0])) / secondsOf(times), (100 * (top - value)) / (top - bottom)];
  return points.map((point) => place(point).map((n) => n.toFixed(2))).join(" ");
}

// A point is [time, value, spell], and nothing is known of the time between two spells.
const spellsOf = (points) => [...Map.groupBy(points, ([, , spell]) => spell).values()];

function curve(points, top) {
  return spellsOf(points).map((spell) => [
    svg("polygon", { points: trace([[spell[0][0], 0], ...spell, [spell.at(-1)[0], 0]], points, 0, top) }),
    svg("polyline", { points: trace(spell, points, 0, top) }),
  ]);
}

function frame(label, key, shapes, scale, seconds) {
  const labels = (kind, texts) => html("div", { class: kind }, texts.map((text) => html("span", {}, text)));
  return html("div", { class: "chart" },
    labels("rates", scale),
    box("plot", label, svg("path", { d: "M0 0H100M0 50H100M0 100H100" }), shapes),
    labels("times", [`${duration(seconds)} ago`, key, "now"]));
}

export function sparkline(points) {
  return box("sparkline", "Rate over time", points.length > 1 && curve(points, ceiling(points)));
}

export function rateChart(points) {
  if (points.length < 2) return html("div", { class: "chart empty" }, quiet("Measuring the rate…"));
  const top = ceiling(points);
  return frame("Jobs done per second", "done per second", curve(points, top), [top, top / 2, 0].map(rate), secondsOf(points));
}

// The ends of an axis: round numbers around the values.
function range(values, fromZero) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  if (fromZero) return [0, roundUp(most)];
  const step = 10 ** Math.floor(Math.log10(most - least || Math.abs(most) || 1));
  return [step * (Math.ceil(least / step) - 1), step * (Math.floor(most / step) + 1)];
}

// Each line is [name, points], with the same times. A point whose value is undefined is left out.
export function lineChart(title, lines, { format = rate, fromZero = true } = {}) {
  const known = (points) => points.filter(([, value]) => value !== undefined);
  const [times, values] = [lines[0][1], lines.flatMap(([, points]) => known(points).map(([, value]) => value))];
  if (!secondsOf(times) || !values.length) return html("div", { class: "chart empty" }, quiet(`${title}: not known yet`));
  const [bottom, top] = range(values, fromZero);
  const shapes = lines.map(([, points], i) =>
    spellsOf(known(points)).map((spell) => svg("polyline", { class: `line${i}`, points: trace(spell, times, bottom, top) })));
  const key = [title, lines.map(([name], i) => name && html("i", { class: `line${i}` }, name))];
  return frame(title, key, shapes, [top, (top + bottom) / 2, bottom].map((value) => format(value)), secondsOf(times));
}

// parts are [class, amount].
export function progressBar(parts, label = "Progress") {
  const total = parts.reduce((sum, [, amount]) => sum + amount, 0);
  let x = 0;
  return box("progress", label, parts.map(([kind, amount]) => {
    const width = (100 * amount) / total;
    x += width;
    return svg("rect", { class: kind, x: x - width, width, height: 100 });
  }));
}
