// The panels about each space's paid time, and what it was lost to.

import { progressBar } from "./charts.js";
import { badge, byId, figure, html, limited, notice, quiet, show } from "./dom.js";
import { rate, startRate } from "./format.js";

const BILLS = 3;
// A cause below this percentage is left out.
const LEAST_PERCENT = 0.05;

// Each cause has its title, and what to do about it.
const CAUSES = {
  idle: ["Idle slots", "Keep the bag filled, or run fewer workers. Earlier pauses and rates count here too."],
  end: ["Waiting for the last jobs", "Use `--second-copies`, start long jobs first, and let idle workers leave."],
  machines: ["Work lost with machines", "Have jobs save their progress, and give workers `--notice`."],
  failures: ["Failed tries", "See `shardline parked` and the workers' logs."],
  copies: ["Second copies", "This is the price of a short end."],
  slow: ["Slow machines", "Replace the hosts that `shardline held` shows with the oldest jobs."],
  saving: ["Saving and restoring", "Make states smaller, and do not wait for saves."],
  outages: ["Outages", "Look at the nodes and the network, and use `--exit-when-unreachable`."],
};

const asPercent = (value) => `${value.toFixed(1)}%`;
const slotTime = (seconds) => (seconds < 3600 ? `${rate(seconds)} slot-seconds` : `${rate(seconds / 3600)} slot-hours`);

// Names the pause or the rate for which a space's idle slots are waiting, if there is one.
function heldBack(space, bags) {
  const bag = bags.find((bag) => bag.space === space && bag.waiting > 0 && (bag.paused || (bag.rate && bag.isAwaited)));
  return bag && `${bag.paused ? "A pause" : `A rate of ${startRate(bag.rate)}`} holds jobs back. Lift it, or run fewer workers.`;
}

// Says when the wait for a space's last jobs is really one for delayed jobs.
function delays(space, bags) {
  const isDelayed = (bag) => bag.space === space && bag.waiting === 0 && bag.delayed > bag.claimed;
  return bags.some(isDelayed) && "Most of the jobs that are left are delayed. Run fewer workers until they are due.";
}

function causeRow([name, percent], remedies) {
  const [title, remedy] = CAUSES[name] ?? [name, ""];
  return html("li", {}, html("b", {}, asPercent(percent)), html("span", {}, title), quiet(remedies[name] || remedy));
}

function card(bill, bags) {
  const share = (seconds) => asPercent((100 * seconds) / bill.paid_s);
  const lost = (bill.paid_s * bill.lost_percent) / 100;
  const causes = Object.entries(bill.lost_by_cause).filter(([, percent]) => percent >= LEAST_PERCENT).sort(([, a], [, b]) => b - a);
  return html("section", { class: "card bill" },
    html("h2", {}, "The bill", badge("", bill.space)),
    html("dl", { class: "counts" },
      figure("Paid", slotTime(bill.paid_s) + (bill.partial ? " or more" : ""), "paid"), figure("Useful", share(bill.useful_s), "done"),
      figure("In progress", share(bill.in_progress_s), "claimed"), figure("Lost", share(lost), "parked")),
    progressBar([["done", bill.useful_s], ["claimed", bill.in_progress_s], ["parked", lost]], "Paid time"),
    html("ul", {}, causes.map((cause) => causeRow(cause, { idle: heldBack(bill.space, bags), end: delays(bill.space, bags) }))),
    bill.partial && quiet("Only worker loops of release 0.6 or later are billed. Others have finished jobs too, as over HTTP or with Python's `jobs`."),
    bill.advice && notice("warn", bill.advice));
}

export function showBills(bills, bags = []) {
  const paid = bills.filter((bill) => bill.paid_s > 0).sort((a, b) => b.paid_s - a.paid_s);
  show(byId("bills"), paid.slice(0, BILLS).map((bill) => card(bill, bags)), limited(paid, BILLS));
}
