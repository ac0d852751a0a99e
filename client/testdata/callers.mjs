// So many clients make one call each, and print how it ended.
import { Client } from "./meridian.js";

const [, , gateway, token, address, method, body, clients, timeoutMs] = process.argv;
for (let i = 0; i < +clients; i++) {
  new Client({ gateways: [gateway], token, timeoutMs: +timeoutMs }).call(address, method, body).then(() => "reply", (e) => e.kind).then(console.log);
}
