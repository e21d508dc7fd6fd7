// The panels about tuples: campaigns, bags, hot tuples and blocked patterns.

import { progressBar, rateChart, sparkline } from "./charts.js";
import { badge, byId, heading, html, patternLink, quiet, show, table } from "./dom.js";
import { NONE, count, duration, percent, rate } from "./format.js";
import { isJobs, pace, recentRate, secondsLeft, series } from "./history.js";

const CAMPAIGNS = 3;
const BAG_ROWS = 100;
const SHORT_ROWS = 20;
// A bag is hot if it is this small, and written this often each second.
const HOT_TUPLES = 16;
const HOT_WRITES = 1;

// Jobs that were taken without a claim never ran. From any other bag, such takes are its normal use.
const cancelled = (bag) => (isJobs(bag) ? bag.removed : 0);
const size = (bag) => bag.waiting + bag.claimed + bag.done + bag.parked + bag.dropped + cancelled(bag);
const nameOf = (space, first) => JSON.stringify([space, first]);
const isRunning = (bag) => isJobs(bag) && bag.waiting + bag.claimed > 0;
const limited = (rows, most) => rows.length > most && quiet(`And ${count(rows.length - most)} more.`);

// The counts are not `whole` if they are old, or if a shard did not answer.
export function showBags({ bags: allBags, blocked, loads, whole }) {
  const loading = new Set(loads.map((load) => nameOf(load.space, load.as)));
  const mistyped = new Set(blocked.filter((row) => row.advice).map((row) => nameOf(row.space, row.pattern[0])));
  const bags = allBags.filter((bag) => size(bag) > 0 || pace(bag) > 0).map((bag) => {
    const name = nameOf(bag.space, bag.pattern[0]);
    return { ...bag, whole, loading: loading.has(name), mistyped: mistyped.has(name) };
  });
  bags.sort((a, b) => isRunning(b) - isRunning(a) || isJobs(b) - isJobs(a) || size(b) - size(a));
  const campaigns = bags.filter(isJobs).slice(0, CAMPAIGNS);
  const others = bags.slice(campaigns.length);
  show(byId("campaigns"), campaigns.map(campaign));
  show(byId("bags"), bagTable(campaigns.length ? "Other bags" : "Bags", others, whole));
  byId("bags").hidden = campaigns.length > 0 && others.length === 0;
  show(byId("hot"), hotTable(bags));
  show(byId("blocked"), blockedTable(blocked));
}

// The parts of a campaign, each as [kind, amount]. The rare ones appear only when there are some.
function states(bag) {
  const rare = [["cancelled", cancelled(bag)], ["dropped", bag.dropped]].filter(([, amount]) => amount > 0);
  return [["done", bag.done], ...rare, ["parked", bag.parked], ["claimed", bag.claimed], ["waiting", bag.waiting]];
}

function state(bag) {
  if (!bag.whole) return badge("warn", "counts are incomplete");
  if (bag.loading) return badge("warn", "load is unfinished");
  if (!isRunning(bag)) {
    if (bag.mistyped) return badge("warn", "jobs of other types are waiting");
    const notDone = states(bag).filter(([kind, amount]) => kind !== "done" && amount > 0).map(([kind]) => kind);
    return notDone.length ? badge("warn", `ended with ${notDone.join(" and ")} jobs`) : badge("good", "finished");
  }
  return bag.claimed > 0 || pace(bag) > 0 ? badge("good", "running") : badge("warn", "nothing is claimed");
}

function share(bag) {
  const { earlier } = bag;
  const requeued = earlier && Math.max(0, earlier.parked + earlier.dropped - bag.parked - bag.dropped);
  const [done, total] = earlier ? [bag.done - earlier.done, size(bag) - size(earlier) + requeued] : [bag.done, size(bag)];
  return bag.whole && !bag.loading && total > 0 ? percent(done, total) : NONE;
}

function campaign(bag) {
  const figure = (kind, label, value) => html("div", { class: kind }, html("dt", {}, label), html("dd", {}, value));
  return html("section", { class: "card campaign" },
    html("div", {},
      html("h2", {}, patternLink(bag), state(bag)),
      html("dl", { class: "headline" },
        figure("share", bag.earlier ? "This batch" : "Complete", share(bag)),
        figure("pace", "Done per second", rate(pace(bag))),
        figure("left", "Time left", duration(secondsLeft(bag)))),
      progressBar(states(bag)),
      html("dl", { class: "counts" }, states(bag).map(([kind, amount]) => figure(kind, kind, count(amount))))),
    rateChart(series(bag, 150)));
}

function bagTable(title, bags, whole) {
  const none = whole ? "No tuples yet. Write some with shardline load or shardline out." : "Not known, since not every shard answers.";
  if (!bags.length) return [heading(title), quiet(none)];
  const row = (bag) => [
    patternLink(bag), count(bag.waiting), ...[bag.claimed, bag.done, bag.parked, cancelled(bag) + bag.dropped].map((n) => (isJobs(bag) ? count(n) : NONE)),
    pace(bag) === null ? NONE : `${rate(pace(bag))} ${isJobs(bag) ? "done" : "written"}/s`,
    sparkline(series(bag, 40)), duration(secondsLeft(bag)),
  ];
  return [
    heading(title, "Tuples of one name and the same types"),
    table(["Bag", "Waiting", "Claimed", "Done", "Parked", "Given up", "Rate", "Over time", "Time left"], bags.slice(0, BAG_ROWS).map(row)),
    limited(bags, BAG_ROWS),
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
  const row = (b) => [patternLink(b), b.advice && badge("warn", "types differ"), count(b.waiters)];
  return [
    heading("Blocked patterns", "Requests that wait for a match"),
    sorted.length ? table(["Pattern", "", "Waiters"], sorted.slice(0, SHORT_ROWS).map(row)) : quiet("None."),
    limited(sorted, SHORT_ROWS),
  ];
}
