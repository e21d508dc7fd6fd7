// How a campaign's jobs are being served: its workers, its jobs' lengths, and the jobs that have run far longer.

import { figure, html, patternLink, quiet, table } from "./dom.js";
import { NONE, count, counted, jobLength, startRate } from "./format.js";

const orMore = (bag) => (bag.at_least ? " or more" : "");

export const urgentJobs = ({ urgent = {} }) => Object.values(urgent).reduce((sum, amount) => sum + amount, 0);

export function workFigures(bag) {
  const urgent = Object.entries(bag.urgent ?? {}).toReversed();
  return html("dl", { class: "work" },
    figure("Workers with jobs", count(bag.workers ?? 0) + orMore(bag)),
    bag.saving && figure("Jobs that keep saving", count(bag.saving) + orMore(bag)),
    bag.rate && figure("Starts at most", startRate(bag.rate)),
    urgent.map(([priority, amount]) => figure(`Waiting at priority ${priority}`, count(amount))),
    figure("Median job", bag.median_ms ? jobLength(bag.median_ms) : NONE),
    figure("95% within", bag.p95_ms ? jobLength(bag.p95_ms) : NONE));
}

const jobLink = ({ space }, { text }) => (text ? patternLink({ space, text }) : "A large tuple");

export const laterJobs = (bag) => bag.later && html("div", { class: "overdue later" },
  html("h3", {}, 'Jobs that keep saying "later"'),
  table(["Job", "Times", "Due in"], bag.later.map((job) => [jobLink(bag, job), count(job.times), job.due_ms ? jobLength(job.due_ms) : NONE])),
  quiet("That costs no try, so these jobs are never parked."));

export function overdueJobs(bag) {
  if (!bag.overdue && !bag.longest) return null;
  const row = (job) => [
    jobLink(bag, job), html("bdi", { class: "host" }, job.host ?? NONE), String(job.process ?? NONE), jobLength(job.age_ms), count(job.tries),
    job.save_age_ms ? `${jobLength(job.save_age_ms)} ago` : NONE, job.has_second_copy ? "running" : NONE,
  ];
  return html("div", { class: "overdue" },
    html("h3", {}, bag.overdue ? `${counted(bag.overdue, "job")}${orMore(bag)} claimed for far longer than the rest` : "The oldest claims"),
    table(["Job", "Host", "Process", "Age", "Tries", "Last save", "Second copy"], (bag.oldest ?? bag.longest ?? []).map(row)),
    quiet("`shardline held` shows who holds every claimed job, and `--take-back` gives a job to another worker."));
}
