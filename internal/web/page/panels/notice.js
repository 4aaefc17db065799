// What is shown in place of an answer: that it is coming, or why there is none and what to do next.

import {fill, h} from '../dom.js';
import {address, current, here, windowOf} from '../route.js';
import {day, length, rfc3339, timeOfDay} from '../words.js';

export const command = text => h('code.command', text);
export const button = (text, href, kind = '') => h(`a.button.${kind}`, {href}, text);

export function notice(kind, title, ...body) {
  return h(`.notice.${kind}`, {role: 'status'}, h('h2', title), body.map(part => typeof part === 'string' ? h('p', part) : part));
}

// load shows progress in an element while work runs, and then any failure. Work fills the element
// itself. A quick answer shows no progress at all, so that stepping does not flicker.
export async function load(element, signal, work, explain = failed) {
  const title = h('h2', 'Loading'), bar = h('progress'), status = h('p.soft'), remark = h('p'), began = performance.now();
  const waiting = h('.notice.loading', {role: 'status'}, title, bar, status, remark, h('p.soft', 'To stop it, go back, or choose something else.'));
  const timer = setTimeout(() => signal.aborted || fill(element, waiting), 200);
  const progress = ({doing, share, detail, note}) => {
    fill(remark, note);
    title.textContent = doing;
    fill(status, `${Math.floor((performance.now() - began) / 1000)} s`, detail && ` · ${detail}`);
    if (share) bar.value = share; else bar.removeAttribute('value');
  };
  try {
    await work({signal, progress});
  } catch (error) {
    if (!signal.aborted) fill(element, explain(error));
  } finally {
    clearTimeout(timer);
  }
}

export function failed(error) {
  const {kind, message, detail} = error, said = h('pre', message), r = current();
  const again = h('button', {onclick: () => location.reload()}, 'Try again');
  const whole = r.w && button('See the whole window', address({w: r.w}));
  switch (kind) {
    case 'locked':
      return notice('empty', 'This page needs its token', 'Open the address that the command printed in its terminal. The token changes each time that it starts.', command('reprise ui WINDOW'));
    case 'gone':
      return notice('bad', 'The server has stopped', 'Start it again, and open the address that it prints. What follows the # in this address will still lead back here.', command('reprise ui WINDOW'), again);
    case 'diverged':
      return notice('bad', 'The replay left the recording',
        `At ${detail.event}, the process did not do what it did live. Nothing after that can be trusted, so nothing is shown.`,
        h('dl.facts', h('dt', 'Recorded'), h('dd', detail.recorded), h('dt', 'Replayed'), h('dd', detail.replayed)),
        'All that came before is exact, and so is the order of every event. Look at the process there, and report this with the window: it is a bug in Reprise.',
        button('Stop at that event', address({...windowOf(r), e: detail.event, inside: 1}), 'primary'));
    case 'damaged':
      return notice('bad', 'This window is damaged', said, 'The recorders hold their own copies. Pull the same span again.', command('reprise pull --from … --to … -o WINDOW'));
    case 'broken':
      return notice('bad', 'This window has a hole', said, 'Pull a span that ends before the hole, or begins after it.', whole);
    case 'absent':
      return absentWindow(detail, said);
    case 'crowded':
      return notice('empty', 'That is too common to draw', 'Thousands of messages hold it.', 'Search for something that belongs to one request, such as an order’s or a trace’s id.', whole);
    default:
      return notice('bad', 'That did not work', said, h('.actions', again, whole));
  }
}

// absentWindow is for an address whose window this server does not have. A pull leads on to the same view.
function absentWindow({name, from, to, pullable, namesake}, said) {
  const r = current(), {view, w, t, ...rest} = r;
  const pullAgain = address({view: 'recording', t: `${from}-${to}`, then: address({...rest, view, t})});
  return notice('bad', 'That window is not open here', !to ? said : [
    h('p', `It was called “${name}”, and held ${length(to - from)} from ${day(from)} ${timeOfDay(from, 0)} UTC. Give its folder to reprise ui, or pull that time again.`),
    !pullable && command(`reprise pull --from ${rfc3339(from)} --to ${rfc3339(to)} -o WINDOW`),
    h('.actions', pullable && button('Pull it again', pullAgain, 'primary'), namesake && button(`Open the other window called “${name}”`, here({w: namesake}))),
  ]);
}
