// The fleet: machines, spend, the queue, and jobs by slack.
"use strict";

const FIRST_ROWS = 50;
const MOST_ENDED = 1000; // the newest of those that match the filter
const SLOW_EVERY_MS = 5000; // for the lists that grow with the cluster's age
const MS_A_MACHINE = 5; // between fetches of the list of machines, so that a large pool costs the controller no more
const MACHINE_KINDS = { busy: "in use, filled as far as it is busy", spare: "spare", booting: "queued or booting", draining: "draining or leaving" };

function machineKind(machine) {
  if (machine.draining || machine.state === "releasing") return "draining";
  if (machine.state === "queued" || machine.state === "booting") return "booting";
  return Object.keys(machine.jobs).length ? "busy" : "spare";
}

class FleetView {
  constructor(api, filter) {
    this.api = api;
    this.title = "Fleet";
    this.rows = FIRST_ROWS;
    this.slowAt = this.machinesAt = -Infinity;
    this.machines = [];
    this.found = { jobs: [], words: null, againAt: 0 }; // the last search of the ended jobs
    this.clocks = h("p", { class: "note" });
    this.tiles = h("div", { class: "tiles" });
    this.trouble = h("p", { class: "banner", hidden: "" });
    this.held = new Chart({ label: "Machines over time", height: 170 });
    this.spend = new Chart({ label: "Machine-minutes over time", height: 170 });
    this.cells = h("div", { class: "machines" });
    this.noCells = h("p", { class: "empty" }, "No machine is held, so nothing is being billed.");
    this.queue = jobTable(["job", "state", "workers", "fixed", "owner", "reason"], "");
    this.running = jobTable(["job", "state", "workers", "cores", "fixed", "iteration", "load", "slack", "cost", "stored", "owner", "reason"], "");
    this.ended = jobTable(["job", "state", "fixed", "iteration", "time", "resizes", "cost", "stored", "owner", "reason"], "No ended job to show.");
    this.filter = h("input", { type: "search", placeholder: "Name, id, state or owner", "aria-label": "Filter jobs", value: filter, maxlength: 200, input: () => this.filtered() });
    this.more = h("button", { hidden: "", click: () => { this.rows *= 10; this.showJobs(); } });
    const key = Object.entries(MACHINE_KINDS).map(([kind, label]) => h("span", { class: "key" }, h("i", { class: `machine ${kind}` }), label));
    this.queueCard = fill(card("Queue", "waiting to start or to grow", this.queue.node), { hidden: "" }, []);
    this.endedNote = h("span");
    this.endedCard = fill(card("Ended", this.endedNote, this.ended.node), { hidden: "" }, []);
    this.node = h(
      "div", { class: "stack" },
      this.trouble,
      this.tiles,
      this.clocks,
      h("div", { class: "pair" }, card("Machines", "held over time", this.held.node), card("Spend", "the whole pool's machine-minutes so far", this.spend.node)),
      card("Pool", key, this.cells, this.noCells),
      this.queueCard,
      card("Jobs, least slack first", this.filter, this.running.node),
      this.endedCard,
      this.more,
    );
  }

  async refresh() {
    const slow = performance.now() - this.slowAt > SLOW_EVERY_MS;
    const query = new URLSearchParams({ limit: this.rows, match: this.words });
    const [fleet] = await Promise.all([this.api(`fleet?${query}`), this.fetchMachines()]);
    const unfinished = new Set(fleet.jobs.map((job) => job.id));
    this.someEnded ||= fleet.unfinished < this.fleet?.unfinished || (!fleet.omitted && this.fleet?.jobs.some((job) => !unfinished.has(job.id)));
    this.unfinished = unfinished;
    if (slow || fleet.unfinished !== this.fleet.unfinished) {
      const health = fetch("health").then((reply) => reply.json());
      [this.history, this.health] = await Promise.all([this.api("fleet/series"), health]);
      this.slowAt = performance.now();
    }
    this.fleet = fleet;
    speed = fleet.speed;
    this.searchEnded();
    redraw(this.clocks, speed, speedNote);
    this.history.push({ ...fleet, jobs: null, queue: null });
    const troubles = [fleet.trouble && `Launches are held back: ${fleet.trouble}`, ...this.health.warnings].filter(Boolean);
    this.trouble.hidden = troubles.length === 0;
    this.trouble.textContent = troubles.join(". ");
    this.showTiles(fleet);
    this.showCharts();
    this.showJobs();
  }

  async fetchMachines() {
    if (performance.now() - this.machinesAt < MS_A_MACHINE * this.machines.length) return;
    this.machines = await this.api("machines");
    this.machinesAt = performance.now();
    this.showMachines(this.machines);
  }

  get words() {
    return this.filter.value.trim().toLowerCase();
  }

  // The filter is kept in the address, so that Back and reloading bring it back.
  filtered() {
    history.replaceState(null, "", this.words ? `#${new URLSearchParams({ filter: this.filter.value })}` : "#");
    this.showJobs();
  }

  // Ended jobs are in the checkpoint store, which may be slow or down, so the rest of the page does not wait for them.
  // A search may read every job's entry, and is repeated less often the longer it takes.
  async searchEnded() {
    const [words, began] = [this.words, performance.now()];
    if (this.searching || (!this.someEnded && words === this.found.words && began < this.found.againAt)) return;
    [this.searching, this.someEnded] = [true, false];
    const query = new URLSearchParams({ state: [...ENDED], limit: MOST_ENDED, match: words });
    const found = await this.api(`jobs?${query}`).then((jobs) => ({ jobs }), (error) => ({ jobs: this.found.jobs, error }));
    this.found = { ...found, words, againAt: began + Math.max(SLOW_EVERY_MS, 10 * (performance.now() - began)) };
    this.searching = false;
    this.showJobs();
  }

  showTiles(fleet) {
    const saving = fleet.fixed_machine_minutes && !fleet.is_too_short ? Math.round(100 - (100 * fleet.machine_minutes) / fleet.fixed_machine_minutes) : null;
    const whyNoSaving = fleet.is_too_short ? "most jobs are too short for a verdict" : "no job has started";
    const tiles = [
      ["Machines held", number(fleet.machines), `${number(fleet.booting)} booting, ${number(fleet.spare)} spare, cap ${number(fleet.limits.max_machines)}`],
      ["Cores needed", number(fleet.slots_used), fleet.slots ? `of ${number(fleet.slots)}, to keep pace; ${number((100 * fleet.slots_busy) / fleet.slots)}% are busy` : "no machines are up"],
      ["Jobs running", number(fleet.running), `${number(fleet.waiting)} waiting to start or grow`],
      ["Billed", number(fleet.machine_minutes), "machine-minutes" + (speed === 1 ? "" : " of cloud time") + ", for the whole pool"],
      [
        "Against fixed size",
        saving === null ? NONE : saving === 0 ? "the same" : `${Math.abs(saving)}% ${saving < 0 ? "more" : "less"}`,
        saving === null ? whyNoSaving : `about ${number(fleet.fixed_machine_minutes)} if each job of the pool kept its fixed size on whole cores`,
        saving > 0 ? "good" : "",
      ],
    ];
    redraw(this.tiles, tiles, () => tiles.map((parts) => tile(...parts)));
  }

  showCharts() {
    // Samples are evenly spaced, so a long step is a time when no controller took any. It is drawn as a gap.
    const steps = this.history.map((sample, index) => sample.at - (this.history[index - 1] ?? sample).at);
    const longest = 3 * steps.toSorted((a, b) => a - b)[steps.length >> 1] + SLOW_EVERY_MS / 1000;
    const samples = this.history.flatMap((sample, index) => (steps[index] > longest ? [{ at: sample.at - 1 }, sample] : [sample]));
    const line = (label, field, colour, looks) => ({ label, colour, points: samples.map((sample) => [sample.at, sample[field] ?? null]), ...looks });
    this.held.show([
      line("held", "machines", "sea", { step: true, area: true }),
      line("booting", "booting", "sand", { step: true }),
      line("spare", "spare", "kelp", { step: true }),
    ]);
    this.spend.show([
      line("billed", "machine_minutes", "sea", { area: true }),
      line("at fixed size (estimated)", "fixed_machine_minutes", "muted", { dashed: true }),
    ]);
  }

  showMachines(machines) {
    this.noCells.hidden = machines.length > 0;
    this.cells.classList.toggle("many", machines.length > 80);
    while (this.cells.children.length > machines.length) this.cells.lastChild.remove();
    machines.forEach((machine, index) => {
      const cell = this.cells.children[index] ?? this.cells.appendChild(h("i"));
      const jobs = Object.entries(machine.jobs).map(([job, workers]) => `${job}: ${count(workers, "worker")}`);
      const busy = machine.busy === null ? "" : `, ${number(100 * machine.busy)}% busy`;
      const needed = `${number(machine.claimed, 1)} of ${machine.slots} cores are needed, by ${count(machine.used, "worker")}`;
      const title = [`${machine.id}: ${machine.state}${busy}`, needed, ...jobs, machine.reason].join("\n").trim();
      const kind = `machine ${machineKind(machine)}`;
      if (cell.title !== title || cell.className !== kind) {
        fill(cell, { title, class: kind, style: { "--used": `${100 * machine.busy}%` } }, []);
      }
    });
  }

  showJobs() {
    if (!this.fleet) return;
    const { words, found } = this;
    const matching = (jobs) => jobs.filter((job) => `${job.name} ${job.id} ${job.state} ${job.owner}`.toLowerCase().includes(words));
    const [queue, running] = [matching(this.fleet.queue), matching(this.fleet.jobs)];
    const ended = matching(found.jobs.filter((job) => ENDED.has(job.state) && !this.unfinished.has(job.id))).sort((a, b) => b.finished_at - a.finished_at);
    const short = this.rows / 5;
    this.queue.show(queue.slice(0, short));
    this.running.show(running.slice(0, this.rows));
    this.ended.show(ended.slice(0, short));
    this.queueCard.hidden = queue.length === 0;
    this.running.empty.textContent = words ? "No unfinished job matches." : "No job to show. Start one with ebbtide submit.";
    const order = found.jobs.length < MOST_ENDED ? "newest first" : `the newest ${number(MOST_ENDED)}; the filter searches them all`;
    this.endedNote.textContent = words !== found.words ? "searching" : found.error ? `not up to date: ${found.error.message}` : order;
    this.endedCard.hidden = ended.length === 0 && !words && !found.error;
    const unseen = this.fleet.omitted + Math.max(0, queue.length - short) + Math.max(0, running.length - this.rows) + Math.max(0, ended.length - short);
    this.more.hidden = unseen === 0;
    this.more.textContent = `Show more (${count(unseen, "row")} hidden)`;
  }
}
