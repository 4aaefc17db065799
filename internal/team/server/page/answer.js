// One answer: its summary and caveats, a diagram if it has messages, its lines, and what can be asked next.

import {Diagram, fullHeight} from '/ui/diagram/diagram.js';
import {lanesOf} from '/ui/diagram/lanes.js';
import {Viewport, elastic} from '/ui/diagram/viewport.js';
import {fill, h} from '/ui/dom.js';
import {toEvent} from '/ui/words.js';
import {ask, current, form, go, input} from './api.js';
import {caveat, data, failure, row} from './lines.js';

const maxRows = 5000;
const retryAfter = 1000; // ms

// showAnswer fills a stage, and keeps doing so until the answer has come, through a restart of the server too. Changed is called when that happens.
export async function showAnswer(stage, id, {investigation, signal, caller, changed}) {
  for (let wait = '0s'; !signal.aborted; wait = '2s') {
    try {
      const a = await ask('show', {id}, {wait, signal}), wasStopping = document.activeElement.matches('form.cancel button');
      if (investigation && a.investigation !== investigation) throw new Error(`This investigation has no answer ${id}.`);
      fill(stage, view(a, caller, signal));
      if (wasStopping) stage.querySelector('form.cancel button')?.focus();
      if (a.state !== 'running') return changed();
    } catch (error) {
      if (!signal.aborted) fill(stage, failure(error));
      if (error.reason !== 'away') return;
      await new Promise(resolve => setTimeout(resolve, retryAfter));
    }
  }
}

function view(a, caller, signal) {
  const [summary, ...rest] = a.lines, lines = rest.filter(l => l.kind !== 'caveat'), done = a.state === 'done';
  const events = lines.filter(l => l.message && l.time).map(l => toEvent({...l.message, id: l.id, time: l.time, wall_time: l.time, text: l.message.kind === 'output' && l.data}));
  const choose = id => go({...current(), e: id === current().e ? undefined : id}, 'replaceState');
  const symptom = symptomInput(caller, events), diagram = events.length > 1 && events.length <= maxRows && diagramOf(events, choose, signal);
  const rows = lines.slice(0, maxRows).map(l => [l, row(l, l.id && l.kind !== 'cause' ? {tabIndex: 0, onclick: () => choose(l.id), onkeydown: key => key.key === 'Enter' && choose(l.id)} : {})]);
  let panel;
  function update() {
    const {e} = current(), [line, element] = rows.find(([l]) => l.id === e && e && l.kind !== 'cause') ?? [];
    for (const [, each] of rows) each.ariaCurrent = String(each === element);
    panel?.remove();
    element?.after(panel = eventPanel(a, line, symptomInput(caller, events, symptom.value())));
    element && panel.scrollIntoView({block: 'nearest'});
    diagram && diagram.set({chosen: events.find(event => event.id === e)});
  }
  addEventListener('popstate', update, {signal});
  queueMicrotask(update);
  return [
    h(`.summary.${a.state}`, h('p.mono.soft', a.id), h('h2', summary.text), data(summary)),
    rest.filter(l => l.kind === 'caveat').map(caveat),
    a.state === 'running' && form('cancel', 'Stop it', [], () => ({id: a.id}), () => {}),
    done && a.operation === 'history' && events.length > 0 && form('explain', 'Find the cause', symptom.elements, () => ({window: a.id, symptom: symptom.value()})),
    done && a.operation === 'rerun' && historyOfRerun(a),
    done && a.operation === 'pull' && h('.ask', h('a.button.primary', {href: `/api/download/${a.id}`}, 'Download the window')),
    diagram && diagram.element,
    h('.rows', rows.map(([l, element]) => [element, l.change && h('.row', form('rerun', 'Repeat the proof', [], () => ({window: a.id, ...l.change})))]),
      lines.length > maxRows && h('p.row.soft', `${lines.length - maxRows} more lines are on the command line and in the API.`)),
  ];
}

// symptomInput begins with the symptom of an alert's link, or else the first error that was printed, and offers those that the operator has listed.
// One that begins with what was typed in another may be left empty.
function symptomInput({symptoms = []}, events, typed) {
  const printed = events.filter(e => e.text), alarm = printed.find(e => e.alarm === 'error');
  const listed = symptoms.find(s => printed.some(e => e.text.includes(s)));
  const field = input('The symptom: a regular expression for the bad line', typed ?? current().symptom ?? listed ?? alarm?.title.replace(/[\\^$.*+?()[\]{}|]/g, '\\$&') ?? '', typed === undefined);
  field.setAttribute('list', 'symptoms');
  return {value: () => field.value, elements: [field, h('datalist', {id: 'symptoms'}, symptoms.map(value => h('option', {value})))]};
}

function historyOfRerun(a) {
  const text = input('An id, or any text', '', true);
  return form('history', 'Search this rerun', text, () => ({window: a.id, text: text.value}));
}

function diagramOf(events, choose, signal) {
  const viewport = new Viewport(elastic(events.map(e => e.t))), diagram = new Diagram(viewport, signal);
  const rows = lanesOf(events, {processes: []}).filter(row => row.kind !== 'cluster').map(row => ({...row, hue: 0}));
  diagram.element.style.height = `min(38vh, ${fullHeight(rows)}px)`;
  diagram.set({events, rows});
  diagram.addEventListener('choose', ({detail: {event}}) => choose(event?.id));
  return diagram;
}

function eventPanel(a, line, symptom) {
  const at = {window: a.id, event: line.id}, expression = input('A Go expression, or none for the goroutines'), by = input('A delay, such as 200ms', '', true);
  const other = input('The id of another event', '', true), isMessage = line.kind === 'span' || ['send', 'deliver'].includes(line.message?.kind);
  return h('.chosen-event', h('code.command', line.id), line.data && h('pre.body', line.data),
    form('trace', 'Trace its request', [], () => at),
    form('state', 'Look inside the process', expression, () => ({...at, print: expression.value ? [expression.value] : []})),
    form('why', 'Relate the two', other, () => ({...at, other: other.value.trim()})),
    isMessage && form('rerun', 'Rerun with it late', [by, symptom.elements], () => ({window: a.id, delay: [`${line.id}=${by.value.trim()}`], symptom: symptom.value()})));
}
