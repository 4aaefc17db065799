// Small strokes that the painters share.

export const hueOf = (colours, row) => colours.hues[row.hue % colours.hues.length] ?? colours.soft;

export function box(pen, colour, alpha, x, y, width, height, radius = 0) {
  Object.assign(pen, {fillStyle: colour, globalAlpha: alpha});
  pen.beginPath();
  pen.roundRect(x, y, width, height, radius);
  pen.fill();
  pen.globalAlpha = 1;
}

export function stroke(pen, colour, width, x0, y0, x1, y1, dash = []) {
  Object.assign(pen, {strokeStyle: colour, lineWidth: width});
  pen.setLineDash(dash);
  pen.beginPath();
  pen.moveTo(x0, y0);
  pen.lineTo(x1, y1);
  pen.stroke();
  pen.setLineDash([]);
}

export function write(pen, font, colour, text, x, y, textAlign = 'left') {
  Object.assign(pen, {font, fillStyle: colour, textAlign, textBaseline: 'middle'});
  pen.fillText(text, x, y);
}

// clipped shortens a text from the front, since names differ at their ends.
export function clipped(text, most) {
  return text.length > most ? '…' + text.slice(1 - most) : text;
}
