// One job: its load between the two thresholds, its size and slack, and its saves and rollbacks.
"use strict";

const LOAD_ON_WHOLE_CORES = "it grows above the upper threshold, and shrinks below the lower";
const LOAD_ON_SHARED_CORES = "the share of its machines that their jobs need; above the upper threshold they get more room, and below the lower a machine is emptied";

class JobView {
  constructor(api, id) {
    this.api = (part, job = id) => api(`jobs/${encodeURIComponent(job)}/${part}`);
    this.title = id;
    this.heading = h("div", { class: "heading" });
    this.problem = h("pre", { class: "banner", hidden: "" });
    this.resume = h("p", { class: "card resume", hidden: "" });
    this.tiles = h("div", { class: "tiles" });
    this.why = h("dl", { class: "why" });
    this.load = new Chart({ label: "Load and thresholds over time", digits: 2, band: [1, 2] });
    this.loadNote = h("span");
    this.size = new Chart({ label: "Workers and cores over time" });
    this.slack = new Chart({ label: "Slack over time", height: 150, digits: 1, unit: " s" });
    this.saves = new Chart({ label: "Iterations done and saved over time", height: 150 });
    this.events = new Table(
      [
        ["When", "when", (event) => clock(event.last_at)],
        ["Event", "state", (event) => event.kind + (event.count > 1 ? ` ×${event.count}` : "")],
        ["Message", "", (event) => event.message],
      ],
      "Nothing has been decided yet.",
    );
    this.ranks = new RankCard();
    this.eventsCard = card("Decisions", "newest first", this.events.node);
    this.log = new LogCard();
    this.clocks = h("p", { class: "note" });
    this.missing = h("div", { class: "gate", hidden: "" }, card("No such job", "", h("p", {}, h("code", {}, id), " has been deleted, has expired, is not shared with you, or was never on this cluster.")));
    this.details = h(
      "div", { class: "stack" },
      this.heading,
      this.problem,
      this.resume,
      this.tiles,
      this.clocks,
      h(
        "div", { class: "pair" },
        card("Load", this.loadNote, this.load.node),
        card("Size", "workers, and the cores that they need", this.size.node),
        card("Slack", "seconds to spare against the promised time", this.slack.node),
        card("Saves and rollbacks", "iterations; a red line marks a rollback", this.saves.node),
      ),
      this.ranks.node,
      card("Why this size", "", this.why),
      this.eventsCard,
      this.log.node,
    );
    this.node = h("div", {}, this.missing, this.details);
  }

  // A name passes to the newest job that has it, and an id can be used again once its job is deleted.
  async fetchAll() {
    const why = await this.api("explain");
    const { id, submitted_at } = why.job;
    if (this.shown !== `${id} ${submitted_at}` || why.job.is_outline) this.log.clear();
    this.shown = `${id} ${submitted_at}`;
    const logs = why.job.is_outline ? { lines: [], next: 0 } : this.api(`logs?after=${this.log.after}`, id);
    return Promise.all([why, this.api("series", id), logs, ENDED.has(why.job.state) ? { ranks: [] } : this.api("ranks", id)]);
  }

  async refresh() {
    const replies = await this.fetchAll().catch((error) => {
      if (error.status !== 404) throw error;
    });
    this.missing.hidden = !!replies;
    this.details.hidden = !replies;
    if (!replies) return;
    const [why, series, logs, ranks] = replies;
    const job = why.job;
    speed = series.speed;
    redraw(this.clocks, speed, speedNote);
    this.title = job.name;
    const { program, entry, blocks } = job.spec;
    const code = program ? program.command.join(" ") : entry;
    const what = job.is_outline ? "its code, decisions and log are not shared with you" : `${code} · ${count(blocks, program ? "rank" : "block")}`;
    const about = `${job.id} · ${what} · ${job.policy} policy · owned by ${job.owner}${job.place ? ` · ${placeText(job)}` : ""}`;
    this.eventsCard.hidden = job.is_outline;
    redraw(this.heading, [job.state, about], () => [h("h1", {}, job.name), statePill(job), h("span", { class: "note" }, about)]);
    const problem = [job.error, job.save_trouble && `Saving is delayed: ${job.save_trouble}`, job.late].filter(Boolean).join("\n");
    this.problem.hidden = !problem;
    redraw(this.problem, problem, () => problem);
    const resume = job.how_to_resume && joined(!job.error && job.reason, job.how_to_resume);
    this.resume.hidden = !resume;
    redraw(this.resume, resume, () => resume ?? "");
    const answers = [["Size", why.size], ["Growing", why.not_growing], ["Shrinking", why.not_shrinking]].filter(([, text]) => text);
    redraw(this.why, answers, () => answers.flatMap(([term, text]) => [h("dt", {}, term), h("dd", {}, text)]));
    this.loadNote.textContent = job.claim === null ? LOAD_ON_WHOLE_CORES : LOAD_ON_SHARED_CORES;
    this.showTiles(job);
    this.showCharts(job, series.samples);
    this.ranks.show(ranks);
    this.events.show(why.decisions.toReversed());
    this.log.show(logs);
  }

  showTiles(job) {
    const { limits } = job;
    const pinned = job.pinned === null ? "" : `, pinned at ${job.pinned}`;
    const tiles = [
      ["Workers", sizeText(job), `fixed size ${limits.workers}, limits ${limits.min_workers}–${limits.max_workers}${pinned}`],
      ["Cores", coresText(job), job.claim === null ? `${job.width > 1 ? job.width : "one"} for each worker` : "needed to keep pace; it shares them, and may use idle ones"],
      ["Iteration", number(job.iteration), `${number(job.saved ?? 0)} saved, after ${timeText(job)}`],
      ["Slack", duration(job.slack_s), `${speed === 1 ? "" : "in cloud time; "}may take ${number(limits.stretch, 2)}× its fixed-size time`, job.slack_s < 0 ? "bad" : ""],
      ["Resizes and moves", number(job.resizes), count(job.rollbacks, "rollback")],
      ["Cost", number(job.machine_minutes, 1), `machine-minutes, against about ${number(job.fixed_machine_minutes, 1)} at fixed size; ${bytesText(job.stored_bytes)} stored`],
    ];
    redraw(this.tiles, tiles, () => tiles.map((parts) => tile(...parts)));
  }

  showCharts(job, samples) {
    const line = (label, value, colour, looks) => ({ label, colour, points: samples.map((sample, index) => [sample.at, value(sample, samples[index - 1])]), ...looks });
    const rollbacks = line("rollback", (sample, before) => (sample.rollbacks > before?.rollbacks ? sample.rollbacks : null), "coral", { marks: true });
    const measured = (field) => (sample) => (sample.load ? sample[field] : null); // a load of 0 means none is known yet
    this.load.show([
      line("load", measured("load"), "sea"),
      line("upper", measured("upper"), "sand", { dashed: true }),
      line("lower", measured("lower"), "kelp", { dashed: true }),
    ]);
    this.size.show([
      line("workers", (sample) => sample.workers, "sea", { step: true }),
      line("cores", (sample) => coresOf({ ...sample, width: job.width }), "iris", { step: true, area: true }),
      line("fixed size", () => job.limits.workers, "muted", { dashed: true }),
      rollbacks,
    ]);
    this.slack.show([line("slack", (sample) => sample.slack_s, "kelp", { area: true })]);
    this.saves.show([
      line("done", (sample) => sample.iteration, "sea"),
      line("saved", (sample) => sample.saved ?? 0, "iris", { step: true, area: true }),
      rollbacks,
    ]);
  }
}
