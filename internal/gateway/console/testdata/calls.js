import { Client } from "./meridian.js";

// run calls a counter over a network that loses requests and replies, and returns what it got.
export async function run(gateway, token, address) {
  const fetch = globalThis.fetch.bind(globalThis), got = [];
  const failure = (call) => call.catch((error) => `${error.kind} ${error.code}`);
  let fates = ["pass", "lose the reply", "lose the request", "proxy", "pass", "lose the reply"], sent = 0;
  globalThis.fetch = async (url, options) => {
    const fate = fates[sent++ % fates.length];
    if (fate === "pass") return fetch(url, options);
    if (fate !== "lose the request") await fetch(url, { ...options, signal: undefined, headers: { ...options.headers, "Meridian-Timeout": "60000" } });
    if (fate === "proxy") return new Response("please sign in to the network");
    throw new TypeError("no connection");
  };

  const options = { gateways: [gateway, `${gateway}/`], token, fetch: globalThis.process && globalThis.fetch }, client = new Client(options);
  got.push((await Promise.all(Array.from({ length: 12 }, () => client.text(address, "add", "1")))).join(" "));
  got.push(await failure(client.text(address, "add", "one")));
  fates = ["pass"];
  got.push(await failure(client.text("acme:none", "add", "1")));

  [fates, options.timeoutMs] = [["lose the reply"], 200];
  got.push(await failure(client.text(address, "add", "1")));
  [fates, options.timeoutMs] = [["pass"], undefined];
  got.push(await client.text(address, "add", new TextEncoder().encode("1")));

  const now = Date.now;
  Date.now = () => now() + 3600_000;
  got.push(await client.text(address, "add", "1"));
  return got.join("; ");
}
