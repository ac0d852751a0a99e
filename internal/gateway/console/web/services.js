// The list of services: the busiest of the grid or of one group, or those that match a search.

import { ask, session } from "./api.js";
import { does, empty, h, meter, render } from "./dom.js";
import { count, counted, ms, num, percent, size, time } from "./format.js";
import { fullness, measures } from "./groups.js";
import { pointsAt } from "./pointer.js";

const rows = 50;

// fetchServices returns a page of services with their loads. The registry does the searching, so the
// page never holds more than it shows.
export async function fetchServices({ group, search, measure }, held) {
  if (group === "registry" && !search) return { services: [] };
  if (!search) {
    const { services = [], unreachable } = await ask("Top", { group: group && num(group), limit: rows + 1, by: measures[measure].by });
    const fallen = (held ?? []).filter((address) => !services.some((s) => s.address === address));
    const { services: others = [] } = fallen.length > 0 ? await ask("Top", { addresses: fallen, limit: rows }) : {};
    return { services: services.slice(0, rows), others: [...services.slice(rows), ...others], cut: services.length > rows, held, unreachable };
  }
  const found = await ask("ListServices", search.includes("@") ? { addresses: [search] } : { search, limit: rows }); // an instance finds its partition
  const services = found.services ?? [];
  if (services.length === 0) return { services, total: 0 };
  const top = await ask("Top", { addresses: services.map((s) => s.address), limit: rows });
  const loads = new Map((top.services ?? []).map((s) => [s.address, s]));
  return { services: services.map((s) => ({ ...loads.get(s.address) ?? { unknown: true }, ...s })), total: num(found.total), cut: num(found.total) > rows, held, unreachable: top.unreachable };
}

// fetchTags asks which of the busiest services are pinned, moving or staged. Their groups don't say, and a search has that already.
// If the registry is down, the status says so.
export async function fetchTags({ list, search }) {
  if (search || !list?.services.length) return new Map();
  const { services = [] } = await ask("ListServices", { addresses: list.services.map((s) => s.address) }).catch((error) => {
    if (error.code === "signed_out") throw error;
    return {};
  });
  return new Map(services.map(({ address, pinned, move, stagedMove }) => [address, { pinned, move, stagedMove }]));
}

// hovered returns the addresses that are listed, if the pointer is over them.
export const hovered = (list) => (list?.services.length && !list.superseded && pointsAt("services") ? list.services.map((s) => s.address) : undefined);

// steady keeps the rows under the pointer where they are, so that one can be chosen, and gives them fresh figures.
// It returns nothing if the pointer has come too late for those to be asked for.
export function steady(held, fresh) {
  if (!held) return fresh;
  const now = new Map([...fresh.services, ...fresh.others ?? []].map((s) => [s.address, s]));
  const outdated = fresh.services.some((s, i) => s.address !== held[i]);
  return fresh.held && { ...fresh, outdated, services: held.map((address) => now.get(address) ?? { address, unknown: true, gone: true }) };
}

// gaps says what the list leaves out.
function gaps({ cut, unreachable }, search) {
  return [
    unreachable && h("p.empty.bad", {}, `No answer from group ${unreachable.join(", ")}, so ${search ? "figures" : "services"} are missing here.`),
    cut && empty(`Only the ${search ? "first" : "top"} ${rows} are shown. ${search ? "Type more of the address." : "Search for others."}`),
  ];
}

function searchTitle(list) {
  if (!list || list.superseded) return "Searching";
  return list.failure ? "The search has failed" : `${counted(list.total, "service")} found`;
}

export function showServices({ list, tags, group, search, chosen }) {
  const where = group === "registry" ? "The registry" : `Group ${group}`;
  render("scope",
    search ? searchTitle(list) : group ? where : "Busiest services",
    group && !search && h("button.plain", does("group", group), "all groups"));

  const services = list?.services ?? [];
  const most = Math.max(0.01, ...services.map((s) => num(s.busy)));
  render("services", list?.failure && h("p.empty.bad", {}, list.failure), list && (services.length === 0 ? !list.unreachable && !list.failure && !list.superseded && empty(whyNone(group, search)) : h("table", {},
    h("thead", {}, h("tr", {},
      h("th.tick", {}, session.operates && h("input", {
        type: "checkbox", "aria-label": "Choose all", "data-do": "choose-all",
        checked: services.every((s) => chosen.has(s.address)),
      })),
      h("th", {}, "Service"), h("th.n", {}, "Group"), h("th.n.load", {}, "CPU"),
      h("th.n", {}, "Calls/s"), h("th.n", {}, "State"), h("th.n", {}, "Waiting"), h("th.n", {}, "Wait"),
      h("th.n", {}, "Memory"), h("th.n", {}, "Refused/s"), session.deploys && h("th"))),
    h("tbody", {}, services.map((s) => row({ ...tags.get(s.address), ...s }, most, chosen.has(s.address)))))), list && gaps(list, search),
  list?.outdated && h("p.aside", {}, "The list has changed. Its rows are held while you point at them."));
  render("unseen", !session.operates && !session.claims.tenant &&
    h("p.aside", {}, "Tenants' services are left out: this token can't see them. The groups' figures include them."));

  render("chosen", chosen.size > 0 && [
    h("b", {}, `${counted(chosen.size, "service")} chosen`),
    h("button.plain", does("choose-none"), "Clear"),
    h("button.primary", { ...does("preview"), id: "preview" }, "Preview a move…"),
  ]);
}

function whyNone(group, search) {
  if (search) return "No address contains that.";
  return group === "registry" ? "The registry keeps the table of services, and runs none." : "No services yet.";
}

const row = (s, most, chosen) => h("tr", { ...session.operates && !s.gone && does("choose", s.address), "aria-selected": `${chosen}` },
  h("td.tick", {}, session.operates && !s.gone && h("input", { type: "checkbox", checked: chosen, "aria-label": s.address })),
  h("td.address", { title: s.address }, s.address, s.pinned && h("span.tag", {}, "pinned"), s.move && h("span.tag", {}, "moving"),
    s.stagedMove && h("span.tag", {}, "staged"), s.instances && hottest(s.instances)),
  h("td.n", {}, s.gone ? "–" : num(s.group)),
  s.unknown ? h("td.n.quiet", { colspan: 7 }, "no figures") : load(s, most),
  session.deploys && h("td", {}, !s.gone && h("button.plain", { ...does("log", s.address), "aria-label": `Log of ${s.address}` }, "log")));

// hottest names a partition's busiest instance, and on hovering the next.
const hottest = (instances) => h("span.quiet", { title: instances.map((i) => `${i.address}: ${percent(i.busy)}, ${count(i.callsPerSecond)} calls/s`).join("\n") },
  ` ${instances[0].address} ${percent(instances[0].busy)}`);

const load = (s, most) => [
  h("td.n.load", {}, meter(num(s.busy) / most, "accent"), h("span", {}, percent(s.busy))),
  h("td.n", {}, count(s.callsPerSecond)),
  h("td.n", {}, size(s.bytes)),
  h("td.n", { title: `${count(s.waiting)} in its group, ${count(s.heldAtGateway)} at this gateway` }, count(num(s.waiting) + num(s.heldAtGateway))),
  h("td.n", {}, ms(s.wait) >= 1 ? time(ms(s.wait)) : "–"),
  memory(s),
  h(s.refused ? "td.n.warn" : "td.n", { title: causes(s.refused) }, s.refused ? count(s.refused.perSecond) : "–"),
];

// memory shows what a service holds in both pools, and how near it is to its share of the one in which it is nearer.
function memory({ waitingMemory, recordMemory }) {
  const held = num(waitingMemory?.held) + num(recordMemory?.held);
  const share = Math.max(fullness(waitingMemory), fullness(recordMemory));
  const line = (name, usage) => `${name}: ${size(usage?.held)} of a share of ${size(usage?.limit)}`;
  return h(share >= 0.5 ? "td.n.warn" : "td.n", { title: `${line("waiting messages", waitingMemory)}\n${line("records", recordMemory)}` },
    held > 0 ? size(held) : "–", share >= 0.01 && h("span.quiet", {}, ` ${percent(share)}`));
}

const causes = (refused) => Object.entries(refused?.byCause ?? {}).map(([cause, n]) => `${cause.replace("_", " ")}: ${count(n)}`).join("\n");
