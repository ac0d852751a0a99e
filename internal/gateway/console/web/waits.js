// Where the time of a move's slowest call went.

import { ask, gridNow } from "./api.js";
import { h } from "./dom.js";
import { ms, percent, time } from "./format.js";
import { ended } from "./moves.js";

// A move's calls count until this long after its end.
const afterMoveMs = 5000;
// Each question goes to every replica, so it is repeated less often than the move is refreshed.
const askEveryMs = 3000;
const rows = 4;

// A staged move begins afresh with the order that finishes it, and what its callers saw before is no longer about it.
export const episode = (m) => `${m.id} ${m.orderedAt}`;

// fetchSlowest returns the grid's account of the slowest call around a move. The longest so far is kept,
// as nodes forget after a while.
export async function fetchSlowest(m, before) {
  const now = gridNow(), known = before?.episode === episode(m) ? before : undefined;
  if (known && (known.final || now - known.askedAt < askEveryMs)) return known;
  const { calls: [call] = [], rememberedFrom } = await ask("SlowCalls", { move: m.id, limit: 1 });
  return {
    episode: episode(m),
    askedAt: now,
    final: ended(m) && now > Date.parse(m.timeline.at(-1).at) + afterMoveMs,
    forgotten: Boolean(rememberedFrom),
    call: ms(call?.wait) > ms(known?.call?.wait) ? call : known?.call,
  };
}

const tone = (stage) => `stage-${stage.replaceAll(" ", "-")}`;

export function slowestCall({ call, forgotten }) {
  if (!call) return h("p.slowest.quiet", {}, forgotten ? "The nodes no longer remember the calls of that time." : "No slow call to or from the service is on record.");
  const wait = ms(call.wait), stages = new Map();
  for (const s of call.shares) stages.set(s.stage, (stages.get(s.stage) ?? 0) + ms(s.time));
  return h("div.slowest", {},
    h("p", {}, h("b", {}, `Slowest call: ${time(wait)}, mostly ${call.cause}`),
      h("span.quiet", {}, call.work ? `of a ${call.work} for ${call.address}` : `from ${call.caller ?? "a client"} to ${call.address}`)),
    h("div.shares", { role: "img", "aria-label": "The wait by stage" }, [...stages].map(([stage, spent]) =>
      h(`i.${tone(stage)}`, { style: `flex:${spent / wait}`, title: `${stage}: ${time(spent)}` }))),
    h("ul", {}, call.shares.slice(0, rows).filter((s) => ms(s.time) >= wait / 30).map((s) => h(`li.${tone(s.stage)}`, {},
      h("span.n", {}, time(ms(s.time))), h("span.n.quiet", {}, percent(ms(s.time) / wait)),
      h("span", {}, s.stage, s.node && ` on ${s.node}`), h("span.quiet", { title: s.detail }, s.detail)))));
}
