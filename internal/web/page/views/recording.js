// The live recording over time, for the fleet and for each cluster, and the pulling of a window from it.

import {ask} from '../ask.js';
import {Viewport, linear} from '../diagram/viewport.js';
import {fill, h, latest} from '../dom.js';
import {button, command, failed, load, notice} from '../panels/notice.js';
import {startPanel} from '../panels/start.js';
import {address, adjust, current, nameOf, parse} from '../route.js';
import {count, length, micros, rfc3339, timeOfDay} from '../words.js';

const reaches = {'5 min': 300, '30 min': 1800, '3 h': 10800, '24 h': 86400};
const refresh = 3000; // ms
const usualPull = 60e6; // µs

const meanings = {
  sealed: 'Complete. It replays exactly.',
  open: 'Its evidence is still arriving.',
  partial: 'Some processes are missing, or have only their messages.',
  broken: 'Events were lost. Only the rest can be pulled.',
  lost: 'It was sealed, and a cluster’s data has since been destroyed.',
};

const timed = span => ({...span, from: micros(span.from), to: micros(span.to)});
const stretch = ({from, to}) => `${length(to - from)} from ${timeOfDay(from, 0)}`;
const pick = ({from, to}) => adjust({t: `${Math.round(from)}-${Math.round(to)}`});
const lastOf = span => ({from: Math.max(span.from, span.to - usualPull), to: span.to});

// viewOf is where to go with a window: on to the view that asked for it, or to the search that is waiting.
function viewOf(w) {
  const {then, q} = current();
  return address({q, ...parse(then ?? '#'), w});
}

// timesForm chooses a time without a mouse.
function timesForm(span) {
  const input = (name, t) => h('input', {type: 'datetime-local', step: 1, required: true, ariaLabel: `${name}, in UTC`, value: t ? rfc3339(t).slice(0, 19) : ''});
  const inputs = [input('From', span?.from), input('To', span?.to)], complaint = h('span.complaint', {role: 'alert'});
  const onsubmit = submit => {
    submit.preventDefault();
    const [from, to] = inputs.map(input => input.valueAsNumber * 1000);
    if (to > from) pick({from, to}); else fill(complaint, 'It must end after it begins.');
  };
  return h('details', h('summary', 'Type the times'), h('form.actions', {onsubmit}, inputs[0], 'to', inputs[1], 'UTC', h('button', 'Choose'), complaint));
}

export async function recordingView(r, {signal}, shelf) {
  const chart = h('.chart'), troubles = h(''), headline = h('span.soft.grow'), side = h('aside'), selection = h('.selection');
  const buttons = Object.entries(reaches).map(([name, last]) => h('button', {value: last, onclick: () => adjust({last})}, name));
  const freshPoll = latest(signal), freshPull = latest(signal), start = startPanel(r, signal);
  let seconds, recording, viewport, picked, dragging;

  // An error is shown in place of the spans, which would be stale, and the polling goes on.
  async function poll(options) {
    try {
      recording = await ask('recording', {seconds}, options);
      recording.spans = recording.spans.map(timed);
      start.showAlerts(recording.alerts);
      if (!dragging) draw();
    } catch (error) {
      if (options.signal.aborted) return;
      fill(headline, h('span.bad', 'The recording cannot be seen'));
      fill(chart, failed(error));
      fill(troubles);
    }
    setTimeout(() => poll({signal: options.signal}), refresh);
  }

  function draw() {
    const {now, spans, clusters, faults, doubt} = recording, sealed = spans.findLast(s => s.state === 'sealed');
    viewport = new Viewport(linear(Math.min(spans[0]?.from ?? now, now - 1e7), now));
    fill(headline, sealed ? `Sealed until ${length(Math.max(now - sealed.to, 0))} ago` : 'Nothing is sealed yet');
    const track = (name, note, marks, kind = '') => [h(`.name.${kind}`, h('b', name), h('span.soft', note)), h(`.track.${kind}`, {onpointerdown: drag}, marks)];
    const bar = span => h(`.span.${span.state}`, {style: across(span), title: [`${span.state}, ${stretch(span)}`, ...span.reasons ?? []].join('\n')}, h('span', span.state));
    fill(chart,
      h('span.soft', 'UTC'), h('.ticks', viewport.ticks(7).filter(({t}) => viewport.share(t) < 0.98).map(({t}) => h('time', {style: {left: percent(t)}}, timeOfDay(t, 0)))),
      track('The whole fleet', 'what can be pulled', spans.map(bar), 'fleet'),
      clusters.map(c => track(c.name, c.failure ? 'cannot be reached' : count(c.hosts, 'host'), c.spans.map(timed).map(bar), c.failure && 'unreachable')),
      track('Faults', doubt ? 'some may be missing' : 'injected on purpose', faults.map(f => h('.span.fault', {style: across({from: f.from, to: f.to ?? f.from}), title: f.what}, h('span', f.what))), 'faults'),
      h('.picker', selection));
    const unsealed = spans.filter((s, i) => s.state !== 'sealed' && (i < spans.length - 1 || s.state !== 'open' || s.to - s.from > 15e6));
    fill(troubles, h('h3', 'What is not sealed, and why'),
      clusters.filter(c => c.failure).map(c => h('.trouble', h('span.chip.broken', c.name), h('', c.failure))),
      unsealed.reverse().slice(0, 50).map(s => h('.trouble', h(`span.chip.${s.state}`, s.state), h('time', stretch(s)), h('', s.reasons?.map(reason => h('', reason))))),
      unsealed.length === 0 && h('p.soft', spans.length ? 'Nothing but the last few seconds, which are on their way.' : 'Nothing has been recorded. Start the agents, and the services with REPRISE_HOST set.'),
      faults.length > 0 && [h('h3', 'Faults'), faults.slice(-20).reverse().map(f => h('.trouble', h('span.chip.fault', 'fault'), h('time', timeOfDay(f.from, 0)), h('', f.what)))]);
    showPicked();
    if (!picked && !side.contains(document.activeElement)) showSide();
  }

  const percent = t => `${100 * Math.max(0, Math.min(viewport.share(t), 1))}%`;
  const across = ({from, to}) => ({left: percent(from), width: `calc(${percent(to)} - ${percent(from)})`});
  function showPicked() {
    selection.hidden = !picked;
    if (picked && viewport) Object.assign(selection.style, across(picked));
  }

  // A drag picks a stretch of time, and a click picks the minute around it.
  function drag(down) {
    const track = down.currentTarget, {left, width} = track.getBoundingClientRect();
    const timeAt = e => viewport.timeAt(Math.max(0, Math.min((e.clientX - left) / width, 1))), start = timeAt(down);
    track.setPointerCapture(down.pointerId);
    dragging = true;
    track.onpointermove = e => {
      picked = {from: Math.min(start, timeAt(e)), to: Math.max(start, timeAt(e))};
      showPicked();
    };
    track.onlostpointercapture = e => {
      const span = recording.spans.find(s => s.from <= start && start <= s.to);
      [track.onpointermove, dragging] = [null, false];
      if (Math.abs(e.clientX - down.clientX) > 3) pick(picked);
      else if (span) pick({from: Math.max(span.from, start - usualPull / 2), to: Math.min(span.to, start + usualPull / 2)});
    };
  }

  function pull(span, partial = false) {
    load(side, freshPull(), async options => {
      location.hash = viewOf(await ask('pull', {...span, partial}, options));
    }, error => error.kind === 'refused' ? refusal(error.detail, partial => pull(span, partial)) : failed(error));
  }

  function showSide() {
    const sealed = recording?.spans.findLast(s => s.state === 'sealed'), span = picked ?? (sealed && lastOf(sealed));
    fill(side,
      h('section.welcome', h('h2', picked ? `Pull ${length(span.to - span.from)}` : 'When did it go wrong?'),
        h('p.soft', picked ? `The whole fleet, from ${timeOfDay(span.from, 0)} to ${timeOfDay(span.to, 0)} UTC.` : 'Drag across the recording to choose that time, and pull it here as a window that you can search and replay.'),
        span && h('button.primary', {onclick: () => pull(span)}, picked ? 'Pull this window' : `Pull the last ${length(span.to - span.from)}`),
        picked && command(`reprise pull --from ${rfc3339(span.from)} --to ${rfc3339(span.to)} -o incident`),
        timesForm(span)),
      shelf.windows.length > 0 && h('section', h('h3', 'Windows here'), shelf.windows.map(w => h('a.line', {href: viewOf(w)}, h('b', nameOf(w))))),
      h('section', h('h3', 'What the colours mean'), Object.entries(meanings).map(([state, meaning]) => h('.trouble', h(`span.chip.${state}`, state), meaning))));
  }

  return {
    element: h('.bench', h('.stage', h('.toolbar', h('h1', 'Live recording'), headline, h('.segments', buttons)), start.element, h('.recording', chart, troubles)), side),
    update() {
      const {last, t} = current(), [from, to] = (t ?? '').split('-').map(Number), wanted = Number(last) || reaches['30 min'];
      picked = to > from ? {from, to} : null;
      freshPull();
      showPicked();
      showSide();
      if (seconds !== wanted) {
        seconds = wanted;
        for (const button of buttons) button.ariaPressed = Number(button.value) === seconds;
        load(chart, freshPoll(), poll);
      }
    },
  };
}

function refusal({span, nearest}, pullAgain) {
  const next = {
    broken: 'Some events were lost. Choose a sealed span on either side, or pull the rest: every view will say what it lacks.',
    lost: 'What the other clusters have of it can still be pulled.',
    open: 'Its evidence has not all arrived. Give it a little time, and see which host is behind.',
    partial: 'Some processes are missing, or cannot be replayed. You can have the rest, and every view will say what it lacks.',
  };
  return notice('bad', `Refused: that span is ${span.state}`, h('pre', span.reasons.join('\n')), next[span.state],
    span.state === 'open' && h('button', {onclick: () => pullAgain(false)}, 'Try again'),
    h('button', {onclick: () => pullAgain(true)}, 'Pull what there is'),
    ...nearest.map(timed).map(s => {
      const near = s.to <= micros(span.to) ? lastOf(s) : {from: s.from, to: Math.min(s.to, s.from + usualPull)};
      return button(`Choose the sealed ${stretch(near)}`, address({...current(), t: `${near.from}-${near.to}`}));
    }));
}
