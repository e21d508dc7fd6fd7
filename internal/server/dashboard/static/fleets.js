// The panels about workers: their slots, the time that they lose, and their jobs' lengths.

import { lineChart } from "./charts.js";
import { byId, figure, html, limited, patternLink, quiet, show } from "./dom.js";
import { NONE, count, duration, jobLength, rate } from "./format.js";
import { keyOf, shapeOf, withSamples } from "./history.js";

const FLEETS = 3;
// A failed run's time is reported at its end, so shares and counts cover this long.
const RECENT_SECONDS = 60;
const MOST_SAMPLES = 150;

// Gives each fleet the job lengths of the busiest bag that it may be working on.
export function withLengths(fleets, bags) {
  const busiestFirst = bags.toSorted((a, b) => b.claimed - a.claimed);
  return fleets.map((fleet) => {
    const bag = bags.find((bag) => keyOf(bag) === keyOf(fleet)) ?? busiestFirst.find((bag) => shapeOf(bag) === shapeOf(fleet));
    return { ...fleet, median_ms: bag?.median_ms, p95_ms: bag?.p95_ms };
  });
}

const NOBODY = { workers: 0, slots: 0, busy_slots: 0, joined: 0, left: 0, wasted_ms: 0 };
const wasAtWork = ({ samples }) => samples.some((sample) => sample.workers > 0);

// Gives each fleet its samples. There are no earlier fleets at the first refresh, whose own get `foundAt`.
// A later one starts from nothing, and one that the nodes have forgotten in a restart stays.
export function followFleets(fleets, earlier, now) {
  if (!earlier) return withSamples(fleets.map((fleet) => ({ ...fleet, foundAt: now.time })), [], now);
  const known = new Map(earlier.map((fleet) => [keyOf(fleet), fleet]));
  const present = new Set(fleets.map(keyOf));
  const forgotten = earlier.filter((fleet) => !present.has(keyOf(fleet)) && wasAtWork(fleet)).map(({ space, text }) => ({ space, text, ...NOBODY }));
  const rows = [...fleets, ...forgotten].map((fleet) => ({ ...fleet, foundAt: known.get(keyOf(fleet))?.foundAt }));
  return withSamples(rows, rows.map((fleet) => known.get(keyOf(fleet)) ?? { ...fleet, samples: [{ ...NOBODY, ...now }] }), now);
}

// The share of a run that the page has seen, if that run ends with this sample.
const seenShare = ({ time, foundAt, median_ms }) => (foundAt === undefined || !median_ms ? 1 : Math.min((1000 * (time - foundAt)) / median_ms, 1));

// What happened in the seconds before a sample.
function before(samples, last, seconds) {
  const sums = { paid: 0, idle: 0, wasted: 0, joined: 0, left: 0 };
  for (let i = last; i > 0 && samples[last].time - samples[i].time < seconds; i--) {
    const [from, to] = [samples[i - 1], samples[i]];
    sums.paid += to.slots * (to.time - from.time);
    sums.idle += (to.slots - to.busy_slots) * (to.time - from.time);
    // Sums over different nodes say nothing, and a node that restarts counts from 0.
    if (!from.whole || !to.whole || ["wasted_ms", "joined", "left"].some((counter) => to[counter] < from[counter])) continue;
    sums.wasted += (seenShare(to) * (to.wasted_ms - from.wasted_ms)) / 1000;
    sums.joined += to.joined - from.joined;
    sums.left += to.left - from.left;
  }
  return sums;
}

const share = (part, paid) => (paid > 0 ? Math.min((100 * part) / paid, 100) : undefined);
const asPercent = (value) => (value === undefined ? NONE : `${rate(value)}%`);

function card(fleet) {
  const { samples } = fleet;
  const stride = Math.ceil(samples.length / MOST_SAMPLES);
  const shown = [...samples.keys()].filter((i) => (samples.length - 1 - i) % stride === 0)
    .map((i) => ({ ...samples[i], recent: before(samples, i, RECENT_SECONDS) }));
  const line = (name, value) => [name, shown.map((sample) => [sample.time, value(sample)])];
  const all = before(samples, samples.length - 1, Infinity);
  return html("section", { class: "card fleet" },
    html("h2", {}, html("span", { class: "located" }, html("span", {}, "Workers on"), patternLink(fleet))),
    html("dl", {},
      figure("Workers", count(fleet.workers) + (samples.at(-1).whole ? "" : " or more")),
      figure("Busy slots", count(fleet.busy_slots)), figure("Idle slots", count(Math.round(fleet.slots) - Math.round(fleet.busy_slots))),
      figure("Lost time", asPercent(share(all.idle + all.wasted, all.paid))), figure("Came", count(all.joined)), figure("Went", count(all.left))),
    quiet(`The lost time and the workers that came and went are those of the last ${duration(samples.at(-1).time - samples[0].time)}.`),
    html("div", { class: "plots" },
      lineChart("Slots", [line("busy", (s) => s.busy_slots), line("idle", (s) => s.slots - s.busy_slots)]),
      lineChart("Lost time", [
        line("tries without a result", ({ recent }) => share(recent.wasted, recent.paid)), line("idle", ({ recent }) => share(recent.idle, recent.paid)),
      ], { format: asPercent }),
      lineChart("Workers", [line("present", (s) => s.workers), line("went in a minute", (s) => s.recent.left), line("came", (s) => s.recent.joined)]),
      lineChart("Claim to finish", [line("median", (s) => s.median_ms), line("95% within", (s) => s.p95_ms)], { format: jobLength })));
}

export function showFleets(fleets) {
  const seenAtWork = fleets.filter(wasAtWork);
  show(byId("fleets"), seenAtWork.sort((a, b) => b.slots - a.slots).slice(0, FLEETS).map(card), limited(seenAtWork, FLEETS));
}
