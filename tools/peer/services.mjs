// Restate's side of the comparison: the twins of examples/counter and of ./relay.
// Usage: node services.mjs HOST PORT PROCESSES
import cluster from "node:cluster";
import http2 from "node:http2";
import * as restate from "@restatedev/restate-sdk";

const [host, port, processes] = process.argv.slice(2);

const counter = restate.object({
  name: "counter",
  handlers: {
    add: async (ctx, n) => {
      const total = ((await ctx.get("total")) ?? 0) + n;
      ctx.set("total", total);
      return total;
    },
    get: async (ctx) => (await ctx.get("total")) ?? 0,
  },
});

// The relay keeps no state, so it is a plain service, which spares it an object's lock.
const relay = restate.service({
  name: "relay",
  handlers: { pass: (ctx, key) => ctx.objectClient(counter, key).add(1) },
});

if (cluster.isPrimary) {
  for (let i = 0; i < Number(processes); i++) cluster.fork();
} else {
  // Over HTTP/2 a handler stays alive while it waits, and so is never replayed.
  const handler = restate.createEndpointHandler({ services: [counter, relay] });
  http2.createServer({ maxSessionMemory: 100 }, handler).listen(Number(port), host);
}
