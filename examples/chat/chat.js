// The page uses only fetch and EventSource. client/typescript does the same for you, with more care.
const $ = (id) => document.getElementById(id);
const pause = () => new Promise((wake) => setTimeout(wake, 500));
let pass; // the gateway, the room's address, and a token for that

async function signIn() {
  const response = await fetch(`/sign-in?${new URLSearchParams({ name: $("name").value, room: $("room").value })}`, { method: "POST" });
  if (!response.ok) throw new Error(await response.text());
  pass = await response.json();
}

function show(author, text, className = "") {
  const list = $("messages"), atEnd = list.scrollHeight - list.scrollTop - list.clientHeight < 40;
  const item = Object.assign(document.createElement("li"), { className });
  item.append(Object.assign(document.createElement("b"), { textContent: author }), text);
  list.append(item);
  if (atEnd) item.scrollIntoView();
}

function showMessage(body) {
  const end = body.indexOf("\n");
  show(`${body.slice(0, end)}: `, body.slice(end + 1));
}

// listen goes on after an id. The browser resumes by itself, but gives up once it is refused, as it is when the token has expired.
function listen(after) {
  const source = new EventSource(`${pass.gateway}/v1/subscribe/${pass.address}/messages?after=${after}&access_token=${pass.token}`);
  const on = (name, handle) => source.addEventListener(name, (event) => { after = event.lastEventId; handle(event.data); });
  on("message", showMessage);
  on("base64", (data) => showMessage(new TextDecoder().decode(Uint8Array.from(atob(data), (c) => c.charCodeAt(0)))));
  on("gap", () => show("", "Some messages are no longer kept.", "gap"));
  source.onopen = () => ($("status").textContent = "");
  source.onerror = async () => {
    $("status").textContent = "Connecting…";
    if (source.readyState !== EventSource.CLOSED) return;
    await pause();
    await signIn().catch(() => {});
    listen(after);
  };
}

// post sends a message until it has an outcome. Every attempt has the same identity, so it appears once.
async function post(text) {
  const identity = `${crypto.randomUUID()}/1/${Date.now()}`;
  for (; ; await pause()) {
    const headers = { Authorization: `Bearer ${pass.token}`, "Meridian-Call": identity };
    const response = await fetch(`${pass.gateway}/v1/call/${pass.address}/post`, { method: "POST", headers, body: text }).catch(() => undefined);
    if (response?.ok) return;
    const problem = await response?.json().catch(() => undefined);
    if (problem?.code === "unauthenticated") await signIn().catch(() => {});
    else if (problem && !problem.retryable) throw new Error(problem.detail ?? problem.title);
  }
}

const complain = (error) => ($("status").textContent = error.message);

$("join").onsubmit = (event) => {
  event.preventDefault();
  signIn().then(() => {
    if ($("join").hidden) return; // it was sent twice
    document.title = document.querySelector("h1").textContent = `${$("name").value} in ${$("room").value}`;
    [$("join").hidden, $("post").hidden] = [true, false];
    $("text").focus();
    listen(0);
  }, complain);
};

let sent = Promise.resolve(); // messages go one at a time, so they keep their order
$("post").onsubmit = (event) => {
  event.preventDefault();
  const text = $("text").value;
  $("text").value = "";
  sent = sent.then(() => post(text)).catch(complain);
};
