// The pane with the selected branch's properties, URL, actions and history.

import { formatBranchPath, sendRequest } from "./api.js";
import { createDataNavigation } from "./branch-page.js";
import {
  createBadge,
  createButton,
  createDefinitionList,
  createElement,
  createErrorMessage,
  createName,
  createTable,
  setChildren,
  showNotification,
} from "./components.js";
import { formatBytes, formatCount, formatTime } from "./format.js";

/**
 * @typedef {import("./api.js").Branch} Branch
 * @typedef {"fork" | "reset" | "protect" | "expire" | "delete"} Action
 * @typedef {(action: Action, lsn?: number) => unknown} RunAction
 */

/** @typedef {{event: string, lsn: number, previous_lsn: number | null, time: string | null}} HistoryEntry */

const MAX_SHOWN_ANCESTORS = 8;
const HISTORY_PAGE_LIMIT = 50;
const HISTORY_COLUMNS = [
  { title: "Event" },
  { title: "LSN", className: "number" },
  { title: "Previous LSN", className: "number" },
];

/** @param {string[]} names The parent first. */
function createAncestry(names) {
  if (names.length === 0) return "None";
  const items = names.slice(0, MAX_SHOWN_ANCESTORS).flatMap((name) => [" ← ", createName(name)]);
  const hiddenCount = names.length - MAX_SHOWN_ANCESTORS;
  const remainder = hiddenCount > 0 && ` ← ${formatCount(hiddenCount)} more`;
  return createElement("span", "", ...items.slice(1), remainder);
}

/** @param {string} url */
function createUrlField(url) {
  const text = createElement("code", "url", url);
  const copyUrl = async () => {
    try {
      await navigator.clipboard.writeText(url);
      showNotification("Copied the URL.");
    } catch {
      // A page has no clipboard access without TLS, except on loopback.
      getSelection()?.selectAllChildren(text);
      showNotification("The browser denies access to the clipboard. Copy the selected URL.");
    }
  };
  const hint = url.startsWith("postgres")
    ? "Connect with a token as the password."
    : "Connect with a token as authToken.";
  const footer = [createElement("small", "", hint), createButton("Copy URL", copyUrl)];
  return createElement("div", "url-field", text, ...footer);
}

/**
 * @param {string} tenant
 * @param {Branch} branch
 * @param {Action[]} actions Those that the token may use.
 * @param {RunAction} runAction
 * @param {() => void} selectParent
 * @param {string[]} ancestorNames The parent first.
 */
export function createBranchDetails(
  tenant,
  branch,
  actions,
  runAction,
  selectParent,
  ancestorNames,
) {
  const labels = {
    fork: "Fork",
    reset: "Reset",
    protect: branch.protected ? "Unprotect" : "Protect",
    expire: "Expiry",
    delete: "Delete",
  };
  const buttons = actions.map((action) => {
    const className = action === "fork" ? "primary" : action === "delete" ? "caution" : "";
    const button = createButton(labels[action], () => runAction(action), className);
    button.disabled = branch.protected && ["reset", "expire", "delete"].includes(action);
    if (button.disabled) button.title = "The branch is protected.";
    return button;
  });
  const parentButton = createButton("", selectParent, "link parent");
  parentButton.append(createName(branch.parent ?? ""), branch.isParentDeleted ? " (deleted)" : "");
  const badge = branch.protected && createBadge("protected", "accent");
  return [
    createElement(
      "header",
      "",
      createElement("h2", "", createName(branch.name)),
      badge,
      createElement("span", "spinner"),
    ),
    buttons.length > 0 && createElement("div", "actions", ...buttons),
    createDataNavigation(tenant, branch.name),
    createUrlField(branch.url),
    createDefinitionList(
      [
        ["Parent", branch.parent === null ? "None" : parentButton],
        ["Ancestry", createAncestry(ancestorNames)],
        ["Size", formatBytes(branch.logical_bytes)],
        ["Head LSN", String(branch.head_lsn)],
        ["Fork LSN", String(branch.fork_lsn)],
        ["Created", formatTime(branch.created_at)],
        ["Expires", branch.expires_at ? formatTime(branch.expires_at) : "Never"],
      ],
      "properties",
    ),
  ];
}

/** @param {number} lsn @param {Action[]} actions @param {RunAction} runAction */
function createPosition(lsn, actions, runAction) {
  /** @param {Action} action @param {string} label */
  const createAction = (action, label) => {
    const button = createButton(label, () => runAction(action, lsn), "link");
    button.ariaLabel = `${label} at LSN ${lsn}`;
    return actions.includes(action) && button;
  };
  const buttons = [createAction("fork", "Fork"), createAction("reset", "Reset")];
  return createElement("span", "position", String(lsn), ...buttons);
}

/** @param {HistoryEntry} entry @param {Action[]} actions @param {RunAction} runAction */
function createHistoryRow({ event, lsn, previous_lsn, time }, actions, runAction) {
  const timeText = time && createElement("small", "", createElement("br", ""), formatTime(time));
  const description = createElement("span", "", event.replace("_", " "), timeText);
  const positions = [lsn, previous_lsn].map(
    (it) => it !== null && createPosition(it, actions, runAction),
  );
  return [description, ...positions];
}

/**
 * Returns a section that loads the newest entries of the branch's history each time it is opened.
 * @param {string} tenant @param {Branch} branch @param {AbortSignal} signal
 * @param {Action[]} permittedActions @param {RunAction} runAction
 */
export function createHistory(tenant, branch, signal, permittedActions, runAction) {
  const actions = permittedActions.filter((action) => action !== "reset" || !branch.protected);
  const summary = createElement("summary", "", "History");
  const section = createElement("details", "", summary);
  /** @param {Element} content @param {HistoryEntry[]} newerEntries @param {string} cursor */
  const loadPage = async (content, newerEntries, cursor) => {
    try {
      const page = await fetchHistoryPage(tenant, branch, cursor, signal);
      const entries = [...newerEntries, ...page.entries];
      const loadNextPage = () => loadPage(content, entries, page.next_cursor);
      setChildren(
        content,
        createTable(
          "History",
          HISTORY_COLUMNS,
          entries.map((entry) => createHistoryRow(entry, actions, runAction)),
        ),
        page.next_cursor && createButton("Load older entries", loadNextPage),
      );
    } catch (error) {
      setChildren(content, createErrorMessage(error));
    }
  };
  section.ontoggle = () => {
    if (!section.open) return;
    summary.nextSibling?.remove();
    loadPage(section.appendChild(createElement("div", "")), [], "");
  };
  return section;
}

/** @param {string} tenant @param {Branch} branch @param {string} cursor @param {AbortSignal} signal */
async function fetchHistoryPage(tenant, { name, tenant_id, timeline_id }, cursor, signal) {
  const options = { signal, precondition: { tenant_id } };
  const query = new URLSearchParams({ limit: String(HISTORY_PAGE_LIMIT), cursor });
  const page = await sendRequest(`${formatBranchPath(tenant, name, "history")}?${query}`, options);
  if ((await sendRequest(formatBranchPath(tenant, name), options)).timeline_id !== timeline_id) {
    throw new Error("The branch was reset or created again. Refresh the list.");
  }
  return page;
}
