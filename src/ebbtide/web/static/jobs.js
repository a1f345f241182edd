// How a job appears in a table, and the pieces that the fleet and job views share.
"use strict";

const ENDED = new Set(["completed", "failed", "cancelled"]);
const GAUGE_TOP = 1.5;

const statePill = (job) => h("span", { class: `pill ${job.state}` }, job.state);
const jobLink = (job) => h("a", { href: `#job=${encodeURIComponent(job.id)}` }, job.name, " ", h("small", {}, job.id));
const isResizing = (job) => job.wanted && job.wanted !== job.workers && !ENDED.has(job.state);
const sizeText = (job) => (isResizing(job) ? `${job.workers} → ${job.wanted}` : number(job.workers));
const joined = (...parts) => parts.filter(Boolean).join("; ");
const placeText = (job) => job.place && `place ${job.place.number}${job.limits.priority ? `, priority ${job.limits.priority}` : ""}`;
const timeText = (job) => cloudTime(job.time_s || null);
const coresOf = (job) => job.claim ?? job.workers * (job.width ?? 1);
const coresText = (job) => number(coresOf(job), Number.isInteger(coresOf(job)) ? 0 : 1);

let speed = 1; // the cluster's, which each view sets as it refreshes

// Slack and a job's time are on the cloud's clock. On a cluster where that differs from the real one, they say so.
const cloudTime = (seconds) => duration(seconds) + (speed === 1 || seconds === null ? "" : " cloud time");
const speedNote = () => (speed === 1 ? "" : `Cloud time runs ${speed}× as fast as real time. Slack, jobs' times and machine-minutes are in cloud time; times of day are real.`);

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
  owner: ["Owner", "owner", (job) => job.owner],
  state: ["State", "state", statePill],
  workers: ["Workers", "number", sizeText],
  cores: ["Cores", "number", coresText],
  fixed: ["Fixed size", "number", (job) => number(job.limits.workers)],
  iteration: ["Iteration", "number", (job) => number(job.iteration)],
  load: ["Load", "load", loadGauge],
  slack: ["Slack", "number", (job) => h("span", { class: job.slack_s < 0 ? "bad" : null }, cloudTime(job.slack_s))],
  time: ["Time", "number", timeText],
  resizes: ["Changes", "number", (job) => number(job.resizes)],
  cost: ["Machine-min", "number", (job) => number(job.machine_minutes, 1)],
  stored: ["Stored", "number", (job) => bytesText(job.stored_bytes)],
  reason: ["Reason", "reason", (job) => h("span", {}, job.late && h("div", { class: "bad" }, job.late), joined(placeText(job), job.reason, job.how_to_resume))],
};

const jobTable = (names, empty) => new Table(names.map((name) => JOB_COLUMNS[name]), empty);
