// A client for Meridian's HTTP interface (docs/http.md), for Node 20 and browsers. It has no dependencies.

export interface Options {
  /** The gateways' URLs. A call that gets no answer is sent again through the next. */
  gateways: string[];
  token: string;
  /** How long a call is tried, once the calls before it have ended. The default is 30 s. */
  timeoutMs?: number;
}

/**
 * - `reject`: the call had its turn, and no effect.
 * - `refusal`: it was not accepted, and has not run.
 * - `outcome_unknown`: it may have run, or may yet run, even after later calls.
 */
export type Kind = "reject" | "refusal" | "outcome_unknown";

export class CallError extends Error {
  /** The codes are those of docs/http.md. For an unknown outcome, the code is its reason. */
  constructor(readonly kind: Kind, readonly code: string, message: string) {
    super(message);
    this.name = "CallError";
  }
}

interface Problem {
  kind: Kind;
  code: string;
  reason?: string;
  title?: string;
  detail?: string;
  retryable: boolean;
}

type Answer = { era?: string; gatewayTime?: number } & ({ reply: Uint8Array } | { problem: Problem });

/** A Flow is this client's calls to one service. */
class Flow {
  session = "";
  used = 0; // the session's last number that has an outcome
  usedAt = -Infinity;
  era = "0";
  open = 0;
  last: Promise<unknown> = Promise.resolve();

  restart() {
    this.session = crypto.getRandomValues(new Uint32Array(4)).join("-");
    this.used = 0;
  }
}

const idleMs = 4 * 60_000; // a service remembers a session for 10 minutes
const firstAttemptMs = 2000; // each further attempt gets twice as long
const answerMs = 1000; // for the gateway's own timeout to arrive

/** A Client sends each call until it has an outcome, and it runs at most once. Its calls to one service run one at a time, in order. */
export class Client {
  private readonly flows = new Map<string, Flow>(); // the longest unused first
  private readonly gateways: string[];
  private gateway = 0;
  private clockOffsetMs = 0;

  constructor(private readonly options: Options) {
    this.gateways = options.gateways.map((url) => new URL(url).href.replace(/\/$/, ""));
    if (this.gateways.length === 0 || this.gateways.some((url) => !/^https?:/.test(url))) throw new TypeError("Give each gateway as https://HOST:PORT.");
    if (!/^[!-~]+$/.test(options.token.trim())) throw new TypeError("That is not a token.");
  }

  /** Calls a method, and returns its reply. It throws a CallError. */
  call(address: string, method: string, body: string | Uint8Array = ""): Promise<Uint8Array> {
    const flow = this.flowTo(address), copy = typeof body === "string" ? body : new Uint8Array(body);
    const result = flow.last.then(() => this.send(flow, [address, method], copy));
    flow.open++;
    flow.last = result.catch(() => {}).then(() => flow.open--);
    return result;
  }

  /** Is `call` for a reply in UTF-8. */
  async text(address: string, method: string, body?: string | Uint8Array): Promise<string> {
    return new TextDecoder().decode(await this.call(address, method, body));
  }

  private flowTo(address: string): Flow {
    const flow = this.flows.get(address) ?? new Flow();
    this.flows.delete(address);
    for (const [other, { open, usedAt }] of this.flows) {
      if (open > 0 || Date.now() - usedAt < idleMs) break;
      this.flows.delete(other);
    }
    this.flows.set(address, flow);
    return flow;
  }

  private async send(flow: Flow, names: string[], body: BodyInit): Promise<Uint8Array> {
    if (names.some((name) => /^\.{0,2}$/.test(name))) throw new CallError("refusal", "malformed", "A URL can't hold this address or method.");
    if (Date.now() - flow.usedAt > idleMs) flow.restart();
    const path = names.map(encodeURIComponent).join("/"), end = performance.now() + (this.options.timeoutMs ?? 30_000);
    // Once an attempt is in doubt, the identity must not change, or the call could run twice.
    let identity = "", inDoubt = false;
    for (let attempt = 0; ; attempt++) {
      if (!inDoubt) identity = [flow.session, flow.used + 1, Date.now() + this.clockOffsetMs, flow.era].join("/");
      const answer = await this.post(path, body, identity, flow.used, Math.min(firstAttemptMs * 2 ** attempt, end - performance.now()));
      flow.era = answer.era ?? flow.era;
      if ("reply" in answer || answer.problem.kind === "reject" || answer.problem.reason === "no_reply") {
        flow.used++;
        flow.usedAt = Date.now();
        if ("reply" in answer) return answer.reply;
        throw failure(answer.problem);
      }
      const { problem } = answer;
      inDoubt ||= problem.kind === "outcome_unknown";
      let again = problem.retryable && (inDoubt || !["overloaded", "rate_limited"].includes(problem.code));
      if (!inDoubt && ["stale_era", "unknown_session", "gap", "bad_stamp"].includes(problem.code)) {
        if (problem.code === "bad_stamp" && answer.gatewayTime) this.clockOffsetMs = answer.gatewayTime - Date.now();
        flow.restart();
        again = true;
      }
      const pauseMs = Math.min(10 * 2 ** attempt, 1000) * (0.5 + Math.random());
      if (!again || performance.now() + pauseMs >= end) {
        flow.restart(); // so that no later call can be given this one's outcome
        throw failure({ ...problem, kind: inDoubt ? "outcome_unknown" : problem.kind });
      }
      await new Promise((wake) => setTimeout(wake, pauseMs));
    }
  }

  private async post(path: string, body: BodyInit, identity: string, received: number, waitMs: number): Promise<Answer> {
    const gateway = this.gateway, timeout = Math.max(1, Math.ceil(waitMs));
    let answer: Answer;
    try {
      answer = await read(await fetch(`${this.gateways[gateway]}/v1/call/${path}`, {
        method: "POST",
        body,
        redirect: "error",
        signal: (AbortSignal as unknown as { timeout(ms: number): AbortSignal }).timeout(timeout + answerMs),
        headers: {
          Authorization: `Bearer ${this.options.token.trim()}`,
          "Meridian-Call": identity,
          "Meridian-Received": `${received}`,
          "Meridian-Timeout": `${timeout}`,
        },
      }));
    } catch (error) {
      answer = { problem: { kind: "outcome_unknown", code: "timeout", detail: `No answer from ${this.gateways[gateway]}: ${error}`, retryable: true } };
    }
    if ("problem" in answer && (answer.problem.kind === "outcome_unknown" || answer.problem.code === "unavailable")) {
      this.gateway = (gateway + 1) % this.gateways.length;
    }
    return answer;
  }
}

async function read(response: Response): Promise<Answer> {
  const { headers } = response;
  const known = { era: headers.get("Meridian-Era") ?? undefined, gatewayTime: Date.parse(headers.get("Date") ?? "") };
  if (response.ok && headers.has("Meridian-Epoch")) return { ...known, reply: new Uint8Array(await response.arrayBuffer()) };
  const problem = await response.json().catch(() => undefined);
  if (!["reject", "refusal", "outcome_unknown"].includes(problem?.kind)) throw new Error(`status ${response.status}, from something other than a gateway`);
  return { ...known, problem };
}

const failure = (p: Problem) => new CallError(p.kind, p.reason ?? p.code, p.detail ?? p.title ?? p.code);
