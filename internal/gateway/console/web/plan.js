// The preview of an order. What is ordered is exactly what was previewed: the grid refuses it otherwise.

import { ask, newKey, session } from "./api.js";
import { $, does, h, meter, render } from "./dom.js";
import { count, counted, ms, num, percent, size, time } from "./format.js";
import { serving } from "./groups.js";

const rows = 200;

const candidates = (status) => serving(status).filter((g) => g.load && !g.draining);

// spread gives each service, busiest first, to the group that is then the coolest, other than its own.
function spread(services, status) {
  const groups = candidates(status).map((g) => ({ group: num(g.group), busy: num(g.load.busy) }));
  const crumb = 1e-3; // so that idle services don't all land on one group
  return services.toSorted((a, b) => num(b.busy) - num(a.busy)).map((s) => {
    const others = groups.filter((g) => g.group !== num(s.group));
    if (others.length === 0) return { address: s.address, group: num(s.group) }; // the grid will say why not
    const coolest = others.reduce((a, b) => (b.busy < a.busy ? b : a));
    coolest.busy += num(s.busy) + crumb;
    return { address: s.address, group: coolest.group };
  });
}

async function preview(procedure, request) {
  const dry = await ask(procedure, { ...request, dryRun: true });
  return { procedure, request: { ...request, key: newKey(), preview: dry.preview }, dry };
}

// A plan begins with what the dialog can show at once. Its fetch returns the rest, without which it can't be ordered.
// One with a verb changes something even if it has no moves: it makes that change first.

// Services that are in place are named too, so that an older order which comes late can't take them away.
export function planMove(state, to) {
  const chosen = [...state.chosen.values()];
  return {
    title: `Move ${counted(chosen.length, "service")}`,
    to,
    async fetch() {
      if (to !== "spread") return preview("Order", { moves: chosen.map((s) => ({ address: s.address, group: num(to) })), acceptInPlace: true });
      // They may have moved since they were chosen.
      const { services = [] } = await ask("ListServices", { addresses: chosen.map((s) => s.address), limit: chosen.length });
      const groups = new Map(services.map((s) => [s.address, s.group]));
      return preview("Order", { moves: spread(chosen.map((s) => ({ ...s, group: groups.get(s.address) })), state.status ?? await ask("Status")) });
    },
  };
}

export const planRebalance = () => ({
  title: "Rebalance",
  async fetch() {
    const { moves, notes, keepOthers, forecast } = await ask("Plan", { rebalance: {} });
    const order = session.operates && (moves || keepOthers) ? await preview("Order", { moves, keepOthers })
      : { dry: { forecast, moves: moves?.map((m) => ({ address: m.address, destination: m.group, planned: true })) } };
    // A pin outdates a preview, but only from the dry run on.
    const { services: [pinned] = [] } = order.request && moves ? await ask("ListServices", { addresses: moves.map((m) => m.address), pinned: true, limit: 1 }) : {};
    if (pinned) throw new Error(`${pinned.address} has just been pinned. Close this, and plan again.`);
    return { ...order, notes: notes ?? (moves ? [] : ["No group is hot."]) };
  },
});

export const planFinish = (m) => ({
  title: `Finish move ${m.id}`,
  async fetch() {
    const order = await preview("Order", { moves: [{ address: m.address, group: num(m.destination) }] });
    // If it is still staged after the dry run, that was of its end, and not of a new move.
    const { services: [service] = [] } = await ask("ListServices", { addresses: [m.address] });
    if (service?.stagedMove !== m.id) throw new Error(`Move ${m.id} is no longer staged.`);
    return order;
  },
});

export const planBack = (order) => ({ title: `Move order ${order} back`, fetch: () => preview("MoveBack", { order }) });

export const planDrain = (name) => ({
  title: `Drain group ${name}`,
  async fetch() {
    const group = num(name), { moves, notes = [] } = await ask("Plan", { drain: group });
    return {
      dry: {}, ...moves && await preview("Order", { moves }),
      verb: "Drain", first: ["Drain", { group }],
      notes: ["The group will take no new services, and those that it has will move, pinned or not.", ...notes],
    };
  },
});

export const planUndrain = (name) => ({
  title: `Undo the drain of group ${name}`,
  fetch: async () => ({
    dry: {}, verb: "Undo the drain", first: ["Drain", { group: num(name), undo: true }],
    notes: ["The group will take services again. The drain's moves that are not committed will be cancelled, and the services that have left stay where they are."],
  }),
});

export const planAutopilot = (setting) => ({
  title: `Turn the autopilot ${setting}`,
  async fetch() {
    const on = setting === "on", { hot, movesPerHour, bytesPerHour } = await ask("GetAutopilot");
    return {
      dry: {}, verb: `Turn ${setting}`, first: ["SetAutopilot", { on }],
      notes: [on ? `It will move services off any group that stays over ${percent(hot)} busy, without asking: up to ${counted(movesPerHour, "move")} and ${size(bytesPerHour)} an hour.`
        : "It will order no more moves. Those that are under way go on."],
    };
  },
});

export function showPlan({ plan, status }) {
  $("rebalance").hidden = Boolean(session.claims.tenant);
  if (!plan) return;
  const { moves = [], refusals = [], forecast = {} } = plan.dry ?? {};
  const { acceptInPlace, keepOthers, moves: named = [] } = plan.request ?? {};
  const keeps = moves.length === 0 && (keepOthers || acceptInPlace && named.length > refusals.length);
  const answered = new Set([...moves, ...refusals].map((m) => m.address));
  const inPlace = named.filter((m) => !answered.has(m.address));
  const measured = new Set((forecast.groups ?? []).map((g) => num(g.group)));
  const unsure = new Set(moves.filter((m) => !m.planned && !measured.has(num(m.source))).map((m) => num(m.destination)));
  const sized = unsure.size === 0;
  const timed = sized && moves.every((m) => measured.has(num(m.destination)));
  const changed = (forecast.groups ?? []).filter((g) => num(g.servicesBefore) !== num(g.servicesAfter) ||
    moves.some((m) => !m.planned && num(m.source) === num(g.group) || num(m.destination) === num(g.group)));
  render("plan",
    h("div.title", {}, h("h2", {}, plan.title), plan.to !== undefined && destinations(plan, status)),
    plan.failure && h("p.bad", { role: "alert" }, plan.failure),
    h("div.scroll", {},
      plan.trouble ? h("p.bad", {}, plan.trouble) : !plan.dry && h("p.quiet", {}, "Asking the grid…"),
      moves.length > 0 && h("p.lead", {}, [
        counted(moves.length, "move"), sized ? `${size(forecast.bytes)} to copy` : "size unknown", timed ? `about ${time(ms(forecast.time))}` : "time unknown",
      ].join(" · ")),
      (plan.notes ?? []).map((note) => h("p.quiet", {}, note)),
      (forecast.warnings ?? []).map((warning) => h("p.warn", {}, warning)),
      refusals.map((r) => h("p.warn", {}, `${r.address} is refused: ${r.reason}`)),
      inPlace.map((m) => h("p.quiet", {}, `${m.address} is on group ${num(m.group)} already, or on its way there.`)),
      changed.length > 0 && h("table", {},
        h("thead", {}, h("tr", {}, h("th", {}, "Group"), h("th.n.load", {}, "CPU now"), h("th.n.load", {}, "Afterwards"),
          h("th.n", {}, "Services"), h("th.n", {}, "State"))),
        h("tbody", {}, changed.map((g) => groupRow(g, unsure.has(num(g.group)))))),
      h("ul.planned", {}, moves.slice(0, rows).map((m) =>
        h("li", {}, h("span.address", {}, m.address), ` ${m.planned ? "" : num(m.source)} → ${num(m.destination)}`))),
      moves.length > rows && h("p.quiet", {}, `and ${count(moves.length - rows)} more`)),
    h("div.buttons", {},
      !session.operates && h("span.quiet", {}, `This token has the role ${session.claims.role}, and can only look at a plan. To move services, sign in with the role operate.`),
      h("button", does("close-plan"), "Close"),
      plan.to !== undefined && h("button", {
        ...does("apply", "stage"), id: "stage", disabled: Boolean(plan.ordering) || moves.length === 0, title: "Copy now, and move later",
      }, "Stage"),
      session.operates && h("button.primary", { ...does("apply"), id: "apply", disabled: Boolean(plan.ordering) || moves.length === 0 && !keeps && !plan.verb },
        plan.ordering ? "Ordering…" : plan.verb ?? (keeps ? "Keep in place" : plan.dry ? `Move ${counted(moves.length, "service")}` : "Move"))));
}

// The chosen group stays on the list though it has gone down since, or the list would show another.
function destinations({ to, ordering }, status) {
  const names = new Set(["spread", ...candidates(status).map((g) => g.name), to]);
  return h("select", { id: "destination", "aria-label": "Destination", disabled: Boolean(ordering) }, [...names].map((name) =>
    h("option", { value: name, selected: to === name }, name === "spread" ? "to the coolest groups" : `to group ${name}`)));
}

const busyCell = (busy) => h("td.n.load", {}, meter(num(busy)), h("span", {}, percent(busy)));

// A group's future is unsure if it gets services from one that doesn't answer.
const groupRow = (g, unsure) => h("tr", {},
  h("td", {}, num(g.group)),
  busyCell(g.busyBefore), unsure ? h("td.n.quiet", {}, "unknown") : busyCell(g.busyAfter),
  h("td.n", {}, `${count(g.servicesBefore)} → ${count(g.servicesAfter)}`),
  h("td.n", {}, `${size(g.bytesBefore)} → ${unsure ? "unknown" : size(g.bytesAfter)}`));
