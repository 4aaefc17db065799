import {h} from '../dom.js';
import {address, searchOf, windowOf} from '../route.js';
import {count} from '../words.js';

// banners say, above every view of it, that a window is not the whole of what happened.
export function banners(outline, r) {
  const doubts = list => (outline.reruns ?? []).reduce((n, report) => n + (report[list]?.length ?? 0), 0);
  const told = `${count(doubts('assumed'), 'assumption')}, ${doubts('unanswered')} unanswered`;
  return [
    outline.derived && h('.banner.rerun', h('b', 'A rerun, not what happened.'), h('span', outline.derived),
      !outline.reruns ? h('span.aside', 'What it assumed was printed when it was made.')
        : r.view === 'compare' || r.view === 'explain' ? h('span.aside', told)
          : h('a.aside', {href: address({view: 'compare', ...windowOf(r), ...searchOf(r)})}, `${told}: compare the two runs`)),
    (outline.absent || outline.missing) && h('.banner.partial', h('b', 'A partial window.'), h('span', `It lacks ${lacks(outline)}.`)),
  ];
}

// lackedIn says what a gap takes from a window.
export const lackedIn = gap => gap.process ? `${gap.level === 'messages' ? 'the memory' : 'events'} of ${gap.process}` : `whatever ran on ${gap.host || gap.cluster}`;

// lacks names the first few things that a partial window lacks.
function lacks({absent, missing}) {
  const all = [...new Set([...(absent ?? []).map(host => lackedIn({host})), ...(missing ?? []).map(lackedIn)])];
  return all.slice(0, 6).join(', ') + (all.length > 6 ? `, and ${all.length - 6} more` : '');
}
