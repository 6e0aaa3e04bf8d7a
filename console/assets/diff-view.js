// How a branch's schema and rows differ from its fork point, or from another branch.

import { formatBranchPath, sendRequest } from "./api.js";
import {
  createBadge,
  createElement,
  createEmptyState,
  createName,
  createTable,
} from "./components.js";
import { createField } from "./dialog.js";
import { formatCount } from "./format.js";
import { createOutput } from "./sql-results.js";

/** @type {Record<string, import("./components.js").Severity>} */
const SEVERITIES = { added: "good", changed: "warning", removed: "danger" };
const SCHEMA_COLUMNS = ["Object", "Change", "Base", "This branch"].map((title) => ({ title }));
const ROW_COLUMNS = [
  { title: "Table" },
  ...["Inserted", "Updated", "Deleted"].map((title) => ({ title, className: "number" })),
];

/** @param {Record<string, string>} change */
function createSchemaRow({ type, name, change, base_definition, definition }) {
  return [
    createElement("span", "", `${type} `, createName(name)),
    createBadge(change, SEVERITIES[change]),
    ...[base_definition, definition].map((text) => createElement("code", "value", text)),
  ];
}

/** @param {{name: string, inserted_rows: number, updated_rows: number, deleted_rows: number}} change */
function createCountRow({ name, inserted_rows, updated_rows, deleted_rows }) {
  return [createName(name), ...[inserted_rows, updated_rows, deleted_rows].map(formatCount)];
}

/** @param {import("./sql-results.js").SqlTarget} target @param {AbortSignal} viewSignal */
export function createDiffView({ tenant, branch, database }, viewSignal) {
  const output = createOutput(viewSignal);
  const base = createElement("input", { placeholder: "The fork point", spellcheck: false });
  /** @param {AbortSignal} signal */
  const fetchDiff = async (signal) => {
    const parameters = Object.entries({ base: base.value, database }).filter(([, value]) => value);
    const path = `${formatBranchPath(tenant, branch.name, "diff")}?${new URLSearchParams(parameters)}`;
    const { schema, tables } = await sendRequest(path, { signal, hasTimeout: false });
    return [
      schema.length + tables.length === 0 && createEmptyState("No differences"),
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
  output.loadContent(fetchDiff);
  return createElement("div", "sections", form, output.element);
}
