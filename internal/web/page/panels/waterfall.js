// Requests as waterfalls, at true scale.

import {ask} from '../ask.js';
import {fill, h} from '../dom.js';
import {linkHere, windowOf} from '../route.js';
import {count, elided, length, micros, shortMethod, timeOfDay} from '../words.js';
import {some} from './findings.js';
import {failed, load} from './notice.js';

const maxRequests = 50;

// tracePanel shows the request that an event belongs to.
export function tracePanel(e, r, signal) {
  const place = h('section');
  const briefly = error => error.kind === 'error' ? h('p.soft', error.message) : failed(error);
  load(place, signal, async options => {
    const {element, update} = waterfalls([await ask('trace', {...windowOf(r), event: e.id}, options)], r.q);
    fill(place, element);
    update(e);
  }, briefly);
  return place;
}

// waterfalls draws some traces, and returns a function to call with the chosen event. Requests that overlap share an axis, which shows their race.
export function waterfalls(traces, id) {
  const drawn = new Map();
  const element = h('.waterfall', overlapping(traces.slice(0, maxRequests)).map(({from, to, traces}) => [
    h('.span-axis.soft', h('span.grow', traces.length > 1 ? `${traces.length} requests overlap from ` : 'From ', h('time', timeOfDay(from, 3))), h('time', length(to - from))),
    traces.map(trace => [rows(trace.spans, from, to, id).map((row, i) => drawn.set(row, trace.spans[i]) && row), caveats(trace)]),
  ]), traces.length > maxRequests && h('p.soft', `${count(traces.length - maxRequests, 'more request')}: click an event, and then Trace.`));
  return {
    element,
    update(chosen) {
      for (const [row, {events, marks = []}] of drawn) row.ariaCurrent = String(events.includes(chosen?.id) || marks.some(m => m.id === chosen?.id));
    },
  };
}

// overlapping sorts traces into groups, each of which covers one unbroken stretch of time.
function overlapping(traces) {
  const alone = traces.map(trace => ({traces: [trace], from: Math.min(...trace.spans.map(s => micros(s.from))), to: Math.max(...trace.spans.map(s => micros(s.to)))}));
  const groups = [];
  for (const next of alone.sort((a, b) => a.from - b.from)) {
    const last = groups.at(-1);
    if (next.from < last?.to) Object.assign(last, {to: Math.max(last.to, next.to), traces: [...last.traces, ...next.traces]});
    else groups.push(next);
  }
  return groups;
}

const caveats = ({missing, uncertain}) => some([
  ...missing.map(({why}) => [`Missing: ${why}.`]),
  ...uncertain.filter(c => !c.drawn).map(({why, events}) => [`Uncertain: ${why}: `, events.map(id => [h('a.mono', linkHere({e: id}), id), ' '])]),
], 2, words => h('p.soft', words));

const leastWait = 5000; // µs

// ownTime is how much of a span none of its children covers. They are in order of time.
function ownTime(span, spans) {
  const end = micros(span.to);
  let own = 0, reached = micros(span.from);
  for (const child of spans.filter(s => s.parent === span.id)) {
    own += Math.max(0, Math.min(micros(child.from), end) - reached);
    reached = Math.max(reached, micros(child.to));
  }
  return own + Math.max(0, end - reached);
}

function rows(spans, start, end, id) {
  const share = us => `${100 * us / Math.max(end - start, 1)}%`, depths = new Map();
  const slowest = spans.length > 1 && spans.find(s => ownTime(s, spans) > Math.max((end - start) / 2, leastWait));
  return spans.map(s => {
    const depth = s.parent ? depths.get(s.parent) + 1 : 0, took = micros(s.to) - micros(s.from), marks = s.marks ?? [];
    depths.set(s.id, depth);
    const handles = s.kind === 'server' || s.kind === 'consumer';
    const peer = s.peer === 'outside' ? s.protocol ?? s.peer_address ?? s.peer : s.peer;
    const tone = s.failed || s.unanswered ? 'error' : s.protocol ? 'partial' : handles ? 'past' : '';
    const title = [s.statement ?? s.method, s.outcome, s.unanswered && 'no reply', s.shared && 'shared with other requests'].filter(Boolean).join('\n');
    return h(`a.request-span.${tone}`, {...linkHere({e: s.events[0], b: null}), title},
      h('.span-words', {style: {paddingLeft: `${8 * Math.min(depth, 12)}px`}},
        h('span.grow', h('b', shortMethod(elided(s.method, id)) || 'bytes'), ' ', h('span.soft', handles ? `in ${s.process}` : `to ${peer}`, s.outcome && s.outcome !== s.method && ` → ${s.outcome}`)),
        s.uncertain && h('span.chip', {title: `Likely to be this request’s, and not proved. It rests on: ${s.uncertain}`}, '?'),
        s === slowest && h('span.chip.warning', {title: 'Most of the request’s time is here, and in nothing beneath it'}, `waited ${length(ownTime(s, spans))}`),
        h('time', length(took))),
      h('.span-track', h('.span-bar', {style: {left: share(micros(s.from) - start), width: share(took)}}),
        marks.filter(m => m.kind === 'timer').map(m => h('.span-timer', {style: {left: share(micros(m.time) - start)}}))));
  });
}
