// Picks the view from the address, keeps the token, and polls the controller.
"use strict";

const POLL_MS = 1000;
const CALL_MS = 10000;
const TOKEN = "ebbtide-token";

class CallError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function api(path) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN) ?? "")}` };
  const reply = await fetch(`/v1/${path}`, { headers, signal: AbortSignal.timeout(CALL_MS) }).catch(() => {
    throw new CallError(0, "The controller does not answer. Jobs iterate on without it. Trying again.");
  });
  const body = await reply.json();
  if (reply.ok) return body;
  const advice = reply.status === 503 ? ". If another controller leads now, ebbtide dashboard prints its address." : "";
  throw new CallError(reply.status, body.error + advice);
}

function askForToken() {
  const field = h("input", { type: "password", required: "", "aria-label": "Token", placeholder: "Token", autocomplete: "off" });
  const submit = (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN, field.value.trim());
    route();
  };
  const refused = sessionStorage.getItem(TOKEN) ? "That token was refused. " : "";
  const advice = h("p", {}, refused, "Open the address that ", h("code", {}, "ebbtide dashboard"), " prints, or paste the token from the cluster's client.json.");
  const form = h("form", { submit }, field, h("button", {}, "Open"));
  document.getElementById("view").replaceChildren(h("div", { class: "gate" }, card("This page needs the cluster's token", "", advice, form)));
}

function showHealth(word, message) {
  const [pulse, banner] = ["pulse", "banner"].map((id) => document.getElementById(id));
  pulse.textContent = word;
  pulse.classList.toggle("live", word === "live");
  banner.hidden = !message;
  banner.textContent = message ?? "";
}

let current = null;

async function poll(view) {
  while (current === view) {
    try {
      if (!document.hidden) await view.refresh();
      if (current !== view) return;
      showHealth("live");
      document.title = `${view.title} · Ebbtide`;
      const trail = document.getElementById("trail");
      redraw(trail, [view.constructor.name, view.title], () => [h("a", { href: "#" }, "Fleet"), ...(view instanceof JobView ? [clipped(view.title)] : [])]);
    } catch (error) {
      if (current !== view) return;
      if (error.status === 401) {
        showHealth("locked");
        return askForToken();
      }
      showHealth("stale", error.message);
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
  current = place.get("job") ? new JobView(api, place.get("job")) : new FleetView(api);
  document.getElementById("view").replaceChildren(current.node);
  scrollTo(0, 0);
  poll(current);
}

addEventListener("hashchange", route);
route();
