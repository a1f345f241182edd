// Draws the comparison that is embedded in the page.
"use strict";

const PALETTE = ["sea", "sand", "kelp", "iris", "rose", "coral"];

const comparison = JSON.parse(document.getElementById("data").textContent);
const { runs, baseline } = comparison;
const others = runs.filter((run) => run.label !== baseline);
const colour = (run) => (run.label === baseline && others.length ? "muted" : PALETTE[Math.max(0, others.indexOf(run)) % PALETTE.length]);
const lines = (points, looks) => runs.map((run) => ({ label: run.label, colour: colour(run), points: points(run), ...looks }));
const times = (value) => (value === null || value === undefined ? NONE : `${number(value, 3)}×`);
const median = (sorted) => (sorted.length ? (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2 : null);
const lateJobs = ({ late }) => h("span", { class: "bad" }, late?.length ? `Late: ${late.join(", ")}` : "");
// A run alone has nothing to be compared with, so its times are in seconds.
const compared = runs.length > 1;
const [timesOf, timeText] = compared ? [(run) => run.time_ratios, times] : [(run) => run.times_s, duration];
const judged = runs[0].late !== null;
const dearest = Math.max(...runs.map((run) => run.machine_minutes), 1);

const summary = new Table(
  [
    ["Policy", "state", (run) => h("b", {}, run.label)],
    ["Bill", "", (run) => h("span", { class: "bar", style: { "--share": `${(100 * run.machine_minutes) / dearest}%`, "--tone": `var(--${colour(run)})` } })],
    ["Machine-min", "number", (run) => number(run.machine_minutes)],
    compared && [`Bill over ${baseline}`, "number", (run) => times(run.bill_ratio)],
    ["Median time", "number", (run) => timeText(median(timesOf(run)))],
    ["Worst time", "number", (run) => timeText(timesOf(run).at(-1))],
    judged && ["Late", "number", (run) => h("span", { class: run.late.length ? "bad" : null }, number(run.late.length))],
    ["Finished", "number", (run) => h("span", { class: run.finished < comparison.jobs.length ? "bad" : null }, number(run.finished))],
    ["Resizes", "number", (run) => number(run.resizes)],
    ["Moves", "number", (run) => number(run.moves)],
    ["Rollbacks", "number", (run) => number(run.rollbacks)],
    ["", "reason", lateJobs],
  ].filter(Boolean),
  "",
);
summary.show(runs);

const workers = new Chart({ label: "Workers over time", time: "elapsed", height: 260 });
workers.show(lines((run) => run.workers));

const scale = compared ? { zero: false, digits: 3, unit: "×" } : { unit: " s" };
const lateness = new Chart({ label: "Each job's time", time: null, ...scale, height: 240, formatX: (x) => `${number(x)}%` });
const spread = (ratios) => [...ratios, ...ratios.slice(-1)].map((ratio, rank) => [(100 * rank) / ratios.length, ratio]);
lateness.show(lines((run) => spread(timesOf(run)), { step: true }));

const size = new Chart({ label: "One job's size over time", time: "elapsed", height: 240 });
const showJob = (name) => size.show(lines((run) => run.sizes[name], { step: true }));
const chooser = h("select", { "aria-label": "Job", change: () => showJob(comparison.jobs[chooser.selectedIndex]) }, comparison.jobs.map((name) => h("option", {}, name)));
showJob(comparison.jobs[0]);

const modes = [...new Set(runs.map((run) => ({ simulate: "simulated in virtual time", replay: "replayed on real processes" })[run.mode]))];
document.title = `${comparison.workload} · Ebbtide`;
document.getElementById("view").append(
  h(
    "div", { class: "stack" },
    h("div", { class: "heading" }, h("h1", {}, comparison.workload), h("span", { class: "note" }, `${count(comparison.jobs.length, "job")}, ${modes.join(" and ")}; times are the workload's own`)),
    card("Policies", [compared && `times are each job's, over its time under ${baseline}`, !judged && "to see which jobs were late, compare a policy with fixed"].filter(Boolean).join("; "), summary.node),
    card("Workers", "of all jobs together", workers.node),
    h("div", { class: "pair" }, card("Time", `${compared ? `over that under ${baseline}` : "in seconds"}; jobs from quickest to slowest`, lateness.node), card("One job's workers", chooser, size.node)),
  ),
);
