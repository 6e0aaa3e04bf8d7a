// How a branch's schema and rows differ from its fork point, or from another branch.

import { ApiError, formatBranchPath, sendRequest } from "./api.js";
import {
  createBadge,
  createElement,
  createEmptyState,
  createErrorMessage,
  createName,
  createTable,
} from "./components.js";
import { createField } from "./dialog.js";
import { formatCount } from "./format.js";
import { listLineChanges } from "./line-changes.js";
import { createOutput, isPostgresBranch } from "./sql-results.js";

const MAX_ATTEMPT_COUNT = 40;
const RETRY_DELAY_MILLIS = 250;
/** @type {Record<string, import("./components.js").Severity>} */
const SEVERITIES = { added: "good", changed: "warning", removed: "danger" };
const LINE_TAGS = /** @type {const} */ ({ " ": "span", "-": "del", "+": "ins" });
const SCHEMA_COLUMNS = ["Object", "Change", "Definition"].map((title) => ({ title }));
const ROW_COLUMNS = [
  { title: "Table" },
  ...["Inserted", "Updated", "Deleted"].map((title) => ({ title, className: "number" })),
];

/** @param {import("./line-changes.js").LineChange} change */
function createLine([marker, line]) {
  return createElement(LINE_TAGS[marker], "line", `${marker} ${line}`);
}

/** @param {Record<string, string>} change */
function createSchemaRow({ type, name, change, base_definition, definition }) {
  return [
    createElement("span", "", `${type} `, createName(name)),
    createBadge(change, SEVERITIES[change]),
    createElement("code", "value", ...listLineChanges(base_definition, definition).map(createLine)),
  ];
}

/** @param {{name: string, inserted_rows: number, updated_rows: number, deleted_rows: number}} change */
function createCountRow({ name, inserted_rows, updated_rows, deleted_rows }) {
  return [createName(name), ...[inserted_rows, updated_rows, deleted_rows].map(formatCount)];
}

/**
 * A node runs one comparison for each tenant, and a cancelled one takes a moment to end.
 * @param {string} path @param {AbortSignal} signal
 */
async function requestDiff(path, signal) {
  for (let attemptCount = 1; ; attemptCount += 1) {
    try {
      return await sendRequest(path, { signal, hasTimeout: false });
    } catch (error) {
      const isOverloaded = error instanceof ApiError && error.code === "overloaded";
      if (!isOverloaded || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
    await new Promise((resolve) => window.setTimeout(resolve, RETRY_DELAY_MILLIS));
  }
}

/** @param {import("./sql-results.js").SqlTarget} target @param {string} baseName */
function describeComparison({ branch, database }, baseName) {
  const subject = isPostgresBranch(branch)
    ? `the database "${database || "postgres"}"`
    : "this branch";
  const base = baseName
    ? `the head of "${baseName}"`
    : "its state at the branch's creation or last reset";
  return `Compared ${subject} with ${base}.`;
}

/** @param {import("./sql-results.js").SqlTarget} target @param {AbortSignal} viewSignal */
export function createDiffView(target, viewSignal) {
  const output = createOutput(viewSignal);
  const base = createElement("input", { placeholder: "The fork point", spellcheck: false });
  /** @param {AbortSignal} signal */
  const fetchDiff = async (signal) => {
    const { tenant, branch, database } = target;
    const description = describeComparison(target, base.value);
    const parameters = Object.entries({ base: base.value, database }).filter(([, value]) => value);
    const path = `${formatBranchPath(tenant, branch.name, "diff")}?${new URLSearchParams(parameters)}`;
    const diff = await requestDiff(path, signal).catch(async (error) => {
      if (error.code !== "diff_failed") throw error;
      return { ...(await requestDiff(`${path}&schema_only=true`, signal)), rowError: error };
    });
    const { schema, tables, rowError, not_compared: names } = diff;
    const emptyText = names ? "No other differences" : "No differences";
    return [
      createElement("p", "", description),
      names && createElement("p", "", `This token cannot compare: ${names.join(", ")}.`),
      rowError && createErrorMessage(`The rows were not compared: ${rowError.message}`),
      !rowError && schema.length + tables.length === 0 && createEmptyState(emptyText),
      schema.length > 0 && createTable("Schema", SCHEMA_COLUMNS, schema.map(createSchemaRow)),
      tables.length > 0 && createTable("Changed rows", ROW_COLUMNS, tables.map(createCountRow)),
    ];
  };
  const button = createElement("button", { type: "submit" }, "Compare");
  const form = createElement("form", "controls", createField("Base branch", base), button);
  form.onsubmit = (event) => {
    event.preventDefault();
    output.loadContent(fetchDiff);
  };
  target.handleDatabaseChange = () => output.loadContent(fetchDiff);
  output.loadContent(fetchDiff);
  return createElement("div", "sections", form, output.element);
}
