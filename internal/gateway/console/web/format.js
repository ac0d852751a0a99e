// Figures as an operator reads them. Each function takes what the API sends, a missing zero included.

export const num = (value) => Number(value ?? 0);

export const count = (value) => Math.round(num(value)).toLocaleString("en-US");

export const counted = (n, noun) => `${count(n)} ${noun}${num(n) === 1 ? "" : "s"}`;

const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
export const compact = (value) => compactFormat.format(Math.round(num(value)));

export function percent(value) {
  const p = 100 * num(value);
  return `${p.toFixed(p > 0 && p < 9.5 ? 1 : 0)}%`;
}

export function size(value) {
  let n = num(value);
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  for (; n >= 1024 && units.length > 1; units.shift()) n /= 1024;
  return `${n.toFixed(n < 10 && units[0] !== "B" ? 1 : 0)} ${units[0]}`;
}

// ms reads a protobuf Duration, such as "1.5s".
export const ms = (duration) => 1000 * parseFloat(duration ?? "0");

export function time(millis) {
  if (millis < 9.95) return `${+millis.toFixed(1)} ms`;
  if (millis < 999.5) return `${millis.toFixed(0)} ms`;
  if (millis < 60_000) return `${+(millis / 1000).toFixed(1)} s`;
  return `${Math.floor(millis / 60_000)} min ${Math.floor(millis / 1000) % 60} s`;
}

// word turns PHASE_FROZEN into frozen.
export const word = (name = "") => name.slice(name.indexOf("_") + 1).toLowerCase();
