// Builds elements and formats numbers. Text only ever becomes text nodes, so a job's words cannot become markup.
"use strict";

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value === null || value === undefined) continue;
    if (name === "style") for (const [property, setting] of Object.entries(value)) node.style.setProperty(property, setting);
    else if (typeof value === "function") node.addEventListener(name, value);
    else node.setAttribute(name, value);
  }
  node.append(...children.flat().filter((child) => child !== null && child !== undefined && child !== false));
  return node;
}

const h = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

const NONE = "–";
const numberFormats = [];

function number(value, digits = 0) {
  if (value === null || value === undefined) return NONE;
  numberFormats[digits] ??= new Intl.NumberFormat("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
  return numberFormats[digits].format(value);
}

function duration(seconds) {
  if (seconds === null || seconds === undefined) return NONE;
  if (seconds < 0) return "−" + duration(-seconds);
  if (seconds === 0) return "0 s";
  if (seconds < 0.9995) return `${number(seconds * 1000)} ms`;
  if (seconds < 9.95) return `${number(seconds, 1)} s`;
  const whole = Math.round(seconds);
  for (const [big, small, bigName, smallName] of [[86400, 3600, "d", "h"], [3600, 60, "h", "min"], [60, 1, "min", "s"]]) {
    const rest = Math.floor((whole % big) / small);
    if (whole >= big) return `${Math.floor(whole / big)} ${bigName}` + (rest ? ` ${rest} ${smallName}` : "");
  }
  return `${whole} s`;
}

function bytesText(bytes) {
  if (bytes === null || bytes === undefined) return NONE;
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return power ? `${number(bytes / 1024 ** power, 1)} ${" KMGT"[power]}iB` : `${bytes} B`;
}

const clockFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const clock = (at) => clockFormat.format(at * 1000);
const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;

function card(title, note, ...children) {
  return h("section", { class: "card" }, h("div", { class: "card-head" }, h("h2", {}, title), h("span", { class: "note" }, note)), ...children);
}

function tile(label, value, note, tone = "") {
  return h("div", { class: "card tile" }, h("span", { class: "label" }, label), h("strong", { class: tone }, value), h("span", { class: "note" }, note));
}

// Replaces a box's children only if their data changed, which keeps a reader's selection and hover.
function redraw(box, data, build) {
  const signature = JSON.stringify(data);
  if (box.signature === signature) return;
  box.signature = signature;
  box.replaceChildren(...[build()].flat());
}

// Each column is [heading, class, row => content]. A "reason" gets a line of its own. Only cells whose content changed are touched.
class Table {
  constructor(columns, empty) {
    this.columns = columns;
    this.body = h("tbody");
    this.empty = h("p", { class: "empty" }, empty);
    const style = { "--columns": columns.filter(([, kind]) => kind !== "reason").map(([, kind]) => (["", "name"].includes(kind) ? "minmax(160px, 1fr)" : "auto")).join(" ") };
    this.table = h("table", { style }, h("thead", {}, h("tr", {}, columns.map(([heading, kind]) => h("th", { class: kind }, heading)))), this.body);
    this.node = h("div", { class: "scroll" }, this.table, this.empty);
  }

  show(rows) {
    this.empty.hidden = rows.length > 0;
    this.table.hidden = rows.length === 0;
    while (this.body.rows.length > rows.length) this.body.lastChild.remove();
    rows.forEach((row, index) => {
      const line = this.body.rows[index] ?? this.body.appendChild(h("tr", {}, this.columns.map(([heading, kind]) => h("td", { class: kind, "data-heading": heading }))));
      this.columns.forEach(([, , content], column) => {
        const cell = line.cells[column];
        const made = content(row);
        const node = made instanceof Node ? made : document.createTextNode(made);
        if (!node.isEqualNode(cell.firstChild)) cell.replaceChildren(node);
      });
    });
  }
}
