// The grid as a whole: its totals, the heat map, and one group's replicas.

import { session } from "./api.js";
import { does, figures, h, meter, render } from "./dom.js";
import { compact, count, counted, ms, num, percent, size, time, word } from "./format.js";

export const fullness = (usage) => num(usage?.held) / Math.max(1, num(usage?.limit));

// What the heat map and the list of services can be coloured and ranked by. Only CPU and memory have a natural
// full scale; the others are drawn against the largest.
export const measures = {
  cpu: { title: "CPU", by: "BY_CPU", of: (load) => load.busy, text: percent, full: 1 },
  calls: { title: "Calls/s", by: "BY_CALLS", of: (load) => load.callsPerSecond, text: compact },
  bytes: { title: "Bytes", by: "BY_BYTES", of: (load) => load.bytes, text: size },
  memory: { title: "Memory", by: "BY_MEMORY", of: (load) => Math.max(fullness(load.waitingMemory), fullness(load.recordMemory)), text: percent, full: 1 },
  refused: { title: "Refused/s", by: "BY_REFUSED", of: (load) => load.refused?.perSecond, text: compact },
};

export const serving = (status) => (status?.groups ?? []).filter((g) => g.name !== "registry");

const measured = (g, measure) => num(g.load && measure.of(g.load));

const sum = (groups, measure) => groups.reduce((total, g) => total + measured(g, measure), 0);

// tone is the class of the text about a group, or the grid. The gateway judges the condition; the page only shows it.
const tone = ({ condition }) => ({ healthy: "good", degraded: "warn" })[word(condition)] ?? "bad";

const failing = (g) => tone(g) === "bad";

// lineTone is that of a line that says what a group waits for, which a healthy group may have too.
const lineTone = (g) => (failing(g) ? "bad" : "warn");

export function showTotals({ status, trouble }) {
  const groups = serving(status);
  const healthy = groups.filter((g) => word(g.condition) === "healthy").length;
  const refused = sum(groups, measures.refused);
  // A group that hasn't answered is not an empty one.
  const total = (measure, text) => {
    const known = groups.filter((g) => g.load).length;
    return known === 0 ? "unknown" : (known < groups.length ? "at least " : "") + text(sum(groups, measure));
  };
  render("totals", status && figures([
    ["Worst group", h(`span.${tone(status)}`, {}, word(status.condition))],
    ["Healthy groups", h(healthy === groups.length ? "span" : "span.warn", {}, `${healthy} of ${groups.length}`)],
    ["Services", (status.registrySilent ? "at least " : "") + count(status.services)],
    ["Calls a second", total(measures.calls, count)],
    ["Refused a second", h(refused > 0 ? "span.warn" : "span", {}, total(measures.refused, count))],
    ["State", total(measures.bytes, size)],
    ["Table version", count(status.version)],
    ["Autopilot", status.registrySilent || session.claims.tenant ? "unknown" : autopilot(status)],
  ]));
  const stuck = status?.stuck ?? [];
  const shown = 3;
  const grave = (status?.groups ?? []).filter(failing).flatMap((g) => g.stuck ?? []).length; // their lines come first
  render("alerts",
    trouble && h("p.bad", {}, `${trouble} What you see may be out of date.`),
    stuck.slice(0, shown).map((text, i) => h(i < grave ? "p.bad" : "p.warn", {}, text)),
    stuck.length > shown && h("p.warn", {}, `${stuck.length - shown} more: choose a group to see what it waits for.`),
    status?.refusing && h("p.warn", {}, status.refusing[0]));
}

function autopilot({ autopilot: on }) {
  const other = on ? "off" : "on";
  return [on ? "on" : "off", session.operates && h("button.plain", does("autopilot", other), `Turn ${other}…`)];
}

export function showHeatmap({ status, measure, group }) {
  const m = measures[measure];
  const groups = serving(status);
  const full = m.full ?? Math.max(1, ...groups.map((g) => measured(g, m)));
  render("measures", Object.entries(measures).map(([name, { title }]) =>
    h("button", { ...does("measure", name), "aria-pressed": `${name === measure}` }, title)));

  // Rows about three times as many tiles wide as there are rows fill the card at any number of groups.
  const rows = Math.max(1, Math.round(Math.sqrt(groups.length / 3)));
  const columns = Math.min(Math.ceil(groups.length / rows), 16);
  render("heatmap", h(columns > 6 ? "div.tiles.dense" : "div.tiles", { style: `--columns:${columns}` },
    groups.map((g) => tile(g, m, full, g.name === group))));

  const registry = status?.groups?.find((g) => g.name === "registry");
  render("legend",
    registry && h("button.registry", { ...does("group", "registry"), "aria-pressed": `${group === "registry"}` },
      "Registry", dots(registry), tone(registry) !== "good" && h(`b.${tone(registry)}`, {}, word(registry.condition))),
    h("span", {}, m.text(0)), h("span.ramp"), h("span", {}, m.text(full)));
}

// A group that is a second's calls behind is as hot as can be, whatever its CPU: it may be waiting for its
// disks or its network.
const queues = (load) => num(load?.waiting) > Math.max(num(load?.callsPerSecond), 100);

function tile(g, measure, full, chosen) {
  const value = measured(g, measure);
  const queueing = measure === measures.cpu && queues(g.load);
  const heat = queueing ? 1 : Math.min(value / full, 1);
  const condition = word(g.condition);
  const leaving = num(g.load?.leaving), arriving = num(g.load?.arriving);
  return h(`button.tile.${condition}${heat > 0.8 && !failing(g) ? ".hot" : ""}`, {
    ...does("group", g.name),
    style: `--share:${heat.toFixed(3)}`,
    "aria-pressed": `${chosen}`,
    title: [`Group ${g.name}: ${condition}${g.load ? `, ${counted(g.load.waiting, "call")} waiting` : ""}`, ...(g.stuck ?? []), ...(g.refusing ?? [])].join("\n"),
  },
  h("span.name", {}, h("span", {}, h("span.wide", {}, "Group "), g.name),
    h("span", {}, leaving > 0 && `↑${leaving}`, arriving > 0 && ` ↓${arriving}`, g.draining && " draining")),
  (queueing || g.refusing) && h("span.queue", {}, [queueing && "queueing", g.refusing && "refusing"].filter(Boolean).join(", ")),
  h("b", {}, failing(g) || !g.load ? condition : measure.text(value)),
  h("span.wide", {}, g.load && `${counted(g.load.services, "service")} · ${compact(g.load.callsPerSecond)} calls/s`,
    g.load && queries(g) > 0 && ` · ${compact(queries(g))} queries/s`),
  dots(g));
}

const health = (r) => (r.role === "unreachable" ? "lost" : r.ready ? r.role : "behind");

const dots = (g) => h("span.dots", {}, (g.replicas ?? []).map((r) => h(`i.${health(r)}`)));

export function showReplicas({ status, group }) {
  const g = status?.groups?.find((g) => g.name === group);
  if (!g) return render("replicas");
  const replicas = g.replicas ?? [];
  // They answer at different moments, so a follower may seem to be ahead of its leader.
  const leaders = replicas.filter((r) => r.role === "leader" && r.ready);
  const newest = Math.max(...(leaders.length > 0 ? leaders : replicas).map((r) => num(r.applied)));
  const backlog = (g.backlog ?? []).toSorted((a, b) => ms(b.age) - ms(a.age));
  const backlogBytes = backlog.reduce((total, b) => total + num(b.bytes), 0);
  render("replicas",
    h("ul", {}, replicas.map((r) => h(`li.${health(r)}`, { title: replicaTitle(r) },
      h("b", {}, `${num(r.index)} ${r.role}`),
      h("span", {}, r.role === "unreachable" ? "no answer" : newest > 0 && lag(r, newest))))),
    g.load && h("p.quiet", {},
      `${counted(g.load.waiting, "call")} waiting · `,
      queries(g) > 0 && `${compact(queries(g))} queries/s · `,
      backlog.length === 0 ? "no stream backlog"
        : `streams hold ${size(backlogBytes)}; the oldest, to ${backlog[0].to}, for ${time(ms(backlog[0].age))}`),
    g.load && group !== "registry" && h("p.pools.quiet", {},
      pool("Waiting messages", g.load.waitingMemory, size), pool("Records", g.load.recordMemory, size),
      pool("Unanswered calls", g.load.unansweredCalls, count)),
    (g.stuck ?? []).slice(0, 5).map((text) => h(`p.${lineTone(g)}`, {}, text)),
    group !== "registry" && (g.draining || session.operates) && draining(g));
}

// Services that were on their way to a group still arrive, and a move may fail, so a drain can need another order.
const draining = (g) => h("p.draining", {},
  g.draining && h("span.warn", {}, "It takes no new services. ",
    g.load && !g.load.services && ["It has none left: ", h("code", {}, `meridian drain ${g.name}`), " says when it is safe to retire. "]),
  session.operates && [
    (!g.draining || g.load?.services > 0) && h("button.plain", does("drain", g.name), g.draining ? "Move the rest…" : "Drain…"),
    g.draining && h("button.plain", does("undrain", g.name), "Undo the drain…"),
  ]);

const queries = (g) => (g.replicas ?? []).reduce((total, r) => total + num(r.queriesPerSecond), 0);

const pool = (name, usage, text) =>
  h("span", { title: `${text(usage?.held)} of ${text(usage?.limit)}` }, name, meter(fullness(usage)), percent(fullness(usage)));

const lag = (r, newest) => (num(r.applied) >= newest ? `at ${count(r.applied)}` : `${count(newest - num(r.applied))} behind`);

const replicaTitle = (r) => r.term && [
  r.zone && `zone ${r.zone}`,
  `term ${count(r.term)}, applied ${count(r.applied)}, checkpoint ${count(r.checkpoint)}`,
  `log ${size(r.logBytes)}, ${size(r.freeBytes)} free`,
  r.queriesPerSecond && `${count(r.queriesPerSecond)} queries/s`,
  r.waitingFor && `waiting for ${r.waitingFor}`,
  r.lastRepair && `last repair: ${r.lastRepair}`,
].filter(Boolean).join("\n");
