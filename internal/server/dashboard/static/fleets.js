// The panels about workers: their slots, their coming and going, and their jobs' lengths.

import { lineChart } from "./charts.js";
import { byId, figure, html, limited, patternLink, quiet, show } from "./dom.js";
import { count, duration, jobLength } from "./format.js";
import { keyOf, shapeOf, withSamples } from "./history.js";

const FLEETS = 3;
// The plotted counts of workers cover this long.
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

const NOBODY = { workers: 0, slots: 0, busy_slots: 0, joined: 0, left: 0 };
const wasAtWork = ({ samples }) => samples.some((sample) => sample.workers > 0);

// Gives each fleet its samples. There are no earlier fleets at the first refresh.
// A later one starts from nothing, and one that the nodes have forgotten in a restart stays.
export function followFleets(fleets, earlier, now) {
  if (!earlier) return withSamples(fleets, [], now);
  const known = new Map(earlier.map((fleet) => [keyOf(fleet), fleet]));
  const present = new Set(fleets.map(keyOf));
  const forgotten = earlier.filter((fleet) => !present.has(keyOf(fleet)) && wasAtWork(fleet)).map(({ space, text, pattern }) => ({ space, text, pattern, ...NOBODY }));
  const rows = [...fleets, ...forgotten];
  return withSamples(rows, rows.map((fleet) => known.get(keyOf(fleet)) ?? { ...fleet, samples: [{ ...NOBODY, ...now }] }), now);
}

// What happened in the seconds before a sample.
function before(samples, last, seconds) {
  const sums = { joined: 0, left: 0 };
  for (let i = last; i > 0 && samples[last].time - samples[i].time < seconds; i--) {
    const [from, to] = [samples[i - 1], samples[i]];
    // Sums over different nodes say nothing, and a node that restarts counts from 0.
    if (!from.whole || !to.whole || ["joined", "left"].some((counter) => to[counter] < from[counter])) continue;
    sums.joined += to.joined - from.joined;
    sums.left += to.left - from.left;
  }
  return sums;
}

function card(fleet) {
  const { samples } = fleet;
  const stride = Math.ceil(samples.length / MOST_SAMPLES);
  const shown = [...samples.keys()].filter((i) => (samples.length - 1 - i) % stride === 0)
    .map((i) => ({ ...samples[i], recent: before(samples, i, RECENT_SECONDS) }));
  const line = (name, value) => [name, shown.map((sample) => [sample.time, value(sample), sample.spell])];
  const all = before(samples, samples.length - 1, Infinity);
  return html("section", { class: "card fleet" },
    html("h2", {}, html("span", { class: "located" }, html("span", {}, "Workers on"), patternLink(fleet))),
    html("dl", {},
      figure("Workers", count(fleet.workers) + (samples.at(-1).whole ? "" : " or more")),
      figure("Busy slots", count(fleet.busy_slots)), figure("Idle slots", count(Math.round(fleet.slots) - Math.round(fleet.busy_slots))),
      figure("Came", count(all.joined)), figure("Went", count(all.left))),
    quiet(`The workers that came and went are those of the last ${duration(samples.at(-1).time - samples[0].time)}.`),
    html("div", { class: "plots" },
      lineChart("Slots", [line("busy", (s) => s.busy_slots), line("idle", (s) => s.slots - s.busy_slots)]),
      lineChart("Workers", [line("present", (s) => s.workers), line("went in a minute", (s) => s.recent.left), line("came", (s) => s.recent.joined)]),
      lineChart("Claim to finish", [line("median", (s) => s.median_ms), line("95% within", (s) => s.p95_ms)], { format: jobLength })));
}

export function showFleets(fleets) {
  const seenAtWork = fleets.filter(wasAtWork);
  show(byId("fleets"), seenAtWork.sort((a, b) => b.slots - a.slots).slice(0, FLEETS).map(card), limited(seenAtWork, FLEETS));
}
