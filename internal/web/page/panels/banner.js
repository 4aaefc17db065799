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
        : r.view === 'compare' ? h('span.aside', told)
          : h('a.aside', {href: address({view: 'compare', ...windowOf(r), ...searchOf(r)})}, `${told}: compare the two runs`)),
    outline.absent && h('.banner.partial', h('b', 'A partial window.'), h('span', `It lacks whatever ran on ${outline.absent.join(', ')}.`)),
  ];
}
