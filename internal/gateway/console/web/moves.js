// The list of moves, under the orders that started them.

import { ask, session } from "./api.js";
import { does, empty, h, meter, render } from "./dom.js";
import { count, ms, num, size, time, word } from "./format.js";
import { pointsAt } from "./pointer.js";

const rows = 200;

export const ended = (m) => ["done", "aborted"].includes(word(m.phase));
export const committed = (m) => ["committed", "done"].includes(word(m.phase));
const paused = (m) => m.paused && !ended(m);
const steerable = (m) => session.operates && !ended(m) && !committed(m);

export const newLedger = () => ({ moves: new Map(), orders: new Set(), sequence: undefined, older: false, places: new Map(), opened: new Map() });

// fetchMoves brings the ledger up to date, and returns its moves. It holds whole orders, so that their counts are right:
// the newest, those that are under way, and that of the move in view.
export async function fetchMoves(ledger, inView) {
  const take = (list) => {
    for (const m of list.moves ?? []) if (num(m.sequence) >= num(ledger.moves.get(m.id)?.sequence)) ledger.moves.set(m.id, m);
    return list;
  };
  const list = (filter) => ask("ListMoves", filter).then(take);
  const first = ledger.sequence === undefined;
  const [news] = await Promise.all([list(first ? { limit: rows } : { changedSince: ledger.sequence }), list({ active: true, limit: first ? undefined : rows })]);
  ledger.sequence = news.sequence ?? "0";
  ledger.older ||= first && Boolean(news.more);

  let listed = 0;
  const unread = [];
  for (const [order, moves] of [...Map.groupBy(ledger.moves.values(), (m) => m.order)].sort(([a], [b]) => b - a)) {
    if (listed >= rows && moves.every((m) => ended(m) && m.id !== inView?.id)) {
      for (const m of moves) ledger.moves.delete(m.id);
      ledger.orders.delete(order);
      ledger.opened.delete(order);
      ledger.older = true;
    } else if (!ledger.orders.has(order)) {
      unread.push(order);
    }
    listed += moves.length;
  }
  for (const order of unread) {
    if (ledger.older) await list({ order });
    ledger.orders.add(order);
  }
  return [...ledger.moves.values()].sort((a, b) => b.order - a.order || ended(a) - ended(b) || b.id - a.id);
}

// These are the grid's own counts, since the token may not see every move.
function totals(status) {
  if (status.registrySilent) return "unknown";
  const held = num(status.pausedRunning) + num(status.pausedQueued);
  return [
    `${count(num(status.movesRunning) - num(status.pausedRunning))} running`,
    `${count(num(status.movesQueued) - num(status.pausedQueued))} queued`,
    held > 0 && `${count(held)} paused`,
    num(status.movesStaged) > 0 && `${count(status.movesStaged)} staged, of ${size(status.stagedBytes)}`,
  ].filter(Boolean).join(" · ");
}

// steady keeps the rows where they are while the pointer is over them, and puts new ones after them.
function steady(ledger, moves) {
  const place = (m) => ledger.places.get(m.id) ?? ledger.places.size;
  const listed = pointsAt("moves") ? moves.toSorted((a, b) => place(a) - place(b)) : moves;
  ledger.places = new Map(listed.map((m, i) => [m.id, i]));
  return listed;
}

// showMore lengthens the list of one order's moves.
export const showMore = (ledger, order) => ledger.opened.set(order, (ledger.opened.get(order) ?? 0) + rows);

export function showMoves({ moves, ledger, move, status }) {
  render("moves-count", status && !session.claims.tenant && totals(status));
  if (!moves?.length) return render("moves", moves && empty(`Nothing has moved yet.${session.operates ? " Choose some services above." : ""}`));
  let room = rows;
  const listed = steady(ledger, moves);
  render("moves", h("table", {}, [...Map.groupBy(listed, (m) => m.order)].map(([order, moves]) => {
    const usual = Math.min(moves.length, Math.max(room, 5)), shown = moves.slice(0, usual + (ledger.opened.get(order) ?? 0));
    room -= usual;
    return h("tbody", {}, orderRow(order, moves), shown.map((m) => row(m, m.id === move?.id)),
      shown.length < moves.length && h("tr", {}, h("td", { colspan: 6 }, h("button.plain", does("more-moves", order), `and ${count(moves.length - shown.length)} more`))));
  })), ledger.older && empty("Older orders are not shown."),
  listed[0].order !== moves[0].order && h("p.aside", {}, "Newer orders are at the end while you point at this list."));
}

// stage is a move's phase, in the words of the command line.
function stage(m) {
  if (paused(m)) return "paused";
  if (!m.staged || word(m.phase) !== "copying") return word(m.phase);
  return m.ready ? "staged" : "staging";
}

function orderRow(order, moves) {
  const open = moves.filter(steerable);
  const phases = [...Map.groupBy(moves, stage)].map(([phase, list]) => `${list.length} ${phase}`);
  return h("tr.order", {}, h("th", { colspan: 6 }, h("div", {},
    h("b", {}, `Order ${order}`), moves[0].byAutopilot && h("span.tag", {}, "autopilot"), h("span.quiet", {}, phases.join(" · ")),
    open.length > 0 && [
      open.every((m) => m.paused) ? h("button.plain", does("resume", order), "Resume") : h("button.plain", does("pause", order), "Pause"),
      h("button.plain", does("cancel-order", order), "Cancel all"),
    ],
    session.operates && moves.every(ended) && moves.some(committed) && h("button.plain", does("back", order), "Move back…"))));
}

export const phaseTag = (m) => h(`span.phase.${word(m.phase)}`, {}, stage(m));

function row(m, shown) {
  const share = committed(m) ? 1 : num(m.copied) / Math.max(num(m.bytes), 1);
  return h("tr", { ...does("show-move", m.id), "aria-selected": `${shown}`, tabindex: 0 },
    h("td.address", { title: m.address }, m.address),
    h("td.route", {}, `${num(m.source)} → ${num(m.destination)}`),
    h("td.state", {}, phaseTag(m)),
    h("td.n.load", {}, meter(share, word(m.phase)), h("span", {}, size(m.receipt?.bytes ?? m.bytes))),
    h("td.note", { title: note(m) }, note(m)),
    h("td.act", {}, steerable(m) && m.staged && h("button.plain", does("finish", m.id), "Finish…"),
      steerable(m) && h("button.plain", does("cancel", m.id), "Cancel")));
}

// note says the most useful thing about a move in a few words.
export function note(m) {
  if (m.abortReason) return m.abortReason;
  if (m.receipt?.freeze) return `frozen for ${time(ms(m.receipt.freeze))}`;
  if (ended(m) || m.paused) return "";
  if (stage(m) === "staged") return "its copy is kept fresh";
  const parts = [
    num(m.bytesPerSecond) > 0 && `${size(m.bytesPerSecond)}/s`,
    m.timeLeft && `${time(ms(m.timeLeft))} left`,
    m.slowed && "service slowed",
  ].filter(Boolean);
  return parts.length > 0 ? parts.join(" · ") : m.waitingFor ? `waiting for ${m.waitingFor}` : "";
}
