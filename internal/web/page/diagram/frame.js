// All of a diagram but its events: the lanes and the grid beneath, and the names and the axis above.

import {micros, timeOfDay} from '../words.js';
import {box, clipped, hueOf, stroke, write} from './pen.js';

const ticksOf = d => d.viewport.ticks(Math.max(2, Math.floor((d.width - d.gutter) / 150)));

export function paintBackground(d) {
  const {pen, colours} = d;
  box(pen, colours.paper, 1, 0, 0, d.width, d.height);
  for (const {t} of ticksOf(d)) box(pen, colours.line, 0.55, Math.round(d.x(t)), 0, 1, d.height);
  for (const row of d.rowsInSight()) {
    if (row.kind === 'cluster') box(pen, hueOf(colours, row), 0.07, 0, d.y(row) - row.height / 2, d.width, row.height);
    else if (row.kind === 'outside') stroke(pen, colours.soft, 1, d.gutter, d.y(row), d.width, d.y(row), [1, 4]);
    else if (row.members.length) box(pen, colours.soft, 0.3, d.gutter, d.y(row) - 0.5, d.width, 1);
  }
}

// paintGaps shades each lane for the times in which the window lacks that process, or has only its messages.
export function paintGaps(d, gaps) {
  for (const gap of gaps ?? []) {
    const row = d.rowOf.get(gap.process), from = Math.max(d.x(micros(gap.from)), d.gutter), to = Math.min(d.x(micros(gap.to)), d.width);
    if (!row || to <= from) continue;
    const [colour, text] = gap.level === 'messages' ? [d.colours.partial, 'messages only'] : [d.colours.error, 'missing'];
    box(d.pen, colour, 0.12, from, d.y(row) - row.height / 2 + 1, to - from, row.height - 2, 3);
    if (to - from > 100) write(d.pen, `600 10.5px ${d.colours.sans}`, colour, text, from + 6, d.y(row) + row.height / 2 - 8);
  }
}

export function paintFrame(d) {
  const {pen, colours} = d, font = (weight, size) => `${weight} ${size}px ${colours.sans}`;
  box(pen, colours.paper, 1, 0, 0, d.gutter, d.height);
  for (const row of d.rowsInSight()) {
    const y = d.y(row), hue = hueOf(colours, row), chosen = row.names.includes(d.scene.chosen?.process);
    if (row.kind === 'cluster') {
      box(pen, hue, 0.07, 0, y - row.height / 2, d.gutter, row.height);
      box(pen, hue, 1, 16, y - 4, 8, 8, 2);
      write(pen, font(700, 11), hue, clipped(row.label.toUpperCase(), 16), 30, y + 0.5);
    } else if (row.kind === 'outside') {
      const lift = row.address && row.height >= 28 ? 6 : 0;
      write(pen, `italic ${font(500, 12.5)}`, colours.soft, clipped(row.label, 18), 30, y - lift);
      if (lift) write(pen, font(400, 10), colours.soft, clipped(row.address, 22), 30, y + 8);
    } else if (row.size) {
      if (row.key) write(pen, font(400, 11), colours.soft, row.shut ? '▸' : '▾', 17, y);
      write(pen, font(600, 12.5), row.key ? colours.ink : hue, clipped(row.label, 14), 30, y);
      write(pen, font(400, 11), colours.soft, `× ${row.size}`, d.gutter - 10, y, 'right');
    } else {
      const minor = d.scene.leads && !d.scene.leads.has(row.label), [x, label] = [row.nested ? 40 : 30, clipped(row.label, 18)];
      write(pen, font(chosen ? 700 : minor ? 400 : 500, 12.5), minor && !chosen ? colours.soft : colours.ink, label, x, y);
      if (d.scene.hidden?.includes(row.label)) stroke(pen, colours.ink, 1, x, y, x + pen.measureText(label).width, y);
    }
  }

  box(pen, colours.paper, 1, 0, 0, d.width, d.axis);
  stroke(pen, colours.line, 1, 0, d.axis - 0.5, d.width, d.axis - 0.5);
  stroke(pen, colours.line, 1, d.gutter - 0.5, d.axis, d.gutter - 0.5, d.height);
  write(pen, font(500, 11), colours.soft, d.scene.clock === 'wall' ? 'Each host’s own clock' : 'Causal time, UTC', 16, d.axis / 2);
  for (const {t, digits} of ticksOf(d)) {
    const x = d.x(t);
    if (x > d.gutter + 30 && x < d.width - 45) write(pen, `11px ${colours.mono}`, colours.soft, timeOfDay(t, digits), x, d.axis / 2, 'center');
  }
  if (d.overflow) {
    const room = d.height - d.axis, thumb = Math.max(24, room * room / (room + d.overflow));
    box(pen, colours.soft, 0.5, d.width - 7, d.axis + (room - thumb) * d.top / d.overflow, 4, thumb, 2);
  }
}
