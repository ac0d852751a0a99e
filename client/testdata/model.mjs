// Plays the gateways and one service to the TypeScript client, on a clock of its own. It prints what went wrong, if anything did.
// As a "browser", or a proxy that retries, it may send any request twice, and show only the second answer.
const [, , scenario, host] = process.argv, browser = host === "browser", exit = process.exit, print = console.log;
delete process.getBuiltinModule; // so that the client uses fetch, which the scenarios play
const { Client } = await import("./meridian.js");

let now = 0, timers = [], seed = 0;
const random = () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32, pick = (from) => from[Math.floor(random() * from.length)];
Math.random = random;
Object.defineProperty(globalThis, "performance", { value: { now: () => now } });
const trueTime = (Date.now = () => 1e12 + Math.floor(now));
globalThis.setTimeout = (f, ms) => (ms < 2 ** 31 || fail(`a timer of ${ms} ms`), timers[timers.push({ f, at: now + ms }) - 1]);
globalThis.clearTimeout = (timer) => (timers = timers.filter((other) => other !== timer));
const fail = (what) => (print(what), exit(1));

// finish moves the clock until a promise has settled, and no timer is left.
async function finish(promise) {
  let result;
  promise.then((value) => (result = { value }), (error) => (result = { value: `${error.kind} ${error.code}` }));
  for (;;) {
    await new Promise(setImmediate);
    const next = timers.sort((a, b) => a.at - b.at).shift();
    if (!next) return result ? result.value : fail("a call never ends");
    now = next.at;
    next.f();
  }
}

const sleep = (ms, signal) => new Promise((wake, fail) => (setTimeout(wake, ms), signal?.addEventListener("abort", fail)));
const streamOf = (parts, ms) => ({ getReader: () => ({ read: async () => (ms && (await sleep(ms)), { done: parts.length === 0, value: new TextEncoder().encode(parts.shift()) }) }) });
const respond = (answer) => ({
  ok: "reply" in answer, headers: new Map([["Date", new Date(trueTime()).toUTCString()], ...("reply" in answer ? [["Meridian-Epoch", "1"]] : []), ...(answer.held ? [["Meridian-Held", "1"]] : []), ...(answer.era ? [["Meridian-Era", answer.era]] : [])]),
  body: streamOf([answer.reply]), json: async () => answer,
});
const refusal = (code) => ({ kind: "refusal", code, retryable: !["unknown_session", "unauthenticated", "unknown_address", "malformed", "stale_era"].includes(code) });
const expired = { kind: "outcome_unknown", code: "outcome_unknown", reason: "expired", retryable: false };

// A scenario sets fetch. Questions for eras are answered for it at once, unless it sets seesQuestions.
const isQuestion = (request) => request.headers?.["Meridian-Call"] === "era";
const eraAnswer = () => ({ ...respond({}), ok: true, headers: new Map([["Meridian-Era", `${presentEra()}`], ["Meridian-Length", "0"]]), body: streamOf([]) });
const presentEra = () => 1000 + Math.floor(now / 1000);
let scenariosFetch, seesQuestions = false, oldGateway = false;
Object.defineProperty(globalThis, "fetch", {
  set: (f) => (scenariosFetch = f),
  get: () => async (url, request) => {
    if (request.headers?.["Meridian-Call"].split("/")[3] === "0" && !oldGateway) fail("a call is sent with the era 0");
    return isQuestion(request) && !seesQuestions ? eraAnswer() : scenariosFetch(url, request);
  },
});

// A Service follows the host's Judge. A call's reply is its body, with spaces after it.
class Service {
  sessions = new Map();
  watermarks = new Map();
  ran = [];
  padding = "";

  serve({ headers, body }) {
    const [name, number, stamp] = headers["Meridian-Call"].split("/").map((part, i) => (i ? +part : part)), received = +headers["Meridian-Received"];
    const s = this.sessions.get(name) ?? { outcomes: [], dropped: 0 };
    if (stamp === 0) s.dropped = Math.max(s.dropped, Math.min(received, s.outcomes.length));
    if (stamp === 0 || number <= s.dropped) return expired;
    const watermark = this.watermarks.get(name) ?? 0, stuck = number > s.outcomes.length + 1 && received === number - 1;
    if (number > s.outcomes.length && stamp <= watermark) return expired;
    if (number > s.outcomes.length && stamp < trueTime() - 300_000) {
      this.watermarks.set(name, stamp);
      if (!stuck) return expired;
    }
    if (number > s.outcomes.length && stamp > trueTime() + 60_000) return { ...refusal("bad_stamp"), retryable: false };
    if (number > s.outcomes.length + 1) return refusal(s.outcomes.length ? "gap" : "unknown_session");
    if (number > s.outcomes.length) {
      const withdrawn = ["1", "2"].includes(headers["Meridian-Deadline"]);
      if (!withdrawn) this.ran.push(+body);
      s.outcomes.push(withdrawn ? { kind: "reject", code: "rejected", detail: "the call's deadline had passed when its turn came" } : { reply: body + this.padding });
      s.dropped = Math.max(s.dropped, received);
      this.sessions.set(name, Object.assign(s, { latest: now, newest: Math.max(s.newest ?? 0, stamp) }));
    }
    return s.outcomes[number - 1];
  }

  forgetIdleSessions() {
    for (const [name, s] of this.sessions) {
      if (now - s.latest >= 600_000 && this.sessions.delete(name)) this.watermarks.set(name, Math.max(this.watermarks.get(name) ?? 0, s.newest));
    }
  }

  kept = () => [...this.sessions.values()].flatMap((s) => s.outcomes.slice(s.dropped)).filter((o) => "reply" in o).length;
}

const connect = (timeoutMs) => new Client({ gateways: ["http://one", "http://two"], token: "t", timeoutMs });
const want = (got, wanted) => `${got}` === wanted || fail(`got ${got}, want ${wanted}`);

await {
  // Requests are refused, lost, or come at any later time.
  async faults() {
    for (let run = 1; run <= 300; run++) {
      seed = run;
      const service = new Service(), client = connect(pick([30, 100, 1000])), told = [];
      let strays = [], calm = false;
      const pass = (request) => (!calm && random() < 0.3 ? refusal(pick(["rate_limited", "overloaded", "busy", "unavailable", "unauthenticated"])) : service.serve(request));
      seesQuestions = true;
      globalThis.fetch = async (_, request) => {
        if (isQuestion(request)) return calm || random() < 0.8 ? eraAnswer() : random() < 0.5 ? respond(refusal("unavailable")) : Promise.reject(new TypeError("no connection"));
        strays = strays.filter((stray) => random() < 0.8 || !service.serve(stray));
        if (browser && !calm && random() < 0.3) random() < 0.5 ? service.serve(request) : strays.push(request);
        if (calm || random() < 0.6) return respond(pass(request));
        random() < 0.5 ? pass(request) : strays.push(request);
        throw new TypeError("no connection");
      };
      for (let call = 0; call <= 20; call++) told.push(await finish(((calm = call === 20), client.text("s", "m", `${call}`))));
      if (told[20] !== "20") told.push(await finish(client.text("s", "m", "21"))); // its time may have been too short to end a doubt
      strays.forEach((stray) => service.serve(stray));
      const wrong = (what) => fail(`with the seed ${run}, ${what}: ${service.ran} ran, and the callers were told ${told}`);
      if (service.ran.some((call, i) => i > 0 && call <= service.ran[i - 1])) wrong("a call ran twice or out of order");
      if (told.at(-1) !== `${told.length - 1}`) wrong("the client is stuck");
      told.forEach((text, call) => {
        const ran = service.ran.includes(call);
        if (!text.startsWith("outcome_unknown") && (ran ? text !== `${call}` : !text.startsWith("refusal"))) wrong(`call ${call} was told something false`);
      });
    }
  },

  // L31: the service has forgotten every stamp, and runs only calls with recent eras. Answers are lost, and the client is often idle for long.
  async forgottenStamps() {
    const service = new Service(), client = connect(600_000);
    let questions = 0;
    seesQuestions = true;
    globalThis.fetch = async (_, request) => {
      const era = +request.headers["Meridian-Call"].split("/")[3], given = { era: `${presentEra()}` };
      questions += isQuestion(request);
      const response = isQuestion(request) ? eraAnswer() : respond({ ...(era > presentEra() - 600 ? service.serve(request) : refusal("stale_era")), ...given });
      if (random() < 0.5) throw new TypeError("no connection");
      return response;
    };
    for (let call = 0; call < 200; call++) {
      now += pick([0, 100_000, 700_000]);
      want(await finish(client.text("s", "m", `${call}`)), `${call}`);
    }
    questions = 0;
    want([await finish(client.text("s", "m", "200")), questions], "200,0");
  },

  // L4009: a call has run, its answer is lost, and its token is renewed.
  async otherOwner() {
    const jwt = (alg, claims) => [{ alg }, claims, 0].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    const grids = (service, jti) => jwt("HS256", { tenant: "acme", sub: "zoë?>", service, jti }), users = (jti) => jwt("EdDSA", { iss: "acme", sub: "zoë?>", jti });
    for (const [first, second, same] of [
      [users(1), users(2), true], [grids("acme:cart", 1), grids(undefined, 2), true], [grids("acme:cart@a", 1), grids("acme:cart@a", 2), true],
      [grids("acme:cart", 1), users(2), false], [grids("acme:cart@a", 1), grids("acme:cart", 2), false],
    ]) {
      const tokens = [first, second], client = new Client({ gateways: ["http://one"], token: () => tokens.shift() });
      const before = new Service(), after = same ? before : new Service();
      after.ran = before.ran;
      globalThis.fetch = async (url, request) => {
        if (request.headers.Authorization === `Bearer ${second}`) return respond(url.includes("/idle/") ? { reply: "idle" } : after.serve(request));
        if (before.ran.length > 0) return respond(refusal("unauthenticated"));
        if (url.includes("/idle/")) return respond({ reply: "idle" });
        before.serve(request);
        throw new TypeError("no connection");
      };
      const told = [await finish(client.text("idle", "m"))];
      for (const call of ["1", "2"]) told.push(await finish(client.text("s", "m", call)));
      told.push(await finish(client.text("idle", "m")));
      now += 361_000;
      told.push(await finish(client.text("s", "m", "3")));
      want(`${told}; ${before.ran}`, same ? "idle,1,2,idle,3; 1,2,3" : "idle,outcome_unknown unavailable,refusal unavailable,idle,3; 1,3");
    }
  },

  // P4323: tokens last for 2 s, and the gateway is paused for longer. Its attempt is answered late, or not at all.
  async tokenInAPause() {
    for (const pause of [2500, 4000]) {
      const service = new Service(), client = new Client({ gateways: ["http://one"], token: () => `${now + 2000}` }), end = now + pause;
      seesQuestions = true;
      globalThis.fetch = async (_, request) => {
        if (now < end) await sleep(end - now, request.signal);
        if (+request.headers.Authorization.split(" ")[1] <= now) return respond(refusal("unauthenticated"));
        return isQuestion(request) ? eraAnswer() : respond(service.serve(request));
      };
      want(await finish(client.text("s", "m", "1")), "1");
    }
  },

  // A call whose question gets no era has not been sent. An old gateway knows no questions, and is sent the call.
  async questions() {
    seesQuestions = oldGateway = true;
    for (const [code, told] of [["unknown_address", "refusal unknown_address"], ["rate_limited", "refusal rate_limited"], ["unavailable", "refusal unavailable"], ["", "refusal unavailable"], ["malformed", "1"]]) {
      const service = new Service();
      globalThis.fetch = async (_, request) => (!isQuestion(request) ? respond(service.serve(request)) : code ? respond(refusal(code)) : Promise.reject(new TypeError("no connection")));
      want([await finish(connect().text("s", "m", "1")), service.ran], `${told},${told === "1" ? 1 : ""}`);
    }
  },

  // L810: a request is held up, and its copy finds the service closed. The first arrives when that is open again.
  async closedAndOpened() {
    for (const strayComesFirst of [true, false]) {
      const service = new Service(), client = connect();
      let closed = false, stray;
      globalThis.fetch = async (_, request) => respond(closed ? ((stray ??= request), refusal("unknown_address")) : service.serve(request));
      const told = [await finish(client.text("s", "m", "1"))];
      closed = true;
      told.push(await finish(client.text("s", "m", "2")), await finish(client.text("s", "m", "3")));
      closed = false;
      if (strayComesFirst) service.serve(stray);
      told.push(await finish(client.text("s", "m", "4")));
      service.serve(stray);
      want([told, "ran", service.ran], `1,outcome_unknown unknown_address,refusal unknown_address,4,ran,1,${strayComesFirst ? "2," : ""}4`);
    }
  },

  // Every other request is refused.
  async acknowledgements() {
    const service = Object.assign(new Service(), { padding: " ".repeat(1 << 16) }), client = connect();
    let requests = 0;
    globalThis.fetch = async (_, request) => respond(requests++ % 2 ? refusal("rate_limited") : service.serve(request));
    await finish(Promise.allSettled(Array.from({ length: 10 }, (_, call) => client.text("s", "m", `${call}`))));
    want(service.kept(), "0");
  },

  // A call in doubt whose reply is put off holds up no later one.
  async poll() {
    const service = new Service(), client = connect(5000);
    globalThis.fetch = async (_, request) => {
      const answer = service.serve(request);
      if (answer.reply !== "1") return respond(answer);
      await new Promise((wake) => setTimeout(wake, +request.headers["Meridian-Timeout"]));
      return respond({ kind: "outcome_unknown", code: "outcome_unknown", reason: "timeout", retryable: true });
    };
    want([await finish(client.text("s", "m", "1")), await finish(client.text("s", "m", "2"))], "outcome_unknown timeout,2");
  },

  // The first gateway's reply breaks off, and fetch doesn't heed its signal.
  async silence() {
    const service = new Service();
    globalThis.fetch = async (url, request) => ({ ...respond(service.serve(request)), ...(url.includes("//one") && { body: { getReader: () => ({ read: () => new Promise(() => {}) }) } }) });
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // L2020: the first reply breaks off, and fetch takes that for its end. Node's does so behind a proxy that compresses.
  async cutReply() {
    for (const [first, requests] of [["", 2], ["1 ", 2], ["1  ", 1]]) {
      const service = Object.assign(new Service(), { padding: "  " });
      let replies = 0;
      globalThis.fetch = async (_, request) => {
        const response = respond(service.serve(request));
        response.headers.set("Meridian-Length", "3");
        return replies++ > 0 ? response : { ...response, body: streamOf([first]) };
      };
      want([await finish(connect().text("s", "m", "1")), service.ran, replies], `1  ,1,${requests}`);
    }
  },

  // L2024: the first response breaks off at each byte of its headers. Chromium gives that as a whole one, with no body.
  async cutHeaders() {
    const lengths = (reply) => [[`Content-Length: ${reply.length}\n`, `Meridian-Length: ${reply.length}\n`], ["", `Meridian-Length: ${reply.length}\n`], [`Content-Length: ${reply.length}\n`, ""]];
    for (const reply of ["", "0123456789"]) {
      for (const [standard, own] of lengths(reply)) { // directly, through a proxy that compresses, and from an older gateway
        const head = `${standard}Meridian-Epoch: 1\nMeridian-Era: 77\n${own}`;
        for (let cut = 0; cut <= head.length; cut++) {
          const client = connect();
          let requests = 0;
          globalThis.fetch = async (_, request) => {
            if (!/\/\d+$/.test(request.headers["Meridian-Call"])) fail(`after ${cut} bytes, the era is lost`);
            const whole = requests++ > 0, lines = (whole ? head : head.slice(0, cut)).split("\n").filter((line) => line.includes(":"));
            return { ok: true, headers: new Headers(lines.map((line) => line.split(":"))), body: streamOf(whole ? [reply] : []), json: async () => JSON.parse("") };
          };
          want([await finish(client.text("s", "m")), await finish(client.text("s", "m"))], `${reply},${reply}`);
        }
      }
    }
  },

  // A reply begins with a byte order mark, and a method is half of a character.
  async oddText() {
    globalThis.fetch = async () => respond({ reply: "\ufeff1" });
    want([await finish(connect().text("s", "m")), await finish(connect().text("s", "\ud800"))], "\ufeff1,refusal malformed");
  },

  // A reply takes 20 s to come.
  async slowReply() {
    const service = new Service();
    globalThis.fetch = async (_, request) => ({ ...respond(service.serve(request)), body: streamOf([..."ten pieces"], 2000) });
    want(await finish(connect().text("s", "m", "1")), "ten pieces");
  },

  // A body takes 20 s to go, and the first gateway is paused.
  async slowBody() {
    globalThis.fetch = async (url, { body, signal }) => (await sleep(url.includes("//one") ? 100_000 : body ? 20_000 : 100, signal), respond({ reply: "done" }));
    want(await finish(connect().text("s", "m", " ".repeat(1 << 20))), "done");
  },

  // A hundred bodies share a link, and take 24 s.
  async manyBodies() {
    const client = connect(), calls = () => Array.from({ length: 100 }, (_, i) => client.text(`s${i}`, "m", " ".repeat(100_000)));
    globalThis.fetch = async (_, { body, signal }) => (await sleep(body ? 24_000 : 100, signal), respond({ reply: "done" }));
    want(await finish(Promise.all(calls()).then((replies) => replies[99])), "done");
  },

  // The first gateway is paused after 2 s of a large body.
  async pausedInABody() {
    globalThis.fetch = async (url, { body, signal }) => (await sleep(url.includes("//one") && (body || now > 2000) ? 100_000 : 100, signal), respond({ reply: "done" }));
    want(await finish(connect().text("s", "m", " ".repeat(1 << 20))), "done");
  },

  // The first gateway's clock is ahead.
  async clock() {
    const service = new Service();
    globalThis.fetch = async (url, request) => respond(url.includes("//one") ? refusal("unauthenticated") : service.serve(request));
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // The client's clock is fast, right and slow, and a new client's is slow from the start.
  async ownClock() {
    const service = new Service(), told = [];
    globalThis.fetch = async (_, request) => respond(service.serve(request));
    for (const offsets of [[600_000, 0, -600_000], [-600_000, -600_000]]) {
      const client = connect();
      for (const offset of offsets) {
        Date.now = () => trueTime() + offset;
        told.push(await finish(client.text("s", "m", `${told.length}`)));
      }
    }
    want(told, "0,1,2,outcome_unknown expired,4");
  },

  // The second gateway is paused, and the reply comes after 20 s.
  async paused() {
    const service = new Service();
    globalThis.fetch = (url, request) => new Promise((answer, fail) => {
      request.signal.addEventListener("abort", fail);
      if (url.includes("//two")) return;
      const timeout = +request.headers["Meridian-Timeout"], late = { kind: "outcome_unknown", code: "outcome_unknown", reason: "timeout", retryable: true };
      setTimeout(() => answer(respond(now >= 20_000 ? service.serve(request) : late)), Math.min(timeout, Math.max(0, 20_000 - now)));
    });
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // S1820: the reply comes after 15 s. The second gateway is paused after it has answered one attempt.
  async pausedLater() {
    const service = new Service();
    globalThis.fetch = async (url, request) => {
      await sleep(url.includes("//two") && now > 8000 ? 100_000 : Math.min(+request.headers["Meridian-Timeout"], Math.max(0, 15_000 - now)), request.signal);
      return respond(now >= 15_000 ? service.serve(request) : { ...expired, reason: "timeout", retryable: true });
    };
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // The gateways are away for two minutes, and the call has no timeout.
  async patience() {
    const service = new Service();
    globalThis.fetch = async (_, request) => (now < 120_000 ? Promise.reject(new TypeError("no connection")) : respond(service.serve(request)));
    setTimeout(() => want(service.ran, "1"), 200_000);
    want(await finish(connect(Infinity).text("s", "m", "1")), "1");
  },

  // S1581: the service has 5 s of work. As a gateway does, this one refuses a call that would not begin within half of its caller's time.
  async backlog() {
    const service = new Service();
    globalThis.fetch = async (_, request) => {
      const timeout = +request.headers["Meridian-Timeout"], wait = Math.max(0, 5000 - now);
      if (request.body && 2 * wait > Math.max(timeout, request.headers["Meridian-Patience"] ?? 0)) return respond(refusal("overloaded"));
      await sleep(Math.min(timeout, wait));
      return respond(wait > timeout ? refusal("busy") : service.serve(request));
    };
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // S1581: the calls of a burst all run out of their first attempt's time, and their resends look like a flood.
  async resentBurst() {
    const service = new Service(), refusals = ["busy", "overloaded"];
    globalThis.fetch = async (_, request) => respond(refusals.length > 0 ? refusal(refusals.shift()) : service.serve(request));
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // P1654: the first gateway holds the call for 5 s, and then for ever. Only in the second case should the other get it.
  async heldPlace() {
    for (const [heldMs, wanted] of [[5000, "one"], [Infinity, "two"]]) {
      const service = new Service(), turn = now + heldMs;
      let last;
      globalThis.fetch = async (url, request) => {
        const timeout = +request.headers["Meridian-Timeout"], wait = (last = new URL(url).host) === "one" ? Math.max(0, turn - now) : 0;
        await sleep(Math.min(timeout, wait));
        return respond(wait <= timeout ? service.serve(request) : { ...expired, reason: "timeout", retryable: true, held: true });
      };
      want([await finish(connect().text("s", "m", "1")), last], `1,${wanted}`);
    }
  },

  // P1654: the first gateway holds the call for 5 s, and a new connection takes 1.5 s.
  async slowHandshake() {
    const service = new Service();
    let last;
    globalThis.fetch = async (url, request) => {
      if (last !== (last = new URL(url).host)) await sleep(1500, request.signal);
      const timeout = +request.headers["Meridian-Timeout"], wait = last === "one" ? Math.max(0, 5000 - now) : 0;
      await sleep(Math.min(timeout, wait), request.signal);
      return respond(wait <= timeout ? service.serve(request) : { ...expired, reason: "timeout", retryable: true, held: true });
    };
    want([await finish(connect().text("s", "m", "1")), last], "1,one");
  },

  // S1221: the call has run, and its answer is lost. From then on all new calls are refused.
  async doubtInAFlood() {
    const service = new Service();
    globalThis.fetch = async (_, request) => {
      if (service.ran.length > 0) return respond(request.headers["Meridian-In-Doubt"] ? service.serve(request) : refusal("overloaded"));
      service.serve(request);
      throw new TypeError("no connection");
    };
    want(await finish(connect().text("s", "m", "1")), "1");
  },

  // P1526: the service's group is down for longer than a stamp lasts.
  async longOutage() {
    const service = new Service();
    globalThis.fetch = async (_, request) => respond(now < 320_000 ? refusal("unavailable") : service.serve(request));
    want(await finish(connect(600_000).text("s", "m", "1")), "1");
  },

  // An unseen twin of the refused request has run, and its reply is deferred. The deadline 1 would end that reply.
  async refusedThoughItsReplyIsDeferred() {
    let requests = 0;
    globalThis.fetch = async (_, { headers }) => {
      if (requests++ === 0) return respond(refusal("overloaded"));
      return respond(headers["Meridian-Deadline"] === "1" ? { kind: "outcome_unknown", code: "no_reply", retryable: false } : { reply: "late" });
    };
    want(await finish(connect(30_000).text("s", "m", "1")), "late");
  },

  // L2210: as that, but the twin's group then goes down, for so long that the client tries to retract the call.
  async outageThoughItsReplyIsDeferred() {
    const service = new Service(), client = connect(600_000);
    let backAt = 0, ended = false;
    globalThis.fetch = async (_, request) => {
      if (request.body === "2" && backAt === 0) [backAt] = [now + 200_000, service.serve(request)];
      if (now < backAt) return respond(refusal("unavailable"));
      ended ||= request.headers["Meridian-Call"].split("/")[1] === "2" && request.headers["Meridian-Deadline"] === "1";
      return respond(ended ? { kind: "outcome_unknown", code: "no_reply", retryable: false } : service.serve(request));
    };
    want([await finish(client.text("s", "m", "1")), await finish(client.text("s", "m", "2")), backAt > 0], "1,2,true");
  },

  // P1526: outages of up to an hour begin at any request. In every other run, a request that is refused has an unseen twin, which comes at any time.
  async manyOutages() {
    for (let run = 1; run <= 300; run++) {
      seed = run;
      const service = new Service(), client = connect(Infinity), told = [], twins = run % 2 === 0;
      const outage = () => now + pick([100, 200, 290, 320, 700, 3600]) * 1000;
      let strays = [], backAt = 0;
      globalThis.fetch = async (_, request) => {
        service.forgetIdleSessions();
        strays = strays.filter((stray) => random() < 0.95 || !service.serve(stray));
        if (twins && now >= backAt && random() < 0.3) backAt = outage();
        if (now >= backAt) return respond(service.serve(request));
        if (twins && random() < 0.1) random() < 0.3 ? service.serve(request) : strays.push(request);
        await sleep(+request.headers["Meridian-Timeout"]);
        return respond(refusal("unavailable"));
      };
      for (let call = 0; call < 6; call++, now++) { // a round trip takes time, so each call has a stamp of its own
        if (random() < 0.6) backAt = outage();
        told.push(await finish(client.text("s", "m", `${call}`)));
      }
      strays.forEach((stray) => service.serve(stray));
      const wrong = (what) => fail(`with the seed ${run}, ${what}: ${service.ran} ran, and the callers were told ${told}`);
      if (service.ran.some((call, i) => i > 0 && call <= service.ran[i - 1])) wrong("a call ran twice or out of order");
      told.forEach((text, call) => {
        if (text === `${call}` ? !service.ran.includes(call) : !text.startsWith("outcome_unknown") && service.ran.includes(call)) wrong(`call ${call} was told something false`);
        if (!twins && text !== `${call}`) wrong(`call ${call} did not outlast its outage`);
      });
    }
  },

  // The token's rate is 1, and one call is lost. A call whose timeout is too short to end that doubt leaves less for the next.
  async lowRate() {
    for (const [timeoutMs, wanted] of [[10_000, "2,3,4"], [500, "refusal rate_limited,3,4"]]) {
      const service = new Service(), client = connect(timeoutMs), told = [];
      const admittedAt = {}; // withdrawals have a rate of their own
      globalThis.fetch = async (_, request) => {
        if (told.length === 1) throw new TypeError("no connection");
        const kind = request.body ? "call" : "withdrawal";
        return respond(now - admittedAt[kind] < 1000 ? refusal("rate_limited") : ((admittedAt[kind] = now), service.serve(request)));
      };
      for (; told.length < 5; now += 3000) told.push(await finish(client.text("s", "m", `${told.length}`)));
      want(told, `0,outcome_unknown timeout,${wanted}`);
    }
  },

  // P2074: 400 clients share a rate of 1, and each makes one call.
  async crowdAtARate() {
    const service = new Service(), admittedAt = {};
    globalThis.fetch = async (_, request) => {
      const kind = request.body ? "call" : "withdrawal";
      return respond(now - admittedAt[kind] < 1000 ? refusal("rate_limited") : ((admittedAt[kind] = now), service.serve(request)));
    };
    const ends = await finish(Promise.allSettled(Array.from({ length: 400 }, (_, call) => connect(900_000).text("s", "m", `${call}`))));
    want(`${ends.filter((end) => end.reason?.code === "expired").length} expired`, "0 expired");
  },

  // The first gateway's clock is ahead, and the reply comes after 20 s. Then the token is refused while the second gateway is dead.
  async clockAndWait() {
    const service = new Service();
    globalThis.fetch = async (url, request) => {
      if (url.includes("//one")) return respond(refusal("unauthenticated"));
      if (service.ran.length > 0) throw new TypeError("no connection");
      await new Promise((wake) => setTimeout(wake, Math.min(+request.headers["Meridian-Timeout"], Math.max(0, 20_000 - now))));
      return respond(now >= 20_000 ? service.serve(request) : { kind: "outcome_unknown", code: "outcome_unknown", reason: "timeout", retryable: true });
    };
    want([await finish(connect().text("s", "m", "1")), await finish(connect(Infinity).text("s", "m", "2"))], "1,outcome_unknown unauthenticated");
  },

  // A client makes one call, whose reply is of a middling size.
  async shortLived() {
    const service = Object.assign(new Service(), { padding: " ".repeat(1000) });
    globalThis.fetch = async (_, request) => respond(service.serve(request));
    await finish(connect().text("s", "m", "1"));
    want(service.kept(), "0");
  },

  // The client's clock is slow, and it calls two services at once.
  async sideBySide() {
    const service = new Service(), client = connect(), both = () => finish(Promise.all(["1", "2"].map((name) => client.text(name, "m", name))));
    globalThis.fetch = async (_, request) => respond(service.serve(request));
    Date.now = () => trueTime() - 600_000;
    want([await both(), await both()], "outcome_unknown expired,1,2");
  },

  // The client's clock is slow. No answer to a call or its withdrawals arrives, until the service has dropped their outcomes.
  async oldDoubt() {
    const service = new Service(), client = connect(), told = [];
    globalThis.fetch = async (_, request) => {
      const answer = service.serve(request);
      return [2, 3].includes(told.length) ? Promise.reject(new TypeError("no connection")) : respond(answer);
    };
    Date.now = () => trueTime() - 600_000;
    while (told.length < 4) told.push(await finish(client.text("s", "m", `${told.length}`)));
    service.sessions.forEach((s) => (s.dropped = s.outcomes.length));
    want(await finish(client.text("s", "m", "4")), "4");
  },
}[scenario]();
