// The list of all tenants.

import { fetchPages } from "./api.js";
import { createElement, createName, createTime, formatRoute } from "./components.js";
import { ListPanel } from "./list-panel.js";

/** @typedef {import("./api.js").Tenant} Tenant */

const ENGINE_NAMES = { sqlite: "SQLite", postgres: "PostgreSQL" };

/** @param {Tenant} tenant */
function openTenant({ name }) {
  location.hash = formatRoute("tenants", name, "branches");
}

/** @param {AbortSignal} signal */
export function createTenantsView(signal) {
  /** @type {ListPanel<Tenant>} */
  const panel = new ListPanel(
    {
      nouns: ["tenant", "tenants"],
      role: "listbox",
      className: "tenants",
      keepsSearch: true,
      columns: [
        { title: "Tenant" },
        { title: "Engine" },
        { title: "Created", className: "number optional" },
      ],
      emptyText: ["Create one with ", createElement("code", "", "pagefork tenant create NAME")],
      fetchPages: (loadSignal) => fetchPages("tenants", "tenants", loadSignal),
      getKey: (tenant) => tenant.name,
      createCells: ({ name, engine, created_at }) => [
        createName(name),
        ENGINE_NAMES[engine],
        createTime(created_at),
      ],
      onClick: openTenant,
      onEnter: openTenant,
    },
    signal,
  );
  panel.loadEntries();
  return panel.element;
}
