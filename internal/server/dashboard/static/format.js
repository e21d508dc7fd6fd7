export const NONE = "–";

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const small = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

export const count = (n) => whole.format(n);
export const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function rate(perSecond) {
  if (perSecond === null) return NONE;
  return (perSecond < 10 ? small : whole).format(perSecond < 0.001 ? 0 : perSecond);
}

// A bag's rate, in the first unit that makes it at least 1.
export function startRate(perSecond) {
  const [unit, seconds] = [["s", 1], ["min", 60]].find(([, seconds]) => perSecond * seconds >= 1) ?? ["h", 3600];
  return `${Number((perSecond * seconds).toPrecision(4))}/${unit}`;
}

const UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];

// Gives the two largest units, such as "3 h 20 min".
export function duration(seconds) {
  if (seconds === null) return NONE;
  seconds = Math.max(1, Math.round(seconds));
  const [[name, size], next] = UNITS.filter(([, size]) => size <= seconds);
  const rest = next && Math.floor((seconds % size) / next[1]);
  return `${count(Math.floor(seconds / size))} ${name}${rest ? ` ${rest} ${next[0]}` : ""}`;
}

export const jobLength = (millis) => (millis < 1000 ? `${millis} ms` : millis < 10000 ? `${(millis / 1000).toFixed(1)} s` : duration(millis / 1000));

// Rounds down, so that 100% means all.
export const percent = (part, total) => `${Math.floor((1000 * part) / total) / 10}%`;

const COLOUR_CODES = /\x1b\[[0-9;]*[A-Za-z]/g;
export const plainError = (error = "") => error.replace(COLOUR_CODES, "").trim();

// A library's error starts with its kind and its host, and ends with the end of its traceback or output.
export const errorCause = (error) => plainError(error).split("\n").filter((line) => !line.startsWith("on host ")).join("\n");

// Python's library puts the exception first, and the indented frames of its traceback last.
export const startsWithCause = (error) => /\nTraceback \(most recent call last\):(\n .*)+$/.test(plainError(error));

// Errors of one cause often differ by the job's number. An exit code is part of the cause.
export const withoutNumbers = (error) => error.replace(/(?<!\d|(status|code|signal|Errno) )\d+/g, "#");

export function errorSummary(error) {
  const lines = errorCause(error).split("\n").filter((line) => line.trim());
  return startsWithCause(error) ? lines[0] : [...new Set([lines[0], lines.at(-1)])].join(" … ");
}
