import {box, write} from './pen.js';

// mostLabels bounds the work in a crowded diagram, where few would fit anyway.
const mostLabels = 120;

// paintLabels puts each label at the first of its spots that is free, the most important first. One
// that matters may cover marks; one that does not is left out.
export function paintLabels({pen, colours, ...d}, labels, marks) {
  const placed = [], inSight = ({spots: [{x, y}]}) => x > d.gutter && x < d.width && y > 0 && y < d.height + 20;
  for (const l of labels.filter(inSight).sort((a, b) => a.rank - b.rank).slice(0, mostLabels)) {
    const font = pen.font = `${l.solid || l.rank < 2 ? 650 : 520} 11px ${colours.sans}`, width = pen.measureText(l.text).width + 12;
    const free = l.spots
      .map(({x, y, side = 0}) => ({x: Math.max(d.gutter + 2, Math.min(x + (side - 1) * width / 2, d.width - width - 8)), y, width, text: l.text}))
      .filter(({x, y}) => y > d.axis + 8 && y < d.height - 8 && !placed.some(p => {
        const room = l.repeats && p.text === l.text ? 50 : 0; // one name serves the arrows around it
        return Math.abs(p.y - y) < 18 + room && p.x < x + width + 2 + room && x < p.x + p.width + 2 + room;
      }));
    const spot = free.find(({x, y}) => !marks.some(e => Math.abs(e.y - y) < 10 && e.x > x - 2 && e.x < x + width + 2)) ?? (l.rank < 6 && free[0]);
    if (!spot) continue;
    const {x, y} = spot;
    placed.push(spot);
    if (l.event) l.event.label = spot;
    box(pen, colours.paper, l.tinted ? 1 : 0.85, x, y - 8.5, width, 17, 5);
    if (l.solid || l.tinted) box(pen, l.colour, l.solid && !l.dim ? 1 : 0.12, x, y - 8.5, width, 17, 5);
    pen.globalAlpha = l.dim ? 0.55 : 1;
    write(pen, font, l.solid && !l.dim ? colours.paper : l.colour, l.text, x + 6, y + 0.5);
    pen.globalAlpha = 1;
  }
}
