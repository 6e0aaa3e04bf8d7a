// The REST API's client. The types list the fields of /openapi.json that the console reads.
//
// Invariant: the token is stored only in this tab's sessionStorage, and is sent only in the
// Authorization header or as a PostgreSQL password.

/**
 * @typedef {object} Identity
 * @property {string | null} tenant
 * @property {"tenant" | "read" | "write" | "fork" | "run" | "replication" | null} access
 * @property {number} [branch_id]
 *
 * @typedef {{name: string, engine: "sqlite" | "postgres", created_at: string}} Tenant
 * @typedef {{replaced: boolean, deleted_at: string, restorable_until: string}} Deletion
 *
 * @typedef {object} Branch
 * @property {number} id
 * @property {string} name
 * @property {number} tenant_id
 * @property {number} timeline_id
 * @property {string | null} parent
 * @property {number | null} parent_id
 * @property {number} fork_lsn
 * @property {number} head_lsn
 * @property {number} logical_bytes
 * @property {boolean} protected
 * @property {boolean} may_delete
 * @property {string} created_at
 * @property {string | null} expires_at
 * @property {"creation" | "update" | "unknown" | null} ttl_origin
 * @property {string} url
 * @property {boolean} [isParentDeleted] Set by the console.
 *
 * @typedef {{retention_seconds: number, default_ttl_seconds: number | null}} Settings
 * @typedef {Record<string, number | boolean | undefined>} Precondition The fields of `Pagefork-If`.
 *
 * @typedef {object} RequestOptions
 * @property {string} [method]
 * @property {object} [body]
 * @property {string} [idempotencyKey]
 * @property {Precondition} [precondition]
 * @property {AbortSignal} [signal]
 * @property {boolean} [hasTimeout] The default is true.
 * @property {(response: Response) => Promise<unknown>} [readBody] Replaces the parsing of a successful response.
 */

const TOKEN_KEY = "pagefork-token";
const REQUEST_TIMEOUT_MILLIS = 60_000;
/** The first page is small, so that it is shown soon. The others are as large as the API allows. */
const FIRST_PAGE_LIMIT = 200;
const PAGE_LIMIT = 5000;

/** Dispatches `rejected`, with the message as `detail`, when the server refuses the stored token. */
export const tokenEvents = new EventTarget();

export class ApiError extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function hasToken() {
  return getToken() !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Also removes the choices that were stored beside it. */
export function removeToken() {
  const keys = Object.keys(sessionStorage).filter((key) => key.startsWith("pagefork-"));
  for (const key of keys) sessionStorage.removeItem(key);
}

/** @param {string} message */
export function reportRejectedToken(message) {
  tokenEvents.dispatchEvent(new CustomEvent("rejected", { detail: message }));
}

/** @param {...string} segments */
export function formatPath(...segments) {
  return segments.map(encodeURIComponent).join("/");
}

/** @param {string} tenant @param {...string} segments */
export function formatBranchPath(tenant, ...segments) {
  const path = formatPath("tenants", tenant, "branches", ...segments);
  // A proxy may decode `%2F`.
  return path.replaceAll("~", "%7E").replaceAll("%2F", "~");
}

/**
 * @param {string} path Relative to /v1/.
 * @param {RequestOptions} [options]
 * @returns {Promise<any>} The JSON body, or null for status 204.
 */
export async function sendRequest(path, options = {}) {
  const { method = "GET", body, idempotencyKey, precondition, signal } = options;
  const headers = new Headers({ Authorization: `Bearer ${getToken()}` });
  if (idempotencyKey) headers.set("Idempotency-Key", idempotencyKey);
  if (precondition) {
    const fields = Object.entries(precondition).filter(([, value]) => value !== undefined);
    headers.set("Pagefork-If", fields.map((field) => field.join("=")).join("&"));
  }
  const signals = signal ? [signal] : [];
  if (options.hasTimeout ?? true) signals.push(AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS));
  let response;
  let content;
  try {
    response = await fetch(`../v1/${path}`, {
      method,
      headers,
      body: body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.any(signals),
    });
    if (response.ok && options.readBody) content = await options.readBody(response);
    else content = response.status === 204 ? null : await response.json();
  } catch {
    signal?.throwIfAborted();
    const cause = response
      ? `The response with status ${response.status} is not from the Pagefork API.`
      : "The query node did not respond.";
    if (method === "GET") throw new ApiError("unavailable", cause);
    throw new ApiError("outcome_unknown", `${cause} The change may have been applied.`);
  }
  signal?.throwIfAborted();
  if (response.ok) return content;
  if (response.status === 401) reportRejectedToken(content.message);
  throw new ApiError(content.code, content.message ?? `HTTP status ${response.status}`);
}

/**
 * Resolves to undefined if the branch does not exist.
 * @param {string} tenant @param {string} name @param {AbortSignal} signal
 * @returns {Promise<Branch | undefined>}
 */
export function findBranch(tenant, name, signal) {
  return sendRequest(formatBranchPath(tenant, name), { signal }).catch((error) => {
    if (error.code !== "branch_not_found") throw error;
  });
}

/**
 * Resolves to undefined if the token may not read them, or if they are unavailable.
 * @param {string} tenant @param {AbortSignal} signal
 * @returns {Promise<Settings | undefined>}
 */
export function findSettings(tenant, signal) {
  return sendRequest(formatPath("tenants", tenant, "usage"), { signal }).catch(() =>
    signal.throwIfAborted(),
  );
}

/**
 * Yields each page of a list. The next request is in flight while the caller handles a page.
 * @param {string} path
 * @param {string} field The response's array.
 * @param {AbortSignal} signal
 * @param {Record<string, string>} [parameters]
 * @returns {AsyncGenerator<any[]>}
 */
export async function* fetchPages(path, field, signal, parameters = {}) {
  /** @param {number} limit @param {string} cursor */
  const fetchPage = (limit, cursor) => {
    const query = new URLSearchParams({ ...parameters, limit: String(limit), cursor });
    return sendRequest(`${path}?${query}`, { signal });
  };
  let page = await fetchPage(FIRST_PAGE_LIMIT, "");
  while (page.next_cursor) {
    const nextPage = fetchPage(PAGE_LIMIT, page.next_cursor);
    // The rejection is thrown by the `await` below, unless the caller stops first.
    nextPage.catch(() => {});
    yield page[field];
    page = await nextPage;
  }
  yield page[field];
}
