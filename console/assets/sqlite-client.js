// Runs SQL on a SQLite branch through a cursor of Hrana 3 over HTTP.

import { ApiError, sendRequest } from "./api.js";
import { formatCount } from "./format.js";

/** A comment, or as the first group a quoted text, a word or one other character. */
const TOKEN_PATTERN =
  /--[^\n]*|\/\*.*?(?:\*\/|$)|('[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|[\w$\u0080-\uffff]+|\S)/gs;
const TRIGGER_PATTERN = /^(EXPLAIN (QUERY PLAN )?)?CREATE (TEMP |TEMPORARY )?TRIGGER /i;
const MAX_TRIGGER_PREFIX_LENGTH = 7;
/** SQLite prints a real from this magnitude on with an exponent. */
const MIN_EXPONENTIAL_REAL = 1e15;

/** Follows the rules of `sqlite3_complete`. @param {string} sql */
function splitStatements(sql) {
  const statements = [];
  /** @type {string[]} */
  let tokens = [];
  let startIndex = 0;
  for (const { 1: token, index } of sql.matchAll(TOKEN_PATTERN)) {
    const isComplete =
      token === ";" &&
      (!TRIGGER_PATTERN.test(tokens.slice(0, MAX_TRIGGER_PREFIX_LENGTH).join(" ")) ||
        tokens.slice(-2).join("").toUpperCase() === ";END");
    if (isComplete) {
      if (tokens.length > 0) statements.push(sql.slice(startIndex, index + 1));
      [tokens, startIndex] = [[], index + 1];
    } else if (token) {
      tokens.push(token);
    }
  }
  return tokens.length > 0 ? [...statements, sql.slice(startIndex)] : statements;
}

/** @param {number} value */
function formatReal(value) {
  if (Math.abs(value) >= MIN_EXPONENTIAL_REAL) return value.toExponential();
  return Number.isInteger(value) ? value.toFixed(1) : String(value);
}

/** @param {{type: string, value?: string | number, base64?: string}} value */
function formatValue({ type, value, base64 }) {
  if (type === "float") return formatReal(Number(value));
  if (base64 === undefined) return type === "null" ? null : String(value);
  const digits = Array.from(atob(base64), (it) => it.charCodeAt(0).toString(16).padStart(2, "0"));
  return `x'${digits.join("")}'`;
}

/** @param {Response} response @returns {AsyncGenerator<any>} */
async function* readJsonLines(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield* lines.map((line) => JSON.parse(line));
  }
  if (partialLine) throw new Error("the response ends inside a line");
}

/** @param {Response} response @param {number} maxRowCount */
async function readCursor(response, maxRowCount) {
  const entries = readJsonLines(response);
  const { baton } = (await entries.next()).value;
  /** @type {import("./sql-results.js").SqlResult[]} */
  const results = [];
  /** @type {Omit<import("./sql-results.js").SqlResult, "summary">} */
  let result = { columns: [], rows: [], rowCount: 0 };
  let error;
  for await (const entry of entries) {
    if (entry.type === "step_begin") {
      const columns = entry.cols.map((/** @type {{name: string}} */ column) => column.name);
      result = { columns, rows: [], rowCount: 0 };
    } else if (entry.type === "row") {
      result.rowCount += 1;
      if (result.rowCount <= maxRowCount) result.rows.push(entry.row.map(formatValue));
    } else if (entry.type === "step_end") {
      const count = entry.affected_row_count;
      results.push({
        ...result,
        summary: count ? `Rows changed: ${formatCount(count)}` : "Completed",
      });
    } else if (entry.error) {
      error = new ApiError(entry.error.code, entry.error.message);
    }
  }
  return { baton, results, error };
}

/** @type {import("./sql-results.js").SqlRunner} */
export async function runSqliteScript({ tenant, branch }, sql, maxRowCount, signal) {
  // The `url` can name another node, which the Content-Security-Policy excludes.
  const { pathname } = new URL(branch.url);
  const path = `..${pathname.slice(pathname.lastIndexOf(`/db/${tenant}/`))}v3`;
  const steps = splitStatements(sql).map((statement, index) => ({
    stmt: { sql: statement },
    condition: index > 0 ? { type: "ok", step: index - 1 } : null,
  }));
  const { baton, results, error } = await sendRequest(`${path}/cursor`, {
    method: "POST",
    body: { batch: { steps } },
    signal,
    hasTimeout: false,
    readBody: (response) => readCursor(response, maxRowCount),
  });
  const body = { baton, requests: [{ type: "get_autocommit" }, { type: "close" }] };
  try {
    const [state] = (await sendRequest(`${path}/pipeline`, { method: "POST", body })).results;
    if (state.error) throw new ApiError(state.error.code, state.error.message);
    return { results, error, hasOpenTransaction: !state.response.is_autocommit };
  } catch (cause) {
    return { results, error: error ?? cause, hasOpenTransaction: false };
  }
}
