// Usage against quota, of one tenant and of the busiest tenants, and a tenant's slow statements.

import { formatPath, sendRequest } from "./api.js";
import {
  createButton,
  createDefinitionList,
  createElement,
  createEmptyState,
  createErrorMessage,
  createMeter,
  createName,
  createPolledView,
  createTable,
  formatRoute,
} from "./components.js";
import { formatBytes, formatCount, formatDecimal } from "./format.js";
import { createOutput } from "./sql-results.js";

/**
 * @typedef {Record<string, number>} Figures
 * @typedef {Figures & {quota: Figures}} Usage
 *
 * @typedef {object} TenantLoad
 * @property {string} name
 * @property {number} utilization
 * @property {Figures} usage
 * @property {Figures} quota
 * @property {number} throttled_millis_per_second
 * @property {number} refusals_per_second
 */

/** The API selects them by their share of a quota. */
const TOP_LIMIT = 1000;
const TOP_ROW_COUNT = 50;

/** @param {number} millis Of CPU time per second. */
const formatCores = (millis) => `${Math.round(millis / 10) / 100} cores`;
/** @param {number} count */
const formatRate = (count) => `${formatDecimal(count)}/s`;
/** @param {number} byteCount */
const formatByteRate = (byteCount) => `${formatBytes(byteCount)}/s`;

/** @typedef {[label: string, quota: string, usage: string, format: (value: number) => string]} Limit */

/** @type {Limit[]} */
const CAPACITIES = [
  ["Storage", "max_storage_bytes", "storage_bytes", formatBytes],
  ["Branches", "max_branches", "branch_count", formatCount],
  ["Connections", "max_connections", "connection_count", formatCount],
];

/** @type {Limit[]} The usage field is a cumulative counter. */
const RATES = [
  ["Page reads", "read_pages_per_second", "read_pages", formatRate],
  ["Writes", "write_bytes_per_second", "written_bytes", formatByteRate],
  ["Branch operations", "branch_ops_per_second", "branch_ops", formatRate],
  ["SQL CPU", "sql_cpu_millis_per_second", "sql_cpu_millis", formatCores],
];

/** @param {Limit} limit @param {Figures} quota @param {number | undefined} value */
function createQuotaRow([label, field, , formatValue], quota, value) {
  return [
    createElement("span", { title: field }, label),
    createMeter(label, (value ?? 0) / quota[field]),
    value === undefined ? "measuring…" : formatValue(value),
    formatValue(quota[field]),
  ];
}

/** @param {string} tenant @param {AbortSignal} signal */
export function createUsageView(tenant, signal) {
  /** @type {{usage: Usage, seconds: number} | undefined} */
  let previousSample;
  return createPolledView(signal, async () => {
    /** @type {Usage} */
    const usage = await sendRequest(formatPath("tenants", tenant, "usage"), { signal });
    const seconds = performance.now() / 1000;
    // A counter can decrease when a log leader fails.
    const computeRate = (/** @type {string} */ field) =>
      previousSample &&
      Math.max(0, usage[field] - previousSample.usage[field]) / (seconds - previousSample.seconds);
    const rows = [
      ...CAPACITIES.map((limit) => createQuotaRow(limit, usage.quota, usage[limit[2]])),
      ...RATES.map((limit) => createQuotaRow(limit, usage.quota, computeRate(limit[2]))),
    ];
    previousSample = { usage, seconds };
    const columns = [
      { title: "Resource" },
      { title: "Share of quota", className: "wide" },
      { title: "Now", className: "number" },
      { title: "Quota", className: "number" },
    ];
    /** @type {[string, string][]} */
    const totals = [
      ["Size of all branches", formatBytes(usage.logical_bytes)],
      ["Stored per replica", formatBytes(usage.physical_bytes)],
      ["Restorable branches", formatCount(usage.restorable_branch_count)],
      ["Forks", formatCount(usage.fork_count)],
      ["Commits", formatCount(usage.commit_count)],
      ["Written", formatBytes(usage.written_bytes)],
      ["Pages read", formatCount(usage.read_pages)],
      ["Branch operations", formatCount(usage.branch_ops)],
      ["SQL CPU time", `${formatDecimal(usage.sql_cpu_millis / 1000)} s`],
      ["Time throttled", `${formatDecimal(usage.throttled_millis / 1000)} s`],
      ["Requests refused", formatCount(usage.refusal_count)],
    ];
    return [
      createTable("Quotas", columns, rows),
      createElement("h2", "", "Totals"),
      createDefinitionList(totals, "figures"),
    ];
  });
}

/**
 * @param {{branch: string, age_seconds: number, duration_millis: number, stage_millis: Figures, sql: string}} statement
 */
function createStatementRow({ branch, age_seconds, duration_millis, stage_millis, sql }) {
  const stages = Object.entries(stage_millis).sort((first, second) => second[1] - first[1]);
  return [
    createName(branch),
    createElement("code", "value", sql),
    `${formatCount(duration_millis)} ms`,
    stages.map(([stage, millis]) => `${stage} ${formatCount(millis)} ms`).join(", "),
    `${formatCount(age_seconds)} s`,
  ];
}

/**
 * It is not polled, because an administrator's read of it is an audit event.
 * @param {string} tenant @param {AbortSignal} viewSignal
 */
export function createSlowStatementsView(tenant, viewSignal) {
  const output = createOutput(viewSignal);
  const titles = ["Branch", "Statement", "Duration", "Stages", "Age"].map((title) => ({ title }));
  const fetchStatements = async (/** @type {AbortSignal} */ signal) => {
    const list = await sendRequest(formatPath("tenants", tenant, "sessions"), { signal });
    const rows = list.slow_statements.map(createStatementRow);
    return [
      list.unreachable_node_ids.length > 0 &&
        createErrorMessage(`These query nodes did not respond: ${list.unreachable_node_ids}`),
      rows.length > 0
        ? createTable("Slow statements", titles, rows)
        : createEmptyState("No slow statements", "No recent statement took a second or more."),
    ];
  };
  const refresh = () => output.loadContent(fetchStatements);
  refresh();
  const controls = createElement("div", "controls", createButton("Refresh", refresh));
  return createElement("div", "sections", controls, output.element);
}

/** @param {TenantLoad} load */
function createLoadRow({ name, utilization, usage, quota, ...load }) {
  const fractions = new Map(RATES.map(([label, field]) => [label, usage[field] / quota[field]]));
  fractions.set("Connections", usage.connection_count / quota.max_connections);
  const [[label, fraction]] = [...fractions].sort((first, second) => second[1] - first[1]);
  const refusalClass = load.refusals_per_second > 0 ? "danger" : "";
  return [
    createElement("a", { href: formatRoute("tenants", name, "usage") }, createName(name)),
    createMeter(name, utilization),
    fraction > 0 ? label : "None",
    ...RATES.map(([, field, , formatValue]) => formatValue(usage[field])),
    `${formatCount(load.throttled_millis_per_second)} ms/s`,
    createElement("span", refusalClass, formatRate(load.refusals_per_second)),
  ];
}

/** @type {{title: string, className?: string, getValue?: (load: TenantLoad) => number}[]} */
const TOP_COLUMNS = [
  { title: "Tenant" },
  { title: "Share of quota", className: "wide", getValue: (load) => load.utilization },
  { title: "Nearest quota", className: "optional" },
  ...RATES.map(([title, field]) => ({
    title,
    className: "number",
    getValue: (/** @type {TenantLoad} */ load) => load.usage[field],
  })),
  {
    title: "Throttled",
    className: "number optional",
    getValue: (load) => load.throttled_millis_per_second,
  },
  { title: "Refused", className: "number", getValue: (load) => load.refusals_per_second },
];

/** @param {AbortSignal} signal */
export function createTopView(signal) {
  let sortTitle = "SQL CPU";
  /** @param {TenantLoad[]} tenants @returns {HTMLElement} */
  const createSortedTable = (tenants) => {
    const columns = TOP_COLUMNS.map(({ title, className, getValue }) => {
      if (!getValue) return { title, className };
      const isSorted = title === sortTitle;
      if (isSorted) tenants.sort((first, second) => getValue(second) - getValue(first));
      const sortRows = () => {
        sortTitle = title;
        const sortedTable = createSortedTable(tenants);
        table.replaceWith(sortedTable);
        /** @type {HTMLElement} */ (sortedTable.querySelector(".sorted")).focus();
      };
      const button = createButton(isSorted ? `${title} ↓` : title, sortRows, "link");
      button.classList.toggle("sorted", isSorted);
      return { title: button, className };
    });
    const table = createTable(
      "Tenants",
      columns,
      tenants.slice(0, TOP_ROW_COUNT).map(createLoadRow),
    );
    return table;
  };
  return createPolledView(signal, async () => {
    /** @type {{tenants: TenantLoad[]}} */
    const { tenants } = await sendRequest(`top?limit=${TOP_LIMIT}`, { signal });
    if (tenants.length > 0) return [createSortedTable(tenants)];
    const state = createEmptyState("No activity", "No tenant was active in the last 10 seconds.");
    return [createElement("div", "card", state)];
  });
}
