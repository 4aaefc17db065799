// An answer's lines as elements. Data is always text, in a style of its own.

import {h} from '/ui/dom.js';
import {day, micros, timeOfDay} from '/ui/words.js';

export const when = time => h('time', `${day(micros(time))} ${timeOfDay(micros(time), 0)}`);

export function data(line, brief) {
  if (line.masked) return h('span.chip.masked', {title: 'A service may have written this. It takes the right to bodies.'}, 'masked');
  if (!line.data) return null;
  const from = Math.max(0, (line.focus ?? 0) - 40);
  return h('span.data', brief ? (from ? '…' : '') + line.data.slice(from, from + 300) : line.data);
}

export const caveat = line => h('.banner', h('b', line.text), data(line));

export function row(line, properties = {}) {
  const choosable = Boolean(properties.onclick), words = h('span', {style: {paddingLeft: `${16 * Math.min(line.depth ?? 0, 12)}px`}}, line.text);
  return h(`.row.is-${line.kind}.${line.kind === 'cause' ? 'cause' : ''}.${choosable ? 'choosable' : ''}`, properties,
    line.time && h('time', timeOfDay(micros(line.time))), words, !line.time && line.id && h('span.data.id', line.id), data(line, choosable));
}

export const failure = error => h('.notice.bad', {role: 'alert'}, h('h2', error.reason === 'denied' ? 'That is not allowed' : 'That did not work'), h('p', error.message),
  error.reason === 'unauthenticated' && h('button', {onclick: () => location.reload()}, 'Sign in again'));
