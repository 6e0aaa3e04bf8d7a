// The form that asks for a token.

import { createElement, createErrorMessage } from "./components.js";
import { createField } from "./dialog.js";

export function createBrand() {
  const icon = createElement("img", { src: "icon.svg", alt: "" });
  return createElement("span", "brand", icon, createElement("span", "", "Pagefork"));
}

/** @param {(token: string) => void} submitToken @param {unknown} [error] */
export function createSignInView(submitToken, error) {
  // The input has no name, so a browser cannot submit its value in a URL.
  const input = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "off",
    pattern: "\\s*[!-~]+\\s*",
    title: "A token has only ASCII characters, and no spaces.",
  });
  const button = createElement("button", { type: "submit", className: "primary" }, "Sign in");
  const form = createElement(
    "form",
    "card",
    createBrand(),
    createElement("h1", "", "Sign in"),
    createField("Token", input, "The admin token or a tenant's token. Only this tab keeps it."),
    Boolean(error) && createErrorMessage(error),
    button,
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    button.disabled = true;
    submitToken(input.value.trim());
  };
  return createElement("main", "sign-in", form);
}
