// Views build fresh elements on every refresh, and render patches the page to match, so that focus,
// scrolling and a click in progress survive. Strings only ever become text.

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value === false || value === undefined) continue;
    if (name === "style") element.style.cssText = value; // the policy forbids the attribute
    else element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter((c) => c || c === 0));
  return element;
}

// h makes an element from "tag.class.class".
export function h(spec, attributes = {}, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = build(document.createElement(tag), attributes, children);
  element.classList.add(...classes);
  return element;
}

export function svg(tag, attributes = {}, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const $ = (id) => document.getElementById(id);

const rendered = new Set();

export function render(id, ...children) {
  rendered.add(id);
  const focused = document.activeElement, control = $(id).contains(focused) && focused.closest("[data-on]");
  patchChildren($(id), h("div", {}, children));
  if (control && !focused.isConnected) refocus($(id), control, focused);
}

// refocus follows a control that has changed its place, and so has been replaced.
function refocus(root, control, focused) {
  const { do: action, on } = control.dataset;
  const heir = [...root.querySelectorAll("[data-on]")].find(({ dataset }) => dataset.do === action && dataset.on === on);
  (focused === control ? heir : heir?.querySelector(focused.localName))?.focus({ preventScroll: true });
}

// erase takes all that has been rendered off the page.
export function erase() {
  for (const id of rendered) $(id).replaceChildren();
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  wanted.forEach((node, i) => {
    const current = old.childNodes[i];
    if (current) patch(current, node);
    else old.append(node);
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

function patch(old, fresh) {
  // An element that stands for something else is replaced, so that a click never lands on a stranger.
  if (old.nodeName !== fresh.nodeName || old.dataset?.on !== fresh.dataset?.on) return old.replaceWith(fresh);
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return;
  }
  for (const { name } of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) === value) continue;
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  // Once a user has touched a control, it no longer follows its attributes.
  const { checked, value } = fresh;
  patchChildren(old, fresh);
  if (old.type === "checkbox") old.checked = checked;
  if (old.nodeName === "SELECT" && old.value !== value) old.value = value;
}

// does makes an element run one of app.js's actions on a subject.
export const does = (action, subject) => ({ "data-do": action, "data-on": subject });

export const meter = (share, kind = "heat") =>
  h(`span.meter.${kind}`, { style: `--share:${Math.min(Math.max(share, 0), 1).toFixed(3)}` }, h("i"));

export const figures = (pairs) =>
  pairs.map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value)));

export const empty = (text) => h("p.empty", {}, text);
