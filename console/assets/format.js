// Formats numbers and times in the browser's locale and time zone.

const countFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });
const decimalFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 1 });
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });
const relativeFormat = new Intl.RelativeTimeFormat("en", { style: "short" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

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

/** @param {string} time RFC 3339 */
export function formatRelativeTime(time) {
  const seconds = (Date.parse(time) - Date.now()) / 1000;
  const [unit, unitSeconds] = TIME_UNITS.find((entry) => Math.abs(seconds) >= entry[1]) ?? [
    "second",
    1,
  ];
  return relativeFormat.format(Math.round(seconds / unitSeconds), unit);
}
