// Draws the comparison that is embedded in the page.
"use strict";

const PALETTE = ["sea", "sand", "kelp", "iris", "rose", "coral"];

const comparison = JSON.parse(document.getElementById("data").textContent);
const { runs, baseline } = comparison;
const others = runs.filter((run) => run.label !== baseline);
const colour = (run) => (run.label === baseline && others.length ? "var(--muted)" : `var(--${PALETTE[Math.max(0, others.indexOf(run)) % PALETTE.length]})`);
const lines = (points, looks) => runs.map((run) => ({ label: run.label, colour: colour(run), points: points(run), ...looks }));
const times = (value) => (value === null || value === undefined ? NONE : `${number(value, 3)}×`);
const dearest = Math.max(...runs.map((run) => run.machine_minutes), 1);

const summary = new Table(
  [
    ["Policy", "state", (run) => h("b", {}, run.label)],
    ["Bill", "", (run) => h("span", { class: "bar", style: { "--share": `${(100 * run.machine_minutes) / dearest}%`, "--tone": colour(run) } })],
    ["Machine-min", "number", (run) => number(run.machine_minutes)],
    [`Bill over ${baseline}`, "number", (run) => times(run.bill_ratio)],
    ["Median time", "number", (run) => times(run.time_ratios[run.time_ratios.length >> 1])],
    ["Worst time", "number", (run) => times(run.time_ratios.at(-1))],
    ["Finished", "number", (run) => h("span", { class: run.finished < comparison.jobs.length ? "bad" : null }, number(run.finished))],
    ["Resizes", "number", (run) => number(run.resizes)],
    ["Moves", "number", (run) => number(run.moves)],
    ["Rollbacks", "number", (run) => number(run.rollbacks)],
  ],
  "",
);
summary.show(runs);

const workers = new Plot({ label: "Workers over time", time: "elapsed", height: 260 });
workers.show(lines((run) => run.workers));

const lateness = new Plot({ label: "Each job's time over the baseline's", time: null, zero: false, digits: 3, unit: "×", height: 240, formatX: (x) => `${number(x)}%` });
const spread = (ratios) => ratios.flatMap((ratio, rank) => [rank, rank + 1].map((edge) => [(100 * edge) / ratios.length, ratio]));
lateness.show(lines((run) => spread(run.time_ratios)));

const size = new Plot({ label: "One job's size over time", time: "elapsed", height: 240 });
const showJob = (name) => size.show(lines((run) => run.sizes[name], { step: true }));
const chooser = h("select", { "aria-label": "Job", change: () => showJob(comparison.jobs[chooser.selectedIndex]) }, comparison.jobs.map((name) => h("option", {}, name)));
showJob(comparison.jobs[0]);

const modes = [...new Set(runs.map((run) => ({ simulate: "simulated in virtual time", replay: "replayed on real processes" })[run.mode]))];
document.title = `${comparison.workload} · Ebbtide`;
document.getElementById("view").append(
  h(
    "div", { class: "stack" },
    h("div", { class: "heading" }, h("h1", {}, comparison.workload), h("span", { class: "note" }, `${count(comparison.jobs.length, "job")}, ${modes.join(" and ")}`)),
    card("Policies", `times are each job's, over its time under ${baseline}`, summary.node),
    card("Workers", "of all jobs together", workers.node),
    h("div", { class: "pair" }, card("Time", `over that under ${baseline}; jobs from quickest to slowest`, lateness.node), card("One job's workers", chooser, size.node)),
  ),
);
