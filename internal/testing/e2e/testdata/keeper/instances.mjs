// Calls 200 instances of a counter three times each, and wants them to share a few sessions.
import assert from "node:assert";
import { Client } from "./meridian.js";

const sessions = new Set();
const spy = (url, request) => {
  sessions.add(request.headers?.["Meridian-Call"].split("/")[0]);
  return fetch(url, request);
};
const client = new Client({ gateways: [process.argv[2]], token: process.argv[3], fetch: spy });
for (let i = 0; i < 200; i += 2) {
  const calls = [i, i + 1].map((key) => Promise.all([1, 2].map(() => client.text(`sum@${key}`, "add", `${key}`))));
  assert.deepEqual(await Promise.all(calls), [i, i + 1].map((key) => [`${key}`, `${2 * key}`]));
}
for (let key = 0; key < 200; key++) assert.equal(await client.text(`sum@${key}`, "get"), `${2 * key}`);
assert(sessions.size > 0 && sessions.size < 20, `${sessions.size} sessions`);
