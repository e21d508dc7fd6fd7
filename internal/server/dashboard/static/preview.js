// The box that tries a pattern.

import { get } from "./api.js";
import { byId, errorText, html, notice, quiet, show } from "./dom.js";
import { count, counted, errorCause, errorSummary, plainError, withoutNumbers } from "./format.js";

// Longer than the node's own limit, whose error says more.
const TIMEOUT_SECONDS = 15;

let latest = 0;
let triedSpace;

// Empties the box, and drops the answers that are on their way.
export function clearPreview() {
  latest++;
  show(byId("matches"));
}

// Chooses the space, and takes away the matches of any other.
export function previewSpace(space) {
  byId("try-space").value = space;
  if (space !== triedSpace) clearPreview();
}

async function tryPattern() {
  triedSpace = byId("try-space").value;
  const turn = ++latest;
  if (!triedSpace) return show(byId("matches"), notice("bad", "No space is chosen: the list of spaces is empty, or has not arrived."));
  show(byId("matches"), quiet("Looking…"));
  const query = new URLSearchParams({ space: triedSpace, pattern: byId("pattern").value });
  const { value, error } = await get(`dashboard/preview?${query}`, TIMEOUT_SECONDS);
  if (turn !== latest) return;
  show(byId("matches"), value ? matches(value) : notice("bad", error));
  byId("try").scrollIntoView({ block: "nearest" });
}

const list = (rows) => html("ul", {}, rows.map((row) =>
  html("li", {}, html("code", {}, row.text), row.failures > 0 && html("small", {}, ` Failed ${counted(row.failures, "time")}`))));

const commonestFirst = (rows, partOf) => [...Map.groupBy(rows, (row) => partOf(row.error))].sort(([, a], [, b]) => b.length - a.length);

// Lists jobs whose errors differ at most by numbers. The commonest error is shown whole, and of the others the lines that differ.
const byNumbers = (rows) => commonestFirst(rows, errorCause).map(([cause, jobs], i, [[first]]) => {
  const shown = new Set(first.split("\n"));
  return [i ? cause.split("\n").filter((line) => !shown.has(line)).join("\n") || cause : plainError(jobs[0].error), jobs];
});

// Errors that start and end alike share a heading.
const byError = (rows) => commonestFirst(rows, (error) => withoutNumbers(errorSummary(error))).map(([masked, alike]) => {
  const summaries = new Set(alike.map((row) => errorSummary(row.error)));
  const [summary] = summaries.size === 1 ? summaries : [masked];
  return html("div", { class: "group" },
    html("h4", {}, `${counted(alike.length, "job")}: ${summary || "no error was given"}`),
    commonestFirst(alike, (error) => withoutNumbers(errorCause(error))).map(([, jobs]) => [
      jobs.length < alike.length && quiet(`${counted(jobs.length, "job")}:`),
      byNumbers(jobs).map(([text, same]) => [text !== summary && errorText(text), list(same)]),
    ]));
});

function matches(found) {
  const column = (title, rows, total, layOut, command) => rows && html("div", {},
    html("h3", {}, rows.length < total ? `${title}: ${count(rows.length)} of ${count(total)}` : title),
    layOut(rows),
    rows.length < total && quiet(`\`shardline ${command}\` lists them all.`));
  const delayed = found.delayed > 0 ? `, ${count(found.delayed)} delayed` : "";
  return [
    html("p", {}, `${count(found.waiting)} waiting, ${count(found.claimed - found.delayed)} claimed, ${count(found.parked)} parked${delayed}`),
    found.advice && notice("warn", found.advice),
    html("div", { class: "columns" },
      column("Waiting", found.tuples, found.waiting, list, "export"),
      column("Parked", found.parked_jobs, found.parked, byError, "parked list")),
  ];
}

byId("try-form").addEventListener("submit", (event) => {
  event.preventDefault();
  tryPattern();
});

byId("try-space").addEventListener("change", ({ target }) => previewSpace(target.value));

document.addEventListener("click", ({ target }) => {
  if (!target.dataset.pattern) return;
  byId("try-space").value = target.dataset.space;
  byId("pattern").value = target.dataset.pattern;
  byId("try").focus();
  tryPattern();
});
