// The fleet: machines, spend, the queue, and jobs by slack.
"use strict";

const FIRST_ROWS = 50;
const ENDED_JOBS = `jobs?state=${[...ENDED]}&limit=1000`; // the newest; `ebbtide list` reaches the rest
const SLOW_EVERY_MS = 5000; // for the lists that grow with the cluster's age
const MACHINE_KINDS = { busy: "in use", spare: "spare", booting: "booting", draining: "draining or leaving" };

function machineKind(machine) {
  if (machine.draining || machine.state === "releasing") return "draining";
  if (machine.state === "booting") return "booting";
  return Object.keys(machine.jobs).length ? "busy" : "spare";
}

class FleetView {
  constructor(api) {
    this.api = api;
    this.title = "Fleet";
    this.rows = FIRST_ROWS;
    this.slowAt = -Infinity;
    this.tiles = h("div", { class: "tiles" });
    this.trouble = h("p", { class: "banner", hidden: "" });
    this.held = new Plot({ label: "Machines over time", height: 170 });
    this.spend = new Plot({ label: "Machine-minutes over time", height: 170 });
    this.cells = h("div", { class: "machines" });
    this.noCells = h("p", { class: "empty" }, "No machine is held, so nothing is being billed.");
    this.queue = jobTable(["job", "state", "workers", "fixed", "reason"], "");
    this.running = jobTable(["job", "state", "workers", "cores", "fixed", "iteration", "load", "slack", "cost", "stored", "reason"], "No job to show. Start one with ebbtide submit.");
    this.ended = jobTable(["job", "state", "fixed", "iteration", "time", "resizes", "cost", "stored", "reason"], "");
    this.filter = h("input", { type: "search", placeholder: "Filter by name, id or state", "aria-label": "Filter jobs", input: () => this.showJobs() });
    this.more = h("button", { hidden: "", click: () => { this.rows *= 10; this.showJobs(); } });
    const key = Object.entries(MACHINE_KINDS).map(([kind, label]) => h("span", { class: "key" }, h("i", { class: `machine ${kind}` }), label));
    this.queueCard = fill(card("Queue", "waiting to start or to grow", this.queue.node), { hidden: "" }, []);
    this.endedCard = fill(card("Ended", "newest first", this.ended.node), { hidden: "" }, []);
    this.node = h(
      "div", { class: "stack" },
      this.trouble,
      this.tiles,
      h("div", { class: "pair" }, card("Machines", "held over time", this.held.node), card("Spend", "machine-minutes so far", this.spend.node)),
      card("Pool", key, this.cells, this.noCells),
      this.queueCard,
      card("Jobs, least slack first", this.filter, this.running.node),
      this.endedCard,
      this.more,
    );
  }

  async refresh() {
    const slow = performance.now() - this.slowAt > SLOW_EVERY_MS;
    const [fleet, machines] = await Promise.all([this.api("fleet"), this.api("machines")]);
    if (slow || fleet.jobs.length !== this.fleet.jobs.length) {
      // Ended jobs are in the checkpoint store, without which the rest of the page is still of use.
      const ended = this.api(ENDED_JOBS).catch(() => this.all ?? []);
      const health = fetch("/health").then((reply) => reply.json());
      [this.all, this.history, this.health] = await Promise.all([ended, this.api("fleet/series"), health]);
      this.slowAt = performance.now();
    }
    this.fleet = fleet;
    this.history.push({ ...fleet, jobs: null, queue: null });
    const troubles = [fleet.trouble && `Launches are held back: ${fleet.trouble}`, ...this.health.warnings].filter(Boolean);
    this.trouble.hidden = troubles.length === 0;
    this.trouble.textContent = troubles.join(". ");
    this.showTiles(fleet);
    this.showPlots();
    this.showMachines(machines);
    this.showJobs();
  }

  showTiles(fleet) {
    const running = fleet.jobs.filter((job) => job.state === "running").length;
    const saving = fleet.fixed_machine_minutes >= 1 ? 1 - fleet.machine_minutes / fleet.fixed_machine_minutes : null;
    const tiles = [
      ["Machines held", number(fleet.machines), `${number(fleet.booting)} booting, ${number(fleet.spare)} spare, cap ${number(fleet.limits.max_machines)}`],
      ["Cores claimed", number(fleet.slots_used), fleet.slots ? `${number((100 * fleet.slots_used) / fleet.slots)}% of ${count(fleet.slots, "core")}` : "no machines are up"],
      ["Jobs running", number(running), `${number(fleet.queue.length)} waiting to start or grow`],
      ["Billed", number(fleet.machine_minutes), "machine-minutes" + (fleet.speed === 1 ? "" : `, at ${fleet.speed}× speed`)],
      [
        "Against fixed size",
        saving === null ? NONE : `${number(Math.abs(100 * saving))}% ${saving < 0 ? "more" : "less"}`,
        `than about ${number(fleet.fixed_machine_minutes)}, unshared`,
        saving > 0 ? "good" : "",
      ],
    ];
    redraw(this.tiles, tiles, () => tiles.map((parts) => tile(...parts)));
  }

  showPlots() {
    const line = (label, field, colour, looks) => ({ label, colour, points: this.history.map((sample) => [sample.at, sample[field]]), ...looks });
    this.held.show([
      line("held", "machines", "var(--sea)", { step: true, area: true }),
      line("booting", "booting", "var(--sand)", { step: true }),
      line("spare", "spare", "var(--kelp)", { step: true }),
    ]);
    this.spend.show([
      line("billed", "machine_minutes", "var(--sea)", { area: true }),
      line("at fixed size (an estimate, without boots)", "fixed_machine_minutes", "var(--muted)", { dashed: true }),
    ]);
  }

  showMachines(machines) {
    this.noCells.hidden = machines.length > 0;
    this.cells.classList.toggle("many", machines.length > 80);
    while (this.cells.children.length > machines.length) this.cells.lastChild.remove();
    machines.forEach((machine, index) => {
      const cell = this.cells.children[index] ?? this.cells.appendChild(h("i"));
      const jobs = Object.entries(machine.jobs).map(([job, workers]) => `${job}: ${count(workers, "worker")}`);
      const title = [`${machine.id}: ${machine.state}, ${count(machine.used, "worker")} on ${number(machine.claimed, 1)} of ${machine.slots} cores`, ...jobs, machine.reason].join("\n").trim();
      const kind = `machine ${machineKind(machine)}`;
      if (cell.title !== title || cell.className !== kind) {
        fill(cell, { title, class: kind, style: { "--used": `${Math.min((100 * machine.claimed) / (machine.slots || 1), 100)}%` } }, []);
      }
    });
  }

  showJobs() {
    if (!this.fleet) return;
    const words = this.filter.value.trim().toLowerCase();
    const matching = (jobs) => jobs.filter((job) => `${job.name} ${job.id} ${job.state}`.toLowerCase().includes(words));
    const [queue, running] = [matching(this.fleet.queue), matching(this.fleet.jobs)];
    const ended = matching(this.all.filter((job) => ENDED.has(job.state))).sort((a, b) => b.finished_at - a.finished_at);
    const short = this.rows / 5;
    this.queue.show(queue.slice(0, short));
    this.running.show(running.slice(0, this.rows));
    this.ended.show(ended.slice(0, short));
    this.queueCard.hidden = queue.length === 0;
    this.endedCard.hidden = ended.length === 0;
    const unseen = Math.max(0, queue.length - short) + Math.max(0, running.length - this.rows) + Math.max(0, ended.length - short);
    this.more.hidden = unseen === 0;
    this.more.textContent = `Show more (${count(unseen, "row")} hidden)`;
  }
}
