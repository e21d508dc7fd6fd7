// How a campaign's jobs are being served: its workers, its jobs' lengths, and the jobs that have run far longer.

import { figure, html, patternLink, quiet, table } from "./dom.js";
import { NONE, count, counted, jobLength } from "./format.js";

const orMore = (bag) => (bag.at_least ? " or more" : "");

export const urgentJobs = ({ urgent = {} }) => Object.values(urgent).reduce((sum, amount) => sum + amount, 0);

export function workFigures(bag) {
  const urgent = Object.entries(bag.urgent ?? {}).toReversed();
  return html("dl", { class: "work" },
    figure("Workers", count(bag.workers ?? 0) + orMore(bag)),
    urgent.map(([priority, amount]) => figure(`Waiting at priority ${priority}`, count(amount))),
    figure("Median job", bag.median_ms ? jobLength(bag.median_ms) : NONE),
    figure("95% within", bag.p95_ms ? jobLength(bag.p95_ms) : NONE));
}

export function overdueJobs(bag) {
  if (!bag.overdue && !bag.longest) return null;
  const row = (job) => [
    job.text ? patternLink({ space: bag.space, text: job.text }) : "A large tuple",
    html("bdi", { class: "host" }, job.host ?? NONE), String(job.process ?? NONE), jobLength(job.age_ms), count(job.tries),
  ];
  return html("div", { class: "overdue" },
    html("h3", {}, bag.overdue ? `${counted(bag.overdue, "job")}${orMore(bag)} claimed for far longer than the rest` : "The oldest claims"),
    table(["Job", "Host", "Process", "Age", "Tries"], (bag.oldest ?? bag.longest ?? []).map(row)),
    quiet("`shardline held` shows who holds every claimed job, and `--take-back` gives a job to another worker."));
}
