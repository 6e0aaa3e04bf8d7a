// The session, the navigation, and the routes in the URL's fragment:
//
//   #/tenants   #/top   #/cluster   #/tenants/T/branches[/B]   #/tenants/T/deleted   #/tenants/T/usage
//   #/tenants/T/slow   #/tenants/T/tables/B   #/tenants/T/diff/B   #/tenants/T/sql/B
//
// Invariant: leaving a view aborts its requests and closes its dialog. Only a SQL script continues.

import { hasToken, removeToken, sendRequest, storeToken, tokenEvents } from "./api.js";
import { createDataNavigation, createDataView, DATA_TABS } from "./branch-page.js";
import { BranchesView } from "./branches-view.js";
import { createClusterView } from "./cluster-view.js";
import {
  createButton,
  createElement,
  createErrorMessage,
  createLoadingState,
  createName,
  formatRoute,
  updateRelativeTimes,
} from "./components.js";
import { createDeletedView } from "./deleted-view.js";
import { createBrand, createSignInView } from "./sign-in-view.js";
import { clearEditors, hasRunningScript } from "./sql-view.js";
import { createTenantsView } from "./tenants-view.js";
import { createSlowStatementsView, createTopView, createUsageView } from "./usage-views.js";

/** @typedef {import("./api.js").Identity} Identity */

const TIME_UPDATE_MILLIS = 5000;
const SIGN_OUT_QUESTION = "A SQL script is running. Sign out, and stop it where it is?";

const ADMIN_VIEWS = [
  { id: "tenants", title: "Tenants", createView: createTenantsView },
  {
    id: "top",
    title: "Busiest tenants",
    subtitle: "Over the last 5 to 10 seconds. Select a heading to sort by its column.",
    createView: createTopView,
  },
  { id: "cluster", title: "Cluster", createView: createClusterView },
];

const TENANT_TABS = [
  { id: "branches", title: "Branches" },
  { id: "deleted", title: "Deleted", createView: createDeletedView },
  { id: "usage", title: "Usage", createView: createUsageView },
  { id: "slow", title: "Slow statements", createView: createSlowStatementsView },
];

const root = /** @type {HTMLElement} */ (document.getElementById("app"));
let viewController = new AbortController();
/** @type {Identity | undefined} */
let currentIdentity;

/** Ends the current view, and returns the next one's signal. */
function replaceViewSignal() {
  viewController.abort();
  viewController = new AbortController();
  document.querySelector("dialog")?.close();
  return viewController.signal;
}

function parseRoute() {
  try {
    return location.hash.slice(2).split("/").map(decodeURIComponent);
  } catch {
    return [];
  }
}

/**
 * @param {string} label
 * @param {{id: string, title: string}[]} items
 * @param {string} currentId
 * @param {...string} prefix The route's segments before the item's ID.
 */
function createNavigation(label, items, currentId, ...prefix) {
  const links = items.map(({ id, title }) => {
    const ariaCurrent = id === currentId ? "page" : null;
    return createElement("a", { href: formatRoute(...prefix, id), ariaCurrent }, title);
  });
  return createElement("nav", { ariaLabel: label }, ...links);
}

/** @param {Identity} identity @param {string} currentId */
function createTopBar({ access }, currentId) {
  const signOut = () => {
    if (hasRunningScript() && !confirm(SIGN_OUT_QUESTION)) return;
    history.replaceState(null, "", location.pathname);
    showSignIn();
  };
  return createElement(
    "header",
    "top-bar",
    createBrand(),
    createNavigation("Sections", access ? [] : ADMIN_VIEWS, currentId),
    createElement("span", "identity", `${access ?? "admin"} token`),
    createButton("Sign out", signOut),
  );
}

/** @param {Identity} identity @param {string[]} route @param {AbortSignal} signal */
function createTenantPage(identity, [tenant, tabId, ...nameSegments], signal) {
  const tabs = (identity.access ?? "tenant") === "tenant" ? TENANT_TABS : TENANT_TABS.slice(0, 1);
  const tab = tabs.find(({ id }) => id === tabId) ?? tabs[0];
  const branchName = nameSegments.join("/") || undefined;
  const dataTab = DATA_TABS.find(({ id }) => id === tabId);
  if (dataTab && branchName) {
    document.title = `${dataTab.title} · ${branchName} · ${tenant} · Pagefork`;
    return [
      createElement("h1", "", createName(tenant), " · ", createName(branchName)),
      createDataNavigation(tenant, branchName, tabId),
      createDataView(tenant, branchName, dataTab, signal),
    ];
  }
  document.title = `${tab.title} · ${tenant} · Pagefork`;
  return [
    createElement("h1", "", createName(tenant)),
    createNavigation("Tenant", tabs, tab.id, "tenants", tenant),
    tab.createView?.(tenant, signal) ??
      new BranchesView(tenant, branchName, identity, signal).element,
  ];
}

function showRoute() {
  const identity = currentIdentity;
  if (!identity) return;
  const signal = replaceViewSignal();
  const [sectionId, ...route] = parseRoute();
  const section = ADMIN_VIEWS.find(({ id }) => id === sectionId) ?? ADMIN_VIEWS[0];
  let content;
  if (identity.tenant && route[0] !== identity.tenant) {
    history.replaceState(null, "", formatRoute("tenants", identity.tenant, "branches"));
    content = createTenantPage(identity, [identity.tenant], signal);
  } else if (route[0]) {
    content = createTenantPage(identity, route, signal);
  } else {
    document.title = `${section.title} · Pagefork`;
    content = [
      createElement("h1", "", section.title),
      section.subtitle && createElement("p", "subtitle", section.subtitle),
      section.createView(signal),
    ];
  }
  const main = createElement("main", { tabIndex: -1 }, ...content);
  root.replaceChildren(createTopBar(identity, section.id), main);
  /** @type {HTMLElement} */
  const focusTarget = main.querySelector(".rows") ?? main;
  focusTarget.focus({ preventScroll: true });
}

/** @param {unknown} [error] */
function showSignIn(error) {
  replaceViewSignal();
  removeToken();
  clearEditors();
  currentIdentity = undefined;
  document.title = "Sign in · Pagefork";
  const submitToken = (/** @type {string} */ token) => {
    storeToken(token);
    startSession().catch(showSignIn);
  };
  root.replaceChildren(createSignInView(submitToken, error));
  root.querySelector("input")?.focus();
}

async function startSession() {
  currentIdentity = await sendRequest("token");
  showRoute();
}

/** An outage does not discard the stored token. */
function resumeSession() {
  root.replaceChildren(createLoadingState());
  startSession().catch((error) => {
    if (!hasToken()) return;
    const buttons = [
      createButton("Try again", resumeSession),
      createButton("Sign out", () => showSignIn()),
    ];
    root.replaceChildren(createElement("main", "sign-in", createErrorMessage(error, ...buttons)));
  });
}

window.setInterval(updateRelativeTimes, TIME_UPDATE_MILLIS);
window.addEventListener("hashchange", showRoute);
window.addEventListener("beforeunload", (event) => {
  if (hasRunningScript()) event.preventDefault();
});
tokenEvents.addEventListener("rejected", (event) =>
  showSignIn(/** @type {CustomEvent} */ (event).detail),
);
document.addEventListener("keydown", (event) => {
  const search = root.querySelector("input");
  if (
    event.key !== "/" ||
    !search ||
    document.activeElement?.closest("input, textarea, select, dialog")
  )
    return;
  event.preventDefault();
  search.focus();
  search.select();
});

if (hasToken()) resumeSession();
else showSignIn();
