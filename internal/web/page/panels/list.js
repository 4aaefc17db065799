import {sideOf} from '../diagram/events.js';
import {h} from '../dom.js';
import {direction, timeOfDay} from '../words.js';

// eventRow is an event on one line.
function eventRow(e, properties) {
  const rest = e.text ? e.text.slice(e.text.indexOf(e.title) + e.title.length).replace(/^",?/, '') : direction(e);
  return h(`a.event.${e.kind}.${e.alarm ?? ''}.${e.reply ? 'reply' : ''}`, {...properties, title: e.text ?? '', dataset: {id: e.id}},
    h('time', timeOfDay(e.t), e.order_uncertain && h('span', {title: 'A cause that passed outside the record may be listed later.'}, '~')),
    h('span.process', e.process), h('span.gist', h('b', e.title), ' ', rest, e.unconfirmed && ' (unconfirmed)'));
}

// eventList is a diagram's events as text, for reading in order and for those who cannot see a canvas.
export function eventList(events, choose) {
  const rows = events.map(e => eventRow(e, {
    tabIndex: 0, role: 'link',
    onclick: click => choose({event: e, second: click.shiftKey}),
    onkeydown: key => { if (key.key === 'Enter') choose({event: e, second: key.shiftKey}); },
  }));
  let revealed; // only a new choice moves the list, since someone may be scrolling it
  return {
    element: h('.events', rows),
    update(scene) {
      events.forEach((e, i) => {
        rows[i].hidden = Boolean(scene.hidden?.includes(e.process));
        rows[i].dataset.side = e.id === scene.chosen?.id || e.id === scene.second?.id ? 'chosen' : sideOf(e, scene) ?? '';
        if (e.id === scene.chosen?.id && e.id !== revealed) rows[i].scrollIntoView({block: 'nearest'});
      });
      revealed = scene.chosen?.id;
    },
  };
}
