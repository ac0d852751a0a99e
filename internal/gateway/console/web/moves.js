// The list of moves, under the orders that started them.

import { ask } from "./api.js";
import { does, empty, h, meter, render } from "./dom.js";
import { ms, num, size, time, word } from "./format.js";

const rows = 200;

export const ended = (m) => ["done", "aborted"].includes(word(m.phase));
export const committed = (m) => ["committed", "done"].includes(word(m.phase));
const steerable = (m) => !ended(m) && !committed(m);

// fetchMoves returns the newest moves, and those older ones that are still under way.
export async function fetchMoves() {
  const lists = await Promise.all([ask("ListMoves", { limit: rows }), ask("ListMoves", { active: true, limit: rows })]);
  const moves = new Map(lists.flatMap((list) => list.moves ?? []).map((m) => [m.id, m]));
  return [...moves.values()].sort((a, b) => b.order - a.order || ended(a) - ended(b) || a.id - b.id);
}

export function showMoves({ moves, move, status }) {
  render("moves-count", status && (status.registrySilent ? "unknown" : `${num(status.movesRunning)} running · ${num(status.movesQueued)} queued`));
  if (!moves?.length) return render("moves", moves && empty("Nothing has moved yet. Choose some services above."));
  const orders = [...Map.groupBy(moves, (m) => m.order)];
  render("moves", h("table", {}, orders.map(([order, moves]) =>
    h("tbody", {}, orderRow(order, moves), moves.map((m) => row(m, m.id === move?.id))))));
}

function orderRow(order, moves) {
  const open = moves.filter(steerable);
  const phases = [...Map.groupBy(moves, (m) => word(m.phase))].map(([phase, list]) => `${list.length} ${phase}`);
  return h("tr.order", {}, h("th", { colspan: 6 }, h("div", {},
    h("b", {}, `Order ${order}`), h("span.quiet", {}, phases.join(" · ")),
    open.length > 0 && [
      open.every((m) => m.paused) ? h("button.plain", does("resume", order), "Resume") : h("button.plain", does("pause", order), "Pause"),
      h("button.plain", does("cancel-order", order), "Cancel all"),
    ],
    moves.every(ended) && moves.some(committed) && h("button.plain", does("back", order), "Move back…"))));
}

export const phaseTag = (m) => h(`span.phase.${word(m.phase)}`, {}, m.paused && !ended(m) ? "paused" : word(m.phase));

function row(m, shown) {
  const share = committed(m) ? 1 : num(m.copied) / Math.max(num(m.bytes), 1);
  return h("tr", { ...does("show-move", m.id), "aria-selected": `${shown}`, tabindex: 0 },
    h("td.address", { title: m.address }, m.address),
    h("td.route", {}, `${num(m.source)} → ${num(m.destination)}`),
    h("td.state", {}, phaseTag(m)),
    h("td.n.load", {}, meter(share, word(m.phase)), h("span", {}, size(m.receipt?.bytes ?? m.bytes))),
    h("td.note", { title: note(m) }, note(m)),
    h("td.act", {}, steerable(m) && h("button.plain", does("cancel", m.id), "Cancel")));
}

// note says the most useful thing about a move in a few words.
export function note(m) {
  if (m.abortReason) return m.abortReason;
  if (m.receipt?.freeze) return `frozen for ${time(ms(m.receipt.freeze))}`;
  if (ended(m)) return "";
  const parts = [
    num(m.bytesPerSecond) > 0 && `${size(m.bytesPerSecond)}/s`,
    m.timeLeft && `${time(ms(m.timeLeft))} left`,
    m.slowed && "service slowed",
  ].filter(Boolean);
  return parts.length > 0 ? parts.join(" · ") : m.waitingFor ? `waiting for ${m.waitingFor}` : "";
}
