// Turns the counters of successive refreshes into rates. Times are in seconds.

const KEPT_SECONDS = 30 * 60;
// A rate looks back this far, and further while it has seen fewer events than this,
// so that jobs that take minutes still give a steady one.
const RATE_SECONDS = 20;
const RATE_EVENTS = 20;
// Jobs that began together end together, so a rate also covers this many of their lengths.
const RATE_LENGTHS = 8;
// Claimed jobs have stalled once none has finished for this long, and for this many of the usual gaps.
const STALL_SECONDS = 30;
const STALL_GAPS = 5;
// A wave of long jobs ends within this many times the length of 95% of them.
const STALL_LENGTHS = 2;
// The nodes call no younger claim overdue.
const LEAST_OVERDUE_SECONDS = 3;

// Until a job of a new batch has finished, the nodes know only the lengths of the batch before.
const NO_LENGTHS = { median_ms: 0, p95_ms: 0, left_ms: 0, overdue: 0, oldest: undefined, longest: undefined };

export const isJobs = (bag) => bag.claimed + bag.done + bag.parked + bag.dropped > 0 || bag.failed > 0 || bag.laters > 0 || bag.retries === true;
export const keyOf = (bag) => `${bag.space} ${bag.text}`;
export const shapeOf = ({ space, pattern }) => JSON.stringify([space, pattern[0], pattern.length]);
const unfinished = (bag) => bag.waiting + bag.claimed + bag.delayed;

export class History {
  #tracks = new Map();
  #time;
  #missing;
  // Numbers the spells between outages. No line is drawn from one to the next.
  spell = 0;

  // Says that a refresh has failed.
  interrupt() {
    this.#missing = undefined;
  }

  // Returns the bags, each with its steps: what happened between two refreshes.
  // A bag that was seen to end and fill again has `earlier`, its counts before this batch.
  record(bags, missingShards, time) {
    // Sums over different shards say nothing about progress.
    const comparable = String(missingShards) === this.#missing;
    if (!comparable) this.spell++;
    const tracks = new Map();
    for (const bag of bags) {
      const before = this.#tracks.get(keyOf(bag));
      const steps = before?.steps ?? [];
      if (before && comparable) addStep(steps, before, bag, this.#time, time, this.spell);
      while (steps[0]?.end < time - KEPT_SECONDS) steps.shift();
      const earlier = earlierBatches(before, bag, comparable && !missingShards);
      tracks.set(keyOf(bag), { ...bag, ...(earlier?.done === bag.done && NO_LENGTHS), steps, earlier });
    }
    [this.#tracks, this.#time, this.#missing] = [tracks, time, String(missingShards)];
    return [...tracks.values()];
  }
}

// Gives each row its samples: those of the same row among the earlier ones, and itself with `now`, which has the time.
export function withSamples(rows, earlier, now) {
  const known = new Map(earlier.map((row) => [keyOf(row), row.samples.filter(({ time }) => time >= now.time - KEPT_SECONDS)]));
  return rows.map((row) => ({ ...row, samples: [...(known.get(keyOf(row)) ?? []), { ...row, ...now }] }));
}

function earlierBatches(before, now, whole) {
  if (!before || (whole && now.done < before.done)) return undefined;
  const ended = whole && isJobs(before) && unfinished(before) === 0;
  const filled = unfinished(now) > 0 || now.done > before.done;
  return ended && filled ? { ...before, steps: [], earlier: undefined } : before.earlier;
}

function addStep(steps, before, now, start, end, spell) {
  if (now.done < before.done) {
    steps.length = 0; // the space was emptied
    return;
  }
  // A new leader counts writes, failures and laters from 0.
  const growth = (counter) => {
    const change = (now[counter] ?? 0) - (before[counter] ?? 0);
    return change < 0 ? null : change;
  };
  const done = now.done - before.done;
  const idle = done + before.claimed + now.claimed === 0;
  const drained = unfinished(before) - unfinished(now);
  steps.push({ start, end, spell, done, idle, written: growth("written"), failed: growth("failed"), laters: growth("laters"), drained });
}

// The recent rate of "done", "written", "failed", "laters" or "drained", or null if it is not known yet.
export function recentRate({ steps }, counter, leastEvents = 0, leastSeconds = RATE_SECONDS) {
  let [events, seconds] = [0, 0];
  for (const step of steps.toReversed()) {
    if (seconds >= leastSeconds && events >= leastEvents) break;
    if (step[counter] === null) continue;
    events += step[counter];
    seconds += step.end - step.start;
  }
  return seconds > 0 ? events / seconds : null;
}

// Jobs are measured by how many get done, and other tuples by how many are written.
export const mainCounter = (bag) => (isJobs(bag) ? "done" : "written");

// The steps since workers last started on the bag. The time before says nothing about their speed.
const workingSteps = ({ steps }) => steps.slice(steps.findLastIndex((step) => step.idle) + 1);

const medianSeconds = (bag) => (bag.median_ms ?? 0) / 1000;

export function pace(bag) {
  const counter = mainCounter(bag);
  if (!bag.claimed) return recentRate(bag, counter);
  return recentRate({ steps: workingSteps(bag) }, counter, RATE_EVENTS, Math.max(RATE_SECONDS, RATE_LENGTHS * medianSeconds(bag)));
}

// Whether no job was claimed or finished between the last two refreshes.
export const isDeserted = (bag) => isJobs(bag) && Boolean(bag.steps.at(-1)?.idle);

// Whether most claimed jobs keep saving their progress, which shows that they are alive however long they take.
export const isSaving = (bag) => 2 * (bag.saving ?? 0) > bag.claimed;

// Whether jobs have lately said "later", and none has finished.
export const isPutOff = (bag) => recentRate(bag, "laters") > 0 && !(recentRate(bag, "done") > 0);

// How long jobs have been claimed without one finishing, or 0 if that is not unusually long.
export function stalledSeconds(bag) {
  const steps = workingSteps(bag);
  if (!bag.claimed || !steps.length || isSaving(bag)) return 0;
  const finishes = steps.filter((step) => step.done > 0);
  const since = finishes.at(-1)?.end ?? steps[0].start;
  const usualGap = finishes.length ? (since - steps[0].start) / finishes.length : 0;
  const seconds = steps.at(-1).end - since;
  return seconds >= Math.max(STALL_SECONDS, STALL_GAPS * usualGap, (STALL_LENGTHS * (bag.p95_ms ?? 0)) / 1000) ? seconds : 0;
}

// The tries that ended in the last steps, reaching back until there are some, or null if none was seen to end.
function recentTries({ steps }) {
  const tries = { failed: 0, done: 0, seconds: 0 };
  for (const step of steps.toReversed()) {
    if (tries.seconds >= RATE_SECONDS && tries.failed + tries.done > 0) break;
    tries.failed += step.failed ?? 0;
    tries.done += step.done;
    tries.seconds += step.end - step.start;
  }
  return tries.failed + tries.done > 0 ? tries : null;
}

// Whether the latest tries failed at least as often as they succeeded.
export function isFailing(bag) {
  const { failed, done } = recentTries(bag) ?? bag;
  return Boolean(bag.error) && failed >= done;
}

// Whether every claimed job is overdue, and none has finished lately. Unlike a stall, it shows on a page that was just opened.
export const isAllOverdue = (bag) => bag.claimed > 0 && bag.overdue >= bag.claimed && !isSaving(bag) && !(recentRate(bag, "done") > 0);

// The age of the newest claim, or 0 if that is no cause for concern. It stands in for isAllOverdue while the nodes know too few lengths.
// If they have forgotten the lengths in a restart, these claims may have been overdue before it.
export function unprovenSeconds(bag) {
  const seconds = (bag.youngest_ms ?? 0) / 1000;
  const isForgotten = bag.done > 0 && !bag.p95_ms;
  const usual = isForgotten ? LEAST_OVERDUE_SECONDS : Math.max(STALL_SECONDS, (STALL_GAPS * (bag.p95_ms ?? 0)) / 1000);
  return bag.longest && seconds >= usual && !isSaving(bag) && !(recentRate(bag, "done") > 0) ? seconds : 0;
}

const isStill = (bag) => stalledSeconds(bag) > 0 || isAllOverdue(bag) || unprovenSeconds(bag) > 0;

// Whether claimed jobs neither finish, fail nor say "later".
export const isHung = (bag) => isStill(bag) && !(recentRate(bag, "failed") > 0) && !isPutOff(bag);

// Null if it is not known. The node estimates it for jobs, and other tuples go by the rate at which they are taken.
export function secondsLeft(bag) {
  if (isJobs(bag)) return bag.left_ms && !isStill(bag) && !isPutOff(bag) ? bag.left_ms / 1000 : null;
  const perSecond = recentRate(bag, "drained");
  return bag.waiting > 0 && perSecond > 0 ? bag.waiting / perSecond : null;
}

// The main counter's rate over time, as at most `most` points of [time, rate, spell].
export function series(bag, most) {
  const counter = mainCounter(bag);
  const steps = bag.steps.filter((step) => step[counter] !== null);
  const stride = Math.ceil(steps.length / most);
  const points = [];
  for (let end = steps.length; end > 0; end -= stride) {
    const group = steps.slice(Math.max(0, end - stride), end);
    const sum = (part) => group.reduce((total, step) => total + part(step), 0);
    points.unshift([group.at(-1).end, sum((step) => step[counter]) / sum((step) => step.end - step.start), group.at(-1).spell]);
  }
  return points;
}
