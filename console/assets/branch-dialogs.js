// The dialogs that change a branch. Each resolves as `showDialog` does.
//
// Invariant: a request has a precondition on everything that its dialog names or promises.

import { findBranch, findSettings, formatBranchPath } from "./api.js";
import { createElement, createName } from "./components.js";
import { createField, showDialog } from "./dialog.js";
import { formatDuration, formatTime, parseLocalTime } from "./format.js";

/** @typedef {import("./api.js").Branch} Branch */

const TTL_UNITS = { minutes: 60, hours: 3600, days: 86_400 };

/**
 * Trims only spaces and tabs, because a name may contain the Unicode spaces that `trim` removes.
 * @param {HTMLInputElement} input
 */
function readBranchName(input) {
  return input.value.replace(/^[ \t]+|[ \t]+$/g, "");
}

/** @param {Partial<HTMLInputElement>} properties */
function createInput(properties) {
  const defaults = { spellcheck: false, autocapitalize: "off" };
  return createElement("input", { ...defaults, autocomplete: "off", ...properties });
}

/** @param {...import("./components.js").Child} children */
function createParagraph(...children) {
  return createElement("p", "", ...children);
}

/** @param {Branch} branch */
function createPrecondition({ tenant_id, timeline_id }) {
  return { tenant_id, timeline_id };
}

/** @param {string} placeholder @param {string} hint */
function createTtlFields(placeholder, hint) {
  // An input of type number drops typed letters, which turns `7d` into 7.
  const title = "A whole number without a unit";
  const ttl = createInput({ inputMode: "numeric", pattern: "[1-9][0-9]{0,8}", title, placeholder });
  const options = Object.entries(TTL_UNITS).map(
    ([unit, seconds]) => new Option(unit, String(seconds), false, unit === "hours"),
  );
  const unit = createElement("select", "", ...options);
  const fields = [createField("TTL", ttl, hint), createField("Unit", unit)];
  return {
    input: ttl,
    element: createElement("div", "field-pair", ...fields),
    getSeconds: () => (ttl.value ? Number(ttl.value) * Number(unit.value) : undefined),
  };
}

/** @param {number | undefined} initialLsn @param {(isHead: boolean) => void} [onChange] */
function createPositionFields(initialLsn, onChange) {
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
  kinds.onchange = () => {
    slot.replaceChildren(fields.get(kinds.value) ?? "");
    onChange?.(kinds.value === "head");
  };
  if (initialLsn !== undefined) {
    kinds.value = "lsn";
    lsn.value = String(initialLsn);
    kinds.dispatchEvent(new Event("change"));
  }
  return {
    elements: [createField("Position", kinds), slot],
    getPosition: () => ({
      lsn: kinds.value === "lsn" ? Number(lsn.value) : undefined,
      timestamp: kinds.value === "time" ? parseLocalTime(time.value) : undefined,
    }),
  };
}

/** @typedef {(tenant: string, branch: Branch, signal: AbortSignal, lsn?: number) => Promise<any>} BranchDialog */

/** @type {BranchDialog} */
export async function showForkDialog(tenant, parent, signal, lsn) {
  const defaultTtl = (await findSettings(tenant, signal))?.default_ttl_seconds;
  const name = createInput({ placeholder: "Generated if empty" });
  const { elements, getPosition } = createPositionFields(lsn);
  let placeholder = defaultTtl === null ? "None" : "Tenant's default";
  if (defaultTtl) placeholder = `Default: ${formatDuration(defaultTtl)}`;
  const ttl = createTtlFields(placeholder, "The branch is then deleted permanently.");
  return showDialog({
    title: ["Fork ", createName(parent.name)],
    content: [createField("Name", name), ...elements, ttl.element],
    submitLabel: "Fork",
    createRequest: () => ({
      path: formatBranchPath(tenant),
      method: "POST",
      precondition: { tenant_id: parent.tenant_id, source_timeline_id: parent.timeline_id },
      body: {
        name: readBranchName(name) || undefined,
        parent: parent.name,
        ttl_seconds: ttl.getSeconds(),
        ...getPosition(),
      },
    }),
  });
}

/**
 * Resolves to undefined if the parent has lost its name.
 * @param {string} tenant @param {Branch} branch @param {AbortSignal} signal
 */
async function findParent(tenant, branch, signal) {
  const parent = branch.parent ? await findBranch(tenant, branch.parent, signal) : undefined;
  return parent?.id === branch.parent_id ? parent : undefined;
}

/**
 * Returns what happens to the data that a deletion or reset removes, and whether that is a promise
 * to keep it.
 * @param {Branch} branch @param {import("./api.js").Settings | undefined} settings
 * @param {string} throwawayConsequence
 */
function describeRemoval(branch, settings, throwawayConsequence) {
  if (settings?.retention_seconds === 0) {
    const text = "The tenant has no retention period, so the current data cannot be restored.";
    return { text, restorable: false };
  }
  if (branch.ttl_origin === "creation") return { text: throwawayConsequence, restorable: false };
  if (!settings) return { text: "The current data may not be restorable.", restorable: undefined };
  const period = formatDuration(settings.retention_seconds);
  return {
    text: `The current data stays restorable under Deleted for ${period}.`,
    restorable: true,
  };
}

/** @type {BranchDialog} */
export async function showResetDialog(tenant, branch, signal, lsn) {
  const [parent, settings] = await Promise.all([
    findParent(tenant, branch, signal),
    findSettings(tenant, signal),
  ]);
  const source = createInput({ required: true, value: parent?.name ?? "" });
  let isSourceEdited = false;
  /** @type {Promise<Branch | undefined>} The branch that had the name when it was typed. */
  let typedSource;
  source.oninput = () => {
    isSourceEdited = true;
    typedSource = findBranch(tenant, readBranchName(source), signal);
    // `resolveSource` reports the error.
    typedSource.catch(() => {});
  };
  const resolveSource = async () => {
    const name = readBranchName(source);
    const advice = "Type the source again.";
    const sourceBranch = isSourceEdited
      ? await typedSource.catch((error) => Promise.reject(new Error(`${error.message} ${advice}`)))
      : [parent, branch].find((candidate) => candidate?.name === source.value);
    if (!sourceBranch || (isSourceEdited && sourceBranch.name !== name)) {
      throw new Error(`Branch "${name}" does not exist. ${advice}`);
    }
    return sourceBranch;
  };
  const { elements, getPosition } = createPositionFields(lsn, (isHead) => {
    if (!isSourceEdited) source.value = isHead ? (parent?.name ?? "") : branch.name;
  });
  const { text, restorable } = describeRemoval(
    branch,
    settings,
    "The current data stays restorable for the retention period, or until the branch expires.",
  );
  return showDialog({
    title: ["Reset ", createName(branch.name)],
    content: [
      createParagraph(
        `The source's data replaces this branch's, and open transactions fail. ${text}`,
      ),
      branch.isParentDeleted &&
        createParagraph(
          "Its parent ",
          createName(branch.parent ?? ""),
          " is deleted. A branch that has this name now is unrelated.",
        ),
      ...elements,
      createField(
        "Source",
        source,
        "Any branch, this one included. The position is in its history.",
      ),
    ],
    submitLabel: "Reset",
    isDestructive: true,
    createRequest: async () => {
      const position = getPosition();
      const { name, timeline_id } = await resolveSource();
      return {
        path: formatBranchPath(tenant, branch.name, "reset"),
        method: "POST",
        precondition: {
          ...createPrecondition(branch),
          source_timeline_id: timeline_id,
          restorable,
        },
        body: { source: name, ...position },
      };
    },
  });
}

/** @type {BranchDialog} */
export async function showDeleteDialog(tenant, branch, signal) {
  const { text, restorable } = describeRemoval(
    branch,
    await findSettings(tenant, signal),
    "This branch has had a TTL since its creation, so it cannot be restored.",
  );
  return showDialog({
    title: ["Delete ", createName(branch.name)],
    content: [createParagraph(`${text} Its children are unaffected.`)],
    submitLabel: restorable === false ? "Delete permanently" : "Delete",
    isDestructive: true,
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name),
      method: "DELETE",
      precondition: { ...createPrecondition(branch), restorable },
    }),
  });
}

/** @type {BranchDialog} */
export function showTtlDialog(tenant, branch) {
  const placeholder = branch.expires_at ? "" : "None";
  const ttl = createTtlFields(
    placeholder,
    branch.ttl_origin === "creation"
      ? "From now. The branch is then deleted permanently."
      : "From now. The branch is then deleted, and stays restorable for the retention period.",
  );
  ttl.input.required = branch.expires_at !== null;
  const modes = createElement(
    "select",
    "",
    new Option("After a new period", "set"),
    new Option("Never", "remove"),
  );
  modes.onchange = () => {
    ttl.input.disabled = modes.value === "remove";
    ttl.input.value = "";
  };
  ttl.input.autofocus = true;
  return showDialog({
    title: ["Change the TTL of ", createName(branch.name)],
    content: branch.expires_at
      ? [
          createParagraph(`It now expires at ${formatTime(branch.expires_at)}.`),
          createField("Expires", modes),
          ttl.element,
        ]
      : [createParagraph("Leave it empty to keep the branch until you delete it."), ttl.element],
    submitLabel: "Change TTL",
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name),
      method: "PATCH",
      precondition: createPrecondition(branch),
      body: { ttl_seconds: ttl.getSeconds() ?? null },
    }),
  });
}

/** @type {BranchDialog} */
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
      precondition: createPrecondition(branch),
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
  const { replaced, deleted_at } = branch.deletion;
  const value = replaced ? `${branch.name}-before-reset` : branch.name;
  const name = createInput({ required: true, value });
  const explanation = replaced
    ? "This restores the data from before the reset as a separate branch. To undo the reset, " +
      "then reset the original from it, which makes it the original's parent."
    : "This restores the branch with its data and its tokens.";
  return showDialog({
    title: ["Undelete ", createName(branch.name)],
    content: [
      createParagraph(explanation),
      createParagraph(`The data is as of ${formatTime(deleted_at)}, at LSN ${branch.head_lsn}.`),
      createField("Name", name, "It must not be in use."),
    ],
    submitLabel: "Undelete",
    createRequest: () => ({
      path: formatBranchPath(tenant, branch.name, "undelete"),
      method: "POST",
      precondition: { tenant_id: branch.tenant_id },
      body: {
        timeline_id: branch.timeline_id,
        new_name: readBranchName(name) === branch.name ? undefined : readBranchName(name),
      },
    }),
  });
}
