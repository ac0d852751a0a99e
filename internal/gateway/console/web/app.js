// The console keeps one state. Feeds refresh it from the grid, actions change it, and show draws it.

import { ask, change, session, takeTokenFromURL } from "./api.js";
import { $, erase } from "./dom.js";
import { counted } from "./format.js";
import { showHeatmap, showReplicas, showTotals } from "./groups.js";
import { fetchLog, newLog, showLog } from "./logs.js";
import { fetchWaits, showMove } from "./move.js";
import { fetchMoves, newLedger, showMore, showMoves } from "./moves.js";
import { planAutopilot, planBack, planDrain, planFinish, planMove, planRebalance, planUndrain, showPlan } from "./plan.js";
import { repeats, strays } from "./pointer.js";
import { fetchServices, fetchTags, hovered, showServices, steady } from "./services.js";
import { fetchSlowest } from "./waits.js";

const blank = () => ({
  status: undefined,
  trouble: "", // why the last refresh failed
  measure: "cpu",
  group: undefined, // the name of the group in view
  search: "",
  list: undefined, // the services in view
  tags: new Map(), // what the registry says of them, by address
  chosen: new Map(), // services, by address
  plan: undefined, // the order being previewed
  log: undefined, // the service's log in view
  ledger: newLedger(), // the moves that the page follows
  moves: undefined, // the same, as they are listed
  move: undefined, // the move in view
  waits: undefined, // its callers'
  slowest: undefined, // the slowest call of that move, or of the one in view before
});
const state = blank();

function show() {
  $("sign-in").hidden = Boolean(session.token);
  $("console").hidden = !session.token;
  if (!session.token) return;
  for (const view of [showTotals, showHeatmap, showReplicas, showServices, showMoves, showMove, showPlan, showLog]) view(state);
}

const troubles = new Map();

// feed runs refresh again and again while the page is in view, each time after the last has ended, so a
// slow grid is asked less often. It returns a function that runs it at once.
function feed(pauseMs, refresh, overdueMs) {
  async function once() {
    if (!session.token) return;
    const overdue = overdueMs && setTimeout(() => {
      troubles.set(refresh, state.trouble = "The gateway is slow to answer.");
      show();
    }, overdueMs);
    try {
      await refresh().finally(() => clearTimeout(overdue));
      troubles.delete(refresh);
    } catch (error) {
      if (error.code === "signed_out") return;
      if (["unauthenticated", "permission_denied"].includes(error.code)) signOut(error.message);
      else troubles.set(refresh, error.message.replace(/\.?$/, "."));
    }
    [state.trouble] = troubles.values();
    show();
  }
  (async () => {
    for (;;) {
      if (!document.hidden) await once();
      await new Promise((wake) => setTimeout(wake, pauseMs));
    }
  })();
  return once;
}

const firstToken = takeTokenFromURL();
if (firstToken) session.open(firstToken);

// A gateway answers this within about 3 s, whatever else is down.
const refreshStatus = feed(1000, async () => {
  const { groups = [], registrySilent } = state.status = await ask("Status");
  if (state.group && !registrySilent && !groups.some((g) => g.name === state.group)) {
    toast(`Group ${state.group} is no longer part of the grid.`);
    look({ group: undefined });
  }
}, 3500);

const refreshServices = feed(1500, async () => {
  const { group, search, measure } = state;
  const wanted = () => group === state.group && search === state.search && measure === state.measure;
  try {
    const list = await fetchServices(state, hovered(state.list));
    if (wanted()) state.list = steady(hovered(state.list), list) ?? state.list;
  } catch (error) {
    // Rows that were right are kept, under the alert that they may be out of date.
    if (["signed_out", "unauthenticated", "permission_denied"].includes(error.code) || wanted() && state.list?.services.length && !state.list.superseded) throw error;
    if (wanted()) state.list = { services: [], failure: error.message };
  }
});

// This has its own feed because it waits for the registry, and the list of services must not.
feed(1500, async () => { state.tags = await fetchTags(state); });

const refreshMoves = feed(500, async () => {
  state.moves = await fetchMoves(state.ledger, state.move);
  const move = state.move = state.moves.find((m) => m.id === state.move?.id) ?? state.move ?? state.moves[0];
  if (!move) return;
  const waits = await fetchWaits(move, state.waits);
  if (move.id === state.move.id) state.waits = waits;
});

// This has its own feed because it waits for replicas that are down, and the list of moves must not.
feed(500, async () => {
  if (state.move) state.slowest = await fetchSlowest(state.move, state.slowest);
});

feed(250, async () => state.log && fetchLog(state.log));

function signOut(why = "") {
  session.close();
  Object.assign(state, blank());
  troubles.clear();
  erase();
  $("plan").close();
  $("log").close();
  $("search").value = $("toast").textContent = "";
  $("toast").hidePopover();
  $("sign-in-error").textContent = why;
}

function signIn(token) {
  if (!token) return;
  signOut();
  session.open(token);
  for (const refresh of [refreshStatus, refreshServices, refreshMoves]) refresh();
}

// look changes which services are listed. While a search is typed, the last rows stay until the next come, and can be chosen.
function look(view, typing) {
  Object.assign(state, view, { list: typing && state.list ? { ...state.list, failure: "", superseded: true } : undefined });
  if (!typing) $("search").value = state.search;
  show();
  refreshServices();
}

// openPlan puts a plan in the last one's place before its preview is fetched, so only what the dialog shows can be ordered.
async function openPlan(plan) {
  state.plan = plan;
  show();
  if (!$("plan").open) $("plan").showModal();
  Object.assign(plan, await plan.fetch().catch((error) => ({ trouble: error.message })));
}

async function steer(procedure, request) {
  toast("Sending…", 60_000);
  const { moves = [], refusals = [] } = await change(procedure, request);
  $("toast").hidePopover();
  if (moves.length === 0 && refusals.length > 0) toast(refusals[0].reason);
  await refreshMoves();
}

let toastTimer;
function toast(text, forMs = 6000) {
  $("toast").textContent = text;
  $("toast").hidePopover(); // so that it comes above a dialog that has opened since
  $("toast").showPopover();
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => $("toast").hidePopover(), forMs);
}

const actions = {
  "sign-out": () => signOut(),
  theme() {
    const dark = localStorage.theme ? localStorage.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    document.documentElement.dataset.theme = localStorage.theme = dark ? "light" : "dark";
  },
  measure: (measure) => look({ measure }),
  group: (name) => look({ group: name === state.group ? undefined : name, search: "" }),
  choose(address) {
    if (!state.chosen.delete(address)) state.chosen.set(address, state.list.services.find((s) => s.address === address));
  },
  "choose-all"() {
    const services = state.list.services.filter((s) => !s.gone);
    const all = services.every((s) => state.chosen.has(s.address));
    for (const s of services) all ? state.chosen.delete(s.address) : state.chosen.set(s.address, s);
  },
  "choose-none": () => state.chosen.clear(),
  preview: (to = "spread") => openPlan(planMove(state, to)),
  rebalance: () => openPlan(planRebalance()),
  back: (order) => openPlan(planBack(order)),
  drain: (name) => openPlan(planDrain(name)),
  undrain: (name) => openPlan(planUndrain(name)),
  autopilot: (setting) => openPlan(planAutopilot(setting)),
  "close-plan": () => $("plan").close(),
  log(address) {
    state.log = newLog(address);
    $("log").showModal();
  },
  "close-log": () => $("log").close(),
  finish: (id) => openPlan(planFinish(state.moves.find((m) => m.id === id))),
  async apply(how) {
    const { plan } = state;
    const request = how === "stage" ? { ...plan.request, stage: true, key: `${plan.request.key}-stage` } : plan.request;
    Object.assign(plan, { ordering: true, failure: "" });
    show();
    let answer = {};
    try {
      if (plan.first) await change(...plan.first);
      plan.first = undefined; // a second try must not undo what another operator has done since
      if (request) answer = await change(plan.procedure, request);
    } catch (error) {
      plan.failure = error.message;
      if (error.code !== "failed_precondition" || plan !== state.plan || !$("plan").open) throw error;
      return openPlan({ title: plan.title, to: plan.to, fetch: plan.fetch, failure: `Refused: ${error.message}. This is how things are now.` });
    } finally {
      plan.ordering = false;
    }
    const { moves = [], refusals = [] } = answer;
    if (refusals.length > 0) toast(`${counted(refusals.length, "move")} refused: ${refusals[0].reason}`);
    if (plan === state.plan) {
      $("plan").close();
      if (request) state.chosen.clear();
    }
    if (request) Object.assign(state, { move: moves[0], waits: undefined });
    await Promise.all([refreshMoves(), refreshStatus()]);
  },
  "show-move"(id) {
    Object.assign(state, { move: state.moves.find((m) => m.id === id), waits: undefined });
    refreshMoves();
  },
  "more-moves": (order) => showMore(state.ledger, order),
  cancel: (id) => steer("Cancel", { ids: [id] }),
  "cancel-order": (order) => steer("Cancel", { order }),
  pause: (order) => steer("Steer", { order, paused: true }),
  resume: (order) => steer("Steer", { order, paused: false }),
};

async function act(action, subject) {
  try {
    await actions[action](subject);
  } catch (error) {
    if (error.code !== "signed_out") toast(error.message);
  }
  show();
}

document.addEventListener("click", (click) => {
  const { dataset } = click.target.closest("[data-do]") ?? {};
  if (!dataset || repeats(click, dataset.do)) return;
  if (strays(click, dataset.do)) toast("The page has changed under the pointer, so nothing was done. Look, and click again.");
  else act(dataset.do, dataset.on);
});
document.addEventListener("keydown", ({ key, target }) => {
  if (key === "Enter" && target.matches("tr")) target.click();
});
$("plan").addEventListener("change", ({ target }) => act("preview", target.value));
$("log").addEventListener("close", () => {
  state.log = undefined;
  $("log").replaceChildren();
});
$("search").addEventListener("input", ({ target }) => look({ search: target.value.trim(), group: undefined }, true));
$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn($("token").value.trim());
  $("token").value = "";
});
addEventListener("hashchange", () => signIn(takeTokenFromURL()));
addEventListener("resize", show);

if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
show();
