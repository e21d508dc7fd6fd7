// The panel of best scores and sums. A bag has one if it keeps its best tuples, and may have one if it holds a single tuple.

import { post } from "./api.js";
import { lineChart } from "./charts.js";
import { badge, byId, heading, html, limited, patternLink, show } from "./dom.js";
import { count } from "./format.js";
import { isJobs, keyOf, withSamples } from "./history.js";

const SCORES = 4;
const MOST_FIELDS = 6;
const TIMEOUT_SECONDS = 1;

const rounded = new Intl.NumberFormat("en", { maximumSignificantDigits: 7 }).format;
// JavaScript has rounded a larger int already.
const exact = (n) => (Number.isSafeInteger(n) ? count(n) : Number.isInteger(n) ? n.toExponential(6) : String(n));

// Only a cap says which field ranks a bag's tuples, so of the others every number is shown.
const fieldsOf = ({ pattern, cap }) => (cap ? [cap.field] : [...pattern.keys()].filter((i) => i > 0 && ["int", "float"].includes(pattern[i].any)));
// Until a worker claims it, only its name tells a first job from a score.
const isSingle = (bag) => bag.waiting === 1 && !/^\("jobs?",/i.test(bag.text);
const hasScore = (bag) => !isJobs(bag) && fieldsOf(bag).length > 0 && (bag.cap ? bag.waiting > 0 : isSingle(bag)) && !bag.text.startsWith('("shardline.');

async function read(bag) {
  const { space, text, pattern, cap, isUpdated } = bag;
  const [operation, ranking] = cap ? ["top", { field: cap.field, lowest: Boolean(cap.lowest), max: 1 }] : ["rdp", {}];
  const { value } = await post(`v1/spaces/${encodeURIComponent(space)}/${operation}`, { pattern, ...ranking }, TIMEOUT_SECONDS);
  const numbers = (value?.tuples?.[0] ?? value?.tuple)?.map((field) => (typeof field === "number" ? field : undefined));
  return { space, text, isUpdated, fields: fieldsOf(bag), numbers };
}

// Tuples that are known to change come before those that may be parameters. A new leader counts writes from 0.
export function readScores(bags, shown) {
  const known = new Map(shown.map((row) => [keyOf(row), row]));
  const all = bags.filter(hasScore).map((bag) => ({ ...bag, isUpdated: Boolean(bag.cap || bag.written > 1 || known.get(keyOf(bag))?.isUpdated) }));
  const merit = (bag) => 4 * bag.isUpdated + 2 * Boolean(known.get(keyOf(bag))?.isShown) + Boolean(bag.cap);
  return Promise.all(all.sort((a, b) => merit(b) - merit(a)).slice(0, SCORES).map(read));
}

// Adds the scores that were just read to the earlier ones. One whose read has failed keeps its last numbers,
// and one that was not read, as in another space, keeps its past for as long as its bag has a score.
export function followScores(read, earlier, bags, now) {
  const [known, asked, present] = [earlier, read, bags.filter(hasScore)].map((rows) => new Map(rows.map((row) => [keyOf(row), row])));
  const rows = withSamples(read.map((row) => ({ ...row, numbers: row.numbers ?? [], isRead: Boolean(row.numbers) })), earlier, now);
  const shown = rows.map((row) => ({ ...row, isShown: true, numbers: row.isRead ? row.numbers : (known.get(keyOf(row))?.numbers ?? []) }));
  return [...shown, ...earlier.filter((row) => !asked.has(keyOf(row)) && present.has(keyOf(row))).map((row) => ({ ...row, isShown: false }))];
}

function plots(row) {
  const plot = (field) => html("div", {},
    html("h2", {}, patternLink(row), row.fields.length > 1 && html("small", {}, `Field ${field}`),
      !row.isRead && badge("warn", "not up to date"), row.numbers[field] !== undefined && exact(row.numbers[field])),
    lineChart("Value", [["", row.samples.map(({ time, numbers, spell }) => [time, numbers[field], spell])]], { format: rounded, fromZero: false }));
  return [row.fields.slice(0, MOST_FIELDS).map(plot), limited(row.fields, MOST_FIELDS)];
}

export function showScores(scores, bags) {
  byId("scores").hidden = scores.length === 0;
  show(byId("scores"), heading("Best scores and sums", "Capped bags and single tuples"),
    html("div", { class: "plots" }, scores.map(plots)), limited(bags.filter(hasScore), SCORES));
}
