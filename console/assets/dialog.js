// A modal form that sends one request.
//
// Invariant: submitting unchanged input again after an unknown outcome applies it at most once.

import { ApiError, sendRequest } from "./api.js";
import { createButton, createElement, createErrorMessage, showNotification } from "./components.js";

/**
 * @typedef {import("./components.js").Child} Child
 *
 * @typedef {object} DialogOptions
 * @property {Child[]} title
 * @property {Child[]} content
 * @property {string} submitLabel
 * @property {boolean} [isDestructive] The focus then starts on Cancel.
 * @property {() => {path: string} & import("./api.js").RequestOptions} createRequest
 */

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
      const request = createRequest();
      const requestText = JSON.stringify(request);
      const idempotencyKey = idempotencyKeys.get(requestText) ?? createIdempotencyKey();
      setSending(true);
      try {
        const body = await sendRequest(request.path, { ...request, idempotencyKey });
        dialog.close();
        resolve(body);
      } catch (error) {
        if (error instanceof ApiError && error.code === "outcome_unknown") {
          idempotencyKeys.set(requestText, idempotencyKey);
        }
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
