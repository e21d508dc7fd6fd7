// The panels about tuples: campaigns, bags, hot tuples and blocked patterns.

import { progressBar, rateChart, sparkline } from "./charts.js";
import { badge, byId, errorText, figure, heading, html, limited, patternLink, quiet, show, table } from "./dom.js";
import { NONE, count, counted, duration, errorSummary, percent, plainError, rate } from "./format.js";
import { isAllOverdue, isDeserted, isFailing, isHung, isJobs, isPutOff, isSaving, pace, recentRate, secondsLeft, series, shapeOf, stalledSeconds, unprovenSeconds } from "./history.js";
import { laterJobs, overdueJobs, urgentJobs, workFigures } from "./work.js";

const CAMPAIGNS = 3;
const BAG_ROWS = 100;
const SHORT_ROWS = 20;
// A bag is hot if it is this small, and written this often each second.
const HOT_TUPLES = 16;
const HOT_WRITES = 1;
// A load that has not read its name yet may add to any bag of its space.
const ANY_NAME = "";

// Jobs that were taken without a claim never ran. From any other bag, such takes are its normal use.
const cancelled = (bag) => (isJobs(bag) ? bag.removed : 0);
const size = (bag) => bag.waiting + bag.claimed + bag.delayed + bag.done + bag.parked + bag.dropped + cancelled(bag);
const nameOf = (space, first) => JSON.stringify([space, first]);
const isRunning = (bag) => isJobs(bag) && bag.waiting + bag.claimed + bag.delayed > 0;

// A read often waits for a tuple that has yet to be written, beside others of its name.
export const takesWrongTypes = (row) => row.advice && !row.only_reads;

// The counts are not `whole` if they are old, or if a shard did not answer. Returns the bags, with what it has found out about them.
export function showBags({ bags: allBags, blocked, loads, fleets = [], whole, space }) {
  const fleetsOf = Map.groupBy(fleets, shapeOf);
  const loading = new Set(loads.map((load) => nameOf(load.space, load.as)));
  const mistyped = new Set(blocked.filter(takesWrongTypes).map((row) => nameOf(row.space, row.pattern[0])));
  const awaited = new Set(blocked.filter((row) => !row.only_reads).map((row) => nameOf(row.space, row.pattern[0])));
  const served = new Set([...fleets.filter((fleet) => fleet.workers > 0), ...blocked.filter(takesWrongTypes)].map((row) => row.space));
  const untouched = new Set(allBags.filter((bag) => bag.waiting > 0 && !isJobs(bag)).map(shapeOf));
  const running = Map.groupBy(allBags.filter(isRunning), (bag) => bag.space);
  const bags = allBags.filter((bag) => size(bag) + bag.removed > 0 || pace(bag) > 0).map((bag) => {
    const name = nameOf(bag.space, bag.pattern[0]);
    // A later stage is often empty while an earlier one feeds it.
    const mayBeFed = running.get(bag.space)?.some((other) => other.claimed > 0 || awaited.has(name));
    const isLoading = loading.has(name) || loading.has(nameOf(bag.space, ANY_NAME));
    const workersLeft = fleetsOf.get(shapeOf(bag))?.every((fleet) => fleet.workers === 0 && fleet.samples.at(-1).whole);
    const [isAwaited, spaceHasWorkers] = [awaited.has(name), served.has(bag.space)];
    return { ...bag, whole, workersLeft, isAwaited, spaceHasWorkers, loading: isLoading, mistyped: mistyped.has(name) || untouched.has(shapeOf(bag)), mayBeFed };
  });
  bags.sort((a, b) => isRunning(b) - isRunning(a) || isJobs(b) - isJobs(a) || size(b) - size(a));
  const campaigns = bags.filter(isJobs).slice(0, CAMPAIGNS);
  const others = bags.slice(campaigns.length);
  show(byId("campaigns"), campaigns.map(campaign));
  show(byId("bags"), bagTable(campaigns.length > 0, others, whole, space));
  byId("bags").hidden = campaigns.length > 0 && others.length === 0;
  show(byId("hot"), hotTable(bags));
  show(byId("blocked"), blockedTable(blocked));
  return bags;
}

// The parts of a campaign, each as [kind, amount]. The rare ones appear only when there are some.
function states(bag) {
  const rare = [["cancelled", cancelled(bag)], ["dropped", bag.dropped]].filter(([, amount]) => amount > 0);
  const delayed = bag.delayed > 0 ? [["delayed", bag.delayed]] : [];
  return [["done", bag.done], ...rare, ["parked", bag.parked], ["claimed", bag.claimed], ["waiting", bag.waiting], ...delayed];
}

const heldBack = (bag) => (bag.paused || bag.over_quota) && badge("warn", bag.paused ? "paused" : "held back by its quota");

// The claims of a dead worker last until their leases end. Failing tries say more than that their workers have given up.
const hasNoWorker = (bag) => (bag.claimed > 0 ? !bag.workers : bag.waiting > 0 && bag.workersLeft && isDeserted(bag) && !isFailing(bag));

function state(bag) {
  if (!bag.whole) return badge("warn", "counts are incomplete");
  if (bag.loading) return badge("warn", "load is unfinished");
  if (!isRunning(bag)) {
    if (bag.mistyped) return badge("warn", "jobs of other types are waiting");
    const notDone = states(bag).filter(([kind, amount]) => kind !== "done" && amount > 0).map(([kind]) => kind);
    if (bag.mayBeFed) return notDone.length ? badge("warn", `empty, with ${notDone.join(" and ")} jobs`) : badge("", "empty while other jobs run");
    return notDone.length ? badge("warn", `ended with ${notDone.join(" and ")} jobs`) : badge("good", "finished");
  }
  if (heldBack(bag)) return heldBack(bag);
  if (hasNoWorker(bag)) return badge("warn", "no worker is left");
  if (isFailing(bag) && !isHung(bag)) return badge("bad", "tries are failing");
  if (bag.later) return badge("warn", 'jobs keep saying "later"');
  if (isPutOff(bag)) return badge("warn", 'jobs say "later", and none has finished lately');
  if (stalledSeconds(bag) > unprovenSeconds(bag)) return badge("warn", `nothing has finished for ${duration(stalledSeconds(bag))}`);
  if (isAllOverdue(bag)) return badge("warn", "every claimed job is overdue");
  if (unprovenSeconds(bag)) return badge("warn", `every claim is over ${duration(unprovenSeconds(bag))} old`);
  if (bag.rate && bag.claimed === 0 && bag.waiting > 0 && bag.isAwaited) return badge("", "held back by its rate");
  const cameBack = bag.laters && !bag.failed ? 'jobs have said "later"' : "jobs have failed";
  if (bag.retries && bag.claimed === 0 && !(pace(bag) > 0)) return badge("warn", `${cameBack}, and nothing is claimed`);
  if (bag.waiting + bag.claimed === 0) return badge("", "the rest is delayed");
  if (pace(bag) > 0 && !isDeserted(bag)) return badge("good", "running");
  if (bag.claimed > 0 && bag.retries && !bag.median_ms) return badge("warn", `${cameBack}, with no finish seen yet`);
  if (isSaving(bag)) return badge("good", "running, and saving its progress");
  return bag.claimed > 0 ? badge("", "running, with no finish seen yet") : badge("warn", "nothing is claimed");
}

// Old or partial counts say nothing about the present speed.
const currentPace = (bag) => (bag.whole ? pace(bag) : null);

function timeLeft(bag) {
  const seconds = bag.whole ? secondsLeft(bag) : null;
  return duration(seconds) + (seconds !== null && bag.delayed > 0 ? " or more" : "");
}

function share(bag) {
  const { earlier } = bag;
  const requeued = earlier && Math.max(0, earlier.parked + earlier.dropped - bag.parked - bag.dropped);
  const [done, total] = earlier ? [bag.done - earlier.done, size(bag) - size(earlier) + requeued] : [bag.done, size(bag)];
  const isKnown = bag.whole && !bag.loading && (isRunning(bag) || !bag.mayBeFed);
  return isKnown && total > 0 ? percent(done, total) : NONE;
}

const parkedLink = ({ space, text, parked }) =>
  parked ? html("button", { class: "link", "data-space": space, "data-pattern": text, title: "Show the parked jobs" }, count(parked)) : count(0);

const failures = (bag) => bag.error && html("div", { class: "failures" },
  html("h3", {}, `Tries have failed ${counted(bag.failed, "time")}. A recent error:`), errorText(plainError(bag.error)));

function campaign(bag) {
  return html("section", { class: "card campaign" },
    html("div", {},
      html("h2", {}, patternLink(bag), state(bag)),
      html("dl", { class: "headline" },
        figure(bag.earlier ? "This batch" : "Complete", share(bag), "share"),
        figure("Done per second", rate(currentPace(bag)), "pace"),
        figure("Time left", timeLeft(bag), "left")),
      progressBar(states(bag)),
      html("dl", { class: "counts" }, states(bag).map(([kind, amount]) => figure(kind, kind === "parked" ? parkedLink(bag) : count(amount), kind))),
      workFigures(bag), failures(bag)),
    rateChart(series(bag, 150)), overdueJobs(bag) ?? (isHung(bag) && quiet("`shardline held` shows who holds the claimed jobs.")), laterJobs(bag));
}

// What a campaign's card would show in full.
function asides(bag) {
  const parts = [[urgentJobs(bag), "urgent"], [bag.delayed, "more delayed"], [bag.overdue, "claimed for long"]];
  if (size(bag) === 0) parts.push([bag.removed, "taken or cancelled"]);
  return parts.filter(([amount]) => amount > 0).map(([amount, what]) => html("small", { class: "aside" }, `${count(amount)} ${what}`));
}

// A campaign that has no card still shows its state and its error.
const standing = (bag) => (isJobs(bag) || heldBack(bag)) &&
  html("small", { class: "aside standing" }, isJobs(bag) ? state(bag) : heldBack(bag), isFailing(bag) && ` ${errorSummary(bag.error)}`);

function bagTable(hasCampaigns, bags, whole, space) {
  const title = hasCampaigns ? "Other bags" : "Bags";
  const command = (words, end = "") => `\`shardline ${words}${space && space !== "default" ? ` --space ${space}` : ""}${end}\``;
  const example = `There are no tuples. Write one with ${command(`out '("job", 1)'`)}, or a file of jobs with ${command("load jobs.csv --as job")}.`;
  const none = whole ? example : "Not known, since not every shard answers.";
  if (!bags.length) return [heading(title), quiet(none)];
  const unclaimed = hasCampaigns ? [] : bags.filter((bag) => bag.waiting > 0 && !heldBack(bag));
  const remedy = unclaimed.some((bag) => bag.spaceHasWorkers)
    ? "The workers that are connected may have another pattern or tag."
    : `Start a worker with ${command("work PATTERN", " -- ./dock.sh")}.`;
  const row = (bag) => [
    [patternLink(bag), standing(bag)], [count(bag.waiting), asides(bag)],
    ...[count(bag.claimed), count(bag.done), parkedLink(bag), count(cancelled(bag) + bag.dropped)].map((cell) => (isJobs(bag) ? cell : NONE)),
    currentPace(bag) === null ? NONE : `${rate(pace(bag))} ${isJobs(bag) ? "done" : "written"}/s`,
    sparkline(series(bag, 40)), timeLeft(bag),
  ];
  return [
    heading(title, "Tuples of one name and the same types"),
    table(["Bag", "Waiting", "Claimed", "Done", "Parked", "Given up", "Rate", "Over time", "Time left"], bags.slice(0, BAG_ROWS).map(row)),
    limited(bags, BAG_ROWS),
    unclaimed.length > 0 && quiet(`No job has been claimed yet. ${remedy}`),
  ];
}

function hotTable(bags) {
  const writes = (bag) => recentRate(bag, "written");
  const hot = bags.filter((bag) => !isJobs(bag) && bag.waiting <= HOT_TUPLES && writes(bag) >= HOT_WRITES);
  hot.sort((a, b) => writes(b) - writes(a));
  const row = (bag) => [patternLink(bag), count(bag.waiting), rate(writes(bag))];
  return [
    heading("Hot tuples", "Few tuples, written often"),
    hot.length ? table(["Bag", "Tuples", "Writes/s"], hot.slice(0, SHORT_ROWS).map(row)) : quiet("None."),
    limited(hot, SHORT_ROWS),
  ];
}

function blockedTable(blocked) {
  const sorted = blocked.toSorted((a, b) => !a.advice - !b.advice || b.waiters - a.waiters);
  const row = (b) => [patternLink(b), b.advice && badge("warn", "types differ"), `${count(b.waiters)}${b.at_least ? " or more" : ""}`];
  return [
    heading("Blocked patterns", "Requests that wait for a match"),
    sorted.length ? table(["Pattern", "", "Waiters"], sorted.slice(0, SHORT_ROWS).map(row)) : quiet("None."),
    limited(sorted, SHORT_ROWS),
  ];
}
