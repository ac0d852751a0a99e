// Listens through a proxy that breaks every stream, though the first address is no gateway.
import assert from "node:assert";
import { Client } from "./meridian.js";

const [how, token, gateway, ...others] = process.argv.slice(2), box = `box@${how}`;
const caller = new Client({ gateways: [gateway], token }), client = new Client({ gateways: others, token, fetch: how === "fetch" ? fetch : undefined });
const bodies = ["", "a\n\nid: 7\n", " é\r\n", new Uint8Array([0, 255, 10]), "\uFEFF\u2028x", "y".repeat(65536)];
await caller.call(box, "say", "too early");
const subscription = await client.subscribe(box, "news");
for (const [i, body] of bodies.entries()) {
  await caller.call(box, "say", body);
  const { value } = await subscription.next();
  assert.deepEqual([value.id, value.gap, value.body], [`${i + 2}`, false, typeof body === "string" ? new TextEncoder().encode(body) : body]);
}
await caller.call(box, "destroy");
assert.equal((await subscription.next()).value.gap, true);
const waiting = subscription.next();
subscription.close();
assert.equal((await waiting).done, true);

await caller.call(box, "say", "anew");
for await (const event of await client.subscribe(box, "news", subscription.lastId)) {
  assert.equal(event.text, "anew");
  break;
}
await assert.rejects(client.subscribe("nobody", "news"), { kind: "refusal", code: "unknown_address" });
await assert.rejects(new Client({ gateways: others, token: "wrong" }).subscribe(box, "news"), { code: "unauthenticated" });
