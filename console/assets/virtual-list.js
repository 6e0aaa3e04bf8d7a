// A scrolling list with one selected row and keyboard navigation.
//
// Invariant: only the rows in or near the viewport are in the DOM, whatever the number of rows.

import { createElement } from "./components.js";

/** Equal to the height of `.row` in views.css. */
const ROW_PIXELS = 36;
const OVERSCAN_ROW_COUNT = 8;
/** Browsers limit an element's height, Firefox to 17.8 million pixels. A longer list is scaled. */
const MAX_CONTENT_PIXELS = 4_000_000;

/**
 * @template Row
 * @typedef {object} VirtualListOptions
 * @property {string} label
 * @property {"tree" | "listbox"} role
 * @property {(row: Row) => HTMLElement} createRow
 * @property {(row: Row) => void} onSelect
 * @property {(row: Row, event: MouseEvent) => void} onClick
 * @property {(row: Row, key: string) => boolean} onKey Returns whether it handled the key.
 */

/** @template Row */
export class VirtualList {
  /** @type {Row[]} */
  #rows = [];
  #selectedIndex = -1;
  #renderedRange = "";
  #options;
  #window = createElement("div", { role: "none" });
  #content = createElement("div", { className: "rows-content", role: "none" }, this.#window);

  /** @param {VirtualListOptions<Row>} options @param {AbortSignal} signal */
  constructor(options, signal) {
    this.#options = options;
    this.element = createElement(
      "div",
      {
        className: "rows",
        role: options.role,
        ariaLabel: options.label,
        tabIndex: 0,
        onscroll: () => this.#renderRows(),
        onkeydown: (event) => this.#handleKey(event),
      },
      this.#content,
    );
    const observer = new ResizeObserver(() => this.#renderRows());
    observer.observe(this.element);
    signal.addEventListener("abort", () => observer.disconnect());
  }

  /**
   * A selected row that was in the viewport keeps its position there.
   * @param {Row[]} rows @param {number} selectedIndex -1 for none.
   */
  setRows(rows, selectedIndex) {
    const selectedTop = this.#selectedIndex * ROW_PIXELS - this.#getOffset();
    const wasVisible = selectedTop >= 0 && selectedTop < this.element.clientHeight;
    this.#rows = rows;
    this.#selectedIndex = selectedIndex;
    this.#content.style.height = `${Math.min(rows.length * ROW_PIXELS, MAX_CONTENT_PIXELS)}px`;
    if (wasVisible && selectedIndex >= 0) this.#setOffset(selectedIndex * ROW_PIXELS - selectedTop);
    this.#renderRows(true);
  }

  /** Selects the row nearest to `index`, and scrolls it into the viewport. */
  selectRow(/** @type {number} */ index) {
    if (this.#rows.length === 0) return;
    this.#selectedIndex = Math.max(0, Math.min(index, this.#rows.length - 1));
    this.#options.onSelect(this.#rows[this.#selectedIndex]);
    const top = this.#selectedIndex * ROW_PIXELS;
    const minOffset = top + ROW_PIXELS - this.element.clientHeight;
    this.#setOffset(Math.min(top, Math.max(this.#getOffset(), minOffset)));
    this.#renderRows(true);
  }

  /** Returns the pixels of rows that one pixel of scrolling moves. */
  #getScale() {
    const totalPixels = this.#rows.length * ROW_PIXELS;
    const { clientHeight } = this.element;
    return totalPixels > MAX_CONTENT_PIXELS
      ? (totalPixels - clientHeight) / (MAX_CONTENT_PIXELS - clientHeight)
      : 1;
  }

  #getOffset() {
    return this.element.scrollTop * this.#getScale();
  }

  #setOffset(/** @type {number} */ offset) {
    this.element.scrollTop = offset / this.#getScale();
  }

  #renderRows(isForced = false) {
    const { clientHeight, scrollTop } = this.element;
    const offset = this.#getOffset();
    const start = Math.max(0, Math.floor(offset / ROW_PIXELS) - OVERSCAN_ROW_COUNT);
    const end = Math.ceil((offset + clientHeight) / ROW_PIXELS) + OVERSCAN_ROW_COUNT;
    const windowTop = Math.round(scrollTop - offset + start * ROW_PIXELS);
    this.#window.style.transform = `translateY(${windowTop}px)`;
    if (!isForced && this.#renderedRange === `${start}-${end}`) return;
    this.#renderedRange = `${start}-${end}`;
    this.element.removeAttribute("aria-activedescendant");
    const rows = this.#rows.slice(start, end);
    this.#window.replaceChildren(...rows.map((row, index) => this.#createRow(row, start + index)));
  }

  /** @param {Row} row @param {number} index */
  #createRow(row, index) {
    const element = this.#options.createRow(row);
    element.id = `row-${index}`;
    element.role = this.#options.role === "tree" ? "treeitem" : "option";
    element.ariaSelected = String(index === this.#selectedIndex);
    element.onclick = (event) => {
      this.selectRow(index);
      this.#options.onClick(row, event);
    };
    if (index === this.#selectedIndex) {
      this.element.setAttribute("aria-activedescendant", element.id);
    }
    return element;
  }

  #handleKey(/** @type {KeyboardEvent} */ event) {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    const index = this.#selectedIndex;
    const pageRowCount = Math.floor(this.element.clientHeight / ROW_PIXELS);
    const targetIndex = {
      ArrowDown: index + 1,
      ArrowUp: index - 1,
      PageDown: index + pageRowCount,
      PageUp: index - pageRowCount,
      Home: 0,
      End: this.#rows.length - 1,
    }[event.key];
    if (targetIndex !== undefined) this.selectRow(targetIndex);
    else if (index < 0 || !this.#options.onKey(this.#rows[index], event.key)) return;
    event.preventDefault();
  }
}
