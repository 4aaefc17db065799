// The team's page: the list of investigations, or one of them with the answer that its address names.

import {fill, h, latest} from '/ui/dom.js';
import {showAnswer} from './answer.js';
import {ask, current, form, go, input, link} from './api.js';
import {caveat, data, failure, row, when} from './lines.js';

const $ = selector => document.querySelector(selector);
const refreshEvery = 3000; // ms
const freshView = latest(new AbortController().signal);
let caller, shown = {};

async function route() {
  const r = current(), key = r.alert ? 'alert' : r.investigation ?? r.step ?? 'list';
  if (key === shown.key) return shown.update?.(r);
  const signal = freshView(), mine = shown = {key};
  try {
    caller ??= await introduce();
    if (r.alert) {
      const {id} = await ask('open', {alert: r.alert, around: r.at}, {signal});
      return go({investigation: id, text: r.text, symptom: r.symptom}, 'replaceState');
    }
    mine.update = await (key === 'list' ? listView : investigationView)(r, signal);
    mine.update?.(current());
  } catch (error) {
    if (!signal.aborted) fill($('main'), failure(error));
  }
}

async function introduce() {
  const {caller} = await ask('whoami');
  fill($('#who'), h('span.soft', caller.name), caller.rights.map(right => h('span.chip', right)), caller.signed_in && [
    form('token', 'Token', [], () => ({}), showToken),
    form('sign_out', 'Sign out', [], () => ({}), () => {
      freshView();
      fill($('#who'));
      fill($('main'), h('.notice', h('h2', 'You have signed out'), h('p', 'The tokens that you made here have ended too.')));
    }),
  ]);
  return caller;
}

function showToken({token, expires}) {
  fill($('#token'), h('h2', 'A token for your command line and your agents'),
    h('p', 'It has your rights, until ', when(expires), ' UTC or until you sign out. Run this, and paste the token:'),
    h('code.command', `reprise login ${location.origin} && export REPRISE_SERVER=${location.origin}`), h('code.command.secret', token),
    h('button', {onclick: () => $('#token').close()}, 'Close'));
  $('#token').showModal();
}

function entitle(title, investigation) {
  document.title = title ? `${title} · Reprise` : 'Reprise';
  fill($('#trail'), title && h('a', link({investigation}), title));
}

async function listView(_, signal) {
  const all = await ask('show', {}, {signal}).catch(error => {
    if (error.reason !== 'denied' || !caller.rights.length) throw error;
    return {lines: [{kind: 'caveat', text: error.message}]}; // someone who may only pull, or inject
  });
  const of = kind => all.lines.filter(l => l.kind === kind), around = input('When: 14:30, 5m ago, or a time from a log'), title = input('A title, which every reader sees');
  const section = (name, ...content) => content.flat().length > 0 && h('section', h('h3', name), content);
  entitle();
  fill($('main'), h('.list-page', of('caveat').map(caveat),
    section('Open an investigation', form('open', 'Open', [around, title], () => ({around: around.value, title: title.value}))),
    section('Alerts', of('alert').map(l => h('a.entry', {href: `/alert/${encodeURIComponent(l.id)}?at=${l.time}`}, when(l.time), ' ', h('b', l.id)))),
    section('Investigations', of('investigation').map(l => h('a.entry', link({investigation: l.id}), when(l.time), ' ', h('b', l.data), ' ', h('span.soft', l.text)))),
    section('The live fleet', liveForms())));
}

function liveForms(investigation) {
  const from = input('From, in RFC 3339', '', true), to = input('To', '', true);
  const faults = h('textarea', {required: true, ariaLabel: 'Faults', placeholder: 'faults: [{kind: delay, from: booking-us-1, to: "ledger-*", by: 200ms, for: 30s}]'});
  return [
    form('pull', 'Pull a copy', [from, to], () => ({from: from.value.trim(), to: to.value.trim(), wait: '15s', investigation})),
    form('fault_apply', 'Inject into live services', faults, () => ({faults: faults.value, investigation})),
    h('.actions', form('fault_list', 'List the faults', [], () => ({})), form('fault_clear', 'Clear every fault', [], () => ({}))),
  ];
}

// investigationView also serves an answer that is in no investigation.
async function investigationView({investigation, text: hint}, signal) {
  const stage = h('.stage.answer'), about = h('section'), trail = h('section.trail'), closing = h(''), freshAnswer = latest(signal);
  let step = null, known;

  async function refresh() {
    if (!investigation) return;
    const {closed, lines: [summary, ...lines]} = await ask('show', {id: investigation}, {signal}), entries = [];
    const is = JSON.stringify([lines, current().step]);
    if (is === known) return;
    known = is;
    const first = lines.findIndex(l => l.kind === 'step' || l.kind === 'note'), heading = first < 0 ? lines : lines.slice(0, first);
    for (const l of lines.slice(heading.length)) {
      if (l.kind === 'note') entries.push(h('.entry.note', when(l.time), ' ', h('b', l.text), l.id && h('span.data', l.id), data(l)));
      else if (l.kind === 'step') entries.push(h('a.entry', {...link({investigation, step: l.id, symptom: current().symptom}), ariaCurrent: String(l.id === current().step)}, when(l.time), ' ', l.text));
      else entries.at(-1).append(row({...l, depth: 0}));
    }
    entitle(summary.data, investigation);
    fill(closing, closed && h('.banner.closed', h('b', 'This investigation is closed.'), h('span', 'Its answers and notes are kept, and its windows are not. To ask more, open another.')));
    fill(about, h('h2', summary.data), h('p.soft', summary.text), heading.map(l => l.kind === 'caveat' ? h('p.complaint', l.text, data(l)) : h('p.soft', l.text)));
    fill(trail, h('h3', 'What has been asked, and noted'), entries.length ? entries : h('p.soft', 'Nothing yet.'));
  }
  // A refresh that fails leaves what is shown, and the next may succeed. A form shows its own failure.
  const refreshQuietly = () => refresh().catch(() => {});
  await refresh();
  const timer = setInterval(() => document.hidden || refreshQuietly(), refreshEvery);
  signal.addEventListener('abort', () => clearInterval(timer));

  const text = input('An id, or part of a log line', hint, true), note = h('textarea', {required: true, ariaLabel: 'A note', placeholder: 'A note. Every reader sees it, unmasked.'});
  const chosenEvent = () => stage.querySelector('.chosen-event') ? current().e : undefined;
  const sure = h('label', h('input', {type: 'checkbox', required: true}), ' Delete its windows, and let its time expire');
  fill($('main'), closing, !investigation ? stage : h('.bench', stage, h('aside', about,
    h('section', form('history', 'Search', text, () => ({investigation, text: text.value.trim()}))), trail,
    h('section', form('note', 'Add the note', note, () => ({investigation, text: note.value, event: chosenEvent()}), () => { note.value = ''; return refreshQuietly(); })),
    h('section', h('details', h('summary', 'Pull, inject faults, or close'), liveForms(investigation), form('close', 'Close it', sure, () => ({investigation}), refreshQuietly))))));

  return r => {
    if (r.step === step) return;
    step = r.step;
    const signal = freshAnswer();
    refreshQuietly();
    if (step) showAnswer(stage, step, {investigation, signal, caller, changed: refreshQuietly});
    else fill(stage, h('.notice', h('h2', 'Search for what went wrong'), h('p', 'Give an order’s id, or part of a log line, or choose an earlier answer. Whoever opens this address sees the same.')));
  };
}

addEventListener('popstate', route);
route();
