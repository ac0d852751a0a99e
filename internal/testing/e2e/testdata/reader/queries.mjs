// Reads its own writes, though the first address is no gateway.
import assert from "node:assert";
import { Client } from "./meridian.js";

const client = new Client({ gateways: process.argv.slice(3), token: process.argv[2] });
assert.equal(await client.queryText("box@ts", "echo", "a b"), "box@ts  a b");
for (let i = 0; i < 5; i++) assert.equal(await client.text("box@ts", "bump"), await client.queryText("box@ts", "count"));
await assert.rejects(client.query("box@ts", "put"), { kind: "reject" });
await assert.rejects(client.query("nobody", "count"), { kind: "refusal", code: "unknown_address" });
