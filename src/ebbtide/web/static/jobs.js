// How a job appears in a table, and the pieces that the fleet and job views share.
"use strict";

const ENDED = new Set(["completed", "failed", "cancelled"]);
const GAUGE_TOP = 1.5;

const statePill = (job) => h("span", { class: `pill ${job.state}` }, job.state);
const clipped = (text) => h("span", { class: "clip", title: text }, text);
const jobLink = (job) => h("a", { class: "clip", href: `#job=${encodeURIComponent(job.id)}`, title: `${job.name} (${job.id})` }, job.name, h("small", {}, job.id));
const isResizing = (job) => job.wanted && job.wanted !== job.workers && !ENDED.has(job.state);
const sizeText = (job) => (isResizing(job) ? `${job.workers} → ${job.wanted}` : number(job.workers));
const coresOf = (job) => job.claim ?? job.workers;
const coresText = (job) => number(coresOf(job), Number.isInteger(coresOf(job)) ? 0 : 1);
const elapsed = (job, now) => (job.started_at === null ? null : (job.finished_at ?? now) - job.started_at);

// The load as a needle, over the stretch between its two thresholds.
function loadGauge(job) {
  if (!job.load) return NONE;
  const share = (value) => `${Math.round((100 * Math.min(Math.max(value, 0), GAUGE_TOP)) / GAUGE_TOP)}%`;
  const outside = job.load > (job.upper ?? Infinity) ? "above" : job.load < (job.lower ?? 0) ? "below" : "";
  return h(
    "span",
    { class: "gauge", title: `lower threshold ${number(job.lower, 2)}, upper ${number(job.upper, 2)}` },
    h("span", { class: `track ${outside}`, style: { "--lower": share(job.lower ?? 0), "--upper": share(job.upper ?? 0), "--load": share(job.load) } }),
    number(job.load, 2),
  );
}

const JOB_COLUMNS = {
  job: ["Job", "name", jobLink],
  state: ["State", "state", statePill],
  workers: ["Workers", "number", sizeText],
  cores: ["Cores", "number", coresText],
  fixed: ["Fixed size", "number", (job) => number(job.limits.workers)],
  iteration: ["Iteration", "number", (job) => number(job.iteration)],
  load: ["Load", "load", loadGauge],
  slack: ["Slack", "number", (job) => h("span", { class: job.slack_s < 0 ? "bad" : null }, duration(job.slack_s))],
  time: ["Time", "number", (job) => duration(elapsed(job, job.finished_at))],
  resizes: ["Changes", "number", (job) => number(job.resizes)],
  cost: ["Machine-min", "number", (job) => number(job.machine_minutes, 1)],
  stored: ["Stored", "number", (job) => bytesText(job.stored_bytes)],
  reason: ["Reason", "reason", (job) => (job.late ? h("span", { class: "bad" }, clipped([job.late, job.reason].filter(Boolean).join("; "))) : clipped(job.reason))],
};

const jobTable = (names, empty) => new Table(names.map((name) => JOB_COLUMNS[name]), empty);
