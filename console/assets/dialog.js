// A modal form that sends one request.
//
// Invariant: submitting unchanged input again after an unknown outcome applies it at most once.

import { ApiError, sendRequest } from "./api.js";
import { createButton, createElement, createErrorMessage, showNotification } from "./components.js";

/**
 * @typedef {import("./components.js").Child} Child
 * @typedef {{path: string} & import("./api.js").RequestOptions} DialogRequest
 *
 * @typedef {object} DialogOptions
 * @property {Child[]} title
 * @property {Child[]} content
 * @property {string} submitLabel
 * @property {boolean} [isDestructive] The focus then starts on Cancel.
 * @property {() => DialogRequest | Promise<DialogRequest>} createRequest
 */

/** @type {Element | null} The dialog that was open at the first click of a double click. */
let firstClickDialog = null;

/** The second click must not reach an element that a closing or opening dialog put under the pointer. */
function filterRepeatedClick(/** @type {MouseEvent} */ event) {
  const dialog = document.querySelector("dialog[open]");
  if (event.detail === 1 && event.type === "mousedown") firstClickDialog = dialog;
  if (event.detail > 1 && dialog !== firstClickDialog) {
    event.preventDefault();
    event.stopPropagation();
  }
}

document.addEventListener("mousedown", filterRepeatedClick, { capture: true });
document.addEventListener("click", filterRepeatedClick, { capture: true });

/** `crypto.randomUUID` is absent without TLS. */
function createIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {string} label @param {HTMLElement} control @param {string} [hint] */
export function createField(label, control, hint) {
  const field = createElement("label", "", createElement("span", "label", label), control);
  return createElement("div", "field", field, hint && createElement("small", "", hint));
}

/**
 * @param {DialogOptions} options
 * @returns {Promise<any>} The response's body, or undefined if the user cancels.
 */
export function showDialog({ title, content, submitLabel, isDestructive, createRequest }) {
  const errorSlot = createElement("div", "error-slot");
  const className = isDestructive ? "destructive" : "primary";
  const submitButton = createElement("button", { type: "submit", className }, submitLabel);
  const cancelButton = createButton("Cancel", () => dialog.close());
  const heading = createElement("h2", { id: "dialog-title" }, ...title);
  const buttons = createElement("div", "buttons", cancelButton, submitButton);
  const form = createElement("form", "", heading, ...content, errorSlot, buttons);
  const dialog = createElement("dialog", "", form);
  dialog.setAttribute("aria-labelledby", heading.id);
  cancelButton.autofocus = Boolean(isDestructive);

  /** @type {Map<string, string>} The keys of the requests with an unknown outcome. */
  const idempotencyKeys = new Map();
  let isSending = false;
  /** @param {boolean} value */
  const setSending = (value) => {
    isSending = value;
    cancelButton.disabled = value;
    submitButton.ariaDisabled = String(value);
  };
  const submitRequest = async () => {
    const request = await createRequest();
    const requestText = JSON.stringify(request);
    const idempotencyKey = idempotencyKeys.get(requestText) ?? createIdempotencyKey();
    return sendRequest(request.path, { ...request, idempotencyKey }).catch((error) => {
      if (error instanceof ApiError && error.code === "outcome_unknown") {
        idempotencyKeys.set(requestText, idempotencyKey);
      }
      throw error;
    });
  };
  return new Promise((resolve) => {
    dialog.oncancel = (event) => {
      if (isSending) event.preventDefault();
    };
    dialog.onclose = () => {
      dialog.remove();
      if (!isSending) resolve(undefined);
    };
    form.onsubmit = async (event) => {
      event.preventDefault();
      if (isSending) return;
      setSending(true);
      try {
        const body = await submitRequest();
        dialog.close();
        resolve(body);
      } catch (error) {
        errorSlot.replaceChildren(createErrorMessage(error));
        setSending(false);
        // A second Escape or a navigation closes a dialog even during its request.
        if (!dialog.open) {
          showNotification(errorSlot.textContent);
          resolve(undefined);
        }
      }
    };
    document.body.append(dialog);
    dialog.showModal();
  });
}
