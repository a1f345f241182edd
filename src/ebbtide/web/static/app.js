// Picks the view from the address, keeps the token, and polls the controller.
"use strict";

const POLL_MS = 1000;
const CALL_MS = 10000;
const STALE_S = 4; // figures older than this are not called live
const ASK_AGAIN = "If another controller leads now, ebbtide dashboard prints its address.";
const TOKEN = `ebbtide-token ${location.pathname}`; // one proxy may serve several clusters

class CallError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function api(path) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN) ?? "")}` };
  const noAnswer = () => {
    throw new CallError(0, `The controller does not answer, or the cluster is down. ${ASK_AGAIN}`);
  };
  const reply = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(CALL_MS) }).catch(noAnswer);
  const body = await reply.json().catch(noAnswer); // a proxy answers in its place with a page of its own
  if (reply.ok) return body;
  throw new CallError(reply.status, reply.status === 503 ? `${body.error}. ${ASK_AGAIN}` : body.error);
}

function showView(node) {
  for (const old of document.querySelectorAll(".chart")) old.chart.plot?.destroy(); // or uPlot would keep it in memory
  document.getElementById("view").replaceChildren(node);
}

function useToken(token) {
  sessionStorage.setItem(TOKEN, token);
  route();
}

// The token can run code on the cluster, so it is kept no longer than the tabs. A new tab asks the open ones for it.
const otherTabs = new BroadcastChannel(TOKEN);
otherTabs.onmessage = ({ data: token }) => {
  const mine = sessionStorage.getItem(TOKEN);
  if (token && !mine) useToken(token);
  else if (!token && mine && current.shownAt) otherTabs.postMessage(mine);
};

function askForToken() {
  otherTabs.postMessage(null);
  const field = h("input", { type: "password", required: "", "aria-label": "Token", placeholder: "Token", autocomplete: "off" });
  const submit = (event) => {
    event.preventDefault();
    useToken(field.value.trim());
  };
  const refused = sessionStorage.getItem(TOKEN) ? "That token was refused. " : "";
  const advice = h("p", {}, refused, "Open the address that ", h("code", {}, "ebbtide dashboard"), " prints, or paste the token from your client file.");
  const form = h("form", { submit }, field, h("button", {}, "Open"));
  showView(h("div", { class: "gate" }, card("This page needs the cluster's token", "", advice, form)));
}

let current = null; // the view; `poll` notes on it when it was last refreshed, and the error of its last refresh

// Says how old the figures are, in the part of the page that stays in sight.
function showHealth() {
  const { shownAt, error } = current;
  const [pulse, banner] = ["pulse", "banner"].map((id) => document.getElementById(id));
  const age = shownAt ? Math.round(Date.now() / 1000 - shownAt) : null;
  const locked = error?.status === 401;
  const live = !error && age !== null && age < STALE_S;
  pulse.textContent = locked ? "locked" : live ? "live" : shownAt ? `${age < 60 ? `${age} s` : duration(age)} old` : "connecting";
  pulse.classList.toggle("live", live);
  document.body.classList.toggle("stale", !live && !locked);
  const since = shownAt ? `These figures are from ${clock(shownAt)}, and jobs may have stopped since. ` : "";
  banner.hidden = !error || locked;
  redraw(banner, [since, error?.message], () => (error ? since + error.message : ""));
}

async function poll(view) {
  while (current === view) {
    if (!document.hidden) {
      view.error = await view.refresh().catch((error) => error);
      if (current !== view) return;
      if (view.error?.status === 401) {
        view.shownAt = null;
        showHealth();
        return askForToken();
      }
      if (!view.error) view.shownAt = Date.now() / 1000;
      showHealth();
      document.title = `${view.title} · Ebbtide`;
      const name = view instanceof JobView ? [h("span", { class: "ending" }, h("bdi", {}, view.title))] : [];
      redraw(document.getElementById("trail"), [view.constructor.name, view.title], () => [h("a", { href: "#" }, "Fleet"), ...name]);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

function route() {
  const place = new URLSearchParams(location.hash.slice(1));
  if (place.has("token")) {
    // Out of the address, so that it is not bookmarked, shared or caught in a screenshot.
    sessionStorage.setItem(TOKEN, place.get("token"));
    place.delete("token");
    history.replaceState(null, "", `#${place}`);
  }
  current = place.get("job") ? new JobView(api, place.get("job")) : new FleetView(api, place.get("filter") ?? "");
  showView(current.node);
  scrollTo(0, 0);
  poll(current);
}

addEventListener("hashchange", route);
route();
setInterval(showHealth, POLL_MS); // a call to a frozen controller takes CALL_MS to fail
