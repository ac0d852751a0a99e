// The public API, as JSON. It leaves zero values out, and sends 64-bit numbers as strings.

// The token comes in the URL's fragment, which browsers don't send, and is kept for this tab alone.
export const session = {
  get token() { return sessionStorage.getItem("token"); },
  // claims only decide what the page offers. The gateway decides what is allowed.
  get claims() {
    try {
      return JSON.parse(atob(this.token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
    } catch {
      return {};
    }
  },
  get operates() { return this.claims.role === "operate"; },
  get deploys() { return this.operates || this.claims.role === "deploy"; },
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

let clockOffsetMs = 0;

// gridNow is the gateway's time, which a browser's clock may be far from.
export const gridNow = () => Date.now() + clockOffsetMs;

// The header has whole seconds, so a small difference means nothing.
function followClock(response) {
  const offset = Date.parse(response.headers.get("Date")) + 500 - Date.now();
  if (Math.abs(offset - clockOffsetMs) > 1500) clockOffsetMs = Math.abs(offset) > 1500 ? offset : 0;
}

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
  for (let resends = request.key ? 2 : 0; ; resends--) {
    try {
      return await ask(procedure, request, { "Meridian-As-Of": sequence });
    } catch (error) {
      if (![undefined, "unavailable", "deadline_exceeded"].includes(error.code)) throw error;
      if (resends === 0) throw new APIError("unknown", "No answer has come, so this may or may not have been done. It is safe to try again.");
    }
  }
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
  followClock(response);
  const body = await response.json().catch(() => undefined);
  if (response.ok && body) return body;
  if (response.ok) throw new APIError("unavailable", "The gateway's answer broke off.");
  // A proxy's error has no such body.
  const code = response.status === 401 ? "unauthenticated" : body?.code;
  throw new APIError(code, body?.message ?? body?.detail ?? `The gateway doesn't answer (HTTP ${response.status}).`);
}

// newKey makes an order safe to send twice.
export function newKey() {
  return "console-" + crypto.getRandomValues(new BigUint64Array(2)).join("-");
}
