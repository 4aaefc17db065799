// The search for a symptom's cause. It ends in the two runs side by side, with the verdict and the delays that were tried.

import {ask} from '../ask.js';
import {fill, h, latest} from '../dom.js';
import {banners} from '../panels/banner.js';
import {button, command, load, notice} from '../panels/notice.js';
import {address, current, searchOf, windowOf} from '../route.js';
import {count, length} from '../words.js';
import {comparison} from './compare.js';

export async function explainView(r, options, server) {
  // A search for the symptom itself names no story, and the server then finds the story's id.
  const about = r.q && !r.symptom?.includes(r.q) && !r.q.includes(r.symptom) ? r.q : '';
  const question = {...windowOf(r), symptom: r.symptom, q: about}, explanation = await ask('explain', question, options);
  const cause = explanation.causes[r.cause ?? 0];
  if (!cause) {
    const back = button('Back to what happened', address({...windowOf(r), ...searchOf(r)}));
    const outline = await ask('outline', {...windowOf(r), q: r.q}, options);
    return {update() {}, element: [banners(outline, r), notice('empty', `No cause of “${r.symptom}” was found`, explanation.conclusion, back)]};
  }
  const delays = cause.rerun_flags.filter((_, i, flags) => flags[i - 1] === '--delay');
  const above = h(''), stage = h('.stage');
  const side = h('aside', causePanel(explanation, cause, r), postMortem(question, explanation.proofs[r.cause ?? 0], options.signal));
  // The verdict is shown at once. The two runs take one more rerun, and a replay of each.
  let runs;
  load(stage, options.signal, async options => {
    runs = await comparison({...r, q: explanation.about, delay: [...r.delay, delays.join(',')]}, options, server);
    fill(above, runs.above);
    fill(stage, runs.stage);
    side.append(...fill(h(''), runs.distrust && h('section', runs.distrust), runs.details).children);
    runs.update(current());
  });
  return {update: r => runs?.update(r), element: [above, h('.bench', stage, side)]};
}

function causePanel({about, causes, reruns}, cause, r) {
  const source = s => h('a.source', {href: address({...windowOf(r), ...searchOf(r), e: s.event, inside: 1}), title: s.file},
    h('span.mono', `${s.file.split('/').slice(-2).join('/')}:${s.line}`), ' ', h('span.soft', s.what));
  const linked = text => text.split(/([\w-]+\.[0-9a-f]{6,}\.\d+)/).map((part, i) => i % 2 ? h('a.id', {href: address({...windowOf(r), ...searchOf(r), e: part})}, part) : part);
  return [
    h('section.verdict',
      h('h2', cause.confirmed ? h('span.good', 'Confirmed') : h('span.bad', 'Not confirmed'), `: the cause of “${r.symptom}”`, about && h('span.soft', ` in ${about}`)),
      h('p', linked(cause.summary)), h('p.soft', `${cause.reason} The search took ${count(reruns, 'rerun')}.`), cause.sources.map(source),
      causes.length > 1 && h('.actions', causes.map((other, i) => other !== cause && button(`See cause ${i + 1} of ${causes.length}`, address({...r, cause: String(i)}), 'small')))),
    h('section', h('h3', 'The outcome against the delay'), plot(cause), h('p.soft', `The dashed line is the least delay that cured it, ${length(cause.threshold_ns / 1000)}.`)),
  ];
}

// postMortem saves what `reprise report` would write.
function postMortem(question, proof, signal) {
  const fields = h('input.grow', {spellcheck: false, ariaLabel: 'Fields to include', placeholder: 'Fields: msg, url.path'});
  const outcome = h('.saved'), fresh = latest(signal);
  const onsubmit = submit => {
    submit.preventDefault();
    load(outcome, fresh(), async options => {
      const html = await ask('report', {...question, show: fields.value.split(/[\s,]+/).filter(Boolean)}, options);
      const link = h('a', {href: URL.createObjectURL(new Blob([html], {type: 'application/octet-stream'})), download: 'post-mortem.html'}, 'post-mortem.html');
      fill(outcome, link);
      link.click();
    });
  };
  return h('section', h('h3', 'The post-mortem'), h('form.report', {onsubmit}, fields, h('button', 'Save the report')), outcome,
    h('p.soft', 'It is one HTML file. Of what the services wrote, it holds only the symptom, the id, methods, status codes and these fields. To repeat the proof:'), command(proof));
}

// plot has a row for each outcome, with a dot for each delay that gave it. The recording itself is the dot at 0.
function plot({trials, threshold_ns: threshold}) {
  const all = [{by_ns: 0, verdict: 'persists'}, ...trials], longest = Math.max(...all.map(t => t.by_ns));
  const at = ns => ({left: `${100 * ns / longest}%`});
  const rows = [...Map.groupBy(all, t => t.verdict)].map(([verdict, dots]) => [
    h('span.soft', verdict),
    h(`.plot-row.${verdict}`, h('.plot-threshold', {style: at(threshold)}), dots.map(t => h('.plot-dot', {style: at(t.by_ns), title: length(t.by_ns / 1000)}))),
  ]);
  return h('.plot', {role: 'img', ariaLabel: `It is cured from ${length(threshold / 1000)}`}, rows,
    h(''), h('.plot-axis.soft', h('span', '0'), h('span', length(longest / 1000))));
}
