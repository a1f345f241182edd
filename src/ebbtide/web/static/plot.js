// Line plots in SVG, for the live page and for the page that compares policies.
"use strict";

const MARGIN = { top: 10, right: 14, bottom: 24, left: 52 };
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];

function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= rough * 0.999);
}

function multiples(step, low, high) {
  const found = [];
  for (let index = Math.ceil(low / step - 1e-9); index <= high / step + 1e-9; index++) found.push(index * step + 0);
  return found;
}

function extent(values) {
  let [low, high] = [Infinity, -Infinity];
  for (const value of values) if (value !== null) [low, high] = [Math.min(low, value), Math.max(high, value)];
  return [low, high];
}

// The last point at or before x. Points are [x, y] in order of x; a y of null is a gap.
function pointAt(points, x) {
  let [low, high] = [0, points.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (points[middle][0] <= x) low = middle + 1;
    else high = middle;
  }
  return points[low - 1];
}

function unbroken(points) {
  const runs = [[]];
  for (const point of points) point[1] === null ? runs.push([]) : runs.at(-1).push(point);
  return runs.filter((run) => run.length);
}

class Plot {
  // `time` is "clock" for Unix times, "elapsed" for seconds, or null for plain numbers, which `formatX` writes.
  constructor({ label, height = 190, time = "clock", digits = 0, unit = "", zero = true, formatX = number }) {
    Object.assign(this, { height, time, digits, unit, zero });
    this.formatX = { clock, elapsed: duration }[time] ?? formatX;
    this.legend = h("div", { class: "legend" });
    this.canvas = svg("svg", { height, width: "100%", role: "img", "aria-label": label });
    this.cursor = svg("line", { class: "cursor", y1: MARGIN.top, y2: height - MARGIN.bottom });
    this.node = h("div", { class: "plot" }, this.legend, this.canvas);
    this.pointer = null;
    this.canvas.addEventListener("pointermove", (event) => this.point(event.clientX - this.canvas.getBoundingClientRect().left));
    this.canvas.addEventListener("pointerleave", () => this.point(null));
    new ResizeObserver(() => this.draw()).observe(this.canvas);
  }

  // Each series is {label, colour, points, step?, dashed?, area?}. `band` shades between two of them.
  // Each mark is {x, colour, label}: a moment at which something happened.
  show(series, { band = null, marks = [] } = {}) {
    Object.assign(this, { series, band, marks });
    this.draw();
  }

  draw() {
    const width = this.canvas.clientWidth;
    if (!this.series || !width) return;
    const points = this.series.flatMap((line) => line.points);
    let [left, right] = extent(points.map((point) => point[0]));
    let [low, high] = extent(points.map((point) => point[1]));
    if (!(left < right && low <= high)) {
      this.toX = null;
      this.legend.replaceChildren();
      this.canvas.replaceChildren(svg("text", { x: width / 2, y: this.height / 2, "text-anchor": "middle" }, "Nothing measured yet"));
      return;
    }
    if (this.zero) [low, high] = [Math.min(low, 0), Math.max(high, 0)];
    const step = Math.max(roundStep((high - low || 1) / 5), 10 ** -this.digits);
    [low, high] = [Math.floor(low / step) * step, Math.max(Math.ceil(high / step) * step, low + step)];
    const [x0, x1, y0, y1] = [MARGIN.left, width - MARGIN.right, this.height - MARGIN.bottom, MARGIN.top];
    this.toX = (x) => x0 + ((x - left) / (right - left)) * (x1 - x0);
    this.toY = (y) => y0 + ((y - low) / (high - low)) * (y1 - y0);
    this.fromX = (pixel) => left + Math.min(1, Math.max(0, (pixel - x0) / (x1 - x0))) * (right - left);

    const rough = (right - left) / Math.max(2, (x1 - x0) / 110);
    const stepX = (this.time && TIME_STEPS.find((size) => size >= rough)) || roundStep(rough);
    const tickDigits = Math.max(0, -Math.floor(Math.log10(step) + 1e-9));
    this.canvas.replaceChildren(
      ...multiples(step, low, high).flatMap((y) => [
        svg("line", { class: y === 0 ? "axis" : "grid", x1: x0, x2: x1, y1: this.toY(y), y2: this.toY(y) }),
        svg("text", { x: x0 - 8, y: this.toY(y) + 4, "text-anchor": "end" }, number(y, tickDigits)),
      ]),
      ...multiples(stepX, left, right).map((x) =>
        svg("text", { x: this.toX(x), y: y0 + 18, "text-anchor": this.toX(x) > width - 32 ? "end" : "middle" }, this.formatX(x)),
      ),
      ...this.shading(Math.max(low, 0)),
      ...this.series.toReversed().map((line) =>
        svg("path", {
          class: line.dashed ? "line dashed" : "line",
          style: { stroke: line.colour },
          d: unbroken(line.points).map((run) => "M" + this.corners(run, line.step).join("L")).join(""),
        }),
      ),
      ...this.marks.map((mark) =>
        svg("path", { class: "mark", style: { stroke: mark.colour, fill: mark.colour }, d: `M${this.toX(mark.x)},${y0}V${y1}l-4,-6h8l-4,6` }, svg("title", {}, mark.label)),
      ),
      this.cursor,
    );
    this.point(this.pointer);
  }

  corners(run, step) {
    const at = (x, y) => `${this.toX(x).toFixed(1)},${this.toY(y).toFixed(1)}`;
    return run.flatMap(([x, y], index) => (step && index ? [at(x, run[index - 1][1]), at(x, y)] : [at(x, y)]));
  }

  shading(floor) {
    const shape = (colour, corners) => svg("path", { class: "area", style: { fill: colour }, d: `M${corners.join("L")}Z` });
    const areas = this.series.filter((line) => line.area).flatMap((line) =>
      unbroken(line.points).map((run) =>
        shape(line.colour, [...this.corners(run, line.step), ...this.corners([[run.at(-1)[0], floor], [run[0][0], floor]])]),
      ),
    );
    if (!this.band) return areas;
    const [upper, lower] = this.band;
    const pairs = upper.points.map(([x, y], index) => [x, lower.points[index][1] === null ? null : y, lower.points[index][1]]);
    const bands = unbroken(pairs).map((run) =>
      shape("var(--faint)", [...this.corners(run), ...this.corners(run.map(([x, , y]) => [x, y])).reverse()]),
    );
    return [...bands, ...areas];
  }

  // The legend reads out the values under the pointer; without one, a live plot reads out the newest.
  point(pixel) {
    this.pointer = pixel;
    if (!this.toX) return;
    const x = pixel === null ? Infinity : this.fromX(pixel);
    this.cursor.style.visibility = pixel === null ? "hidden" : "visible";
    if (pixel !== null) fill(this.cursor, { x1: this.toX(x), x2: this.toX(x) }, []);
    const reading = (line) => {
      const value = pixel === null && this.time !== "clock" ? null : (pointAt(line.points, x)?.[1] ?? null);
      return value === null ? null : h("b", {}, number(value, this.digits) + this.unit);
    };
    this.legend.replaceChildren(
      ...this.series.map((line) =>
        h("span", {}, h("i", { class: line.dashed ? "dashed" : null, style: { "border-color": line.colour } }), line.label, reading(line)),
      ),
      h("span", { class: "when" }, pixel === null ? "" : this.formatX(x)),
    );
  }
}
