// Runs SQL on a SQLite branch through Hrana 3 over HTTP.

import { ApiError, sendRequest } from "./api.js";
import { formatCount } from "./format.js";

/** @param {{type: string, value?: string | number, base64?: string}} value */
function formatValue({ type, value, base64 }) {
  if (base64 === undefined) return type === "null" ? null : String(value);
  const digits = Array.from(atob(base64), (it) => it.charCodeAt(0).toString(16).padStart(2, "0"));
  return `x'${digits.join("")}'`;
}

/** @type {import("./sql-results.js").SqlRunner} */
export async function runSqliteScript({ tenant, branch }, sql, maxRowCount, signal) {
  // The `url` can name another node, which the Content-Security-Policy excludes.
  const { pathname } = new URL(branch.url);
  const path = `..${pathname.slice(pathname.lastIndexOf(`/db/${tenant}/`))}v3/pipeline`;
  /** @param {object} request */
  const sendPipeline = async (request) => {
    const body = { requests: [request, { type: "get_autocommit" }, { type: "close" }] };
    return (await sendRequest(path, { method: "POST", body, signal, hasTimeout: false })).results;
  };
  let [outcome, state] = await sendPipeline({ type: "execute", stmt: { sql } });
  if (outcome.error?.code === "SQL_MANY_STATEMENTS") {
    [outcome, state] = await sendPipeline({ type: "sequence", sql });
  }
  if (outcome.error) throw new ApiError(outcome.error.code, outcome.error.message);
  /** @type {{cols?: {name: string}[], rows?: any[][], affected_row_count?: number}} */
  const { cols = [], rows = [], affected_row_count } = outcome.response.result ?? {};
  const result = {
    columns: cols.map((column) => column.name),
    rows: rows.slice(0, maxRowCount).map((row) => row.map(formatValue)),
    rowCount: rows.length,
    summary: affected_row_count ? `Rows changed: ${formatCount(affected_row_count)}` : "Completed",
  };
  return { results: [result], hasOpenTransaction: state.response?.is_autocommit === false };
}
