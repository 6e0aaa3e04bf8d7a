// A searchable list that is usable while the rest of its pages load. See journal/decisions/console.md.
//
// Invariant: a change made through `updateEntry` is not undone by a page that was read before it.

import {
  createButton,
  createElement,
  createEmptyState,
  createErrorMessage,
  createLoadingState,
  createName,
  setChildren,
} from "./components.js";
import { formatCount } from "./format.js";
import { VirtualList } from "./virtual-list.js";

/**
 * @template Entry
 * @typedef {object} ListPanelOptions
 * @property {[string, string]} nouns Singular and plural.
 * @property {"tree" | "listbox"} role
 * @property {string} className
 * @property {boolean} [keepsSearch] Whether the browser's Back button restores the search.
 * @property {import("./components.js").Column[]} columns
 * @property {import("./components.js").Child[]} emptyText
 * @property {(signal: AbortSignal) => AsyncIterable<Entry[]>} fetchPages
 * @property {(entry: Entry) => string} getKey
 * @property {(entry: Entry) => import("./components.js").Child[]} createCells
 * @property {(entry: Entry, row: HTMLElement) => void} [annotateRow]
 * @property {(entries: Map<string, Entry>) => Entry[]} [orderEntries] Called when they change.
 * @property {(entries: Entry[]) => Entry[]} [hideEntries] Not called during a search.
 * @property {() => void} [onRowsChange]
 * @property {(entry: Entry) => void} [onSelect]
 * @property {(entry: Entry, event: MouseEvent) => void} onClick
 * @property {(entry: Entry) => void} onEnter
 * @property {(entry: Entry, key: string) => boolean} [onKey]
 */

/** @template {{name: string}} Entry */
export class ListPanel {
  /** @type {Map<string, Entry>} */
  entries = new Map();
  /** @type {string | undefined} */
  selectedKey;
  isComplete = false;
  /** @type {Map<string, Entry | undefined>} Since the last load began; undefined is a removal. */
  #changes = new Map();
  /** @type {Entry[]} */
  #orderedEntries = [];
  /** @type {Entry[]} */
  #rows = [];
  /** @type {AbortController | undefined} */
  #activeLoad;
  /** Enter was pressed in the search field before its best match was known. */
  #isEnterPending = false;
  #options;
  #signal;
  #list;
  #search;
  #status = createElement("span", "list-status");
  #errorSlot = createElement("div", "error-slot");
  #stateSlot = createElement("div", "state-slot");

  /** @param {ListPanelOptions<Entry>} options @param {AbortSignal} signal */
  constructor(options, signal) {
    const { nouns, columns, role } = options;
    this.#options = options;
    this.#signal = signal;
    /** @param {import("./components.js").Child[]} cells */
    const createCells = (cells) =>
      cells.map((cell, index) => createElement("span", columns[index].className ?? "", cell));
    /** @type {VirtualList<Entry>} */
    const list = new VirtualList(
      {
        label: nouns[1],
        role,
        createRow: (entry) => {
          const row = createElement("div", "row", ...createCells(options.createCells(entry)));
          options.annotateRow?.(entry, row);
          return row;
        },
        onSelect: (entry) => {
          this.selectedKey = options.getKey(entry);
          options.onSelect?.(entry);
        },
        onClick: options.onClick,
        onKey: (entry, key) => {
          if (key !== "Enter") return options.onKey?.(entry, key) ?? false;
          options.onEnter(entry);
          return true;
        },
      },
      signal,
    );
    this.#list = list;
    this.#search = createElement("input", {
      type: "search",
      value: options.keepsSearch ? (history.state?.search ?? "") : "",
      placeholder: `Search ${nouns[1]}`,
      ariaLabel: `Search ${nouns[1]}`,
      ariaKeyShortcuts: "/",
      spellcheck: false,
      oninput: () => this.#handleSearch(),
      onkeydown: (event) => this.#handleSearchKey(event),
      onblur: () => {
        this.#isEnterPending = false;
      },
    });
    const refreshButton = createButton("Refresh", () => this.loadEntries());
    const titles = createCells(columns.map((column) => column.title));
    this.element = createElement(
      "section",
      `list-panel card ${options.className}`,
      createElement("div", "toolbar", this.#search, this.#status, refreshButton),
      this.#errorSlot,
      createElement("div", { className: "row heading", ariaHidden: "true" }, ...titles),
      createElement("div", "list-body", list.element, this.#stateSlot),
    );
  }

  /** A complete list stays on the screen until its replacement is complete. */
  async loadEntries() {
    this.#activeLoad?.abort();
    this.#activeLoad = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#activeLoad.signal]);
    /** @type {Map<string, Entry>} */
    const entries = new Map();
    let shownCount = 0;
    this.#changes.clear();
    this.#errorSlot.replaceChildren();
    this.#updateStatus(0);
    try {
      for await (const page of this.#options.fetchPages(signal)) {
        for (const entry of page) entries.set(this.#options.getKey(entry), entry);
        // Ordering takes linear time, so it is repeated only when the count has tripled.
        if (!this.isComplete && entries.size >= shownCount * 3) {
          shownCount = entries.size;
          this.#setEntries(entries);
        }
        this.#updateStatus(entries.size);
      }
      this.isComplete = true;
      this.#activeLoad = undefined;
      this.#setEntries(entries);
    } catch (error) {
      if (signal.aborted) return;
      this.#activeLoad = undefined;
      const retryButton = createButton("Try again", () => this.loadEntries());
      this.#errorSlot.replaceChildren(createErrorMessage(error, retryButton));
      this.#setEntries(this.entries);
    }
  }

  /** @param {string} key @param {Entry | undefined} entry Undefined removes the entry. */
  updateEntry(key, entry) {
    const selectedIndex = this.#findSelectedIndex();
    this.#changes.set(key, entry);
    this.#setEntries(this.entries);
    if (!entry && key === this.selectedKey) this.#list.selectRow(selectedIndex);
  }

  /** Applies the search or `hideEntries` again. */
  updateRows() {
    const query = this.getQuery();
    const entries = this.#orderedEntries;
    if (query) {
      const matches = entries.filter((entry) => entry.name.toLowerCase().includes(query));
      const text = this.#getSearchText();
      /** @param {Entry} entry */
      const getRank = ({ name }) => (name === text ? 0 : name.length === query.length ? 1 : 2);
      this.#rows = matches.sort((first, second) => getRank(first) - getRank(second));
    } else {
      this.#rows = this.#options.hideEntries?.(entries) ?? entries;
    }
    this.#list.setRows(this.#rows, this.#findSelectedIndex());
    this.#updateStatus(this.entries.size);
    this.#options.onRowsChange?.();
    if (this.#isEnterPending) this.#openBestMatch();
  }

  /** Returns undefined while a search hides the selected entry. */
  getSelectedRow() {
    return /** @type {Entry | undefined} */ (this.#rows[this.#findSelectedIndex()]);
  }

  /** Selects an entry and scrolls to it, and ends a search that hides it. */
  revealEntry(/** @type {string} */ key) {
    this.selectedKey = key;
    if (this.#findSelectedIndex() < 0) this.#search.value = "";
    this.updateRows();
    const index = this.#findSelectedIndex();
    if (index >= 0) this.#list.selectRow(index);
  }

  focusRows() {
    this.#list.element.focus();
  }

  getQuery() {
    return this.#getSearchText().toLowerCase();
  }

  /** A URL has `~` for the `/` of a name. */
  #getSearchText() {
    return this.#search.value.trim().replaceAll("~", "/");
  }

  #setEntries(/** @type {Map<string, Entry>} */ entries) {
    for (const [key, entry] of this.#changes) {
      if (entry) entries.set(key, entry);
      else entries.delete(key);
    }
    this.entries = entries;
    this.#orderedEntries = this.#options.orderEntries?.(entries) ?? [...entries.values()];
    this.updateRows();
  }

  #findSelectedIndex() {
    const entry = this.entries.get(this.selectedKey ?? "");
    return entry ? this.#rows.indexOf(entry) : -1;
  }

  #updateStatus(/** @type {number} */ loadedCount) {
    const { nouns, emptyText } = this.#options;
    const isLoading = this.#activeLoad !== undefined;
    const isSearching = this.getQuery() !== "";
    const total = `${formatCount(loadedCount)} ${nouns[loadedCount === 1 ? 0 : 1]}`;
    this.element.ariaBusy = String(isLoading);
    setChildren(
      this.#status,
      isLoading && createElement("span", "spinner"),
      isSearching && `${formatCount(this.#rows.length)} of `,
      isLoading ? `${total} so far` : this.isComplete ? total : `${total}, incomplete`,
    );
    let state;
    if (this.#rows.length > 0) state = undefined;
    else if (isLoading) state = createLoadingState();
    else if (!this.isComplete) state = createEmptyState(`Cannot load the ${nouns[1]}`);
    else if (!isSearching) state = createEmptyState(`No ${nouns[1]}`, ...emptyText);
    else state = createEmptyState("No match", "No name contains ", createName(this.getQuery()));
    setChildren(this.#stateSlot, state);
  }

  #handleSearch() {
    if (this.#options.keepsSearch) history.replaceState({ search: this.#search.value }, "");
    this.#isEnterPending = false;
    if (!this.getQuery() && this.selectedKey) return this.revealEntry(this.selectedKey);
    this.updateRows();
    this.#list.element.scrollTop = 0;
  }

  #handleSearchKey(/** @type {KeyboardEvent} */ event) {
    if (!["ArrowDown", "Enter"].includes(event.key)) return;
    event.preventDefault();
    if (event.key === "Enter") this.#openBestMatch();
    else this.#selectFirstRow();
  }

  #selectFirstRow() {
    if (this.#rows.length === 0) return;
    this.focusRows();
    this.#list.selectRow(0);
  }

  /** Waits while a page that has not loaded could hold a better match. */
  #openBestMatch() {
    const [entry] = this.#rows;
    const isListFinal = this.isComplete && this.#activeLoad === undefined;
    this.#isEnterPending = !isListFinal && entry?.name !== this.#getSearchText();
    if (this.#isEnterPending || !entry) return;
    this.#selectFirstRow();
    this.#options.onEnter(entry);
  }
}
