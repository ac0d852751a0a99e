// The log of one service, which is followed while its dialog is open.

import { ask } from "./api.js";
import { $, does, empty, h, render } from "./dom.js";

const rows = 1000;
const overdueMs = 2000;

export const newLog = (address) => ({ address, lines: [], shown: { lines: [] } });

// fetchLog keeps its errors in the dialog: a token that may not read this log may still use the console.
export async function fetchLog(log) {
  const overdue = setTimeout(() => { log.trouble ||= "its group is slow to answer"; }, overdueMs);
  try {
    const { lines = [], next, more } = await ask("Logs", { address: log.address, after: log.next });
    const all = log.lines.concat(lines);
    // A page that leads nowhere says nothing of whether more is to come.
    if (next !== log.next) log.whole = !more;
    Object.assign(log, { lines: all.slice(-rows), cut: log.cut || all.length > rows, next, trouble: "" });
  } catch (error) {
    log.trouble = error.message;
  } finally {
    clearTimeout(overdue);
  }
}

const styles = { KIND_ERROR: "div.bad", KIND_SEND: "div.warn", KIND_DROPPED: "div.quiet" };

const line = ({ kind, time, handler, instance, text = "" }) => h(styles[kind] ?? "div", {},
  time && h("span.quiet", {}, `${new Date(time).toLocaleTimeString()} ${instance ? `${instance} ` : ""}${handler}: `),
  kind === "KIND_DROPPED" ? `[${text}]` : text);

export function showLog({ log }) {
  if (!log) return;
  const before = $("log-lines");
  const atEnd = !before || before.scrollHeight - before.scrollTop - before.clientHeight < 8;
  // Old lines are dropped as new ones come, so the text stands still only if all of it is held.
  if (atEnd) log.shown = { lines: log.lines, cut: log.cut };
  const { lines, cut } = log.shown;
  render("log",
    h("div.title", {}, h("h2", {}, `Log of ${log.address}`), h("button", does("close-log"), "Close")),
    h("p.bad", { hidden: !log.trouble }, log.trouble && `The log can't be read now: ${log.trouble}`),
    h("div.scroll", { id: "log-lines" },
      cut && line({ kind: "KIND_DROPPED", text: `only the last ${rows} lines are shown` }),
      !log.trouble && lines.length === 0 && empty(log.whole ? "It has printed nothing, and nothing has failed." : "Reading the log…"),
      lines.map(line)),
    lines.at(-1) !== log.lines.at(-1) && h("p.aside", {}, "More has been printed. Scroll to the end to follow it."));
  if (atEnd) $("log-lines").scrollTop = $("log-lines").scrollHeight;
}
