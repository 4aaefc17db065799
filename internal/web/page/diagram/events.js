// Paints a diagram's events: arrows for messages, a mark for each event, and as many labels as fit.

import {length} from '../words.js';
import {paintLabels} from './labels.js';
import {box, hueOf, stroke} from './pen.js';

const isMessage = e => e.kind === 'send' || e.kind === 'deliver';
const isMinor = (e, {leads}) => leads && !leads.has(e.process);

export function paintEvents(d) {
  const events = d.scene.events.filter(e => e.row), labels = [];
  for (const e of events) [e.label, e.side] = [null, sideOf(e, d.scene)];
  paintCones(d, events);
  paintParting(d);
  paintRace(d, labels);
  const arrows = events.flatMap(e => arrowOf(d, e) ?? []);
  for (const arrow of arrows.sort((a, b) => a.weight - b.weight)) paintArrow(d, arrow, labels);
  const inSight = events.filter(e => e.x > d.gutter - 10 && e.x < d.width + 10 && e.y > 0 && e.y < d.height);
  for (const e of inSight.sort((a, b) => isMessage(b) - isMessage(a))) paintMark(d, e, labels);
  paintLabels(d, labels, inSight);
}

// sideOf says how an event stands to the chosen one: "past", "future", "apart", "beyond" the
// times for which that is known, or nothing.
export function sideOf(e, {chosen, cones, chain}) {
  if (chain) return chain.has(e.id) ? 'past' : 'apart';
  if (!cones || e.id === chosen?.id) return undefined;
  return e.seq <= cones.past[e.life] ? 'past' : e.seq >= cones.future[e.life] ? 'future' : e.t < cones.from || e.t > cones.to ? 'beyond' : 'apart';
}

// paintCones thickens each lane as far as it is known to be in the past or the future.
function paintCones(d, events) {
  if (!d.scene.cones || d.scene.chain) return;
  for (const [row, own] of Map.groupBy(events.filter(e => e.row.kind === 'process'), e => e.row)) {
    const last = own.findLast(e => e.side === 'past' || !e.side), first = own.find(e => e.side === 'future' || !e.side);
    if (last) box(d.pen, d.colours.past, 0.2, 0, d.y(row) - 3, last.x, 6, 3);
    if (first) box(d.pen, d.colours.future, 0.2, first.x, d.y(row) - 3, Math.max(0, d.width - first.x) + 6, 6, 3);
  }
}

function paintParting({pen, colours, scene, ...d}) {
  if (!scene.parting) return;
  const x = d.gutter + d.viewport.share(scene.parting) * (d.width - d.gutter);
  box(pen, colours.soft, 0.07, 0, 0, x, d.height);
  stroke(pen, colours.rerun, 1.5, x, 0, x, d.height, [5, 4]);
}

function paintRace(d, labels) {
  const {race, chosen} = d.scene, [a, b] = [race?.first, race?.second].map(e => d.byId.get(e?.id));
  if (chosen || !a?.row) return;
  box(d.pen, d.colours.race, 0.22, Math.min(a.x, b.x) - 9, a.y - 9, Math.abs(b.x - a.x) + 18, 18, 9);
  labels.push({rank: 0, text: `raced, ${length(race.gap_ns / 1000)} apart`, spots: [{x: (a.x + b.x) / 2, y: a.y + 21}, ...around(a)], colour: d.colours.race, solid: true});
}

// around lists the places for the label of a mark, the best first. Each is where its middle, or one side, would be.
const around = ({x, y}) => [{x, y: y - 18}, {x, y: y + 18}, {x: x - 4, y: y - 18, side: 1}, {x: x + 20, y, side: 1}, {x: x - 4, y: y + 18, side: 1}];

// arrowOf returns the message that ends at a delivery, or that leaves the record at a send. The record does not
// say when a message was at a proxy or an outside server, so that end is drawn just beside the recorded one.
function arrowOf(d, e) {
  const {colours, scene} = d, outside = e.outside, stub = Math.min(e.row.height * 0.7, 22);
  let from = d.byId.get(e.sent_at), to = e;
  const lane = d.rowOf.get((e.lane ?? from?.lane ?? d.byId.get(e.requested_at)?.lane)?.key);
  const farEnd = side => ({...e, x: e.x + side * (lane ? 5 : stub * 0.7), y: lane ? d.y(lane) : e.y - stub});
  if (outside && e.kind === 'deliver') from = farEnd(-1);
  else if (outside && e.kind === 'send') [from, to] = [e, farEnd(1)];
  if (!from?.row || Math.max(from.x, to.x) < d.gutter || Math.min(from.x, to.x) > d.width) return null;

  const arrow = {from, to, event: e, isStub: outside && !lane, colour: outside ? colours.soft : hueOf(colours, from.row), weight: e.reply ? 1.1 : 1.5, alpha: e.reply ? 0.7 : 1};
  if (lane && !outside) arrow.via = {x: (from.x + to.x) / 2, y: d.y(lane)};
  const side = [from.side, to.side].includes('beyond') ? undefined : to.side === 'past' || !to.side ? from.side && 'past' : from.side === 'future' || !from.side ? 'future' : 'apart';
  if (scene.chosen && (from.id === scene.chosen.id || to.id === scene.chosen.id) && !scene.chain) {
    Object.assign(arrow, {colour: colours.ink, weight: 2.2, alpha: 1, bold: true});
  } else if (side === 'apart' || scene.chain && from.side === 'apart') {
    Object.assign(arrow, {colour: colours.soft, weight: 0.9, alpha: 0.25, muted: true});
  } else if (side) {
    Object.assign(arrow, {colour: colours[side]}, scene.chain && {weight: 2.4, alpha: 1, bold: true});
  } else if (scene.clock === 'wall' && to.wall < from.wall) {
    Object.assign(arrow, {colour: colours.error, weight: 1.6, alpha: 0.9});
  } else if (!scene.chosen && [scene.race?.first.id, scene.race?.second.id].includes(e.id)) {
    Object.assign(arrow, {colour: colours.race, weight: 2.6, alpha: 1, bold: true});
  } else if (scene.delayed === e.id) {
    Object.assign(arrow, {colour: colours.rerun, weight: 2.6, alpha: 1, bold: true});
  } else if (isMinor(from, scene) || isMinor(to, scene)) {
    Object.assign(arrow, {weight: 0.9, alpha: 0.33, muted: true});
  }
  return arrow;
}

function paintArrow({pen}, {from: origin, via, to, event, isStub, colour, weight, alpha, bold, muted}, labels) {
  const from = via ?? origin;
  const angle = Math.atan2(to.y - from.y, to.x - from.x), reach = Math.hypot(to.x - from.x, to.y - from.y) - (to === event ? 4 : 0);
  const head = 4.5 + weight * 1.5;
  const dash = event.reply && reach < 4000 ? [4, 3] : []; // dashes are drawn one by one, and a zoomed arrow may be a million pixels long
  pen.save();
  Object.assign(pen, {globalAlpha: alpha, fillStyle: colour});
  if (via) stroke(pen, colour, weight, origin.x, origin.y, via.x, via.y, dash);
  pen.translate(from.x, from.y);
  pen.rotate(angle);
  stroke(pen, colour, weight, 0, 0, Math.max(0, reach - head * 0.8), 0, dash);
  pen.beginPath();
  pen.moveTo(reach, 0);
  pen.lineTo(reach - head, head * 0.42);
  pen.lineTo(reach - head, -head * 0.42);
  pen.fill();
  pen.restore();
  if (muted || !bold && (event.reply || !event.method)) return;
  const along = share => ({x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share}), middle = along(0.5);
  const beside = [{x: middle.x - 5, y: middle.y, side: -1}, {x: middle.x + 5, y: middle.y, side: 1}];
  const spots = isStub ? [{...along(to === event ? 0 : 1), side: to === event ? -1 : 1}, ...beside] : reach < 70 ? beside : [0.5, 0.35, 0.65, 0.2, 0.8].map(along);
  labels.push({rank: bold ? 1 : 6, text: event.title, spots, colour, event, repeats: !bold && !isStub});
}

function paintMark(d, e, labels) {
  const {pen, colours, scene} = d, {x, y} = e, chosen = e.id === scene.chosen?.id || e.id === scene.second?.id;
  const message = isMessage(e);
  const colour = colours[e.alarm] ?? colours[e.side] ?? (message && e.side !== 'apart' ? hueOf(colours, e.row) : e.kind === 'output' && !e.side ? colours.ink : colours.soft);
  Object.assign(pen, {globalAlpha: !chosen && (e.side ? e.side === 'apart' : isMinor(e, scene)) ? 0.4 : 1, fillStyle: colour, strokeStyle: colour, lineWidth: 1.5});
  pen.beginPath();
  (shapes[e.kind] ?? shapes.other)(pen, x, y, e.alarm ? 6 : 4.5);
  pen.globalAlpha = 1;
  if (chosen) {
    Object.assign(pen, {strokeStyle: colours.ink, lineWidth: 2});
    pen.beginPath();
    pen.arc(x, y, 9, 0, 2 * Math.PI);
    pen.stroke();
  }
  if (!message && (e.alarm || e.text || chosen)) {
    const rank = chosen ? 0 : e.alarm === 'error' ? 2 : e.alarm ? 3 : 5;
    const spots = around(e).slice(e.process === scene.race?.first.process ? 2 : 0); // clear of the race's arrows
    labels.push({rank, text: e.title, spots, colour: colours[e.alarm] ?? colours.ink, solid: e.alarm === 'error', tinted: true, event: e, dim: e.side === 'apart'});
  }
}

const polygon = (pen, x, y, r, ...corners) => corners.forEach(([dx, dy]) => pen.lineTo(x + dx * r, y + dy * r));
const dot = (pen, x, y) => { pen.arc(x, y, 2.6, 0, 2 * Math.PI); pen.fill(); };

const shapes = {
  send: dot,
  deliver: dot,
  output(pen, x, y, r) { polygon(pen, x, y, r, [0, -1], [1, 0], [0, 1], [-1, 0]); pen.fill(); },
  fault(pen, x, y, r) { polygon(pen, x, y, r, [0.5, -1.4], [-0.9, 0.3], [-0.1, 0.3], [-0.5, 1.4], [0.9, -0.3], [0.1, -0.3]); pen.fill(); },
  start(pen, x, y, r) { polygon(pen, x, y, r, [-0.7, -1], [1, 0], [-0.7, 1]); pen.fill(); },
  exit(pen, x, y, r) {
    pen.lineWidth = 2.5;
    polygon(pen, x, y, r, [-0.8, -0.8], [0.8, 0.8], [0, 0], [0.8, -0.8], [-0.8, 0.8]);
    pen.stroke();
  },
  timer(pen, x, y, r) {
    pen.arc(x, y, r, -Math.PI / 2, 1.5 * Math.PI);
    polygon(pen, x, y, r, [0, 0], [0.6, 0.3]);
    pen.stroke();
  },
  other(pen, x, y, r) { pen.fillRect(x - 1, y - r, 2, 2 * r); },
};
