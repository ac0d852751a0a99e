// A closed loop of echoes through the TypeScript client: see typescript.go.
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "./meridian.mjs";

const { gateways, token, services, bytes, callers, leadMs, windowMs } = JSON.parse(process.env.ECHO);
const client = new Client({ gateways, token }), noise = randomBytes(4 << 20), waitsMs = [];
let measuring = false, over = false;

async function caller() {
  while (!over) {
    const from = Math.floor(Math.random() * (noise.length - bytes)), body = noise.subarray(from, from + bytes);
    const address = `chores-${Math.floor(Math.random() ** 3 * services)}`, sent = performance.now();
    if (!body.equals(await client.call(address, "echo", body))) throw new Error(`${address} has given a wrong reply`);
    if (measuring) waitsMs.push(performance.now() - sent);
  }
}

const all = Promise.all(Array.from({ length: callers }, caller));
await sleep(leadMs);
console.log("begun");
const before = process.cpuUsage();
measuring = true;
await sleep(windowMs);
[measuring, over] = [false, true];
console.log("ended");
const { user, system } = process.cpuUsage(before);
await all;
console.log(JSON.stringify({ waitsMs, cpuMicros: user + system }));
