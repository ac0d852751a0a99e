// Plays a gateway on a real socket, to the TypeScript client with each of its ways to send. The model has only fetch.
import assert from "node:assert";
import { once } from "node:events";
import { createServer } from "node:http";
import { Client } from "./meridian.js";

const head = (length) => ({ "Meridian-Epoch": "1", "Meridian-Length": length });
const problem = JSON.stringify({ kind: "reject", code: "rejected", detail: "no", retryable: false });
let faults = [], identities = [], closed = [], byFetch = 0;

const gateway = createServer(async (request, response) => {
  const identity = request.headers["meridian-call"], body = Buffer.concat(await request.toArray());
  if (request.headers["sec-fetch-mode"]) byFetch++;
  if (identity === "era" || identity?.endsWith("/0")) return response.writeHead(identity === "era" ? 200 : 410, { "Meridian-Era": "7", "Meridian-Length": 0 }).end(identity === "era" ? "" : problem);
  assert.equal(request.url, "/v1/call/a%20b/echo");
  identities.push(identity);
  const fault = faults.shift();
  if (fault?.startsWith("silent")) closed.push(once(response, "close"));
  if (fault === "hang up") request.socket.destroy();
  else if (fault === "cut") response.writeHead(200, head(body.length)).write(body.subarray(0, 1), () => request.socket.destroy());
  else if (fault === "short") response.writeHead(200, head(body.length)).end(body.subarray(0, 1));
  else if (fault === "silent in the reply") response.writeHead(200, head(body.length)).write(body.subarray(0, 1));
  else if (fault === "redirect") response.writeHead(307, { Location: "/elsewhere" }).end();
  else if (fault === "proxy") response.writeHead(502).end("<h1>Bad Gateway</h1>");
  else if (fault === "reject") response.writeHead(422).end(problem);
  else if (fault !== "silent") response.writeHead(200, head(body.length)).end(body);
}).listen(0, "127.0.0.1");
await once(gateway, "listening");

const client = new Client({ gateways: [`http://127.0.0.1:${gateway.address().port}`], token: "t", timeoutMs: 600_000, fetch: process.argv[2] === "fetch" ? fetch : undefined });
const large = new Uint8Array(1 << 20).map((_, i) => i % 251);
assert.deepEqual(await client.call("a b", "echo", large), large);
assert.equal(await client.text("a b", "echo"), "");
for (const fault of ["hang up", "cut", "short", "silent", "silent in the reply", "redirect", "proxy"]) {
  [faults, identities] = [[fault], []];
  assert.equal(await client.text("a b", "echo", "é€"), "é€", fault);
  assert(identities.length >= 2 && new Set(identities).size === 1, `${fault}: ${identities}`);
}
await Promise.all(closed); // an attempt that is given up leaves no connection
faults = ["reject"];
await assert.rejects(client.call("a b", "echo"), { kind: "reject", message: "no" });
assert.equal(byFetch > 0, process.argv[2] === "fetch" || !process.getBuiltinModule);
gateway.close();
gateway.closeAllConnections();
