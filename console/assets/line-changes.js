// Aligns the lines of two definitions.

/** Of larger definitions, only the common first lines are aligned. */
const MAX_COMPARISON_COUNT = 4_000_000;

/** @typedef {[marker: " " | "-" | "+", line: string]} LineChange */

/**
 * Keeps a longest common subsequence.
 * @param {string[]} baseLines @param {string[]} lines @returns {LineChange[]}
 */
function alignLines(baseLines, lines) {
  const width = lines.length + 1;
  const isSmall = baseLines.length * lines.length <= MAX_COMPARISON_COUNT;
  const lengths = new Uint32Array(isSmall ? (baseLines.length + 1) * width : 0);
  const getLength = (/** @type {number} */ row, /** @type {number} */ column) =>
    lengths[row * width + column] ?? 0;
  for (let row = isSmall ? baseLines.length - 1 : -1; row >= 0; row -= 1) {
    for (let column = lines.length - 1; column >= 0; column -= 1) {
      lengths[row * width + column] =
        baseLines[row] === lines[column]
          ? getLength(row + 1, column + 1) + 1
          : Math.max(getLength(row + 1, column), getLength(row, column + 1));
    }
  }
  /** @type {LineChange[]} */
  const changes = [];
  for (let row = 0, column = 0; row < baseLines.length || column < lines.length; ) {
    if (baseLines[row] === lines[column]) {
      changes.push([" ", lines[column++]]);
      row += 1;
    } else if (
      column === lines.length ||
      (row < baseLines.length && getLength(row + 1, column) >= getLength(row, column + 1))
    ) {
      changes.push(["-", baseLines[row++]]);
    } else {
      changes.push(["+", lines[column++]]);
    }
  }
  return changes;
}

/** @param {string | null} baseText @param {string | null} text */
export function listLineChanges(baseText, text) {
  const [baseLines, lines] = [baseText, text].map((it) => it?.split(/\r?\n/) ?? []);
  return alignLines(baseLines, lines);
}
