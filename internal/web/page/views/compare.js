// A rerun beside what it is a rerun of, on one axis, from where they part.

import {ask} from '../ask.js';
import {Diagram} from '../diagram/diagram.js';
import {paintGaps} from '../diagram/frame.js';
import {lanesOf, leadsOf} from '../diagram/lanes.js';
import {Viewport, elastic} from '../diagram/viewport.js';
import {h} from '../dom.js';
import {banners} from '../panels/banner.js';
import {line, some} from '../panels/findings.js';
import {button, command, notice} from '../panels/notice.js';
import {address, searchOf, windowOf} from '../route.js';
import {count, direction, micros, timeOfDay, toEvent} from '../words.js';
import {caveats, fetchHistory} from './history.js';
import {zoomer} from './stage.js';

const firstReached = 6; // processes
const maxLanes = 8; // beyond this, only the leading processes are drawn, so that the race is in sight in half a screen
const around = 1e5; // µs

export async function compareView(r, options, server) {
  const {above, stage, summary, details, rerunCommand, update} = await comparison(r, options, server);
  return {update, element: [above, summary ? h('.bench', h('.stage', stage), h('aside', summary(), details, rerunCommand)) : stage]};
}

// comparison returns the parts of the view. If the runs do not differ, it has no panels.
export async function comparison(r, options, {scratch}) {
  const {signal} = options, windows = [{w: r.w, delay: r.delay.slice(0, -1)}, windowOf(r)];
  const outline = await ask('outline', windows[1], options), before = await ask('outline', windows[0], options);
  const diff = await ask('diff', windows[1], options), [delayed, duration] = r.delay.at(-1).split(/[=,]/), by = duration.replace(/(?<=\d)(?=\D*s$)/, ' ');
  const back = button('Back to what happened', address({...windows[0], ...searchOf(r), e: delayed}));
  if (!diff.first_difference) {
    return {update() {}, above: banners(outline, r), stage: notice('empty', 'Nothing differs', 'The two runs are the same, event for event. Try a longer delay, or another message.', back)};
  }

  const said = side => [...diff.output[side], ...diff.replies[side], ...diff.replies.changed.map(answer => answer[side === 'gone' ? 'was' : 'is'])].map(toEvent);
  const only = [said('gone'), said('new')], parting = diff.spread[0], runs = [];
  const partsAt = Math.min(...[parting.was, parting.is].filter(Boolean).map(e => micros(e.time)));
  // With no text to follow, the diagrams show all that the first few processes to be reached did meanwhile.
  const nearby = {
    processes: [parting.was?.peer ?? parting.process, ...diff.spread.slice(0, firstReached).map(p => p.process)],
    from: partsAt - around, to: partsAt + around + Math.min(Math.round(1000 * parseFloat(duration)), 10 * around),
  };
  let story; // in the rerun, by the end of this
  for (const window of windows) {
    story = r.q && await fetchHistory({...window, ...searchOf(r)}, options);
    runs.push(story ? story.events : (await ask('slice', {...window, ...nearby}, options)).map(toEvent));
  }
  const all = runs.flat(), viewport = new Viewport(elastic([partsAt, ...all.map(e => e.t)])), zoom = zoomer(viewport, signal);

  // Event numbers shift in a rerun, but the late message still names the same send.
  const late = runs[0].find(e => e.id === delayed);
  const lateIds = [delayed, late && runs[1].find(e => late.sent_at ? e.sent_at === late.sent_at : e.kind === 'deliver' && e.process === late.process && e.body === late.body)?.id];
  const addressOf = (i, e) => address({...windows[i], ...searchOf(r), e: e?.id});
  const leads = leadsOf(all), names = new Set(all.map(e => e.process));
  const drawn = leads && names.size > maxLanes ? names.intersection(new Set([...leads, parting.process, late?.process, late?.peer])) : names, omitted = names.size - drawn.size;
  const diagrams = runs.map(() => new Diagram(viewport, signal, {least: 16}));
  const panes = runs.map((events, i) => {
    const [diagram, other] = [diagrams[i], diagrams[1 - i]];
    diagram.addEventListener('scroll', () => {
      other.top = Math.min(diagram.top, other.overflow ?? 0);
      other.repaint();
    });
    diagram.set({events, leads, rows: lanesOf(all.filter(e => drawn.has(e.process)), outline), parting: partsAt, delayed: lateIds[i], underlay: d => paintGaps(d, before.missing)});
    diagram.addEventListener('choose', ({detail: {event}}) => { if (event) location.hash = addressOf(i, event); });
    const title = i ? `The rerun, with ${late?.title ?? 'the message'} ${by} later${r.delay.at(-1).includes(',') ? ', among other delays' : ''}` : before.derived ? 'The rerun before' : 'What happened';
    return h(`.run.${i || before.derived ? 'rerun' : 'real'}`, h('.toolbar', h('h1', title), h('span.grow'), button('Open', addressOf(i), 'small')), diagram.element);
  });

  // A reply belongs to the story even if only its request holds the text.
  const about = (events, i) => {
    const story = new Set(runs[i].map(e => e.id));
    return events.filter(e => !r.q || e.body?.includes(r.q) || story.has(e.id)).sort((a, b) => Boolean(b.alarm) - Boolean(a.alarm) || b.t - a.t);
  };
  const [gone, added] = only.map(about), differences = gone.length + added.length, others = only.flat().length - differences;
  const lateOnes = new Set(diff.late), {true: putOff = [], false: absent = []} = Object.groupBy(gone, e => lateOnes.has(e.id));
  const ended = outline.reruns.at(-1).ended, complete = !diff.untrusted_from && !diff.uncompared && !ended;
  const changes = (events, i) => some(events, 6, e => line(e, e.alarm ?? (i ? 'new' : ''), {href: addressOf(i, e)}));
  const byModel = [gone, added].flatMap((events, i) => {
    const ids = new Set([diff.output, diff.replies].flatMap(c => c.without_change?.[i ? 'is' : 'was'] ?? []));
    return events.filter(e => ids.has(e.id));
  });
  const nothing = () => h('p.soft', complete ? 'Nothing.' : 'Nothing in the part that was compared.');
  const heading = h('h2', !differences ? (complete ? 'The same was printed and answered' : 'The two runs could not be compared in full')
    : r.q ? 'The rerun went differently' : `${count(differences, 'difference')} in what was printed and answered`);
  return {
    update: zoom.update,
    above: [banners(outline, r), story && caveats(story)],
    stage: [h('.runs', panes), h('.caption', h('.legend',
      h('span.key.parting', `the runs part at ${timeOfDay(partsAt, 3)}, in ${parting.process}`),
      omitted > 0 && `Open a run to see its ${count(omitted, 'other process', 'other processes')}.`), zoom.element)],
    distrust: untrusted(diff.untrusted_from),
    summary: () => h('section.verdict', untrusted(diff.untrusted_from), verdict(r.q ? runs : only, heading, {...windows[1], q: r.q}, signal),
      ended && h('p', `The rerun ends early, where ${ended}.`),
      byModel.length > 0 && h('p', `${count(byModel.length, 'difference')} may be no effect of the delay, since a rerun with no change has the same.`),
      diff.uncontrolled && h('p', `Any difference may be no effect of the delay, since a rerun with no change could not be made: ${diff.uncontrolled}.`),
      some(diff.uncompared ?? [], 3, what => h('p', h('b', 'Not compared: '), `${what}.`)),
      h('p.soft',
        r.q && `That is for ${r.q} alone. `,
        late && `${late.title} ${direction(late)} was held back from ${late.process} for ${by}. `,
        `The change spread to ${count(diff.spread.length, 'process', 'processes')}, and was followed until ${timeOfDay(outline.to, 0)}.`)),
    details: [
      h('section', h('h3', before.derived ? 'Only in the rerun before' : 'Only in what happened'), gone.length ? changes(absent, 0) : nothing(),
        putOff.length > 0 && [h('p.complaint.too-soon', `${diff.too_soon}.`), changes(putOff, 0)]),
      h('section', h('h3', 'Only in the rerun'), added.length ? changes(added, 1) : nothing(),
        others > 0 && h('p.soft', `${count(others, 'other difference')} do not mention it. `, h('a', {href: address({...r, view: 'compare', q: null, near: null, t: null})}, 'See them all.'))),
      doubts(outline.reruns),
    ],
    rerunCommand: h('section', h('h3', 'On the command line'),
      command(`reprise rerun ${before.dir} --delay ${r.delay.at(-1).replaceAll(',', ' --delay ')}${scratch && ` --scratch ${scratch}`} -o what-if`)),
  };
}

// untrusted says from where a rerun may be false, if it had to guess.
function untrusted(guess) {
  return guess && h('.untrusted', h('h2', h('span.bad', 'Cannot be trusted'), ` from ${timeOfDay(micros(guess.time), 3)} on`),
    h('p', `At ${guess.first}, ${guess.peer}: ${guess.why}. What was said is compared only until then.`));
}

// verdict says what became of the story's error, once control runs have checked that. Until then it claims nothing.
function verdict(runs, plain, question, signal) {
  const [was, is] = runs.map(events => events.filter(e => e.alarm === 'error'));
  const error = was.find(e => !is.some(other => other.title === e.title)) ?? is.find(e => !was.some(other => other.title === e.title)) ?? is[0];
  if (error?.kind !== 'output') return plain;
  const name = `“${error.title}”`, box = h('.judging', h('h2', `Checking ${name} against control runs…`));
  const headings = {
    cured: [h('span.good', `No ${name}`), ' in the rerun'],
    caused: [h('span.bad', name), ' appears in the rerun'],
    persists: [h('span.bad', name), ' is still there'],
    inconclusive: [`Inconclusive about ${name}`],
  };
  const show = (...children) => box.replaceWith(h('', ...children));
  ask('verdict', {...question, symptom: error.title}, {signal}).then(
    answer => show(headings[answer.verdict] ? h('h2', ...headings[answer.verdict]) : plain, h('p', answer.reason)),
    failure => show(plain, h('p.complaint', `The control runs failed: ${failure.message}`)));
  return box;
}

function doubts(reports) {
  const list = (name, none) => {
    const byReason = Map.groupBy(reports.flatMap(report => report[name] ?? []), doubt => doubt.why);
    return byReason.size === 0 ? h('p.soft', none) : [...byReason].map(([why, doubts]) =>
      h('.doubt', some(doubts, 3, d => h('', 'At ', h('b', d.process), `, ${d.peer} `, h('span.soft', `× ${d.count}`))), h('p.soft', why)));
  };
  return [
    h('section.assumed', h('h3', 'What the rerun assumed'), list('assumed', 'Nothing.')),
    h('section', h('h3', 'What it could not answer'), list('unanswered', 'Nothing.')),
  ];
}
