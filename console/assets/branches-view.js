// A tenant's branch tree, beside the selected branch's details.
//
// Invariants:
// - The details and actions are those of the selected row, and there are none while a search hides it.
// - A dialog describes that branch as the server had it when the dialog opened, and never a successor
//   with the same name.

import { fetchPages, findBranch, formatBranchPath } from "./api.js";
import { createBranchDetails, createHistory } from "./branch-details.js";
import {
  showDeleteDialog,
  showForkDialog,
  showProtectionDialog,
  showResetDialog,
  showTtlDialog,
} from "./branch-dialogs.js";
import { createMissingBranchState } from "./branch-page.js";
import { BranchTree } from "./branch-tree.js";
import {
  createBadge,
  createElement,
  createEmptyState,
  createName,
  createTime,
  formatRoute,
  setChildren,
  showNotification,
} from "./components.js";
import { formatBytes, formatCount } from "./format.js";
import { ListPanel } from "./list-panel.js";

/**
 * @typedef {import("./api.js").Branch} Branch
 * @typedef {import("./branch-details.js").Action} Action
 */

/** A deeper branch has this indentation, and its depth in a badge. */
const MAX_INDENTED_DEPTH = 6;
/** A held arrow key sends no request for the rows that it passes. */
const DETAILS_DELAY_MILLIS = 200;
const EXPIRY_CHECK_MILLIS = 2000;

/** @param {import("./api.js").Identity} identity @param {Branch} branch @returns {Action[]} */
function listPermittedActions({ access, branch_id }, branch) {
  if ((access ?? "tenant") === "tenant") return ["fork", "reset", "protect", "expire", "delete"];
  if (branch.may_delete) return ["fork", "reset", "expire", "delete"];
  const mayFork = (access === "fork" || access === "run") && (branch_id ?? branch.id) === branch.id;
  return mayFork ? ["fork"] : [];
}

const DIALOGS = {
  fork: { showDialog: showForkDialog, resultText: "Created " },
  reset: { showDialog: showResetDialog, resultText: "Reset " },
  protect: { showDialog: showProtectionDialog, resultText: "Changed the protection of " },
  expire: { showDialog: showTtlDialog, resultText: "Changed the TTL of " },
  delete: { showDialog: showDeleteDialog, resultText: "Deleted " },
};

export class BranchesView {
  #tree = new BranchTree();
  #details = createElement("aside", {
    className: "details card",
    ariaLabel: "Branch details",
    tabIndex: -1,
  });
  /** @type {string | undefined} */
  #shownBranchJson;
  /** @type {WeakSet<Branch>} Found to be deleted. Their rows stay, so the selection does too. */
  #missingBranches = new WeakSet();
  #detailsTimer = 0;
  /** @type {{name: string, controller: AbortController} | undefined} */
  #runningAction;
  #tenant;
  #linkedName;
  #identity;
  #signal;
  /** @type {ListPanel<Branch>} */
  #panel;

  /**
   * @param {string} tenant
   * @param {string | undefined} selectedName
   * @param {import("./api.js").Identity} identity
   * @param {AbortSignal} signal
   */
  constructor(tenant, selectedName, identity, signal) {
    this.#tenant = tenant;
    this.#linkedName = selectedName;
    this.#identity = identity;
    this.#signal = signal;
    this.#panel = new ListPanel(
      {
        nouns: ["branch", "branches"],
        role: "tree",
        className: "branches",
        columns: [
          { title: "Branch", className: "tree-cell" },
          { title: "Parent", className: "optional" },
          { title: "Size", className: "number optional" },
          { title: "Expires", className: "number" },
        ],
        emptyText: ["This token can see no branch."],
        fetchPages: (loadSignal) => this.#fetchBranches(loadSignal),
        getKey: (branch) => branch.name,
        createCells: (branch) => this.#createCells(branch),
        annotateRow: (branch, row) => this.#annotateRow(branch, row),
        orderEntries: (branches) => this.#tree.setBranches(branches.values()),
        hideEntries: () => this.#listVisibleBranches(),
        onRowsChange: () => this.#showDetails(),
        onSelect: (branch) => this.#handleSelection(branch.name),
        onClick: (branch, { target }) => {
          if (target instanceof Element && target.matches(".toggle")) this.#toggleBranch(branch);
        },
        onEnter: () => this.#details.querySelector("button")?.focus(),
        onKey: (branch, key) => this.#handleKey(branch, key),
      },
      signal,
    );
    this.#panel.selectedKey = selectedName ?? "main";
    this.element = createElement("div", "split", this.#panel.element, this.#details);
    this.#showDetails();
    this.#panel.loadEntries();
    const expiryTimer = window.setInterval(() => this.#refreshExpiredBranch(), EXPIRY_CHECK_MILLIS);
    signal.addEventListener("abort", () => window.clearInterval(expiryTimer));
  }

  #refreshExpiredBranch() {
    const branch = this.#panel.getSelectedRow();
    if (!branch?.expires_at || this.#missingBranches.has(branch) || this.#runningAction) return;
    if (Date.parse(branch.expires_at) <= Date.now())
      this.#refreshBranch(branch.name).catch(() => {});
  }

  /** The API has the parent's name as of the fork, which another branch may have now. */
  #resolveParent(/** @type {Branch} */ branch) {
    const parent = this.#tree.getNode(branch.name)?.parent?.branch;
    if (parent?.id === branch.parent_id) return { ...branch, parent: parent.name };
    const hasAllBranches =
      this.#panel.isComplete && (this.#identity.access ?? "tenant") === "tenant";
    const isParentDeleted =
      hasAllBranches && branch.parent_id !== null && !this.#tree.hasId(branch.parent_id);
    return { ...branch, isParentDeleted };
  }

  /** Pages are ordered by name, so the usual root and the selected branch could arrive last. */
  async *#fetchBranches(/** @type {AbortSignal} */ signal) {
    const pages = fetchPages(formatBranchPath(this.#tenant), "branches", signal);
    const names = [...new Set(["main", this.#panel.selectedKey ?? "main"])];
    // The list reports an error that matters, and contains these branches too.
    const requests = names.map((name) => findBranch(this.#tenant, name, signal).catch(() => {}));
    const [firstPage, branches] = await Promise.all([pages.next(), Promise.all(requests)]);
    const isFirstLoad = this.#panel.entries.size === 0;
    yield [...firstPage.value, ...branches.filter(Boolean)];
    if (isFirstLoad && !this.#panel.getQuery())
      this.#panel.revealEntry(this.#panel.selectedKey ?? "main");
    yield* pages;
  }

  #listVisibleBranches() {
    this.#tree.expandAncestors(this.#panel.selectedKey ?? "");
    return this.#tree.listVisibleBranches();
  }

  /** Returns undefined during a search, whose results are a flat list. */
  #getDisplayedNode(/** @type {Branch} */ branch) {
    return this.#panel.getQuery() ? undefined : this.#tree.getNode(branch.name);
  }

  #createCells(/** @type {Branch} */ branch) {
    const { depth = 0, descendantCount = 0 } = this.#getDisplayedNode(branch) ?? {};
    const indentation = createElement("span", "indentation");
    indentation.style.setProperty("--depth", String(Math.min(depth, MAX_INDENTED_DEPTH)));
    const isCollapsed = descendantCount > 0 && this.#tree.collapsedNames.has(branch.name);
    const label = createElement(
      "span",
      this.#missingBranches.has(branch) ? "tree-label missing" : "tree-label",
      indentation,
      createElement("span", descendantCount > 0 ? "toggle" : "leaf"),
      createName(branch.name),
      branch.protected && createBadge("protected", "accent"),
      depth > MAX_INDENTED_DEPTH && createBadge(`depth ${formatCount(depth)}`),
      isCollapsed && createBadge(`+${formatCount(descendantCount)}`),
    );
    return [
      label,
      branch.parent && createName(this.#resolveParent(branch).parent ?? ""),
      formatBytes(branch.logical_bytes),
      branch.expires_at ? createTime(branch.expires_at) : "never",
    ];
  }

  /** @param {Branch} branch @param {HTMLElement} row */
  #annotateRow(branch, row) {
    const node = this.#getDisplayedNode(branch);
    row.ariaLevel = String((node?.depth ?? 0) + 1);
    if (node?.descendantCount) {
      row.ariaExpanded = String(!this.#tree.collapsedNames.has(branch.name));
    }
  }

  #toggleBranch(/** @type {Branch} */ { name }) {
    if (!this.#tree.collapsedNames.delete(name)) this.#tree.collapsedNames.add(name);
    this.#panel.updateRows();
  }

  /** @param {Branch} branch @param {string} key */
  #handleKey(branch, key) {
    const node = this.#getDisplayedNode(branch);
    if (!node || (key !== "ArrowLeft" && key !== "ArrowRight")) return false;
    const isCollapsed = this.#tree.collapsedNames.has(branch.name);
    if (node.descendantCount > 0 && isCollapsed === (key === "ArrowRight")) {
      this.#toggleBranch(branch);
    } else {
      const target = key === "ArrowLeft" ? node.parent : node.children[0];
      if (target) this.#panel.revealEntry(target.branch.name);
    }
    return true;
  }

  #handleSelection(/** @type {string} */ name) {
    this.#showDetails();
    const oldHash = location.hash;
    window.clearTimeout(this.#detailsTimer);
    this.#detailsTimer = window.setTimeout(() => {
      // The hash changes before the `hashchange` event that ends this view.
      if (this.#signal.aborted || location.hash !== oldHash) return;
      history.replaceState(null, "", formatRoute("tenants", this.#tenant, "branches", name));
      // The list's copy stays if this fails, and an action reports the error.
      if (!this.#runningAction) this.#refreshBranch(name).catch(() => {});
    }, DETAILS_DELAY_MILLIS);
  }

  async #refreshBranch(/** @type {string} */ name) {
    const oldBranch = this.#panel.entries.get(name);
    const branch = await findBranch(this.#tenant, name, this.#signal);
    if (oldBranch && this.#panel.entries.get(name) === oldBranch) {
      if (!branch) {
        this.#missingBranches.add(oldBranch);
        this.#panel.updateRows();
      } else if (
        this.#missingBranches.has(oldBranch) ||
        JSON.stringify(branch) !== JSON.stringify(oldBranch)
      ) {
        this.#panel.updateEntry(name, branch);
      }
      this.#showDetails();
    }
    return branch;
  }

  #showDetails() {
    const entry = this.#panel.getSelectedRow();
    if (this.#runningAction?.name !== entry?.name) this.#cancelAction();
    const branch = entry && !this.#missingBranches.has(entry) && this.#resolveParent(entry);
    const { isComplete, entries, selectedKey = "main" } = this.#panel;
    const isLinkBroken =
      isComplete && selectedKey === this.#linkedName && !entries.has(selectedKey);
    const ancestorNames = branch ? this.#tree.listAncestorNames(branch.name) : [];
    const branchJson = JSON.stringify([branch, ancestorNames, isLinkBroken]);
    if (branchJson === this.#shownBranchJson) return;
    this.#shownBranchJson = branchJson;
    const emptyState = entry
      ? createEmptyState("This branch no longer exists", "It was deleted or has expired.")
      : createEmptyState("No branch selected", "Select one to see its URL and actions.");
    const focusedElement = this.#details.querySelector(":focus");
    if (!branch)
      return setChildren(this.#details, isLinkBroken ? createMissingBranchState() : emptyState);
    const actions = listPermittedActions(this.#identity, branch);
    /** @type {import("./branch-details.js").RunAction} */
    const runAction = (action, lsn) => this.#runAction(action, branch, lsn);
    const selectParent = () => this.#selectParent(branch);
    const historySection = createHistory(this.#tenant, branch, this.#signal, actions, runAction);
    historySection.dataset.branchId = String(branch.id);
    historySection.open =
      this.#details.querySelector(`[data-branch-id="${branch.id}"][open]`) !== null;
    setChildren(
      this.#details,
      ...createBranchDetails(this.#tenant, branch, actions, runAction, selectParent, ancestorNames),
      historySection,
    );
    // A repeated Enter on the parent's link must not reach an action.
    const selector = focusedElement?.matches(".parent") ? ".parent" : "button";
    /** @type {HTMLElement} */
    const focusTarget = this.#details.querySelector(selector) ?? this.#details;
    if (focusedElement) focusTarget.focus();
  }

  #selectParent(/** @type {Branch} */ { name, parent }) {
    const parentName = this.#tree.getNode(name)?.parent?.branch.name;
    if (parentName) this.#panel.revealEntry(parentName);
    else showNotification(createName(parent ?? ""), " is not above this branch in the tree.");
  }

  /** Keeps a dialog that is still loading from opening. */
  #cancelAction() {
    this.#runningAction?.controller.abort();
    this.#runningAction = undefined;
    this.#details.ariaBusy = "false";
  }

  /** @param {Action} action @param {Branch} shownBranch @param {number} [lsn] */
  async #runAction(action, shownBranch, lsn) {
    const { name, id, tenant_id } = shownBranch;
    this.#cancelAction();
    const controller = new AbortController();
    const signal = AbortSignal.any([this.#signal, controller.signal]);
    this.#runningAction = { name, controller };
    this.#details.ariaBusy = "true";
    try {
      const branch = await this.#refreshBranch(name);
      signal.throwIfAborted();
      if (!branch) return this.#panel.focusRows();
      if (branch.id !== id || branch.tenant_id !== tenant_id) {
        return showNotification(createName(name), " is now another branch. Check its details.");
      }
      if (action === "protect" && branch.protected !== shownBranch.protected) {
        return showNotification(
          createName(name),
          ` is already ${branch.protected ? "" : "un"}protected.`,
        );
      }
      if (lsn !== undefined && branch.timeline_id !== shownBranch.timeline_id) {
        return showNotification(createName(name), " was reset. Check its history.");
      }
      const result = await DIALOGS[action].showDialog(
        this.#tenant,
        this.#resolveParent(branch),
        signal,
        lsn,
      );
      if (result === undefined) return;
      const changedName = result?.name ?? name;
      this.#panel.updateEntry(changedName, result ?? undefined);
      if (result) this.#panel.revealEntry(changedName);
      this.#panel.focusRows();
      showNotification(DIALOGS[action].resultText, createName(changedName));
    } catch (error) {
      if (!signal.aborted) showNotification(/** @type {Error} */ (error).message);
    } finally {
      if (this.#runningAction?.controller === controller) this.#cancelAction();
    }
  }
}
