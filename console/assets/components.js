// Elements that several views use.
//
// Invariant: a string becomes a text node or an attribute's value, and is never parsed as HTML.

import { formatPath } from "./api.js";
import { formatPercent, formatRelativeTime, formatTime } from "./format.js";

/**
 * @typedef {Node | string | false | null | undefined} Child
 * @typedef {{title: Node | string, className?: string}} Column
 * @typedef {"neutral" | "accent" | "good" | "warning" | "danger"} Severity
 */

const NOTIFICATION_MILLIS = 5000;
const POLL_INTERVAL_MILLIS = 2000;
/** The poll interval, and the longest that a query node waits for the other nodes. */
const MAX_CONTENT_AGE_MILLIS = POLL_INTERVAL_MILLIS + 5000;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties A string is the class name.
 * @param {...Child} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  if (typeof properties !== "string") Object.assign(element, properties);
  else if (properties) element.className = properties;
  setChildren(element, ...children);
  return element;
}

/** @param {Element} element @param {...Child} children */
export function setChildren(element, ...children) {
  element.replaceChildren(.../** @type {(Node | string)[]} */ (children.filter(Boolean)));
}

/** @param {string} label @param {() => unknown} onclick @param {string} [className] */
export function createButton(label, onclick, className = "") {
  return createElement("button", { type: "button", className, onclick }, label);
}

/** @param {...string} segments */
export function formatRoute(...segments) {
  return `#/${formatPath(...segments)}`;
}

/** Isolates a user's text, so that its writing direction cannot reorder the text around it. */
export function createName(/** @type {string} */ name) {
  return createElement("bdi", { className: "name", title: name }, name);
}

/** @param {string} text @param {Severity} [severity] */
export function createBadge(text, severity = "neutral") {
  return createElement("span", `badge ${severity}`, text);
}

/** @param {string} time RFC 3339 */
export function createTime(time) {
  const properties = { dateTime: time, title: formatTime(time) };
  return createElement("time", properties, formatRelativeTime(time));
}

export function updateRelativeTimes() {
  for (const time of document.querySelectorAll("time")) {
    time.textContent = formatRelativeTime(time.dateTime);
  }
}

/** @param {string} label @param {number} fraction Above 1 if a quota is exceeded. */
export function createMeter(label, fraction) {
  const severity = fraction >= 0.95 ? "danger" : fraction >= 0.75 ? "warning" : "accent";
  const percent = Math.min(fraction, 1) * 100;
  const bar = createElement("span", severity);
  bar.style.width = fraction > 0 ? `max(${percent.toFixed(1)}%, 3px)` : "0";
  return createElement(
    "span",
    { className: "meter", role: "meter", ariaLabel: label, ariaValueNow: percent.toFixed(1) },
    createElement("span", "track", bar),
    formatPercent(fraction),
  );
}

/** @param {[string, Child][]} entries @param {string} className */
export function createDefinitionList(entries, className) {
  const items = entries.map(([term, value]) =>
    createElement("div", "", createElement("dt", "", term), createElement("dd", "", value)),
  );
  return createElement("dl", className, ...items);
}

/** @param {string} label @param {Column[]} columns @param {Child[][]} rows */
export function createTable(label, columns, rows) {
  /** @param {"th" | "td"} tag @param {Child[]} cells */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      "",
      ...cells.map((cell, index) => createElement(tag, columns[index].className ?? "", cell)),
    );
  const titles = columns.map((column) => column.title);
  const head = createElement("thead", "", createRow("th", titles));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  return createElement("div", "card", createElement("table", { ariaLabel: label }, head, body));
}

/** @param {string} title @param {...Child} details */
export function createEmptyState(title, ...details) {
  const text = createElement("p", "", ...details);
  return createElement("div", "state", createElement("h2", "", title), text);
}

export function createLoadingState() {
  const spinner = createElement("span", "spinner");
  return createElement("div", { className: "state", role: "status" }, spinner, "Loading…");
}

/** @param {unknown} error @param {...Child} details */
export function createErrorMessage(error, ...details) {
  const message = error instanceof Error ? error.message : String(error);
  const text = createElement("span", "error-text", message);
  return createElement("div", { className: "error", role: "alert" }, text, ...details);
}

let notificationTimer = 0;

/** @param {...Child} children */
export function showNotification(...children) {
  const region = /** @type {HTMLElement} */ (document.getElementById("notification"));
  region.replaceChildren(createElement("p", "", ...children));
  window.clearTimeout(notificationTimer);
  notificationTimer = window.setTimeout(() => region.replaceChildren(), NOTIFICATION_MILLIS);
}

/**
 * Calls `loadContent` repeatedly while the tab is visible, until `signal` aborts. After an error, or
 * without a recent response, the last content is removed.
 * @param {AbortSignal} signal
 * @param {() => Promise<Child[]>} loadContent
 */
export function createPolledView(signal, loadContent) {
  const errorSlot = createElement("div", "error-slot");
  const content = createElement("div", "sections", createLoadingState());
  let hasContent = false;
  let expiryTimer = 0;
  const showError = (/** @type {unknown} */ error) => {
    const note = hasContent ? "The last figures are outdated. Retrying…" : "Retrying…";
    const message = createErrorMessage(error, createElement("span", "", note));
    if (message.textContent !== errorSlot.textContent) errorSlot.replaceChildren(message);
    content.replaceChildren();
  };
  const restartExpiryTimer = () => {
    window.clearTimeout(expiryTimer);
    expiryTimer = window.setTimeout(() => {
      if (document.hidden) content.replaceChildren(createLoadingState());
      else showError("The query node has not responded.");
    }, MAX_CONTENT_AGE_MILLIS);
  };
  const updateContent = async () => {
    try {
      const update = createElement("div", "", ...(await loadContent()));
      restartExpiryTimer();
      errorSlot.replaceChildren();
      hasContent = true;
      // Replacing nodes would clear the user's text selection, or cancel a click in progress.
      if (
        update.textContent === content.textContent ||
        content.querySelector(":is(a, button):active")
      )
        return;
      const focusedText = content.querySelector(":focus")?.textContent;
      content.replaceChildren(...update.childNodes);
      const controls = [...content.querySelectorAll("a"), ...content.querySelectorAll("button")];
      controls.find((control) => control.textContent === focusedText)?.focus();
    } catch (error) {
      window.clearTimeout(expiryTimer);
      showError(error);
    }
  };
  const pollContent = async () => {
    if (signal.aborted) return;
    if (!document.hidden) await updateContent();
    window.setTimeout(pollContent, POLL_INTERVAL_MILLIS);
  };
  restartExpiryTimer();
  pollContent();
  return createElement("div", "polled", errorSlot, content);
}
