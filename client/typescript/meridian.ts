// A client for Meridian's HTTP interface (docs/http.md), for Node 20 and browsers. It has no dependencies.

export interface Options {
  /** The gateways' URLs. A call that gets no answer is sent again through the next. */
  gateways: string[];
  /** A function is asked at first, and whenever a gateway refuses its last token, as it does one that has expired. Each should have the same sessions: see docs/users.md. */
  token: string | (() => string | Promise<string>);
  /** How long a call is tried, once the calls before it have ended. The default is 30 s. */
  timeoutMs?: number;
  /** Sends all requests. The default is the global one, but in Node it is node:http or node:https with their global agents, which are far cheaper. */
  fetch?: typeof fetch;
}

/**
 * - `reject`: the call had its turn, and no effect.
 * - `refusal`: it was not accepted, and has not run.
 * - `outcome_unknown`: it may have run, or may yet run, though not twice and not after a later call.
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

type Answer = { era?: string; gatewayTime?: number; held?: boolean } & ({ reply: Uint8Array } | { problem: Problem });

type Body = BodyInit & { length: number };

/** An Attempt is one request: a call, its withdrawal, an acknowledgement, a question for an era, or a query. */
interface Attempt {
  path: string;
  identity: string; // a query's is empty
  received: number;
  body?: Body;
  inDoubt?: boolean; // an earlier attempt may have run, so a refusal of this one would settle nothing
  withdrawn?: boolean; // it gets its number's outcome, or else uses that number up with a reject
  awaited?: boolean; // though it is withdrawn, its caller still wants a reply that has been deferred
}

/** A Wait is the time in which some attempts are made. */
interface Wait {
  end: number;
  tokens: Set<Token>; // that were asked for in it, and have yet to be accepted
  answered: Set<number>; // the gateways that have
  unwilling: Set<number>; // those that refuse the token, or have been silent since one did
}

/** A Token is one answer of Options.token. */
type Token = Promise<string> & { owner?: string; age?: () => number };

/** A Flow is this client's calls to one service. */
class Flow {
  session = "";
  owner?: string; // of that session, once it has been used: see ownerOf
  partition?: string; // if the address is an instance's: see Client.restart
  start = 0; // the number before the session's first call to this address
  used = 0; // the session's last number that has an outcome
  inDoubt = false; // the number after that may yet run, though its caller has stopped waiting
  doubtAge = () => 0;
  withdrawsOwn = false; // how far endDoubt has come
  owed = false; // the service keeps a large outcome for that number
  usedAt = -Infinity;
  path = ""; // of the latest call
  era = "0";
  eraAge = () => Infinity;
  open = 0;
  last: Promise<unknown> = Promise.resolve();
  idle?: ReturnType<typeof setTimeout>;
}

const idleMs = 4 * 60_000; // a service remembers a session for 10 minutes
const eraMs = 2 * 60_000; // an era lasts for 10 minutes, of which a gateway may have used some, and a call may need 5
const doubtMs = 60 * 60_000; // by then a stray attempt is far too old to run
const strayMs = 6 * 60_000; // an attempt may run for 5 minutes after its stamp, which may be 1 ahead
const freshMs = 500; // a token that is refused later than this after it came may have expired meanwhile
const oldStampMs = 150_000; // a stamp lasts for twice this
const neverReached = 2 ** 52; // by a session's numbers
const leaseCalls = 2 ** 32; // the numbers of one lease
const firstAttemptMs = 2000; // each further attempt gets twice as long,
const longestAttemptMs = 64_000; // up to this
const longestPatienceMs = 180_000; // a gateway allows for no more
const answerMs = 1000; // for the gateway's own timeout to arrive
const slowestBytesPerMs = 16; // of the bodies on their way to a gateway that is alive
const probeMs = 750; // between the requests that show that
const crowdedMs = 8000; // more for each, if other bodies share the link
const smallBodyBytes = 1024; // take no longer than a request with none
const clockSlackMs = 30_000; // clocks that differ by less cause no refusal
const owedBytes = 512; // a reply of this size is acknowledged even if no call follows,
const ackDelayMs = 250; // after this long
const shortestJoinMs = 1000, longestJoinMs = 5000; // for a gateway to find a topic
const streamSilenceMs = 25_000; // it sends a heartbeat every 10 s

// A browser or a proxy may send a request again, and show only the second answer.
// So after any refusal but these, an unseen request for the same call may have been accepted.
// `unknown_address` is not among them: a call is sent only to a service that has given an era, and one that was closed since may be opened again.
const lasting = ["malformed", "too_large", "forbidden", "not_found", "wrong_method", "gap", "unknown_session", "stale_era", "bad_stamp"];
const shedding = ["overloaded", "rate_limited"];
const sessionLost = ["gap", "unknown_session"];
const needsStamp = ["stale_era", "bad_stamp"];
const eraQuestion = "era"; // in place of an identity
const deadlinePassed = "the call's deadline had passed when its turn came";
// Under another owner a session's name is another session's. A resend would run again, and nothing can withdraw an earlier attempt. So no request is sent.
const otherOwner: Problem = { kind: "refusal", code: "unavailable", detail: "It was sent with a token of another kind or subject, which has other sessions.", retryable: false };

/** A Client sends each call until it has an outcome, and it runs at most once. Its calls to one service run one at a time, in order. */
export class Client {
  private readonly flows = new Map<string, Flow>(); // the longest unused first
  private readonly spareSessions = new Map<string, { session: string; start: number }[]>(); // by partition
  private readonly gateways: string[];
  private readonly probes: (Promise<unknown> | undefined)[] = []; // by gateway
  private token?: Token;
  private gateway = 0;
  private openBytes = 0; // in the bodies of its open attempts, which share a link
  private gridTimeAtZero?: number; // of performance.now(), if this machine's clock has been found wrong

  constructor(private readonly options: Options) {
    this.gateways = options.gateways.map((url) => new URL(url).href.replace(/\/$/, ""));
    if (this.gateways.length === 0 || this.gateways.some((url) => !/^https?:/.test(url))) throw new TypeError("Give each gateway as https://HOST:PORT.");
    if (typeof options.token !== "function") checkToken(options.token);
  }

  /** Calls a method, and returns its reply. It throws a CallError. */
  call(address: string, method: string, body: string | Uint8Array = ""): Promise<Uint8Array> {
    const flow = this.flowTo(address), copy = typeof body === "string" ? body : new Uint8Array(body);
    const result = flow.last.then(() => this.send(flow, [address, method], copy));
    flow.open++;
    clearTimeout(flow.idle);
    flow.last = result.catch(() => {}).then(() => {
      if (--flow.open > 0) return;
      if (flow.owed) flow.idle = setTimeout(() => this.release(flow), ackDelayMs);
      else this.release(flow);
    });
    return result;
  }

  /** Is `call` for a reply in UTF-8. */
  async text(address: string, method: string, body?: string | Uint8Array): Promise<string> {
    return decode(await this.call(address, method, body));
  }

  /** Runs a read-only handler, which sees every call that has ended. It waits for no other call or query. It throws a CallError, whose outcome is never unknown. */
  async query(address: string, method: string, body: string | Uint8Array = ""): Promise<Uint8Array> {
    const request = { path: pathOf([address, method]), identity: "", received: 0, body: typeof body === "string" ? body : new Uint8Array(body) };
    for (let attempt = 0, wait = waitOf(this.options.timeoutMs ?? 30_000); ; attempt++) {
      const answer = await this.post(new Flow(), request, attempt, wait);
      if ("reply" in answer) return answer.reply;
      const { problem } = answer;
      if (problem.retryable && !shedding.includes(problem.code) && (await pause(attempt, wait))) continue;
      throw failure(problem.kind === "outcome_unknown" ? { ...problem, kind: "refusal", code: "unavailable", reason: undefined } : problem);
    }
  }

  /** Is `query` for a reply in UTF-8. */
  async queryText(address: string, method: string, body?: string | Uint8Array): Promise<string> {
    return decode(await this.query(address, method, body));
  }

  /**
   * Follows a topic from the event after the one with an id, or from now, or with "0" from the oldest that is kept. Once it has returned,
   * `for await` gives each event once and in order, or a gap. Both throw a CallError if it is refused, or no gateway serves it for timeoutMs.
   */
  async subscribe(address: string, topic: string, after = ""): Promise<Subscription> {
    const path = pathOf([address, topic]);
    return new Subscription(after, (from, closed, lost) => this.openStream(path, from, closed, lost)).open();
  }

  private async openStream(path: string, after: string, closed: AbortSignal, lost?: Stream): Promise<Stream> {
    if (lost?.gateway === this.gateway) this.gateway = (this.gateway + 1) % this.gateways.length;
    // Each gateway has a share of the timeout, so that a silent one leaves time for the others.
    const timeoutMs = this.options.timeoutMs ?? 30_000, share = timeoutMs / (this.gateways.length + 1);
    const joinMs = Math.ceil(Math.min(longestJoinMs, Math.max(share, Math.min(shortestJoinMs, timeoutMs / 2))));
    for (let attempt = 0, wait = waitOf(timeoutMs); ; attempt++) {
      const token = this.tokenFor(wait), secret = await this.secretOf(token, wait);
      if (typeof secret !== "string") throw failure(secret);
      const gateway = this.gateway, stream = new Stream(gateway, joinMs + answerMs, closed);
      let problem: Problem;
      try {
        const headers = { Authorization: `Bearer ${secret}`, "Meridian-Timeout": `${joinMs}` };
        const url = `${this.gateways[gateway]}/v1/subscribe/${path}?after=${encodeURIComponent(after)}`;
        const refusal = await stream.open(await this.request(url, { method: "GET", headers, redirect: "manual", cache: "no-store" }, stream.watch));
        if (!refusal) return stream;
        problem = refusal;
        wait.unwilling.delete(gateway);
        if (problem.code !== "unauthenticated") wait.tokens.delete(token);
      } catch (error) {
        if (wait.unwilling.size > 0) wait.unwilling.add(gateway);
        problem = { kind: "refusal", code: "unavailable", detail: `No answer from ${this.gateways[gateway]}: ${error}`, retryable: true };
      }
      stream.close();
      if (problem.code === "unauthenticated") problem.retryable = this.renews(token, wait) || wait.unwilling.add(gateway).size < this.gateways.length;
      if (problem.retryable && !closed.aborted) this.gateway = (gateway + 1) % this.gateways.length;
      if (!problem.retryable || closed.aborted || !(await pause(attempt, wait))) throw failure(problem);
    }
  }

  private flowTo(address: string): Flow {
    const flow = this.flows.get(address) ?? new Flow();
    this.flows.delete(address);
    for (const [other, { open, inDoubt, usedAt }] of this.flows) {
      if (open > 0 || Date.now() - usedAt < idleMs) break;
      if (!inDoubt || Date.now() - usedAt > doubtMs) this.flows.delete(other);
    }
    this.flows.set(address, flow);
    return flow;
  }

  private async send(flow: Flow, names: string[], body: Body): Promise<Uint8Array> {
    const path = (flow.path = pathOf(names)), wait = waitOf(this.options.timeoutMs ?? 30_000);
    if (flow.eraAge() > eraMs) await this.learnEra(flow, wait);
    if (flow.inDoubt) await this.endDoubt(flow, wait);
    else if (Date.now() - flow.usedAt > idleMs) this.restart(flow);
    // Once an attempt is in doubt, the identity must not change, or the call could run twice.
    let identity = "", inDoubt = false, unseen = false;
    let waited = false; // for its service, so an overload that has begun since doesn't end it
    let refusal: Problem | undefined; // that is reported if a withdrawal shows it to be true
    let mayRetract = true;
    for (let attempt = 0; ; attempt++) {
      if (!inDoubt && !unseen) identity = this.identify(flow, flow.used + 1);
      const answer = await this.post(flow, { path, identity, received: flow.used, body, inDoubt, withdrawn: !!refusal, awaited: true }, attempt, wait);
      if (hadTurn(answer)) {
        Object.assign(flow, { used: flow.used + 1, usedAt: Date.now(), owed: isLarge(answer) });
        if ("reply" in answer) return answer.reply;
        throw failure(refusal && answer.problem.detail === deadlinePassed ? refusal : answer.problem);
      }
      const { problem } = answer as { problem: Problem };
      if (problem === otherOwner && !inDoubt && !unseen) {
        this.restart(flow);
        continue;
      }
      this.mendClock(identity, answer);
      inDoubt ||= problem.kind === "outcome_unknown";
      unseen ||= !lasting.includes(problem.code);
      waited ||= problem.code === "busy";
      let again = problem.retryable;
      if (!inDoubt && shedding.includes(problem.code) && !(waited && problem.code === "overloaded")) {
        refusal ??= problem;
        again = true;
      } else if (!inDoubt && !unseen && [...sessionLost, ...needsStamp].includes(problem.code)) {
        // A new stamp keeps its number, so that only one of the two can run.
        if (sessionLost.includes(problem.code)) this.restart(flow);
        again = true;
      } else if (again && !inDoubt && !refusal && mayRetract && this.gridTime() - stampOf(identity) > oldStampMs) {
        mayRetract = await this.retract(flow, identity, wait);
        if (mayRetract) [unseen, attempt] = [false, 0];
      }
      if (again && (await pause(attempt, wait))) continue;
      if (problem.reason === "expired") {
        this.restart(flow);
      } else if (inDoubt || unseen) {
        Object.assign(flow, { inDoubt: true, doubtAge: stopwatch(), usedAt: Date.now() });
      } else {
        this.restart(flow); // so that no later call can be given the outcome of an unseen request that comes late
      }
      throw failure({ ...problem, kind: inDoubt || unseen ? "outcome_unknown" : problem.kind });
    }
  }

  /**
   * Asks for the era that a call is to carry. Without a recent one its service may have to refuse it, and if that refusal were lost, the call
   * could only expire. A question runs nothing, so whatever goes wrong here is a refusal.
   */
  private async learnEra(flow: Flow, wait: Wait): Promise<void> {
    for (let attempt = 0; ; attempt++) {
      const answer = await this.post(flow, { path: flow.path, identity: eraQuestion, received: 0 }, attempt, wait);
      if ("reply" in answer && answer.reply.length > 0) flow.partition = new TextDecoder().decode(answer.reply);
      if ("reply" in answer || answer.problem.code === "malformed") return; // an older gateway knows no such question
      const { problem } = answer;
      if (problem.retryable && !shedding.includes(problem.code) && (await pause(attempt, wait))) continue;
      throw problem.kind === "refusal" ? failure(problem) : new CallError("refusal", "unavailable", `The call was not sent: ${failure(problem).message}`);
    }
  }

  /**
   * Tries to show that a call has not run and never will, so that it can be made anew before its stamp ends it. If that fails, it must keep its identity.
   *
   * Any request with its own number might by now be told `expired`, which settles nothing. So this asks with the call's stamp and era, and a number
   * that can't run. A service says that lower numbers are missing only if it has forgotten no call with that stamp. Its record of the session is then
   * the whole truth, and stays so for longer than idleMs.
   */
  private async retract(flow: Flow, identity: string, wait: Wait): Promise<boolean> {
    const number = flow.start > 0 ? flow.start + leaseCalls - 1 : neverReached, isFirst = flow.used === flow.start;
    const { answer: record, age } = await this.withdraw(flow, identity.replace(/\/\d+/, `/${number}`), number - 1, wait);
    const code = "problem" in record && record.problem.code;
    if (code === (isFirst ? "unknown_session" : "gap") || (code === "gap" && flow.start > 0)) { // the record may be an earlier lease's
      const { answer } = await this.withdraw(flow, this.identify(flow, flow.used + 1), flow.used, wait, true);
      if ("reply" in answer || answer.problem.detail !== deadlinePassed || age() > idleMs) return false;
      flow.owed = false;
    } else if (code !== "unknown_session") {
      return false;
    }
    this.restart(flow); // its number is used up, or those before it are forgotten
    return true;
  }

  /** Sends a withdrawal until its service answers, or the time is up. With the answer comes the age of the request that got it. */
  private async withdraw(flow: Flow, identity: string, received: number, wait: Wait, awaited = false): Promise<{ answer: Answer; age: () => number }> {
    for (let attempt = 0; ; attempt++) {
      const age = stopwatch(), answer = await this.post(flow, { path: flow.path, identity, received, inDoubt: true, withdrawn: true, awaited }, attempt, wait);
      if ("reply" in answer || !answer.problem.retryable || answer.problem.code === "gap" || !(await pause(attempt, wait))) return { answer, age };
    }
  }

  /**
   * Makes sure that a call in doubt has begun or never will, so that it can't run after the next. Withdrawing its own number would wait for
   * its reply, which may be put off. So that takes turns with withdrawing the next number, which has its turn once the call has begun.
   */
  private async endDoubt(flow: Flow, wait: Wait): Promise<void> {
    for (let attempt = 0; ; attempt++) {
      const own = flow.withdrawsOwn, number = flow.used + (own ? 1 : 2), identity = this.identify(flow, number);
      const answer = await this.post(flow, { path: flow.path, identity, received: number - 1, inDoubt: true, withdrawn: true }, attempt >> 1, wait);
      const problem = "problem" in answer ? answer.problem : undefined, lost = sessionLost.includes(problem?.code ?? "");
      if (problem === otherOwner && flow.doubtAge() > strayMs) return this.restart(flow);
      const wrongTime = this.mendClock(identity, answer); // then it is only this request that has expired
      if (!problem || hadTurn(answer) || (problem.reason === "expired" && !wrongTime) || (own && lost)) {
        Object.assign(flow, { used: number, owed: own && isLarge(answer) });
        return this.restart(flow);
      }
      if (lost || problem.kind === "outcome_unknown") flow.withdrawsOwn = !own;
      const again = lost || wrongTime || needsStamp.includes(problem.code) || problem.retryable;
      if (again && (await pause(attempt, wait))) continue;
      const code = lost || problem.kind === "outcome_unknown" ? "unavailable" : problem.code;
      throw new CallError("refusal", code, `The call was not sent, since the one before it may still run: ${failure(problem).message}`);
    }
  }

  private identify(flow: Flow, number: number): string {
    return [flow.session, number, this.gridTime(), flow.era].join("/");
  }

  private gridTime(): number {
    return this.gridTimeAtZero === undefined ? Date.now() : Math.round(this.gridTimeAtZero + performance.now());
  }

  /**
   * Takes an answer that may blame a request's stamp, and goes by the first clock that would have given a better one: the gateway's,
   * or this machine's. It reports whether there is one.
   */
  private mendClock(identity: string, answer: Answer): boolean {
    if (!("problem" in answer) || !answer.gatewayTime || (answer.problem.code !== "bad_stamp" && answer.problem.reason !== "expired")) return false;
    const stamp = stampOf(identity), mayBeAhead = answer.problem.code === "bad_stamp";
    const isBetter = (time: number) => time - stamp > clockSlackMs || (mayBeAhead && stamp - time > clockSlackMs);
    if (isBetter(answer.gatewayTime)) {
      this.gridTimeAtZero = answer.gatewayTime - performance.now();
      return true;
    }
    this.gateway = (this.gateway + 1) % this.gateways.length; // it may be this one's clock that is wrong
    if (!isBetter(Date.now())) return false;
    this.gridTimeAtZero = undefined;
    return true;
  }

  /** Begins a session. A flow to an instance takes the next lease of a spare one, so that its partition needs no record for each instance. */
  private restart(flow: Flow) {
    this.acknowledge(flow);
    const fresh = () => ({ session: crypto.getRandomValues(new Uint32Array(4)).join("-"), start: flow.partition ? leaseCalls : 0 });
    const { session, start } = this.spareSessions.get(flow.partition ?? "")?.pop() ?? fresh();
    Object.assign(flow, { session, owner: undefined, start, used: start, inDoubt: false, withdrawsOwn: false });
  }

  /** Takes a flow that has no calls. If it is an instance's, and nothing is in doubt, its session is spare. */
  private release(flow: Flow) {
    this.acknowledge(flow);
    if (!flow.partition || !flow.start || flow.inDoubt) return;
    const spare = this.spareSessions.get(flow.partition) ?? [], start = flow.start + leaseCalls;
    if (start < neverReached) spare.push({ session: flow.session, start });
    this.spareSessions.set(flow.partition, spare);
    Object.assign(flow, { session: "", start: 0, used: 0, usedAt: -Infinity });
  }

  /** Lets the service drop a large outcome that no later call will acknowledge. A service that keeps too many takes no more calls. */
  private async acknowledge(flow: Flow): Promise<void> {
    if (!flow.owed) return;
    flow.owed = false;
    const request = { path: flow.path, identity: `${flow.session}/${flow.used}/0`, received: flow.used }, wait = waitOf(2 * firstAttemptMs);
    for (let attempt = 0; ; attempt++) {
      const answer = await this.post(flow, request, 0, wait);
      if (("problem" in answer && !answer.problem.retryable) || !(await pause(attempt + 5, wait))) return;
    }
  }

  private request(url: string, request: Outgoing, watch: Watch): Promise<Incoming> {
    const { fetch: chosen } = this.options;
    return !chosen && nodeModule ? requestInNode(nodeModule, url, request, watch) : (chosen ?? fetch)(url, { ...request, signal: watch.signal });
  }

  private probe(gateway: number): Promise<unknown> {
    const ask = (watch = new Watch(crowdedMs, Infinity)) =>
      this.request(`${this.gateways[gateway]}/healthz`, { mode: "no-cors", cache: "no-store" }, watch).finally(() => {
        watch.stop();
        this.probes[gateway] = undefined;
      });
    return (this.probes[gateway] ??= ask());
  }

  /** Returns the present token. All calls share it, so they cause one renewal between them. */
  private tokenFor({ tokens }: Wait): Token {
    const { token } = this.options;
    if (this.token) return this.token;
    const fresh: Token = (async () => checkToken(typeof token === "function" ? await token() : token))();
    fresh.then(() => (fresh.age = stopwatch()), () => {});
    tokens.add(fresh);
    return (this.token = fresh);
  }

  /** Gives up a token that has been refused, unless it is fresh. It reports whether there may be a better one. */
  private renews(token: Token, { tokens }: Wait): boolean {
    if (typeof this.options.token !== "function" || (tokens.has(token) && token.age!() < freshMs)) return false;
    if (this.token === token) this.token = undefined;
    return true;
  }

  private async secretOf(token: Token, { end }: Wait): Promise<string | Problem> {
    const patience = new Watch(longestAttemptMs, end);
    try {
      return await Promise.race([token, patience.late]);
    } catch (error) {
      if (this.token === token) this.token = undefined;
      const detail = `There is no token: ${patience.aborted ? "its function has not answered in time" : error}`;
      return { kind: "refusal", code: "unauthenticated", detail, retryable: false };
    } finally {
      patience.stop();
    }
  }

  private async post(flow: Flow, request: Attempt, attempt: number, wait: Wait): Promise<Answer> {
    const { end, answered, unwilling } = wait, token = this.tokenFor(wait), secret = await this.secretOf(token, wait);
    if (typeof secret !== "string") return { problem: secret };
    const owner = (token.owner ??= ownerOf(secret)), inSession = request.identity && request.identity !== eraQuestion;
    if (inSession && (flow.owner ??= owner) !== owner) return { problem: otherOwner };
    // Any gateway may fall silent, and must leave time to go back to one that is not. It leaves more if it has yet to answer, and another has.
    const gateway = this.gateway, left = end - performance.now();
    const share = answered.size > 0 && !answered.has(gateway) ? left / 4 : Math.max(left / 2, Math.min(left, firstAttemptMs));
    const timeout = Math.max(1, Math.ceil(Math.min(firstAttemptMs * 2 ** attempt, longestAttemptMs, share)));
    const watch = new Watch(timeout + answerMs, end + answerMs), bytes = request.withdrawn ? 0 : request.body?.length ?? 0;
    this.openBytes += bytes;
    if (bytes > smallBodyBytes) watch.allowForSending(bytes, () => this.openBytes, () => this.probe(gateway));
    let answer: Answer;
    try {
      const response = await this.request(`${this.gateways[gateway]}/v1/${request.identity ? "call" : "query"}/${request.path}`, {
        method: "POST",
        body: request.withdrawn ? undefined : request.body,
        redirect: "manual",
        headers: {
          Authorization: `Bearer ${secret}`,
          ...(request.identity && { "Meridian-Call": request.identity }),
          "Meridian-Received": `${request.received}`,
          "Meridian-Timeout": `${timeout}`,
          "Meridian-Patience": `${Math.max(timeout, Math.ceil(Math.min(end - performance.now(), longestPatienceMs)))}`,
          ...(request.inDoubt && { "Meridian-In-Doubt": "1" }),
          ...(request.withdrawn && { "Meridian-Deadline": request.awaited ? "2" : "1" }),
        },
      }, watch);
      answer = await Promise.race([read(response, watch, request.identity === eraQuestion), watch.late]); // Node's fetch can lose its signal once it has returned
      answered.add(gateway);
      unwilling.delete(gateway);
      if (!("problem" in answer) || answer.problem.code !== "unauthenticated") wait.tokens.delete(token);
    } catch (error) {
      if (unwilling.size > 0) unwilling.add(gateway);
      flow.eraAge = () => Infinity; // the grid may come back from a backup, with other eras
      answer = { problem: { kind: "outcome_unknown", code: "timeout", detail: `No answer from ${this.gateways[gateway]}: ${error}`, retryable: true } };
    } finally {
      watch.stop();
      this.openBytes -= bytes;
    }
    if (answer.era) Object.assign(flow, { era: answer.era, eraAge: stopwatch() });
    if ("reply" in answer) return answer;
    const { kind, code, retryable } = answer.problem;
    // A gateway whose clock is ahead takes a good token for one that has expired.
    if (code === "unauthenticated") answer.problem.retryable = this.renews(token, wait) || unwilling.add(gateway).size < this.gateways.length;
    // A call that left its place would wait twice, and look like a flood to the next gateway. But that one may be faster, and must get its turn.
    const stays = answer.held && timeout < longestAttemptMs && end - performance.now() > 4 * timeout;
    if ((kind === "outcome_unknown" && retryable && !stays) || code === "unavailable" || code === "unauthenticated") this.gateway = (gateway + 1) % this.gateways.length;
    return answer;
  }
}

/** A Published is an event, or else a gap: events have been missed, and the body is empty. */
export interface Published {
  id: string;
  gap: boolean;
  body: Uint8Array;
  /** The body as UTF-8. */
  text: string;
}

/** A Subscription gives a topic's events. It connects again whenever its stream ends. Wait for one event before you ask for the next. */
export class Subscription implements AsyncIterableIterator<Published> {
  private readonly closing = new AbortController();
  private stream?: Stream;

  constructor(
    /** The id from which another subscription would go on. */
    public lastId: string,
    private readonly connect: (after: string, closed: AbortSignal, lost?: Stream) => Promise<Stream>,
  ) {}

  /** Is called by Client.subscribe. */
  async open(lost = false): Promise<this> {
    this.stream = await this.connect(this.lastId, this.closing.signal, lost ? this.stream : undefined);
    this.lastId = this.stream.position ?? this.lastId;
    return this;
  }

  async next(): Promise<IteratorResult<Published, undefined>> {
    while (!this.closing.signal.aborted) {
      const block = await this.stream!.read().catch(() => undefined), { id, event, data } = block ?? { event: "end" };
      if (event === "end") { // if its reason lasts, the gateway gives it again
        this.stream!.close();
        await pause(2, waitOf(Infinity));
        await this.open(!block && !this.closing.signal.aborted).catch((error) => { if (!this.closing.signal.aborted) throw error; });
      } else if (id !== undefined && data !== undefined) {
        const gap = event === "gap", text = gap ? "" : data;
        const body = event === "base64" ? fromBase64(data) : new TextEncoder().encode(text);
        return { done: false, value: { id: (this.lastId = id), gap, body, text: event === "base64" ? decode(body) : text } };
      }
    }
    return { done: true, value: undefined };
  }

  close() {
    this.closing.abort();
  }

  async return(): Promise<IteratorResult<Published, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator]() {
    return this;
  }
}

/** A Stream is one response of server-sent events. */
class Stream {
  position?: string; // that it has named at its beginning
  readonly watch: Watch;
  readonly close = () => this.watch.abort();
  private readonly decoder = new TextDecoder();
  private reader?: BodyReader;
  private unread = "";

  constructor(readonly gateway: number, private readonly openingMs: number, closed: AbortSignal) {
    this.watch = new Watch(openingMs, Infinity);
    closed.addEventListener("abort", this.close);
    this.watch.late.catch(() => {
      closed.removeEventListener("abort", this.close);
      this.watch.stop();
      this.reader?.cancel?.().catch(() => {}); // Node's fetch can lose its signal once it has returned
    });
    if (closed.aborted) this.close();
  }

  /** Returns a gateway's refusal, if there is one. */
  async open(response: Incoming): Promise<Problem | undefined> {
    if (response.ok && response.headers.get("Content-Type")?.startsWith("text/event-stream")) {
      this.reader = response.body!.getReader();
      this.position = (await this.read()).id;
      return;
    }
    const problem = await Promise.race([response.json(), this.watch.late]);
    if (!["reject", "refusal"].includes(problem?.kind)) throw new Error(`status ${response.status}, from something other than a gateway`);
    return problem;
  }

  /** Returns the fields of the next whole block. */
  async read(): Promise<{ id?: string; event?: string; data?: string }> {
    let end: number;
    while ((end = this.unread.indexOf("\n\n")) < 0) {
      this.watch.extend(streamSilenceMs - this.openingMs);
      const part = await this.reader!.read().finally(() => this.watch.stop());
      if (part.done) throw new Error("its stream has ended");
      this.unread += this.decoder.decode(part.value, { stream: true });
    }
    const lines = this.unread.slice(0, end).split("\n");
    this.unread = this.unread.slice(end + 2);
    const values = (name: string) => lines.filter((line) => line.startsWith(`${name}: `)).map((line) => line.slice(name.length + 2));
    const data = values("data");
    return { id: values("id")[0], event: values("event")[0], data: data.length > 0 ? data.join("\n") : undefined };
  }
}

/** A Watch aborts an attempt after a silence, or at its end. */
class Watch {
  private controller?: AbortController; // made only for fetch, since it is dear
  private fail!: (error: Error) => void;
  private timer?: ReturnType<typeof setTimeout>;
  private probe?: ReturnType<typeof setTimeout>; // while no answer has begun
  aborted = false;
  readonly late = new Promise<never>((_, fail) => (this.fail = fail));

  constructor(private readonly silenceMs: number, private readonly end: number) {
    this.late.catch(() => {});
    this.extend();
  }

  get signal(): AbortSignal {
    this.controller ??= new AbortController();
    if (this.aborted) this.controller.abort();
    return this.controller.signal;
  }

  abort() {
    this.aborted = true;
    this.fail(new Error("its answer broke off"));
    this.controller?.abort();
  }

  extend(moreMs = 0) {
    this.stop();
    this.timer = setTimeout(() => this.abort(), Math.min(this.silenceMs + moreMs, this.end - performance.now()));
  }

  /** Fetch doesn't show how far a body has come. So while it may be on its way, its gateway's answers to other requests count as progress. */
  allowForSending(bytes: number, openBytes: () => number, ask: () => Promise<unknown>, began = performance.now()) {
    const probe = (this.probe = setTimeout(() => {
      if (performance.now() - began > openBytes() / slowestBytesPerMs) return;
      this.extend(Math.min((openBytes() - bytes) / slowestBytesPerMs, crowdedMs));
      this.probe = probe;
      ask().then(() => {
        if (!this.probe || this.aborted) return;
        this.extend();
        this.allowForSending(bytes, openBytes, ask, began);
      }, () => {});
    }, probeMs));
  }

  stop() {
    clearTimeout(this.timer);
    clearTimeout(this.probe);
    this.probe = undefined;
  }
}

function checkToken(token: string): string {
  if (typeof token !== "string" || !/^[!-~]+$/.test(token.trim())) throw new TypeError("That is not a token.");
  return token.trim();
}

/** Says whose a token's sessions are, as a gateway does: its tenant's and subject's, apart for users, and apart for each instance that a token is confined to. */
function ownerOf(token: string): string {
  try {
    const [header, claims] = token.split(".", 2).map((part) => JSON.parse(decode(fromBase64(part.replace(/-/g, "+").replace(/_/g, "/")))));
    return JSON.stringify(header.alg === "HS256" ? [claims.tenant, claims.sub, /@./.test(claims.service) && claims.service] : [claims.iss, claims.sub]);
  } catch {
    return ""; // no gateway accepts it
  }
}

/** These are what the client uses of fetch's request and response. */
type Outgoing = Omit<RequestInit, "headers"> & { headers?: Record<string, string> };

interface Incoming {
  ok: boolean;
  status: number;
  headers: { get(name: string): string | null; has(name: string): boolean };
  body: { getReader(): BodyReader } | null;
  json(): Promise<any>;
}

interface BodyReader {
  read(): Promise<IteratorResult<Uint8Array> | ReadableStreamReadResult<Uint8Array>>;
  cancel?(): Promise<void>;
}

// Node's fetch takes over a millisecond of CPU time for a call (journal/the-typescript-client.md). This way to its modules hides them from bundlers.
const node = (globalThis as any).process, nodeModule: ((name: string) => any) | undefined = node?.versions?.undici && node.getBuiltinModule;

function requestInNode(module: (name: string) => any, url: string, { method, headers, body }: Outgoing, watch: Watch): Promise<Incoming> {
  return new Promise((resolve, reject) => {
    const request = module(url.startsWith("https:") ? "https" : "http").request(url, { method, headers }, (answer: any) => {
      if (!method) answer.resume(); // nobody reads a probe's answer, and its connection must become free
      resolve({
        ok: answer.statusCode >= 200 && answer.statusCode < 300,
        status: answer.statusCode,
        headers: { get: (name) => answer.headers[name.toLowerCase()] ?? null, has: (name) => name.toLowerCase() in answer.headers },
        body: { getReader: (parts = answer[Symbol.asyncIterator]()) => ({ read: () => parts.next() }) },
        json: () => module("stream/consumers").json(answer),
      });
    });
    watch.late.catch((error) => {
      reject(error);
      request.destroy(); // with no error: once the response is whole, Node would emit that on a socket that has no listener
    });
    request.on("error", reject).end(body);
  });
}

function pathOf(names: string[]): string {
  if (names.some((name) => /^\.{0,2}$|\p{Surrogate}/u.test(name))) throw new CallError("refusal", "malformed", "A URL can't hold this address or method.");
  return names.map(encodeURIComponent).join("/");
}

const decode = (reply: Uint8Array) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(reply);
const fromBase64 = (text: string) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
const waitOf = (ms: number): Wait => ({ end: performance.now() + ms, tokens: new Set(), answered: new Set(), unwilling: new Set() });
const stampOf = (identity: string) => +identity.split("/")[2];
const hadTurn = (answer: Answer) => "reply" in answer || answer.problem.kind === "reject" || answer.problem.reason === "no_reply";
const isLarge = (answer: Answer) => ("reply" in answer ? answer.reply.length : answer.problem.detail?.length ?? 0) >= owedBytes;

/** Measures time by both clocks, since one may be set back and the other may stand still while the machine sleeps. */
function stopwatch(): () => number {
  const wall = Date.now(), steady = performance.now();
  return () => Math.max(Date.now() - wall, performance.now() - steady);
}

/** Waits before another attempt, if there is time for one. */
async function pause(attempt: number, { end }: Wait): Promise<boolean> {
  const ms = Math.min(10 * 2 ** attempt, 1000) * (0.5 + Math.random());
  if (performance.now() + ms >= end) return false;
  await new Promise((wake) => setTimeout(wake, ms));
  return true;
}

async function read(response: Incoming, watch: Watch, isQuestion: boolean): Promise<Answer> {
  const { headers } = response;
  const known = { era: headers.get("Meridian-Era") || undefined, gatewayTime: Date.parse(headers.get("Date") ?? "") };
  if (response.ok && headers.has(isQuestion ? "Meridian-Length" : "Meridian-Epoch")) return { ...known, reply: await readReply(response, watch) };
  const problem = await response.json().catch(() => undefined);
  if (!["reject", "refusal", "outcome_unknown"].includes(problem?.kind)) throw new Error(`status ${response.status}, from something other than a gateway`);
  return { ...known, problem, held: headers.has("Meridian-Held") };
}

async function readReply(response: Incoming, watch: Watch): Promise<Uint8Array> {
  const parts: Uint8Array[] = [], reader = response.body?.getReader();
  for (let part; (part = await reader?.read()) && !part.done; ) {
    if (watch.aborted) await watch.late;
    watch.extend();
    parts.push(part.value);
  }
  const reply = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  // Fetch can take a broken connection for the end of a reply: Node's if a proxy has compressed that, and Chromium's within the headers, which leaves no body.
  // An older gateway gives only Content-Length, which such a proxy drops or changes.
  const whole = response.headers.get("Meridian-Length") ?? (reply.length > 0 ? `${reply.length}` : response.headers.get("Content-Length"));
  if (whole !== `${reply.length}`) throw new Error(`its reply broke off after ${reply.length} bytes`);
  parts.reduce((at, part) => (reply.set(part, at), at + part.length), 0);
  return reply;
}

const failure = (p: Problem) => new CallError(p.kind, p.reason ?? p.code, p.detail ?? p.title ?? p.code);
