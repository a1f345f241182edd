// Line charts in the page's style, drawn by uPlot. The live page and the page that compares policies both use them.
"use strict";

const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400, 604800, 2419200];
const ROUND_STEPS = Array.from({ length: 14 }, (_, power) => [1, 2, 5].map((factor) => Number(`${factor}e${power - 3}`))).flat();

// A canvas cannot use CSS variables, so each colour is looked up when it is drawn. `alpha` is two hex digits.
const paint = (name, alpha = "") => () => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim() + alpha;

matchMedia("(prefers-color-scheme: dark)").onchange = () => document.querySelectorAll(".chart").forEach((node) => node.chart.plot?.redraw());

class Chart {
  // `time` is "clock" for Unix times, "elapsed" for seconds, or null for plain numbers, which `formatX` writes.
  // `band` holds the positions of an upper and a lower line, between which the chart is shaded.
  constructor({ label, height = 190, time = "clock", digits = 0, unit = "", zero = true, formatX = number, band = null }) {
    Object.assign(this, { height, time, digits, unit, zero, band });
    this.formatX = { clock, elapsed: duration }[time] ?? formatX;
    this.empty = h("p", { class: "empty" }, "Nothing measured yet");
    this.node = h("figure", { class: "chart", "aria-label": label, style: { "min-height": `${height + 24}px` } }, this.empty);
    new ResizeObserver(() => this.plot?.setSize({ width: this.node.clientWidth, height })).observe(this.node);
    this.node.chart = this;
  }

  // Each line is {label, colour, points, step?, dashed?, area?, marks?}. Only its points may change between calls.
  // Points are [x, y], and a y of null is a gap. With `marks`, each point is drawn as a vertical rule.
  show(lines) {
    const data = uPlot.join(lines.map(({ points }) => [points.map(([x]) => x), points.map(([, y]) => y)]));
    this.empty.hidden = data[0].length > 1;
    if (this.plot) this.plot.setData(data);
    else if (this.empty.hidden) this.plot = new uPlot(this.options(lines), data, this.node);
    if (this.plot) this.plot.root.hidden = !this.empty.hidden;
  }

  options(lines) {
    const axis = { stroke: paint("muted"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
    const range = (_, low, high) => (this.zero ? uPlot.rangeNum(Math.min(low, 0), Math.max(high, 10 ** -this.digits), 0.1, true) : uPlot.rangeNum(low, high, 0.1, true));
    return {
      width: this.node.clientWidth,
      height: this.height,
      padding: [8, 24, 0, 0],
      cursor: { y: false, drag: { x: this.time !== "clock" } }, // a live chart's next refresh would undo a zoom
      legend: { markers: { fill: (_, index) => index && `var(--${lines[index - 1].colour})`, width: 0 } },
      scales: { x: { time: false }, y: { range }, marks: { range: [0, 1] } },
      axes: [
        { ...axis, size: 26, space: 110, grid: { show: false }, incrs: this.time ? TIME_STEPS : ROUND_STEPS, values: (_, ticks) => ticks.map((x) => this.formatX(x)) },
        { ...axis, size: 56, space: 28, grid: { stroke: paint("edge"), width: 1 }, incrs: ROUND_STEPS.filter((step) => step >= 10 ** -this.digits) },
      ],
      series: [{ label: " ", value: (_, x) => (x === null ? "" : this.formatX(x)) }, ...lines.map((line) => this.series(line))],
      bands: this.band ? [{ series: this.band.map((position) => position + 1), fill: paint("faint", "21") }] : [],
    };
  }

  series({ label, colour, step, dashed, area, marks }) {
    // The legend shows the last value at or before the pointer. With no pointer, a live chart shows the newest.
    const value = (plot, _, line, index) => {
      index ??= this.time === "clock" ? Infinity : -1;
      const y = plot.data[line].findLast((y, at) => at <= index && y !== undefined) ?? null;
      return y === null ? "" : number(y, this.digits) + this.unit;
    };
    const series = { label, value, stroke: paint(colour), width: dashed ? 1.5 : 2, dash: dashed ? [5, 4] : [], points: { show: false } };
    if (area) series.fill = paint(colour, "21");
    if (step) series.paths = uPlot.paths.stepped({ align: 1 });
    if (marks) Object.assign(series, { scale: "marks", width: 0, fill: paint(colour), paths: uPlot.paths.bars({ size: [1, 2, 2] }) });
    return series;
  }
}
