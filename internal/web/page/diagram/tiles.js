import {ask} from '../ask.js';
import {toEvent} from '../words.js';
import {hueOf} from './pen.js';

const buckets = 128; // in a tile
const barWidth = 4; // the least, in pixels
const mostTiles = 32;

// Tiles holds the counts of a window's messages, at whatever grain the viewport needs. A tile's
// step, the length of its buckets, is a power of two, so each lies within one tile of every coarser step.
export class Tiles {
  #held = new Map();

  constructor(window, from, to) {
    Object.assign(this, {window, from, to, coarsest: stepFor((to - from + 1) / buckets)});
  }

  // wanted lists the tiles that a diagram shows.
  wanted(d) {
    const {from, to} = d.viewport, step = Math.min(stepFor((to - from) * barWidth / (d.width - d.gutter)), this.coarsest), tiles = [];
    for (let at = this.#at(Math.max(from, this.from), step); at.from <= Math.min(to, this.to); at = this.#at(at.to, step)) tiles.push(at);
    return tiles;
  }

  #at(t, step) {
    const span = step * buckets, from = this.from + Math.floor((t - this.from) / span) * span;
    return {from, to: from + span, step, key: `${from}/${step}`};
  }

  async fetch({from, step, key}, options) {
    const tile = this.#held.get(key) ?? await ask('tile', {...this.window, from, step}, options).then(
      answer => ({...answer, from, step, marks: answer.marks.map(toEvent), sums: new WeakMap()}));
    this.#held.delete(key);
    this.#held.set(key, tile);
    if (this.#held.size > mostTiles) this.#held.delete([...this.#held.values()].filter(t => t.step < this.coarsest).map(t => `${t.from}/${t.step}`)[0]);
    return tile;
  }

  fetchWhole(options) { return this.fetch(this.#at(this.from, this.coarsest), options); }

  // best is a tile, or while that is on its way, the finest one that covers it.
  #best({from, step}) {
    for (; step <= this.coarsest; step *= 2) {
      const tile = this.#held.get(this.#at(from, step).key);
      if (tile) return tile;
    }
  }

  // eachBucket visits the buckets that a diagram shows of a row, with their times and counts.
  #eachBucket(d, wanted, row, visit) {
    const {from, to} = d.viewport;
    for (const slot of wanted) {
      const tile = this.#best(slot), sums = tile && sumsOf(tile, row);
      if (!tile) continue;
      for (let i = Math.floor((Math.max(slot.from, from) - tile.from) / tile.step); i < buckets; i++) {
        const start = tile.from + i * tile.step;
        if (start >= Math.min(slot.to, to)) break;
        if (sums[i]) visit(Math.max(start, slot.from), Math.min(start + tile.step, slot.to), sums[i], tile.step);
      }
    }
  }

  // count is about how many messages some rows have in sight.
  count(d, rows) {
    let total = 0;
    const wanted = this.wanted(d);
    for (const row of rows.filter(row => row.names.length)) this.#eachBucket(d, wanted, row, (from, to, n, step) => { total += n * (to - from) / step; });
    return total;
  }

  // paint draws the wanted rows' messages as bars, whose height goes by the root of their rate.
  paint(d, wants) {
    const {pen} = d, wanted = this.wanted(d), peaks = {};
    const rows = d.rowsInSight().filter(row => row.members.length && wants(row)).map(row => {
      const bars = [];
      this.#eachBucket(d, wanted, row, (from, to, n, step) => {
        bars.push([d.x(from), d.x(to), n / step]);
        peaks[row.kind] = Math.max(peaks[row.kind] ?? 0, n / step);
      });
      return {row, bars};
    });
    pen.globalAlpha = 0.8;
    for (const {row, bars} of rows) {
      const y = d.y(row), most = row.height * 0.42;
      pen.fillStyle = hueOf(d.colours, row);
      for (const [left, right, rate] of bars) {
        const half = Math.max(1, Math.round(most * Math.sqrt(rate / peaks[row.kind])));
        pen.fillRect(Math.round(left), y - half, Math.max(1, Math.round(right) - Math.round(left) - 1), 2 * half);
      }
    }
    pen.globalAlpha = 1;
  }
}

const stepFor = us => 2 ** Math.max(0, Math.ceil(Math.log2(us)));

function sumsOf(tile, row) {
  if (!tile.sums.has(row)) {
    const sums = new Float64Array(buckets);
    for (const member of row.members) tile.counts[member]?.forEach((n, i) => { sums[i] += n; });
    tile.sums.set(row, sums);
  }
  return tile.sums.get(row);
}
