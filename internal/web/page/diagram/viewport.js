// A scale places times along a line from 0 to 1, and a viewport is the part of that line in sight.

export function linear(from, to) {
  const span = Math.max(to - from, 1);
  return {even: true, place: t => (t - from) / span, time: u => from + u * span};
}

// elastic gives each gap between events room by the root of its length. A service answers in 50 µs
// and an ocean takes 90 ms, so on an even scale every exchange within a cluster is a single blot.
export function elastic(times) {
  const ts = [...new Set(times)].sort((a, b) => a - b);
  if (ts.length < 2) return linear((ts[0] ?? 0) - 1000, (ts[0] ?? 0) + 1000);
  const us = [0];
  for (let i = 1; i < ts.length; i++) us.push(us[i - 1] + 60 + Math.sqrt(Math.min(ts[i] - ts[i - 1], 1e6)));
  const margin = 0.045, total = us.at(-1), beyond = (ts.at(-1) - ts[0]) * margin;
  const places = [0, ...us.map(u => margin + (1 - 2 * margin) * u / total), 1], knots = [ts[0] - beyond, ...ts, ts.at(-1) + beyond];
  return {place: t => interpolate(knots, places, t), time: u => interpolate(places, knots, u)};
}

function interpolate(xs, ys, x) {
  let low = 0, high = xs.length - 1;
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if (xs[middle] <= x) low = middle; else high = middle;
  }
  return ys[low] + (ys[high] - ys[low]) * (x - xs[low]) / (xs[high] - xs[low]);
}

// finest is the least time that a viewport shows, in µs.
const finest = 50;

// A Viewport fires "change" as it moves. Diagrams that share one move together.
export class Viewport extends EventTarget {
  left = 0;
  width = 1;

  constructor(scale) {
    super();
    this.scale = scale;
  }

  get from() { return this.scale.time(this.left); }
  get to() { return this.scale.time(this.left + this.width); }

  // share is how far across the viewport a time is, and timeAt is its inverse.
  share(t) { return (this.scale.place(t) - this.left) / this.width; }
  timeAt(share) { return this.scale.time(this.left + share * this.width); }

  set(left, width) {
    this.width = Math.min(width, 1);
    this.left = Math.max(0, Math.min(left, 1 - this.width));
    this.dispatchEvent(new Event('change'));
  }

  pan(share) { this.set(this.left + share * this.width, this.width); }

  zoom(factor, about = 0.5) {
    if (factor < 1 && this.to - this.from < finest) return;
    this.set(this.left + about * this.width * (1 - factor), this.width * factor);
  }

  show(from, to) { this.set(this.scale.place(from), this.scale.place(to) - this.scale.place(from)); }

  reveal(t) {
    const share = this.share(t);
    if (share < 0 || share > 1) this.pan(share - 0.5);
  }

  // ticks returns round times, about n of them, each with the digits of a second that it needs.
  ticks(n) {
    const roundest = (from, to) => units.find(unit => Math.ceil(from / unit) * unit <= to) ?? 1;
    const tick = (t, unit) => ({t, digits: unit >= 1e6 ? 0 : unit >= 1e3 ? 3 : 6});
    const ticks = [];
    if (this.scale.even) {
      const unit = units.findLast(unit => unit >= (this.to - this.from) / n) ?? units[0];
      for (let t = Math.ceil(this.from / unit) * unit; t <= this.to; t += unit) ticks.push(tick(t, unit));
      return ticks;
    }
    for (let i = 0; i < n; i++) {
      const from = this.timeAt((i + 0.35) / n), unit = roundest(from, this.timeAt((i + 0.65) / n));
      ticks.push(tick(Math.ceil(from / unit) * unit, Math.min(unit, 1e3)));
    }
    return ticks;
  }
}

const units = [
  ...[21600, 7200, 3600, 1800, 600, 300, 120, 60, 30, 10].map(seconds => seconds * 1e6),
  ...[1e6, 1e5, 1e4, 1e3, 100, 10, 1].flatMap(power => [5 * power, 2 * power, power]),
];
