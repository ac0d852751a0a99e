// The public API, as JSON. It leaves zero values out, and sends 64-bit numbers as strings.

// The token comes in the URL's fragment, which browsers don't send, and is kept for this tab alone.
export const session = {
  get token() { return sessionStorage.getItem("token"); },
  open(token) { sessionStorage.setItem("token", token); },
  close() { sessionStorage.removeItem("token"); },
};

// takeTokenFromURL keeps the token out of the address bar, bookmarks and screenshots.
export function takeTokenFromURL() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) history.replaceState(null, "", location.pathname);
  return token;
}

export class APIError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const timeoutMs = 15_000;

// ask never gives one user the answer that was meant for the last.
export async function ask(procedure, request = {}, headers = {}) {
  const { token } = session;
  try {
    return await post(token, procedure, request, headers);
  } finally {
    if (token !== session.token) throw new APIError("signed_out", "Signed out.");
  }
}

// change asks for a change that the grid must refuse if it arrives after a later one.
export async function change(procedure, request) {
  const { sequence = "0" } = await ask("ListMoves", { limit: 1 });
  return ask(procedure, request, { "Meridian-As-Of": sequence });
}

async function post(token, procedure, request, headers) {
  if (!/^[ -~]+$/.test(token)) throw new APIError("unauthenticated", "That is not a token: it has a character that no token has.");
  let response;
  try {
    response = await fetch(`meridian.v1.Grid/${procedure}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${token}`, ...headers },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(timeoutMs),
    });
  } catch {
    throw new APIError("unavailable", "The gateway doesn't answer.");
  }
  const body = await response.json().catch(() => ({}));
  if (response.ok) return body;
  const code = response.status === 401 ? "unauthenticated" : body.code;
  throw new APIError(code, body.message ?? body.detail ?? response.statusText);
}

// newKey makes an order safe to send twice.
export function newKey() {
  return "console-" + crypto.getRandomValues(new BigUint64Array(2)).join("-");
}
