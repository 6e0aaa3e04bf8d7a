// The dialogs that change a branch. Each resolves as `showDialog` does.

import { formatBranchPath } from "./api.js";
import { createElement, createName } from "./components.js";
import { createField, showDialog } from "./dialog.js";

/** @typedef {import("./api.js").Branch} Branch */

const TTL_UNITS = { minutes: 60, hours: 3600, days: 86_400 };

/** @param {Partial<HTMLInputElement>} properties */
function createInput(properties) {
  const defaults = { spellcheck: false, autocapitalize: "off" };
  return createElement("input", { ...defaults, autocomplete: "off", ...properties });
}

/** @param {...import("./components.js").Child} children */
function createParagraph(...children) {
  return createElement("p", "", ...children);
}

function createPositionFields() {
  const kinds = createElement(
    "select",
    "",
    new Option("Latest commit", "head"),
    new Option("An LSN", "lsn"),
    new Option("A time", "time"),
  );
  const lsn = createInput({ required: true, inputMode: "numeric", pattern: "[0-9]{1,15}" });
  const time = createInput({ required: true, type: "datetime-local", step: "1" });
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  const fields = new Map([
    ["lsn", createField("LSN", lsn, "A position within the retention period.")],
    ["time", createField("Time", time, `In the time zone ${timeZone}.`)],
  ]);
  const slot = createElement("div", "field-slot");
  kinds.onchange = () => slot.replaceChildren(fields.get(kinds.value) ?? "");
  return {
    elements: [createField("Position", kinds), slot],
    getPosition: () => ({
      lsn: kinds.value === "lsn" ? Number(lsn.value) : undefined,
      timestamp: kinds.value === "time" ? new Date(time.value).toISOString() : undefined,
    }),
  };
}

/** @param {string} tenant @param {Branch} parent @returns {Promise<Branch | undefined>} */
export function showForkDialog(tenant, parent) {
  const name = createInput({ placeholder: "Generated if empty" });
  const { elements, getPosition } = createPositionFields();
  const ttl = createInput({ type: "number", min: "1", placeholder: "Tenant's default" });
  const options = Object.entries(TTL_UNITS).map(
    ([unit, seconds]) => new Option(unit, String(seconds), false, unit === "hours"),
  );
  const ttlUnit = createElement("select", "", ...options);
  const ttlHint = "The branch is then deleted permanently.";
  const ttlFields = [createField("TTL", ttl, ttlHint), createField("Unit", ttlUnit)];
  return showDialog({
    title: ["Fork ", createName(parent.name)],
    content: [
      createField("Name", name),
      ...elements,
      createElement("div", "field-pair", ...ttlFields),
    ],
    submitLabel: "Fork",
    createRequest: () => ({
      path: formatBranchPath(tenant),
      method: "POST",
      body: {
        name: name.value.trim() || undefined,
        parent: parent.name,
        ttl_seconds: ttl.value ? Number(ttl.value) * Number(ttlUnit.value) : undefined,
        ...getPosition(),
      },
    }),
  });
}

/** @param {string} tenant @param {Branch} branch @returns {Promise<Branch | undefined>} */
export function showResetDialog(tenant, branch) {
  const source = createInput({ required: true, value: branch.parent ?? branch.name });
  const { elements, getPosition } = createPositionFields();
  const period = `for the retention period${branch.expires_at ? ", or until it expires" : ""}`;
  const consequence = `Its current data stays restorable under Deleted ${period}.`;
  return showDialog({
    title: ["Reset ", createName(branch.name)],
    content: [
      createParagraph(
        `The source's data replaces this branch's, and open transactions fail. ${consequence}`,
      ),
      createField("Source", source, "Any branch, this one included."),
      ...elements,
    ],
    submitLabel: "Reset",
    isDestructive: true,
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name, "reset"),
      method: "POST",
      body: { source: source.value.trim(), ...getPosition() },
    }),
  });
}

/** @param {string} tenant @param {Branch} branch @returns {Promise<null | undefined>} */
export function showDeleteDialog(tenant, branch) {
  const consequence = branch.expires_at
    ? "This branch has a TTL, so it cannot be restored."
    : "It stays restorable under Deleted for the retention period.";
  return showDialog({
    title: ["Delete ", createName(branch.name)],
    content: [createParagraph(`${consequence} Its children are unaffected.`)],
    submitLabel: branch.expires_at ? "Delete permanently" : "Delete",
    isDestructive: true,
    createRequest: () => ({ path: formatBranchPath(tenant, branch.name), method: "DELETE" }),
  });
}

/** @param {string} tenant @param {Branch} branch @returns {Promise<Branch | undefined>} */
export function showProtectionDialog(tenant, branch) {
  const verb = branch.protected ? "Unprotect" : "Protect";
  const consequence = branch.protected
    ? "The branch can then be reset and deleted."
    : "The branch then has no TTL, and cannot be reset or deleted.";
  return showDialog({
    title: [`${verb} `, createName(branch.name)],
    content: [createParagraph(consequence)],
    submitLabel: verb,
    isDestructive: branch.protected,
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name),
      method: "PATCH",
      body: { protected: !branch.protected },
    }),
  });
}

/**
 * @param {string} tenant
 * @param {Branch & {deletion: import("./api.js").Deletion}} branch
 * @returns {Promise<Branch | undefined>}
 */
export function showUndeleteDialog(tenant, branch) {
  const { replaced } = branch.deletion;
  const value = replaced ? `${branch.name}-before-reset` : branch.name;
  const name = createInput({ required: true, value });
  const explanation = replaced
    ? "This restores the data from before the reset as a separate branch. To undo the reset, " +
      "then reset the original from it."
    : "This restores the branch with its data and its tokens.";
  return showDialog({
    title: ["Undelete ", createName(branch.name)],
    content: [createParagraph(explanation), createField("Name", name, "It must not be in use.")],
    submitLabel: "Undelete",
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name, "undelete"),
      method: "POST",
      body: {
        timeline_id: branch.timeline_id,
        new_name: name.value.trim() === branch.name ? undefined : name.value.trim(),
      },
    }),
  });
}
