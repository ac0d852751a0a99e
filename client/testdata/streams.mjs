// Plays gateways on real sockets, to subscriptions of the TypeScript client.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { Client } from "./meridian.js";

const servers = [];

/** Starts a gateway whose streams have one event, with its name, and then a tail. With no tail it never answers. */
async function gateway(name, tail) {
  const server = createServer((request, response) => {
    if (tail === undefined) return;
    const id = +new URL(request.url, "http://gateway").searchParams.get("after") + 1;
    response.writeHead(200, { "Content-Type": "text/event-stream" }).write(`:\n\nid: ${id}\ndata: ${name}\n\n`);
    setTimeout(() => response.end(tail), 20);
  }).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

async function hear(gateways, count, timeoutMs) {
  const heard = [];
  for await (const { id, text } of await new Client({ gateways, token: "t", timeoutMs }).subscribe("s", "news", "0")) {
    if (heard.push(id + text) === count) break;
  }
  return heard.join(" ");
}

const ends = await gateway("a", "event: end\ndata: {}\n\n"), letsGo = await gateway("b", ""), silent = await gateway("c");
assert.equal(await hear([ends, letsGo], 3), "1a 2a 3a");
assert.equal(await hear([letsGo, ends], 3), "1b 2a 3a");
assert.equal(await hear([silent, ends], 2, 6000), "1a 2a");
for (const server of servers) server.close().closeAllConnections();
