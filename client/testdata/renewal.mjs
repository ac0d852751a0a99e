// A subscription waits through an outage, in which several tokens expire.
import assert from "node:assert/strict";
import { Client } from "./meridian.js";

const refusal = (status, code) => Response.json({ kind: "refusal", code, detail: code, retryable: code === "unavailable" }, { status });
const unavailable = () => refusal(503, "unavailable"), expired = () => refusal(401, "unauthenticated");
const stream = () => new Response("id: 7\n\n", { headers: { "Content-Type": "text/event-stream" } });

async function subscribe(gateways, token, answers) {
  const subscription = await new Client({ gateways, token, fetch: async () => answers.shift()() }).subscribe("s", "news");
  subscription.close();
  return subscription.lastId;
}

let tokens = 0;
const renew = () => `token${++tokens}`;
assert.equal(await subscribe(["http://one"], renew, [unavailable, expired, unavailable, expired, stream]), "7");
assert.equal(tokens, 3);
// One gateway's clock is ahead, and the other is silent for a moment.
const silent = () => { throw new Error("no answer"); };
assert.equal(await subscribe(["http://ahead", "http://two"], "good", [expired, silent, unavailable, unavailable, expired, stream]), "7");
// A new token that is refused at once is not renewed for ever.
await assert.rejects(subscribe(["http://one"], renew, [expired, stream]), { code: "unauthenticated" });
