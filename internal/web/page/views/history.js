// The history of some text: every event that holds it, as a diagram and as a list.

import {ask} from '../ask.js';
import {Diagram, fullHeight} from '../diagram/diagram.js';
import {paintGaps} from '../diagram/frame.js';
import {lanesOf, leadsOf} from '../diagram/lanes.js';
import {Viewport, elastic} from '../diagram/viewport.js';
import {fill, h} from '../dom.js';
import {banners} from '../panels/banner.js';
import {findings} from '../panels/findings.js';
import {eventList} from '../panels/list.js';
import {button, notice} from '../panels/notice.js';
import {waterfalls} from '../panels/waterfall.js';
import {address, adjust, current, searchOf, toggled, windowOf} from '../route.js';
import {count, elided, length, micros, timeOfDay, toEvent} from '../words.js';
import {choose, chooser, clockOf, clockSwitch, legend, withChosen, zoomer} from './stage.js';

export async function fetchHistory(question, options) {
  const answer = await ask('history', question, options);
  const toStoryEvent = given => toEvent(given.method ? {...given, short_method: elided(given.method, question.q)} : given);
  return {
    ...answer, from: micros(answer.from), to: micros(answer.to), events: answer.events.map(toStoryEvent), traces: answer.traces ?? [],
    races: answer.races.map(race => ({...race, first: toStoryEvent(race.first), second: toStoryEvent(race.second)})),
  };
}

// caveats are banners for what the server says that a history may lack.
export function caveats({events, unsearched = [], unfinished}) {
  return [
    unsearched.map(what => h('.banner.partial', h('b', 'Not searched:'), h('span', what))),
    events.length > 0 && unfinished && h('.banner.partial.unfinished', h('b', 'There may be more'), h('span', unfinished.join('; '))),
  ];
}

// notAnEvent says why a text that has the form of an event's id is none.
async function notAnEvent(r, options) {
  const failure = /^\S+\.[0-9a-f]{4,}\.\d+$/.test(r.q) && await ask('event', {...windowOf(r), event: r.q}, options).then(() => null, error => error);
  return failure && h('.banner.warning', h('b', 'No event has that id, so it was searched for as text.'), h('span', failure.message));
}

export async function historyView(r, options) {
  const {signal} = options, outline = await ask('outline', {...windowOf(r), q: r.q}, options);
  const history = await fetchHistory({...windowOf(r), ...searchOf(r)}, options), {from, to, events, races, traces} = history;
  const searched = `${timeOfDay(from, 0)} to ${timeOfDay(to, 0)} UTC`;
  const widen = (from > outline.from || to < outline.to) && h('a.aside', {href: address({...windowOf(r), q: r.q})}, 'Search all of it');
  const above = [banners(outline, r), caveats(history), await notAnEvent(r, options)];
  const covered = !history.unsearched && !outline.absent && ![...outline.missing ?? [], ...history.missing ?? []].some(gap => gap.level === 'missing');
  if (!events.length) {
    const limits = widen && h('.banner.past', h('b', 'Part of the window was searched:'), searched, r.near && widen);
    return {update() {}, element: [above, limits, notice('empty', covered ? `Nothing holds “${r.q}”` : `“${r.q}” was not found`,
      covered ? `Every message and every line of output was read, from ${searched}.` : `It may be in what is named above. The rest was read, from ${searched}.`,
      'The search is exact, and capitals count. Try a shorter part of the id, or pull a window that begins earlier.',
      button('See the whole window', address(windowOf(r))))]};
  }

  const viewport = new Viewport(), diagram = new Diagram(viewport, signal), list = eventList(events, choose), requests = waterfalls(traces, r.q);
  const zoom = zoomer(viewport, signal), clocks = clockSwitch(signal), side = h('aside'), keys = h('.legend'), summary = h('span.soft.grow');
  const byId = new Map(events.map(e => [e.id, e])), messages = events.filter(e => byId.has(e.sent_at));
  const processes = new Set(events.map(e => e.process)).size, backwards = messages.filter(e => e.wall < byId.get(e.sent_at).wall).length;

  function show(changes) {
    const scene = {...diagram.scene, ...changes}, all = withChosen(events, scene);
    diagram.set({...changes, events: all, rows: lanesOf(all, outline)});
    list.update(scene);
    requests.update(scene.chosen);
    fill(keys, legend(scene, ['request', 'request'], ['reply', 'reply'], ['output', 'output']));
  }
  const resting = () => [findings(history, race => diagram.set({race})), h('section', h('h3', 'What was searched'),
    h('p.soft', `${widen ? 'Part' : 'All'} of the window, from ${searched}. `, r.near && widen))];
  const chooseBy = chooser({diagram, side, signal, story: events, races, resting, show});
  diagram.set({race: races[0], leads: leadsOf(events), underlay: d => paintGaps(d, outline.missing)});
  diagram.element.style.maxHeight = `${fullHeight(lanesOf(events, outline))}px`;
  diagram.addEventListener('name', ({detail: name}) => adjust({hide: toggled(current().hide, name)}));

  const around = Math.max(events.at(-1).t - events[0].t, 1e4);
  const wider = address({...windowOf(r), t: `${events[0].t - around}-${events.at(-1).t + around}`});
  let clock;
  return {
    element: [above, h('.bench',
      h('.stage',
        h('.toolbar', h('h1', r.q), summary, clocks.element, zoom.element, button('Whole window', wider, 'small')),
        diagram.element,
        h('.caption', keys, h('span.soft', 'Quiet stretches are drawn shorter. Click a name to hide its events.')),
        h('.lists', list.element, traces.length > 0 && requests.element)),
      side)],
    update(r) {
      if (clock !== clockOf(r)) {
        clock = clockOf(r);
        viewport.scale = elastic(events.map(e => e[clock]));
        viewport.set(0, 1);
        show({clock});
        fill(summary, clock === 'wall' ? `By these clocks, ${backwards} of ${count(messages.length, 'message')} arrived before they left.`
          : `${count(events.length, 'event')} in ${count(processes, 'process', 'processes')}, over ${length(events.at(-1).t - events[0].t)}`);
      }
      show({hidden: r.hide});
      for (const update of [zoom.update, clocks.update, chooseBy]) update(r);
    },
  };
}
