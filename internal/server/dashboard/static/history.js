// Turns the counters of successive refreshes into rates. Times are in seconds.

const KEPT_SECONDS = 30 * 60;
// A rate looks back this far, and further while it has seen fewer events than this,
// so that jobs that take minutes still give a steady time left.
const RATE_SECONDS = 20;
const RATE_EVENTS = 20;

export const isJobs = (bag) => bag.claimed + bag.done + bag.parked + bag.dropped > 0;
const keyOf = (bag) => `${bag.space} ${bag.text}`;
const unfinished = (bag) => bag.waiting + bag.claimed;

export class History {
  #tracks = new Map();
  #time;
  #missing;

  // Returns the bags, each with its steps: what happened between two refreshes.
  // A bag that was seen to end and fill again has `earlier`, its counts before this batch.
  record(bags, missingShards, time) {
    // Sums over different shards say nothing about progress.
    const comparable = String(missingShards) === this.#missing;
    const tracks = new Map();
    for (const bag of bags) {
      const before = this.#tracks.get(keyOf(bag));
      const steps = before?.steps ?? [];
      if (before && comparable) addStep(steps, before, bag, this.#time, time);
      while (steps[0]?.end < time - KEPT_SECONDS) steps.shift();
      tracks.set(keyOf(bag), { ...bag, steps, earlier: earlierBatches(before, bag, comparable && !missingShards) });
    }
    [this.#tracks, this.#time, this.#missing] = [tracks, time, String(missingShards)];
    return [...tracks.values()];
  }
}

function earlierBatches(before, now, whole) {
  if (!before || (whole && now.done < before.done)) return undefined;
  const ended = whole && isJobs(before) && unfinished(before) === 0;
  const filled = unfinished(now) > 0 || now.done > before.done;
  return ended && filled ? { ...before, steps: [], earlier: undefined } : before.earlier;
}

function addStep(steps, before, now, start, end) {
  if (now.done < before.done) {
    steps.length = 0; // the space was emptied
    return;
  }
  // A new leader counts writes from 0.
  const written = now.written < before.written ? null : now.written - before.written;
  steps.push({ start, end, done: now.done - before.done, written, drained: unfinished(before) - unfinished(now) });
}

// The recent rate of "done", "written" or "drained", or null if it is not known yet.
export function recentRate({ steps }, counter, leastEvents = 0) {
  let [events, seconds] = [0, 0];
  for (const step of steps.toReversed()) {
    if (seconds >= RATE_SECONDS && events >= leastEvents) break;
    if (step[counter] === null) continue;
    events += step[counter];
    seconds += step.end - step.start;
  }
  return seconds > 0 ? events / seconds : null;
}

// Jobs are measured by how many get done, and other tuples by how many are written.
export const mainCounter = (bag) => (isJobs(bag) ? "done" : "written");

export function pace(bag) {
  const working = bag.claimed > 0;
  return recentRate(bag, mainCounter(bag), working ? RATE_EVENTS : 0);
}

// Null if the bag is not on its way to being empty.
export function secondsLeft(bag) {
  const perSecond = isJobs(bag) ? pace(bag) : recentRate(bag, "drained");
  return perSecond > 0 && unfinished(bag) > 0 ? unfinished(bag) / perSecond : null;
}

// The main counter's rate over time, as at most `most` points of [time, rate].
export function series(bag, most) {
  const counter = mainCounter(bag);
  const steps = bag.steps.filter((step) => step[counter] !== null);
  const stride = Math.ceil(steps.length / most);
  const points = [];
  for (let end = steps.length; end > 0; end -= stride) {
    const group = steps.slice(Math.max(0, end - stride), end);
    const sum = (part) => group.reduce((total, step) => total + part(step), 0);
    points.unshift([group.at(-1).end, sum((step) => step[counter]) / sum((step) => step.end - step.start)]);
  }
  return points;
}
