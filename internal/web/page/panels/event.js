// The panel for one chosen event, and for two.

import {ask} from '../ask.js';
import {fill, h, marked} from '../dom.js';
import {explainAddress, linkHere, nothingChosen, rerunAddress, windowOf} from '../route.js';
import {direction, indented, length, timeOfDay, toEvent} from '../words.js';
import {line} from './findings.js';
import {insidePanel} from './inside.js';
import {button, load} from './notice.js';
import {tracePanel} from './waterfall.js';

const shortestDelay = 0.001, longestDelay = 864e5; // ms
const links = {sent_at: 'Its send', delivered_at: 'Its delivery', replied_at: 'The reply', requested_at: 'The request', begun_at: 'Its start'};

export function eventPanel(e, r, signal, {step, races = []}) {
  const skew = e.wall - e.t, message = e.kind === 'send' || e.kind === 'deliver';
  const tab = (name, inside) => h('a', {...linkHere({inside}), ariaCurrent: String((r.inside ?? null) === inside)}, name);
  return [
    h('section.chosen',
      h('.actions', h(`span.chip.${e.alarm ?? ''}`, e.kind), h('span.soft.grow', e.process),
        h('button.quiet.round', {title: 'Step back (←)', onclick: () => step(-1)}, '←'),
        h('button.quiet.round', {title: 'Step on (→)', onclick: () => step(1)}, '→'),
        close(nothingChosen)),
      h('h2', e.title, ' ', h('span.soft', direction(e))),
      h('dl.facts',
        h('dt', 'Event'), h('dd.mono', e.id),
        e.method && [h('dt', 'Method'), h('dd.mono', e.method)],
        e.lane?.address && [h('dt', e.via ? 'Through' : 'Address'), h('dd.mono', e.lane.address)],
        e.traceparent && [h('dt', 'Trace'), h('dd.mono', e.traceparent)],
        h('dt', 'Time'), h('dd', h('span.mono', timeOfDay(e.t)),
          Math.abs(skew) >= 1000 && h('span.soft', ` · its clock was ${length(Math.abs(skew))} ${skew > 0 ? 'fast' : 'slow'}`))),
      e.order_uncertain && h('p.soft', 'It follows on something from outside the record, so a cause of it may be drawn later.'),
      e.unconfirmed && h('p.complaint', 'Its process was killed or stopped just then, so this may never have been written.'),
      h('.actions', Object.entries(links).map(([link, name]) => e[link] && h('a.button.small', linkHere({e: e[link]}), name)))),
    h('nav.tabs', tab('What it said', null), tab('Trace', 'request'), tab('Inside the process', '1')),
    r.inside === 'request' ? tracePanel(e, r, signal) : r.inside ? insidePanel(e, r, signal) : [
      h('section', bodyOf(e, r, signal), r.q && e.metadata?.includes(r.q) && h('pre.body', marked(e.metadata, r.q)),
        e.decoded && [h('p.soft', `Decoded from ${e.encodings.join(', ')}:`), h('pre.body', marked(e.decoded, r.q))]),
      (e.text || e.reply && e.body) && symptomForm(e),
      message && (e.kind === 'deliver' || e.delivered_at) && delayForm(e, races),
      h('section', h('p.soft', h('kbd', 'Shift'), ' click another event to see whether one could have caused the other.')),
    ],
  ];
}

const close = changes => h('a.button.quiet.round', {...linkHere(changes), title: 'Close (Esc)', ariaLabel: 'Close'}, '×');

// bodyOf shows what an event said. The window does not store that, so it may take a replay.
function bodyOf(e, r, signal) {
  const shown = body => body ? h('pre.body', marked(indented(body), r.q)) : h('p.soft', 'It has no body. Its process can still be looked inside.');
  if (e.body !== undefined || !['send', 'deliver', 'output'].includes(e.kind)) return shown(e.body);
  const place = h('');
  load(place, signal, async options => fill(place, shown((await ask('state', {...windowOf(r), event: e.id}, options)).event.body)));
  return place;
}

function symptomForm(e) {
  const text = h('input.grow', {value: e.text ? e.title : '', spellcheck: false, ariaLabel: 'The symptom', placeholder: 'The part of it that is wrong'});
  const complaint = h('span.complaint', {role: 'alert'});
  const onsubmit = submit => {
    submit.preventDefault();
    const valid = text.value && (e.text ?? e.body).includes(text.value);
    fill(complaint, !valid && 'Give some text that this event holds.');
    if (valid) location.hash = explainAddress(text.value);
  };
  return h('section', h('h3', 'Is this the symptom?'), h('form.symptom', {onsubmit}, text, h('button.button.explain', 'Find the cause'), complaint),
    h('p.soft', 'A rerun counts as cured if it lacks this text. So leave out whatever may change, such as a time.'));
}

function delayForm(e, races) {
  const flip = races.find(race => race.first.id === (e.delivered_at ?? e.id))?.flip_ns;
  const by = h('input', {type: 'number', min: 0, step: 'any', value: flip ? flip / 1e6 : 200, ariaLabel: 'Delay in milliseconds'});
  const complaint = h('span.complaint', {role: 'alert'});
  const onsubmit = submit => {
    submit.preventDefault();
    const ms = by.valueAsNumber, valid = ms === 0 || ms >= shortestDelay && ms <= longestDelay;
    fill(complaint, !valid && `Give a delay from ${shortestDelay} ms to a day.`);
    if (valid) location.hash = rerunAddress(e.delivered_at ?? e.id, `${ms}ms`);
  };
  return h('section', h('h3', 'What if it came later?'),
    h('form.actions', {onsubmit, noValidate: true}, 'Delay it by', by, h('span.grow', 'ms'), h('button.primary', 'Rerun'), complaint));
}

// whyPanel says how two events stand to each other.
export function whyPanel(a, b, {relation, chain, left, returned, other_story: others = []}) {
  const ordered = (x, y) => [`“${x.title}” happened before “${y.title}”`, 'By these messages, the one could have caused the other.'];
  const [title, text] = {
    same: ['They are the same event', 'Choose another.'],
    before: ordered(a, b),
    after: ordered(b, a),
    concurrent: ['Concurrent', 'No chain of messages leads from either to the other. Nor could a cause have passed outside the record.'],
    unknown: ['No recorded message joins them', 'They may be concurrent. But a cause may have passed through something that is not recorded, such as a client or a file, so it is unknown.'],
  }[relation];
  const link = (e, tone) => line({...e, title: `${e.title} ${direction(e)}`}, tone, linkHere({e: e.id, b: null}));
  const known = e => [a, b].find(chosen => chosen.id === e.id) ?? toEvent(e);
  const hop = e => others.includes(e.id) ? link({...known(e), title: `Another story: ${known(e).title}`}) : link(known(e), 'past');
  return [
    h('section.chosen', h('.actions', h('span.chip', 'two events'), h('span.grow'), close({b: null})), h('h2', title), h('p.soft', text)),
    h('section.chain', chain.length ? chain.map(hop) : [link(a), link(b)]),
    (left || returned) && h('section', h('h3', 'One way out, and back in'), [left, returned].map(e => e && link(toEvent(e)))),
  ];
}
