// One move: its timeline and its callers' waits on one axis of time, and its receipt.

import { ask, gridNow } from "./api.js";
import { $, empty, figures, h, render, svg } from "./dom.js";
import { count, counted, ms, num, size, time, word } from "./format.js";
import { ended, note, phaseTag } from "./moves.js";
import { episode, slowestCall } from "./waits.js";

// The chart shows this much before the order and after the end, to compare with.
const marginMs = 3000;

// A staged move may have waited for days, so its steps begin at the order that finished it.
function steps(m) {
  const all = (m.timeline ?? []).map((s) => ({ phase: word(s.phase), at: Math.max(Date.parse(s.at), Date.parse(m.orderedAt ?? s.at)) }));
  return m.orderedAt ? all.slice(all.findLastIndex((s) => s.at === all[0].at)) : all;
}

function span(m) {
  const all = steps(m);
  const start = all[0].at;
  const end = ended(m) ? all.at(-1).at : Math.max(gridNow(), all.at(-1).at);
  return { start, end, from: start - marginMs, to: end + marginMs };
}

// fetchWaits returns the spells of calls around a move. Once the chart is full they are kept, as the
// gateway forgets them after a while.
export async function fetchWaits(m, known) {
  if (known?.final) return known;
  const { from, to } = span(m), now = gridNow();
  const { spells = [], length } = await ask("Waits", { address: m.address, last: `${Math.ceil((now - from) / 1000) + 1}s` });
  return {
    final: ended(m) && now > to,
    spells: spells.map((s) => ({ at: Date.parse(s.at), length: ms(length), calls: num(s.calls), longest: ms(s.longest) }))
      .filter((s) => s.at >= from && s.at < to),
  };
}

export function showMove({ move: m, waits, slowest }) {
  if (!m) return render("move", h("div.title", {}, h("h2", {}, "Timeline")), empty("Choose a move to see what its callers saw."));
  const { start, end } = span(m);
  if (slowest?.episode !== episode(m)) slowest = undefined;
  render("move",
    h("div.title", {},
      h("h2", {}, `Move ${m.id}`, h("span.address", {}, m.address)),
      h("span.quiet", {}, `group ${num(m.source)} → ${num(m.destination)} · ${time(end - start)}`), phaseTag(m)),
    h("div.scroll", {},
      chart(m, waits?.spells ?? [], slowest?.call),
      h("ul.key", {}, phases(m).map((p) => h(`li.${p.phase}`, {}, `${p.phase} ${time(p.until - p.at)}`))),
      slowest && slowestCall(slowest),
      m.receipt ? h("dl.receipt", {}, figures(receipt(m.receipt)))
        : h("p.quiet", {}, [note(m), m.waitingFor && !note(m).startsWith("waiting") && `waiting for ${m.waitingFor}`].filter(Boolean).join(" · "))));
}

// phases returns the stretches between steps. The last step of a move that has ended is only an instant.
function phases(m) {
  const all = steps(m), { end } = span(m);
  return all.map((s, i) => ({ ...s, until: all[i + 1]?.at ?? end })).slice(0, ended(m) ? -1 : undefined);
}

const receipt = (r) => [
  ["Mirror", r.freeze ? time(ms(r.mirror)) : "not yet known"],
  ["Freeze", r.freeze ? time(ms(r.freeze)) : "not yet known"],
  ["State", `${size(r.bytes)}, ${counted(r.keys, "key")}`],
  ["Digest", h("code", {}, BigInt(r.digest ?? 0).toString(16).padStart(16, "0"))],
  ["Source's entry", count(r.sourceIndex)],
  ["Destination's entry", count(r.destinationIndex)],
  ["Version · epoch", `${count(r.version)} · ${count(r.epoch)}`],
];

// roundUp returns the next of 1, 2, 5, 10, 20, …
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 5, 10].find((step) => step * power >= n);
}

// The slowest call may be a service's, or have come through another gateway, so it is drawn beside this gateway's waits.
function chart(m, spells, slowest) {
  const waits = [...spells];
  if (slowest) waits.push({ at: Math.min(Date.parse(slowest.start) + ms(slowest.wait), span(m).to - 100), length: 100, calls: 1, longest: ms(slowest.wait) });
  const width = Math.max($("move").clientWidth - 32, 300), height = 168;
  const left = 48, top = 24, floor = height - 38, band = floor + 6;
  const { start, from, to } = span(m);
  const tallest = roundUp(Math.max(10, ...waits.map((w) => w.longest)));
  const x = (at) => left + ((at - from) / (to - from)) * (width - left);
  const y = (wait) => floor - (wait / tallest) * (floor - top);
  const box = (a, b, y0, y1, least) => ({ x: x(a), width: Math.max(x(b) - x(a), least), y: y0, height: Math.max(y1 - y0, 1) });
  const every = roundUp((to - from) / 8);
  const ticks = [];
  for (let t = -Math.floor(marginMs / every) * every; start + t < to - every / 4; t += every) ticks.push(t);

  return svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Callers' waits during the move" },
    svg("text", { x: 0, y: 10 }, caption(m, waits)),
    [0, tallest / 2, tallest].map((wait) => [
      svg("line", { x1: left, x2: width, y1: y(wait), y2: y(wait) }),
      svg("text", { x: left - 6, y: y(wait) + 4, "text-anchor": "end" }, time(wait)),
    ]),
    ticks.map((t) => svg("text", { x: x(start + t), y: height - 2, "text-anchor": "middle" }, t === 0 ? "ordered" : `${t > 0 ? "+" : "−"}${time(Math.abs(t))}`)),
    phases(m).map((p) => [
      svg("rect", { class: `shade ${p.phase}`, ...box(p.at, p.until, top, band, 2) }),
      svg("rect", { class: `band ${p.phase}`, ...box(p.at, p.until, band, band + 12, 2) }),
    ]),
    waits.map((w) => svg("rect", { class: "wait", ...box(w.at, w.at + 0.75 * w.length, y(w.longest), floor, 1) },
      svg("title", {}, `${counted(w.calls, "call")}, the longest ${time(w.longest)}`))));
}

function caption(m, waits) {
  if (waits.length === 0) return "This gateway has no record of calls to the service at that time.";
  const { start } = span(m);
  const longest = (list) => time(Math.max(...list.map((w) => w.longest)));
  const before = waits.filter((w) => w.at + w.length <= start), since = waits.filter((w) => w.at + w.length > start);
  const parts = [before.length > 0 && `${longest(before)} before the order`, since.length > 0 && `${longest(since)} since`];
  return `Longest wait on record: ${parts.filter(Boolean).join(", ")}`;
}
