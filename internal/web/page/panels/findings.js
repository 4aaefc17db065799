import {h} from '../dom.js';
import {explainAddress, linkHere, rerunAddress} from '../route.js';
import {count, direction, length, timeOfDay} from '../words.js';
import {button} from './notice.js';

const leadingRaces = 2;
const leadingAlarms = 4;
const mostListed = 200;

// findings is what stands out in a history: what went wrong, and the races that might be why.
export function findings({events, races, untried = []}, focus) {
  const alarms = events.filter(e => e.alarm).sort((a, b) => (b.alarm === 'error') - (a.alarm === 'error'));
  const symptom = alarms.find(e => e.kind === 'output'), printed = events.filter(e => e.kind === 'output' && e.text);
  return [
    h('section', h('h3', 'What went wrong'),
      alarms.length ? some(alarms, leadingAlarms, e => line(e, e.alarm))
        : h('p.soft', 'No warning, error, fault or crash is among these events.'),
      symptom ? button(`Find the cause of “${symptom.title}”`, explainAddress(symptom.title), 'explain')
        : printed.length > 0 && [h('p.soft', 'If one of these lines is the symptom, click it to find its cause.'), some(printed, leadingAlarms, e => line(e))]),
    h('section', h('h3', 'What raced'),
      races.length ? [
        h('p.soft', 'Each pair could have come the other way round, unless it is unsure. A rerun tells whether that mattered.'),
        some(races, leadingRaces, race => raceCard(race, race === races[0] && !symptom, focus)),
      ] : h('p.soft', 'No race was found among these messages. To test a theory about timing, click a message and delay it.'),
      untried.map(pairs => h('p.soft.untried', pairs))),
  ];
}

// line is an event as a link, in a panel.
export function line(e, tone, link = linkHere({e: e.id})) {
  return h(`a.line.${tone ?? ''}`, {...link, title: e.body ?? ''}, h('b', e.title), h('span', e.process), h('time', timeOfDay(e.t, 3)));
}

// some draws the first few of a list, and folds away the rest.
export function some(items, few, draw) {
  const rest = items.slice(few), unlisted = rest.length - mostListed;
  return [items.slice(0, few).map(draw), rest.length > 0 && h('details', h('summary', count(rest.length, 'more', 'more')),
    rest.slice(0, mostListed).map(draw), unlisted > 0 && h('p.soft', `The command line lists the other ${unlisted.toLocaleString('en')}.`))];
}

function raceCard(race, first, focus) {
  const entry = (e, when) => h('a', linkHere({e: e.id}), h('b', e.title), h('span', direction(e)), h('time', when));
  return h('.race', {onpointerenter: () => focus(race), dataset: {at: race.first.process}},
    h('h4', 'At ', race.first.process),
    entry(race.first, 'first'), entry(race.second, '+' + length(race.gap_ns / 1000)),
    race.unsure && h('p.soft', `Unsure, since ${race.doubt}.`),
    race.flip_ns > 0 && button(`What if ${race.first.title} came ${length(race.flip_ns / 1000)} later?`, rerunAddress(race.first.id, `${race.flip_ns / 1e6}ms`), first ? 'primary' : ''));
}
