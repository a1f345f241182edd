// A job's ranks, with the one that the others wait for first.
"use strict";

const FIRST_RANKS = 8;
const RANK_ORDERS = {
  "slowest first": (a, b) => Math.round(100 * a.waiting) - Math.round(100 * b.waiting) || b.cpu - a.cpu,
  "most CPU first": (a, b) => b.cpu - a.cpu,
  "most memory first": (a, b) => b.memory_bytes - a.memory_bytes,
  "by rank": (a, b) => a.rank - b.rank,
};

function meter(part, colour) {
  const style = { "--share": `${Math.round(100 * Math.min(part, 1))}%`, "--tone": `var(--${colour})` };
  return h("span", { class: "meter" }, h("span", { style }), h("span", {}, `${number(100 * part)}%`));
}

class RankCard {
  constructor() {
    this.rows = FIRST_RANKS;
    this.table = new Table(
      [
        ["Rank", "number", (rank) => String(rank.rank)],
        ["Machine", "", (rank) => rank.machine || NONE],
        ["Worker", "number", (rank) => String(rank.seat)],
        ["CPU", "number", (rank) => meter(rank.cpu, "sea")],
        ["Waits for ranks", "number", (rank) => meter(rank.waiting, "sand")],
        ["Waits for a core", "number", (rank) => meter(rank.core_wait, "coral")],
        ["Memory", "number", (rank) => bytesText(rank.memory_bytes)],
      ],
      "",
    );
    this.order = h("select", { "aria-label": "Order of ranks", change: () => this.show(this.reply) }, Object.keys(RANK_ORDERS).map((name) => h("option", {}, name)));
    const showMore = () => {
      this.rows *= 4;
      this.show(this.reply);
    };
    this.more = h("button", { click: showMore });
    this.node = fill(card("Ranks", "", this.table.node, this.more), { class: "card ranks", hidden: "" }, []);
    this.note = this.node.querySelector(".note");
    this.note.after(this.order);
  }

  show(reply) {
    const { ranks, age_s } = (this.reply = reply);
    this.node.hidden = ranks.length === 0;
    const note = `the slow rank is the one that waits least${age_s > 10 ? `; these figures are ${duration(age_s)} old` : ""}`;
    redraw(this.note, note, () => note);
    this.table.show(ranks.toSorted(RANK_ORDERS[this.order.value]).slice(0, this.rows));
    this.more.hidden = ranks.length <= this.rows;
    this.more.textContent = `Show more (${count(ranks.length - this.rows, "rank")} hidden)`;
  }
}
