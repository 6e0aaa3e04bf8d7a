// An editor that runs SQL on a branch.

import { ApiError, findBranch } from "./api.js";
import { createButton, createElement, createErrorMessage } from "./components.js";
import { createField } from "./dialog.js";
import { formatCount } from "./format.js";
import { createOutput, createResultTable, runSql } from "./sql-results.js";

const MAX_SHOWN_ROW_COUNT = 1000;
const UNKNOWN_OUTCOME_CODES = ["outcome_unknown", "08006", "57P01"];
const UNKNOWN_OUTCOME_MESSAGE =
  "The changes up to the error may have been applied, including those of its transaction. Check the data before you repeat them.";
const CANCELLATION_MESSAGE = "The run was cancelled. Its changes may have been applied.";
const HINT = "Ctrl+Enter runs it. Each run has its own session.";

/** @type {Map<string, string>} The text of each branch's editor, until the session ends. */
const drafts = new Map();

/**
 * @typedef {object} ScriptRun
 * @property {HTMLElement} output
 * @property {AbortController} controller
 * @property {Promise<void>} completion
 * @property {boolean} isRunning
 */

/** @type {Map<string, ScriptRun>} The latest run on each branch. It outlasts the view, until the session ends. */
const runs = new Map();

export function hasRunningScript() {
  return [...runs.values()].some((run) => run.isRunning);
}

/** Cancels each running script, and discards the drafts and results. */
export function clearEditors() {
  for (const run of runs.values()) run.controller.abort();
  runs.clear();
  drafts.clear();
}

/** @param {import("./sql-results.js").SqlResult} result */
function describeResult(result) {
  const { columns, rows, rowCount, summary } = result;
  if (columns.length === 0) return [createElement("p", "", summary)];
  const suffix = rowCount > rows.length ? `, of which ${formatCount(rows.length)} are shown` : "";
  const text = createElement("p", "", `Rows: ${formatCount(rowCount)}${suffix}`);
  return [text, createResultTable("Result", result)];
}

/** @param {import("./sql-results.js").SqlResult[]} results */
function describePartialRun(results) {
  const prefix = `Statements that ran before the error: ${formatCount(results.length)}.`;
  return `${prefix} Their changes are stored, except those in a transaction that had not committed before the error.`;
}

/** @param {import("./sql-results.js").SqlTarget} target @param {string} sql @param {AbortSignal} signal */
async function fetchResults(target, sql, signal) {
  const branch = await findBranch(target.tenant, target.branch.name, signal);
  if (branch?.id !== target.branch.id || branch.tenant_id !== target.branch.tenant_id) {
    throw new Error("The branch was deleted or created again. No SQL was sent.");
  }
  const outcome = await runSql(target, sql, MAX_SHOWN_ROW_COUNT, signal);
  const { results, hasOpenTransaction, notices = [], error } = outcome;
  const isOutcomeUnknown = error instanceof ApiError && UNKNOWN_OUTCOME_CODES.includes(error.code);
  return [
    error && createErrorMessage(error),
    isOutcomeUnknown && createErrorMessage(UNKNOWN_OUTCOME_MESSAGE),
    error &&
      !isOutcomeUnknown &&
      results.length > 0 &&
      createErrorMessage(describePartialRun(results)),
    hasOpenTransaction &&
      !isOutcomeUnknown &&
      createErrorMessage("The transaction reached no COMMIT, and was rolled back."),
    ...notices.map((text) => createElement("p", "value", text)),
    ...results.flatMap(describeResult),
  ];
}

/** @param {import("./sql-results.js").SqlTarget} target @param {string} sql */
function startRun(target, sql) {
  const controller = new AbortController();
  // A cancelled run shows its error too.
  const { element, loadContent } = createOutput(new AbortController().signal);
  const completion = loadContent(() => fetchResults(target, sql, controller.signal)).finally(() => {
    run.isRunning = false;
  });
  /** @type {ScriptRun} */
  const run = { output: element, controller, completion, isRunning: true };
  return run;
}

/** @param {import("./sql-results.js").SqlTarget} target */
export function createSqlView(target) {
  const editor = createElement("textarea", { rows: 8, spellcheck: false, autocapitalize: "off" });
  const draftKey = `${target.tenant}/${target.branch.name}`;
  const runKey = `${target.branch.tenant_id}/${target.branch.id}`;
  editor.value = drafts.get(draftKey) ?? "";
  editor.oninput = () => drafts.set(draftKey, editor.value);
  /** @type {HTMLElement} */
  let output = createElement("div", "sections output");
  const showRun = async (/** @type {ScriptRun} */ run) => {
    output.replaceWith(run.output);
    output = run.output;
    setRunning(run.isRunning);
    await run.completion;
    setRunning(false);
  };
  const runScript = () => {
    if (runs.get(runKey)?.isRunning || !editor.value.trim()) return;
    const run = startRun(target, editor.value);
    runs.set(runKey, run);
    showRun(run);
  };
  const runButton = createButton("Run", runScript, "primary");
  const cancelButton = createButton("Cancel", () =>
    runs.get(runKey)?.controller.abort(new Error(CANCELLATION_MESSAGE)),
  );
  const setRunning = (/** @type {boolean} */ isRunning) => {
    runButton.ariaDisabled = String(isRunning);
    cancelButton.disabled = !isRunning;
  };
  setRunning(false);
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && !event.repeat && (event.ctrlKey || event.metaKey)) runScript();
  };
  const buttons = createElement("div", "controls", runButton, cancelButton);
  const field = createField("Statements", editor, HINT);
  const view = createElement("div", "sections", field, buttons, output);
  const latestRun = runs.get(runKey);
  if (latestRun) showRun(latestRun);
  return view;
}
