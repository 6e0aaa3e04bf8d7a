// A tenant's restorable branches: the deleted ones, and the timelines that resets replaced.

import { fetchPages, formatBranchPath } from "./api.js";
import { showUndeleteDialog } from "./branch-dialogs.js";
import {
  createBadge,
  createElement,
  createName,
  createTime,
  formatRoute,
  showNotification,
} from "./components.js";
import { formatBytes } from "./format.js";
import { ListPanel } from "./list-panel.js";

/** @typedef {import("./api.js").Branch & {deletion: import("./api.js").Deletion}} DeletedBranch */

/** @param {string} tenant @param {AbortSignal} signal */
export function createDeletedView(tenant, signal) {
  /** @param {DeletedBranch} branch */
  const undeleteBranch = async (branch) => {
    const restoredBranch = await showUndeleteDialog(tenant, branch);
    if (!restoredBranch) return;
    showNotification("Restored ", createName(restoredBranch.name));
    location.hash = formatRoute("tenants", tenant, "branches", restoredBranch.name);
  };
  /** @type {ListPanel<DeletedBranch>} */
  const panel = new ListPanel(
    {
      nouns: ["deleted branch", "deleted branches"],
      role: "listbox",
      className: "deleted",
      columns: [
        { title: "Branch" },
        { title: "Cause" },
        { title: "Parent", className: "optional" },
        { title: "Head LSN", className: "number" },
        { title: "Size", className: "number optional" },
        { title: "Deleted", className: "number optional" },
        { title: "Expires", className: "number optional" },
        { title: "", className: "number" },
      ],
      emptyText: ["A deletion or a reset can be undone here during the retention period."],
      fetchPages: (loadSignal) =>
        fetchPages(formatBranchPath(tenant), "branches", loadSignal, { deleted: "true" }),
      getKey: (branch) => String(branch.timeline_id),
      createCells: ({ name, parent, head_lsn, logical_bytes, deletion }) => [
        createName(name),
        deletion.replaced ? createBadge("reset", "warning") : createBadge("deleted"),
        parent && createName(parent),
        String(head_lsn),
        formatBytes(logical_bytes),
        createTime(deletion.deleted_at),
        createTime(deletion.restorable_until),
        createElement("span", "link", "Undelete"),
      ],
      onClick: undeleteBranch,
      onEnter: undeleteBranch,
    },
    signal,
  );
  panel.loadEntries();
  return panel.element;
}
