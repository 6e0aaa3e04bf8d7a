// Formats numbers and times, and parses times, in the browser's locale and time zone.

const countFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });
const decimalFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });
const relativeFormat = new Intl.RelativeTimeFormat("en", { style: "short" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const DAY_MS = 86_400_000;

/** @type {[Intl.RelativeTimeFormatUnit, number][]} */
const TIME_UNITS = [
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
];

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** @param {number} value */
export function formatDecimal(value) {
  return decimalFormat.format(value);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  const unitIndex = Math.min(exponent, BYTE_UNITS.length - 1);
  return `${formatDecimal(byteCount / 1024 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  return fraction > 0 && fraction < 0.01 ? "<1%" : `${formatCount(fraction * 100)}%`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const [unit, unitSeconds] = TIME_UNITS.find((entry) => seconds % entry[1] === 0) ?? ["second", 1];
  return `${formatCount(seconds / unitSeconds)} ${unit}${seconds === unitSeconds ? "" : "s"}`;
}

/** @param {string} time RFC 3339 */
export function formatTime(time) {
  return timeFormat.format(new Date(time));
}

/**
 * Converts the value of a `datetime-local` input to RFC 3339. Throws if a change of the time zone's
 * offset repeats or skips it, where `new Date` would choose an instant.
 * @param {string} localTime
 */
export function parseLocalTime(localTime) {
  const timeAsUtc = Date.parse(`${localTime}Z`);
  const getOffset = (/** @type {number} */ time) => new Date(time).getTimezoneOffset() * 60_000;
  const offsets = new Set([getOffset(timeAsUtc - DAY_MS), getOffset(timeAsUtc + DAY_MS)]);
  const [first, second] = [...offsets]
    .filter((offset) => getOffset(timeAsUtc + offset) === offset)
    .map((offset) => new Date(timeAsUtc + offset).toISOString());
  const { timeZone } = timeFormat.resolvedOptions();
  if (!first) throw new Error(`This time does not exist in ${timeZone}.`);
  if (second) {
    const advice = "Use an LSN, or pass one of these to the command line's --timestamp.";
    throw new Error(`This time occurs twice in ${timeZone}: ${first} and ${second}. ${advice}`);
  }
  return first;
}

/** @param {string} time RFC 3339 */
export function formatRelativeTime(time) {
  const seconds = (Date.parse(time) - Date.now()) / 1000;
  const [unit, unitSeconds] = TIME_UNITS.find((entry) => Math.abs(seconds) >= entry[1]) ?? [
    "second",
    1,
  ];
  return relativeFormat.format(Math.round(seconds / unitSeconds), unit);
}
