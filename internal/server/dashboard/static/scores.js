// The panel of best scores and sums. A bag has one if it keeps its best tuples, or if its only tuple has been updated.

import { post } from "./api.js";
import { lineChart } from "./charts.js";
import { byId, heading, html, patternLink, show } from "./dom.js";
import { isJobs, keyOf } from "./history.js";

const SCORES = 4;
const TIMEOUT_SECONDS = 1;

const score = new Intl.NumberFormat("en", { maximumSignificantDigits: 7 }).format;
const firstField = ({ pattern }, type) => pattern.findIndex((field) => field.any === type);
const fieldOf = (bag) => bag.cap?.field ?? [firstField(bag, "float"), firstField(bag, "int")].find((field) => field > 0);

async function read(bag) {
  const { space, text, pattern, cap } = bag;
  const [operation, ranking] = cap ? ["top", { field: cap.field, lowest: Boolean(cap.lowest), max: 1 }] : ["rdp", {}];
  const { value } = await post(`v1/spaces/${encodeURIComponent(space)}/${operation}`, { pattern, ...ranking }, TIMEOUT_SECONDS);
  const number = (value?.tuples?.[0] ?? value?.tuple)?.[fieldOf(bag)];
  return { space, text, score: typeof number === "number" ? number : undefined };
}

// A new leader counts writes from 0, so the bags that are shown stay shown.
export function readScores(bags, shown) {
  const known = new Set(shown.map(keyOf));
  const hasScore = (bag) => (bag.cap ? bag.waiting > 0 : bag.waiting === 1 && (bag.written > 1 || known.has(keyOf(bag))));
  const merit = (bag) => 4 * known.has(keyOf(bag)) + 2 * Boolean(bag.cap) + (firstField(bag, "float") > 0);
  const chosen = bags.filter((bag) => !isJobs(bag) && fieldOf(bag) && hasScore(bag)).sort((a, b) => merit(b) - merit(a));
  return Promise.all(chosen.slice(0, SCORES).map(read));
}

export function showScores(scores) {
  const plot = (row) => html("div", {},
    html("h2", {}, patternLink(row), row.score !== undefined && score(row.score)),
    lineChart("Value", [["", row.samples.map((sample) => [sample.time, sample.score])]], { format: score, fromZero: false }));
  byId("scores").hidden = scores.length === 0;
  show(byId("scores"), heading("Best scores and sums"), html("div", { class: "plots" }, scores.map(plot)));
}
