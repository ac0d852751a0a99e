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
  if (!token) return;
  session.open(token);
  history.replaceState(null, "", location.pathname);
}

export class APIError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const timeoutMs = 15_000;

export async function ask(procedure, request = {}) {
  let response;
  try {
    response = await fetch(`meridian.v1.Grid/${procedure}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${session.token}` },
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
