// A branch's tables and views, and their rows.

import { createElement, createEmptyState } from "./components.js";
import { createField } from "./dialog.js";
import { formatCount } from "./format.js";
import { createOutput, createResultTable, isPostgresBranch, runQuery } from "./sql-results.js";

/** @typedef {import("./sql-results.js").SqlTarget} SqlTarget */

const PAGE_ROW_COUNT = 100;
/** Each query returns a table's name, and the statement that reads it in a repeatable order. */
const LIST_SQLITE_TABLES = `SELECT name, format('SELECT * FROM "%w"', name) FROM sqlite_schema
  WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name`;
const LIST_POSTGRES_TABLES = `SELECT pg_class.oid::regclass::text,
    format('SET synchronize_seqscans = off; SELECT * FROM %I.%I', nspname, relname) || coalesce((
      SELECT ' ORDER BY ' || string_agg(quote_ident(attname), ', ' ORDER BY array_position(indkey::int2[], attnum))
      FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1])
      WHERE indrelid = pg_class.oid AND indisprimary), '')
  FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
  WHERE relkind IN ('r', 'p', 'v', 'm') AND nspname !~ '^(pg_|information_schema$)'
    AND has_table_privilege(pg_class.oid, 'SELECT') ORDER BY 1`;

/** @param {SqlTarget} target @param {(string | null)[][]} tables @param {AbortSignal} viewSignal */
function createRowBrowser(target, tables, viewSignal) {
  const options = tables.map(([name, sql]) => new Option(String(name), String(sql)));
  const selection = createElement("select", { onchange: () => showPage(0) }, ...options);
  const output = createOutput(viewSignal);
  const status = createElement("span", "");
  // The buttons outlast a page, so that they keep the focus.
  const [previousButton, nextButton] = ["Previous", "Next"].map((label) =>
    createElement("button", { type: "button" }, label),
  );
  /** @param {HTMLButtonElement} button @param {number | false} offset */
  const setPageLink = (button, offset) => {
    button.ariaDisabled = String(offset === false);
    button.onclick = offset === false ? null : () => showPage(offset);
  };
  /** @param {number} offset @returns {Promise<void>} */
  const showPage = (offset) =>
    output.loadContent(async (signal) => {
      setPageLink(previousButton, offset > 0 && offset - PAGE_ROW_COUNT);
      setPageLink(nextButton, offset + PAGE_ROW_COUNT);
      status.textContent = "";
      const sql = `${selection.value} LIMIT ${PAGE_ROW_COUNT + 1} OFFSET ${offset}`;
      const result = await runQuery(target, sql, PAGE_ROW_COUNT, signal);
      signal.throwIfAborted();
      const end = offset + result.rows.length;
      status.textContent =
        end > offset ? `Rows ${formatCount(offset + 1)} to ${formatCount(end)}` : "No rows";
      setPageLink(nextButton, result.rowCount > PAGE_ROW_COUNT && end);
      return [createResultTable("Rows", result)];
    });
  showPage(0);
  return [
    createElement("div", "controls", createField("Table", selection)),
    createElement("div", "controls", previousButton, nextButton, status),
    output.element,
  ];
}

/** @param {SqlTarget} target @param {AbortSignal} viewSignal */
export function createTablesView(target, viewSignal) {
  const output = createOutput(viewSignal);
  /** @param {AbortSignal} signal */
  const fetchTables = async (signal) => {
    const sql = isPostgresBranch(target.branch) ? LIST_POSTGRES_TABLES : LIST_SQLITE_TABLES;
    const { rows } = await runQuery(target, sql, Infinity, signal);
    if (rows.length > 0) return createRowBrowser(target, rows, signal);
    return [createEmptyState("No tables", "Create one under SQL.")];
  };
  target.handleDatabaseChange = () => output.loadContent(fetchTables);
  output.loadContent(fetchTables);
  return output.element;
}
