// One job: its load between the two thresholds, its size and slack, and its saves and rollbacks.
"use strict";

const LOG_LINES = 300;

class JobView {
  constructor(api, id) {
    this.api = (part) => api(`jobs/${encodeURIComponent(id)}/${part}`);
    this.title = id;
    this.logAfter = 0;
    this.lines = [];
    this.heading = h("div", { class: "heading" });
    this.problem = h("pre", { class: "banner", hidden: "" });
    this.tiles = h("div", { class: "tiles" });
    this.why = h("dl", { class: "why" });
    this.load = new Plot({ label: "Load and thresholds over time", digits: 2 });
    this.size = new Plot({ label: "Workers and cores over time" });
    this.slack = new Plot({ label: "Slack over time", height: 150, digits: 1, unit: " s" });
    this.saves = new Plot({ label: "Iterations done and saved over time", height: 150 });
    this.events = new Table(
      [
        ["When", "when", (event) => clock(event.last_at)],
        ["Event", "state", (event) => event.kind + (event.count > 1 ? ` ×${event.count}` : "")],
        ["Message", "", (event) => event.message],
      ],
      "Nothing has been decided yet.",
    );
    this.log = h("pre", { class: "log" });
    this.logCard = fill(card("Log", `the last ${LOG_LINES} lines`, this.log), { hidden: "" }, []);
    this.node = h(
      "div", { class: "stack" },
      this.heading,
      this.problem,
      this.tiles,
      h(
        "div", { class: "pair" },
        card("Load", "it grows above the upper threshold, and shrinks below the lower", this.load.node),
        card("Size", "workers, and the cores that they are guaranteed", this.size.node),
        card("Slack", "seconds in hand against the promised time", this.slack.node),
        card("Saves and rollbacks", "iterations; a red line marks a rollback", this.saves.node),
      ),
      card("Why this size", "", this.why),
      card("Decisions", "newest first", this.events.node),
      this.logCard,
    );
  }

  async refresh() {
    const [why, series, logs] = await Promise.all([this.api("explain"), this.api("series"), this.api(`logs?after=${this.logAfter}`)]);
    const job = why.job;
    this.title = job.name;
    const about = `${job.id} · ${job.spec.entry} · ${count(job.spec.blocks, "block")} · ${job.policy} policy`;
    redraw(this.heading, [job.state, about], () => [h("h1", {}, job.name), statePill(job), h("span", { class: "note" }, about)]);
    const problem = job.error ?? (job.save_trouble && `Saving is delayed: ${job.save_trouble}`) ?? job.late;
    this.problem.hidden = !problem;
    redraw(this.problem, problem, () => problem ?? "");
    const answers = [["Size", why.size], ["Growing", why.not_growing], ["Shrinking", why.not_shrinking]];
    redraw(this.why, answers, () => answers.flatMap(([term, text]) => [h("dt", {}, term), h("dd", {}, text)]));
    this.showTiles(job, series.samples.at(-1)?.at ?? job.started_at);
    this.showPlots(job, series.samples);
    this.events.show(why.decisions.toReversed());
    this.showLogs(logs);
  }

  showTiles(job, now) {
    const { limits } = job;
    const pinned = job.pinned === null ? "" : `, pinned at ${job.pinned}`;
    const tiles = [
      ["Workers", sizeText(job), `fixed size ${limits.workers}, limits ${limits.min_workers}–${limits.max_workers}${pinned}`],
      ["Cores", coresText(job), job.claim === null ? "one for each worker" : "guaranteed; it may borrow idle ones"],
      ["Iteration", number(job.iteration), `${number(job.saved ?? 0)} saved, after ${duration(elapsed(job, now))}`],
      ["Slack", duration(job.slack_s), `may take ${number(limits.stretch, 2)}× its fixed-size time`, job.slack_s < 0 ? "bad" : ""],
      ["Resizes and moves", number(job.resizes), count(job.rollbacks, "rollback")],
      ["Cost", number(job.machine_minutes, 1), `machine-minutes; ${bytesText(job.stored_bytes)} stored`],
    ];
    redraw(this.tiles, tiles, () => tiles.map((parts) => tile(...parts)));
  }

  showPlots(job, samples) {
    const line = (label, value, colour, looks) => ({ label, colour, points: samples.map((sample) => [sample.at, value(sample)]), ...looks });
    const marks = samples
      .filter((sample, index) => index && sample.rollbacks > samples[index - 1].rollbacks)
      .map((sample) => ({ x: sample.at, colour: "var(--coral)", label: `rollback ${sample.rollbacks}, at ${clock(sample.at)}` }));
    const measured = (field) => (sample) => (sample.load ? sample[field] : null); // a load of 0 means none is known yet
    const upper = line("upper", measured("upper"), "var(--sand)", { dashed: true });
    const lower = line("lower", measured("lower"), "var(--kelp)", { dashed: true });
    this.load.show([line("load", measured("load"), "var(--sea)"), upper, lower], { band: [upper, lower] });
    this.size.show(
      [
        line("workers", (sample) => sample.workers, "var(--sea)", { step: true }),
        line("cores", coresOf, "var(--iris)", { step: true, area: true }),
        line("fixed size", () => job.limits.workers, "var(--muted)", { dashed: true }),
      ],
      { marks },
    );
    this.slack.show([line("slack", (sample) => sample.slack_s, "var(--kelp)", { area: true })]);
    this.saves.show(
      [line("done", (sample) => sample.iteration, "var(--sea)"), line("saved", (sample) => sample.saved ?? 0, "var(--iris)", { step: true, area: true })],
      { marks },
    );
  }

  showLogs(logs) {
    this.logAfter = logs.next;
    if (!logs.lines.length) return;
    const fresh = logs.lines.flatMap((entry) => entry.text.trimEnd().split("\n").map((text) => `${clock(entry.at)}  ${text}`));
    this.lines = this.lines.concat(fresh).slice(-LOG_LINES);
    const atEnd = this.log.scrollTop + this.log.clientHeight >= this.log.scrollHeight - 4;
    this.logCard.hidden = false;
    this.log.textContent = this.lines.join("\n");
    if (atEnd) this.log.scrollTop = this.log.scrollHeight;
  }
}
