// The page with one branch's data: its tables, its diff and a SQL editor.

import { findBranch } from "./api.js";
import { createElement, createEmptyState, formatRoute } from "./components.js";
import { createField } from "./dialog.js";
import { createDiffView } from "./diff-view.js";
import { createOutput, isPostgresBranch, runQuery } from "./sql-results.js";
import { createSqlView } from "./sql-view.js";
import { createTablesView } from "./tables-view.js";

const LIST_DATABASES =
  "SELECT datname FROM pg_database WHERE datallowconn AND NOT datistemplate ORDER BY 1";

export const DATA_TABS = [
  { id: "tables", title: "Tables", createView: createTablesView },
  { id: "diff", title: "Diff", createView: createDiffView },
  { id: "sql", title: "SQL", createView: createSqlView },
];

/** @param {string} tenant @param {string} branchName @param {string} [currentId] */
export function createDataNavigation(tenant, branchName, currentId) {
  const tabs = currentId ? [{ id: "branches", title: "Details" }, ...DATA_TABS] : DATA_TABS;
  const links = tabs.map(({ id, title }) => {
    const href = formatRoute("tenants", tenant, id, branchName);
    return createElement("a", { href, ariaCurrent: id === currentId ? "page" : null }, title);
  });
  return createElement("nav", { ariaLabel: "Branch" }, ...links);
}

export function createMissingBranchState() {
  return createEmptyState(
    "This branch does not exist",
    "It may have been deleted or have expired. To keep the fork of a failed run, use ",
    createElement("code", "", "branch run --keep-on-failure"),
  );
}

/**
 * The field also accepts a name that is not listed, such as that of a database which only a diff's base has.
 * @param {import("./sql-results.js").SqlTarget} target @param {HTMLInputElement} input @param {AbortSignal} signal
 */
function createDatabaseField(target, input, signal) {
  const names = createElement("datalist", { id: "database-names" });
  input.setAttribute("list", names.id);
  const updateNames = async () => {
    const { rows } = await runQuery({ ...target, database: "" }, LIST_DATABASES, Infinity, signal);
    names.replaceChildren(...rows.map(([name]) => new Option(String(name))));
  };
  // The view's own requests report a failure.
  input.onfocus = () => updateNames().catch(() => names.replaceChildren());
  input.onpointerenter = () => names.childElementCount || updateNames().catch(() => {});
  return createElement("div", "controls", createField("Database", input), names);
}

/**
 * @param {string} tenant @param {string} branchName
 * @param {(typeof DATA_TABS)[number]} tab @param {AbortSignal} pageSignal
 */
export function createDataView(tenant, branchName, tab, pageSignal) {
  const page = createOutput(pageSignal);
  /** @param {AbortSignal} signal */
  const createContent = async (signal) => {
    const branch = await findBranch(tenant, branchName, signal);
    if (!branch) return [createMissingBranchState()];
    const storageKey = `pagefork-database-${branch.tenant_id}-${branch.id}`;
    const database = (isPostgresBranch(branch) && sessionStorage.getItem(storageKey)) || "";
    const input = createElement("input", { value: database, placeholder: "Default" });
    /** @type {import("./sql-results.js").SqlTarget} */
    const target = { tenant, branch, database };
    input.onchange = () => {
      sessionStorage.setItem(storageKey, input.value);
      target.database = input.value;
      target.handleDatabaseChange?.();
    };
    return [
      isPostgresBranch(branch) && createDatabaseField(target, input, signal),
      tab.createView(target, signal),
    ];
  };
  page.loadContent(createContent);
  return page.element;
}
