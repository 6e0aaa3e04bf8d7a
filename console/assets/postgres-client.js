// Runs SQL on a PostgreSQL branch one statement at a time, with the simple query protocol,
// through the node's WebSocket tunnel:
// https://www.postgresql.org/docs/current/protocol-message-formats.html

import { ApiError, getToken, reportRejectedToken } from "./api.js";
import { findStatement } from "./postgres-splitter.js";

const PROTOCOL_VERSION = Uint8Array.of(0, 3, 0, 0);
const CANCEL_REQUEST_CODE = Uint8Array.of(4, 210, 22, 46);
const CLEARTEXT_PASSWORD_CODE = 3;
const INVALID_PASSWORD_SQLSTATE = "28P01";
const HEADER_BYTES = 5;
/** What follows a column's name in a RowDescription. */
const COLUMN_ATTRIBUTE_BYTES = 18;
const MAX_FRAME_BYTES = 64 * 1024;
const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** @param {...Uint8Array} parts */
function concatenateBytes(...parts) {
  const bytes = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** @param {Uint8Array} bytes @param {number} offset */
function readInt32(bytes, offset) {
  return new DataView(bytes.buffer, bytes.byteOffset).getInt32(offset);
}

/** @param {WebSocket} socket @param {string} type Empty for the first. @param {...Uint8Array} parts */
function sendMessage(socket, type, ...parts) {
  const bytes = concatenateBytes(encoder.encode(type), new Uint8Array(4), ...parts);
  new DataView(bytes.buffer).setInt32(type.length, bytes.length - type.length);
  for (let offset = 0; offset < bytes.length; offset += MAX_FRAME_BYTES) {
    socket.send(bytes.subarray(offset, offset + MAX_FRAME_BYTES));
  }
}

/** @param {...Uint8Array} firstMessage */
function openTunnel(...firstMessage) {
  const socket = new WebSocket(new URL("../v2", location.href).href.replace("http", "ws"));
  socket.binaryType = "arraybuffer";
  socket.onopen = () => sendMessage(socket, "", ...firstMessage);
  return socket;
}

/** @param {Uint8Array} body */
function parseColumnNames(body) {
  const names = [];
  for (let offset = 2; offset < body.length; ) {
    const end = body.indexOf(0, offset);
    names.push(decoder.decode(body.subarray(offset, end)));
    offset = end + 1 + COLUMN_ATTRIBUTE_BYTES;
  }
  return names;
}

/** @param {Uint8Array} body */
function parseRow(body) {
  const values = [];
  for (let offset = 2; offset < body.length; ) {
    const length = readInt32(body, offset);
    offset += 4 + Math.max(length, 0);
    values.push(length < 0 ? null : decoder.decode(body.subarray(offset - length, offset)));
  }
  return values;
}

/** @param {Uint8Array} body An ErrorResponse or a NoticeResponse. */
function parseDiagnostic(body) {
  const texts = decoder.decode(body).split("\0");
  const { S, C, M, D, H, P } = Object.fromEntries(texts.map((text) => [text[0], text.slice(1)]));
  return {
    severity: S,
    code: C,
    message: [M, D, H].filter(Boolean).join("\n"),
    position: Number(P ?? 1),
  };
}

/** @param {string} sql @param {number} start Of the statement. @param {number} position From 1, in code points. */
function findLineNumber(sql, start, position) {
  const prefix = [...sql.slice(start)].slice(0, position - 1).join("");
  return (sql.slice(0, start) + prefix).split("\n").length;
}

/** @returns {import("./sql-results.js").SqlResult} */
function createResult() {
  return { columns: [], rows: [], rowCount: 0, summary: "" };
}

/** @type {import("./sql-results.js").SqlRunner} */
export function runPostgresScript({ branch, database }, sql, maxRowCount, signal) {
  signal.throwIfAborted();
  // Some browsers parse only the authority of a scheme that they know.
  const url = new URL(branch.url.replace("postgresql:", "http:"));
  const parameters = {
    user: decodeURIComponent(url.username),
    database: database || decodeURIComponent(url.pathname.slice(1)),
    client_encoding: "UTF8",
    application_name: "Pagefork console",
  };
  const parameterText = `${Object.entries(parameters).flat().join("\0")}\0\0`;
  const socket = openTunnel(PROTOCOL_VERSION, encoder.encode(parameterText));
  /** @type {import("./sql-results.js").SqlResult[]} */
  const results = [];
  /** @type {string[]} */
  const notices = [];
  /** @type {Uint8Array | undefined} */
  let cancellationKey;
  /** @type {ApiError | undefined} */
  let error;
  let result = createResult();
  let isQuerySent = false;
  let hasBackslashEscapes = false;
  let statement = { start: 0, end: 0 };
  let input = new Uint8Array();
  const cancelQuery = () => {
    if (isQuerySent && cancellationKey) openTunnel(CANCEL_REQUEST_CODE, cancellationKey);
    else socket.close();
  };
  signal.addEventListener("abort", cancelQuery);
  return new Promise((resolve, reject) => {
    /** @param {string} type @param {Uint8Array} body */
    const handleMessage = (type, body) => {
      if (type === "R" && readInt32(body, 0) === CLEARTEXT_PASSWORD_CODE) {
        sendMessage(socket, "p", encoder.encode(`${getToken()}\0`));
      } else if (type === "K") {
        cancellationKey = body;
      } else if (type === "T") {
        result.columns = parseColumnNames(body);
      } else if (type === "D") {
        result.rowCount += 1;
        if (result.rowCount <= maxRowCount) result.rows.push(parseRow(body));
      } else if (type === "C") {
        results.push({ ...result, summary: decoder.decode(body.subarray(0, -1)) });
        result = createResult();
      } else if (type === "G") {
        sendMessage(socket, "f", encoder.encode("the console has no standard input\0"));
      } else if (type === "E") {
        const { code, message, position } = parseDiagnostic(body);
        const hasLine = isQuerySent && sql.trim().includes("\n");
        const prefix = hasLine ? `line ${findLineNumber(sql, statement.start, position)}: ` : "";
        error = new ApiError(code, prefix + message);
        if (!isQuerySent && code === INVALID_PASSWORD_SQLSTATE) reportRejectedToken(message);
      } else if (type === "N" && notices.length < maxRowCount) {
        const { severity, message } = parseDiagnostic(body);
        notices.push(`${severity}: ${message}`);
      } else if (type === "S") {
        const [name, value] = decoder.decode(body).split("\0");
        if (name === "standard_conforming_strings") hasBackslashEscapes = value === "off";
      } else if (type === "Z") {
        const nextStatement = !error && findStatement(sql, statement.end, hasBackslashEscapes);
        if (nextStatement && !signal.aborted) {
          [statement, isQuerySent] = [nextStatement, true];
          sendMessage(
            socket,
            "Q",
            encoder.encode(`${sql.slice(statement.start, statement.end)}\0`),
          );
          return;
        }
        signal.removeEventListener("abort", cancelQuery);
        sendMessage(socket, "X");
        // A cancellation can arrive between two statements.
        if (nextStatement) error = signal.reason;
        resolve({ results, hasOpenTransaction: decoder.decode(body) !== "I", notices, error });
      }
    };
    socket.onmessage = (event) => {
      input = concatenateBytes(input, new Uint8Array(event.data));
      while (input.length >= HEADER_BYTES && input.length > readInt32(input, 1)) {
        const end = 1 + readInt32(input, 1);
        handleMessage(String.fromCharCode(input[0]), input.subarray(HEADER_BYTES, end));
        input = input.subarray(end);
      }
    };
    socket.onclose = () => {
      signal.removeEventListener("abort", cancelQuery);
      const consequence = isQuerySent ? "The SQL may have been applied." : "No SQL was sent.";
      const cause = error?.message ?? "The connection has closed.";
      reject(new ApiError(error?.code ?? "unavailable", `${cause}\n${consequence}`));
    };
  });
}
