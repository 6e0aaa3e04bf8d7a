// Splits a PostgreSQL script into statements, by the rules that `psql` uses.

const WORD = String.raw`[\w\u0080-\uffff]`;
/** The start of a block comment, a line comment, a quoted text, a word or one other character. */
const TOKEN_PATTERN = new RegExp(
  String.raw`/\*|--[^\r\n]*|\$(?<tag>(?!\d)${WORD}*)\$.*?(?:\$\k<tag>\$|$)|e?'|"[^"]*"?|${WORD}(?:${WORD}|\$)*|\S`,
  "gis",
);

/** @param {string} sql @param {number} start @param {RegExp} pattern @param {(text: string) => boolean} isEnd */
function findEnd(sql, start, pattern, isEnd) {
  pattern.lastIndex = start;
  for (let match = pattern.exec(sql); match; match = pattern.exec(sql)) {
    if (isEnd(match[0])) return pattern.lastIndex;
  }
  return undefined;
}

/**
 * Returns the range of the first statement from `start` on, or undefined if there is none.
 * @param {string} sql @param {number} start
 * @param {boolean} hasBackslashEscapes Whether `standard_conforming_strings` is off.
 */
export function findStatement(sql, start, hasBackslashEscapes) {
  /** @type {number | undefined} */
  let statementStart;
  let [parenthesisDepth, blockDepth, previousToken] = [0, 0, ""];
  const tokens = new RegExp(TOKEN_PATTERN);
  tokens.lastIndex = start;
  for (let match = tokens.exec(sql); match; match = tokens.exec(sql)) {
    const token = match[0].toLowerCase();
    if (token === "/*") {
      let depth = 1;
      const isEnd = (/** @type {string} */ text) => {
        depth += text === "/*" ? 1 : -1;
        return depth === 0;
      };
      const end = findEnd(sql, tokens.lastIndex, /\/\*|\*\//g, isEnd);
      tokens.lastIndex = end ?? sql.length;
      // The server reports an unterminated comment.
      if (end !== undefined) continue;
    } else if (token === "'" || token === "e'") {
      const pattern = token === "e'" || hasBackslashEscapes ? /\\.|''|'/gs : /''|'/g;
      tokens.lastIndex = findEnd(sql, tokens.lastIndex, pattern, (it) => it === "'") ?? sql.length;
    } else if (token.startsWith("--") || (token === ";" && statementStart === undefined)) {
      continue;
    }
    statementStart ??= match.index;
    if (token === ";" && parenthesisDepth === 0 && blockDepth === 0) {
      return { start: statementStart, end: tokens.lastIndex };
    }
    const isAtomicBlock = previousToken === "begin" && token === "atomic";
    if (token === "(") parenthesisDepth += 1;
    else if (token === ")" && parenthesisDepth > 0) parenthesisDepth -= 1;
    else if (isAtomicBlock || (token === "case" && blockDepth > 0)) blockDepth += 1;
    else if (token === "end" && blockDepth > 0) blockDepth -= 1;
    previousToken = token;
  }
  return statementStart === undefined ? undefined : { start: statementStart, end: sql.length };
}
