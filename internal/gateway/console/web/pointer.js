// The page changes by itself. This keeps a click from landing on something that the user didn't aim at.

import { $ } from "./dom.js";

// These act with no further question. Pause and Resume share a place.
const rash = { cancel: "cancel", "cancel-order": "cancel-order", pause: "pause", resume: "pause", apply: "apply" };

function controlAt(element) {
  const { do: action, on } = element.closest?.("[data-do]")?.dataset ?? {};
  return `${rash[action] ?? action} ${on}`;
}

let touching = false;
let aim; // where the pointer came to rest, and on what

document.addEventListener("pointermove", ({ pointerType, clientX: x, clientY: y, target }) => {
  touching = pointerType === "touch";
  if (x !== aim?.x || y !== aim?.y) aim = { x, y, control: controlAt(target) };
});
document.addEventListener("pointerdown", ({ pointerType }) => { touching = pointerType === "touch"; });
document.addEventListener("wheel", () => { aim = undefined; }, { passive: true });

// pointsAt is false for a finger, which leaves an element hovered after it has gone.
export const pointsAt = (id) => !touching && $(id).matches(":hover");

// repeats reports whether a click is the second of a double click, on whatever has taken the first one's place.
export const repeats = ({ detail }, action) => action in rash && detail > 1;

// strays reports whether a control has slid under the resting pointer. The click after that is taken to be meant.
export function strays({ detail, target }, action) {
  if (!aim || touching || detail === 0) return false; // 0 is the keyboard's
  const aimedAt = aim.control;
  aim.control = controlAt(target);
  return action in rash && aimedAt !== aim.control;
}
