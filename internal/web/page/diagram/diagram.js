import {fill, h} from '../dom.js';
import {direction, timeOfDay} from '../words.js';
import {paintBackground, paintFrame} from './frame.js';
import {paintEvents} from './events.js';

const axis = 30, clusterHeight = 24, laneHeight = {least: 26, most: 58};
const glide = matchMedia('(prefers-reduced-motion)').matches ? 1 : 400; // ms, from one clock to the other

// fullHeight is the most pixels that a diagram can use for some rows, and one lane more.
export const fullHeight = rows => rows.reduce((sum, row) => sum + (row.kind === 'cluster' ? clusterHeight + 4 : laneHeight.most), axis + laneHeight.least);

// A Diagram is a space-time diagram on a canvas: time runs across, and each row is a lane. It paints
// only the rows in sight, so the size of the fleet does not matter to it.
//
// Its scene has rows, events and clock; and, where there are any: chosen, second, cones, chain,
// race, leads, hidden, parting, delayed, and underlay, a function that paints beneath the events.
// A click fires "fold" on a service, "name" on a process's name, and otherwise "choose".
export class Diagram extends EventTarget {
  scene = {rows: [], events: [], clock: 't'};
  gutter = 168;
  axis = axis;
  top = 0;
  byId = new Map();
  #pending = false;

  constructor(viewport, signal, {least = laneHeight.least} = {}) {
    super();
    this.canvas = h('canvas', {role: 'img', ariaLabel: 'A space-time diagram'});
    this.tip = h('.tip', {hidden: true});
    this.element = h('.diagram', this.canvas, this.tip);
    Object.assign(this, {viewport, least, pen: this.canvas.getContext('2d')});
    viewport.addEventListener('change', () => this.repaint());
    addEventListener('theme', () => { this.colours = null; this.repaint(); }, {signal});
    const resizes = new ResizeObserver(() => { this.#layOut(); this.scroll(0); });
    resizes.observe(this.element);
    signal.addEventListener('abort', () => resizes.disconnect());
    this.#listen();
  }

  set(changes) {
    if (changes.clock && changes.clock !== this.scene.clock && this.width) {
      this.gliding = {since: performance.now(), from: new Map(this.scene.events.map(e => [e, e.x]))};
    }
    Object.assign(this.scene, changes);
    if (changes.events) this.byId = new Map(changes.events.map(e => [e.id, e]));
    if (changes.rows) this.#layOut();
    this.repaint();
  }

  #layOut() {
    ({clientWidth: this.width, clientHeight: this.height} = this.element);
    const {rows} = this.scene, clusters = rows.filter(r => r.kind === 'cluster').length;
    const room = (this.height - axis - clusters * (clusterHeight + 4) - 4) / (rows.length - clusters);
    const lane = Math.floor(Math.max(this.least, Math.min(room, laneHeight.most)));
    let y = 0;
    for (const row of rows) {
      if (row.kind === 'cluster' && y) y += 4;
      [row.top, row.height] = [y, row.kind === 'cluster' ? clusterHeight : lane];
      y += row.height;
    }
    this.overflow = Math.max(0, y + axis - this.height);
    this.top = Math.min(this.top, this.overflow);
    this.rowOf = new Map(rows.flatMap(row => row.names.map(name => [name, row])));
  }

  x(t) { return this.gutter + this.viewport.share(t) * (this.width - this.gutter); }
  y(row) { return Math.round(axis + row.top + row.height / 2 - this.top); }
  rowsInSight() { return this.scene.rows.filter(row => row.top + row.height > this.top && row.top < this.top + this.height - axis); }

  scroll(by) {
    this.top = Math.max(0, Math.min(this.top + by, this.overflow));
    this.dispatchEvent(new Event('scroll'));
    this.repaint();
  }

  reveal(e) {
    const row = this.rowOf.get(e.process);
    if (row && !this.rowsInSight().slice(1, -1).includes(row)) this.scroll(this.y(row) - this.height / 2);
    this.viewport.reveal(e[this.scene.clock]);
  }

  repaint() {
    if (!this.#pending) requestAnimationFrame(() => this.#paint());
    this.#pending = true;
  }

  #paint() {
    this.#pending = false;
    if (!this.width) return;
    const {canvas, pen} = this, [width, height] = [this.width, this.height].map(n => Math.round(n * devicePixelRatio));
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, {width, height});
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    this.colours ??= readColours(this.element);

    const left = this.gliding ? Math.max(0, 1 - (performance.now() - this.gliding.since) / glide) ** 3 : 0;
    for (const e of this.scene.events) {
      e.row = this.scene.hidden?.includes(e.process) ? undefined : this.rowOf.get(e.process);
      [e.x, e.y] = [this.x(e[this.scene.clock]), e.row && this.y(e.row)];
      if (left) e.x += ((this.gliding.from.get(e) ?? e.x) - e.x) * left;
    }
    paintBackground(this);
    this.scene.underlay?.(this);
    paintEvents(this);
    paintFrame(this);
    if (left) this.repaint();
  }

  // under returns the event, and the row, at a pointer.
  #under({offsetX: x, offsetY: y}) {
    let event, nearest = 12;
    for (const e of x > this.gutter && y > axis ? this.scene.events : []) {
      const label = e.label && e.label.x <= x && x <= e.label.x + e.label.width && Math.abs(e.label.y - y) < 9;
      const distance = label ? 6 : Math.hypot(e.x - x, e.y - y);
      if (distance < nearest) [event, nearest] = [e, distance];
    }
    return {event, row: this.rowsInSight().find(row => Math.abs(this.y(row) - y) <= row.height / 2)};
  }

  #listen() {
    const {canvas, viewport} = this, across = pixels => pixels / (this.width - this.gutter);
    let held;
    canvas.onpointerdown = e => {
      held = {x: e.clientX, y: e.clientY, moved: 0};
      canvas.setPointerCapture(e.pointerId);
    };
    canvas.onpointermove = e => {
      if (!held) return this.#hover(e);
      const [dx, dy] = [held.x - e.clientX, held.y - e.clientY];
      held = {x: e.clientX, y: e.clientY, moved: held.moved + Math.hypot(dx, dy)};
      this.tip.hidden = true;
      viewport.pan(across(dx));
      this.scroll(dy);
    };
    canvas.onpointerup = e => {
      const {event, row} = this.#under(e), clicked = held?.moved < 4;
      held = null;
      const fire = (name, detail) => clicked && this.dispatchEvent(new CustomEvent(name, {detail}));
      if (!event && row?.key) fire('fold', row.key);
      else if (e.offsetX < this.gutter && row?.kind === 'process') fire('name', row.label);
      else fire('choose', {event, second: e.shiftKey});
    };
    canvas.onpointercancel = () => { held = null; };
    canvas.onpointerleave = () => { this.tip.hidden = true; };
    canvas.addEventListener('wheel', e => {
      e.preventDefault();
      this.tip.hidden = true;
      if (Math.abs(e.deltaX) > Math.abs(e.deltaY)) viewport.pan(across(e.deltaX));
      else if (this.overflow && !e.ctrlKey && !e.metaKey) this.scroll(e.deltaY);
      else viewport.zoom(Math.exp(Math.max(-0.3, Math.min(e.deltaY / 100, 0.3))), across(e.offsetX - this.gutter));
    }, {passive: false});
  }

  #hover(pointer) {
    const {event: e, row} = this.#under(pointer);
    this.canvas.style.cursor = e || row?.key || this.scene.hidden && pointer.offsetX < this.gutter ? 'pointer' : '';
    if (this.tip.hidden = !e) return;
    fill(this.tip, h('b', e.title), ' ', direction(e), h('.soft', `${e.kind} · ${e.process} · ${timeOfDay(e[this.scene.clock])}`));
    const [x, y] = [Math.min(e.x + 12, this.width - this.tip.offsetWidth - 8), e.y > this.height - 70 ? e.y - 62 : e.y + 14];
    this.tip.style.translate = `${x}px ${y}px`;
  }
}

// readColours resolves the style sheet's colours, which a canvas cannot do for itself.
function readColours(element) {
  const probe = element.appendChild(h('i')), style = getComputedStyle(probe);
  const read = name => { probe.style.color = `var(--${name})`; return style.color; };
  const names = ['paper', 'band', 'line', 'ink', 'soft', 'accent', 'past', 'future', 'race', 'error', 'warning', 'fault', 'sealed', 'partial', 'rerun'];
  const colours = {
    ...Object.fromEntries(names.map(name => [name, read(name)])), hues: [0, 1, 2, 3, 4].map(i => read('hue-' + i)),
    sans: style.getPropertyValue('--sans'), mono: style.getPropertyValue('--mono'),
  };
  probe.remove();
  return colours;
}
