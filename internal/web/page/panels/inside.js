// The process as it was at an event: its goroutines, their variables, and any Go expression.

import {ask} from '../ask.js';
import {fill, h} from '../dom.js';
import {go, windowOf} from '../route.js';
import {count} from '../words.js';
import {failed, load} from './notice.js';

// isOwn guesses whether a frame is the service's code. The rest is Go's, a library's, or generated.
const isOwn = f => !/@v\d|\/reprise_|\.pb\.go$|^<auto/.test(f.file) && /^(main\.|[^/]*\.[^/]*\/)/.test(f.function);
const shortName = f => f.function.slice(f.function.lastIndexOf('/') + 1);
const place = f => `${f.file.slice(f.file.lastIndexOf('/') + 1)}:${f.line}`;

function variable(v, open) {
  const words = [{title: `${v.type}\n${v.value}`}, h('b', v.name), ' ', h(v.parts ? 'span.soft' : 'span', v.value)];
  return v.parts ? h('details.variable', {open}, h('summary', ...words), v.parts.map(part => variable(part, false))) : h('.variable.leaf', ...words);
}

export function insidePanel(e, r, signal) {
  const at = {...windowOf(r), event: e.id}, stacks = h('section'), value = h('');
  const expression = h('input.mono.grow', {value: r.print ?? '', placeholder: 'Any Go expression', ariaLabel: 'A Go expression', spellcheck: false});
  const onsubmit = submit => {
    submit.preventDefault();
    go({print: expression.value.trim()});
  };
  // A mistyped expression needs no more than the reason.
  const briefly = error => error.kind === 'error' ? h('p.complaint', error.message) : failed(error);

  if (r.print) {
    load(value, signal, async options => {
      const v = await ask('print', {...at, q: r.print}, options);
      fill(value, h('pre.body.value', v.value), h('p.soft', v.type, v.function && `, in ${shortName(v)}, goroutine ${v.goroutine}`, v.bystander && '. That is not this event’s goroutine, and may be serving another request.'));
    }, briefly);
  }
  load(stacks, signal, async options => {
    const [first, ...rest] = (await ask('stacks', at, options)).filter(g => !g.runtime || g.state === 'running');
    const others = h('details', h('summary', count(rest.length, 'other goroutine')));
    others.addEventListener('toggle', () => others.append(...rest.map(g => goroutine(g, false))), {once: true});
    const {doubt} = await ask('state', at, options);
    fill(stacks, doubt && h('p.complaint', doubt), first && goroutine(first, true), others);
  }, briefly);

  function goroutine(g, open) {
    const own = g.stack.findIndex(isOwn), frames = g.stack.map((f, i) => frame(g, f, i, open && i === own));
    const inner = frames.splice(0, Math.max(own, 0));
    return h('details.goroutine', {open},
      h('summary', h('b', `Goroutine ${g.id}`), h('span.soft', ` ${g.state}`, own >= 0 && !open && ` in ${shortName(g.stack[own])}`)),
      inner.length > 0 && h('details.inner', h('summary', count(inner.length, 'frame') + ' in libraries'), inner), frames);
  }

  function frame(g, f, index, open) {
    const variables = h('.variables');
    const element = h(`details.frame.${isOwn(f) ? 'own' : ''}`, {open}, h('summary', {title: `${f.file}:${f.line}`}, h('span', shortName(f)), h('span.soft', place(f))), variables);
    element.addEventListener('toggle', () => load(variables, signal, async options => {
      const values = await ask('locals', {...at, goroutine: g.id, frame: index}, options);
      fill(variables, values.length ? values.map(v => variable(v, v.parts?.length <= 4)) : h('.soft', 'The compiler kept no variable here.'));
    }, briefly), {once: true});
    return element;
  }

  return [h('section', h('form.actions', {onsubmit}, expression, h('button', 'Show')), value), stacks];
}
