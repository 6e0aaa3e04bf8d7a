// Runs SQL on either engine, each time in a new session, and shows its results.

import {
  createElement,
  createErrorMessage,
  createLoadingState,
  createTable,
  setChildren,
} from "./components.js";
import { formatCount } from "./format.js";
import { runPostgresScript } from "./postgres-client.js";
import { runSqliteScript } from "./sqlite-client.js";

/**
 * @typedef {object} SqlTarget
 * @property {string} tenant
 * @property {import("./api.js").Branch} branch
 * @property {string} database Empty for the default, and on SQLite.
 * @property {() => unknown} [handleDatabaseChange] A view sets it to reload its content.
 *
 * @typedef {{columns: string[], rows: (string | null)[][], rowCount: number, summary: string}} SqlResult
 *
 * @typedef {object} ScriptOutcome
 * @property {SqlResult[]} results One for each statement that has succeeded.
 * @property {boolean} hasOpenTransaction
 * @property {string[]} [notices]
 * @property {Error} [error] The failure that ended the script.
 *
 * @typedef {(target: SqlTarget, sql: string, maxRowCount: number, signal: AbortSignal) =>
 *   Promise<ScriptOutcome>} SqlRunner
 */

const MAX_VALUE_LENGTH = 1000;

/** @param {import("./api.js").Branch} branch */
export function isPostgresBranch(branch) {
  return branch.url.startsWith("postgres");
}

/** @type {SqlRunner} */
export function runSql(target, ...parameters) {
  const runScript = isPostgresBranch(target.branch) ? runPostgresScript : runSqliteScript;
  return runScript(target, ...parameters);
}

/** Returns the last statement's result, or throws the script's error. @param {Parameters<SqlRunner>} parameters */
export async function runQuery(...parameters) {
  const { results, error } = await runSql(...parameters);
  if (error) throw error;
  return results[results.length - 1];
}

/** @param {string | null} value */
function createValue(value) {
  if (value === null) return createElement("i", "neutral", "NULL");
  const omittedCount = value.length - MAX_VALUE_LENGTH;
  const note = omittedCount > 0 && ` and ${formatCount(omittedCount)} more characters`;
  const text = value.slice(0, MAX_VALUE_LENGTH);
  return createElement("bdi", "value", text, note && createElement("i", "neutral", note));
}

/** @param {string} label @param {SqlResult} result */
export function createResultTable(label, { columns, rows }) {
  const cells = rows.map((row) => row.map(createValue));
  const titles = columns.map((title) => ({ title }));
  return createTable(label, titles, cells);
}

/**
 * Returns an element that shows the content or the error of the latest load.
 * @param {AbortSignal} viewSignal
 */
export function createOutput(viewSignal) {
  const element = createElement("div", "sections output");
  let controller = new AbortController();
  /** @param {(signal: AbortSignal) => Promise<import("./components.js").Child[]>} fetchContent */
  const loadContent = async (fetchContent) => {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([viewSignal, controller.signal]);
    element.replaceChildren(createLoadingState());
    const content = await fetchContent(signal).catch((error) => [createErrorMessage(error)]);
    if (!signal.aborted) setChildren(element, ...content);
  };
  return { element, loadContent };
}
