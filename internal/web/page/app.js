// The page: a header, and one view at a time, chosen by the address.

import {ask, takeToken} from './ask.js';
import {fill, h, onKeys} from './dom.js';
import {load} from './panels/notice.js';
import {address, adjust, current, nameOf, searchOf, viewKey, windowOf} from './route.js';
import {compareView} from './views/compare.js';
import {explainView} from './views/explain.js';
import {historyView} from './views/history.js';
import {recordingView} from './views/recording.js';
import {windowView} from './views/window.js';

const $ = selector => document.querySelector(selector);
const search = $('#search input');
const eventId = /^\S+\.[0-9a-f]+\.\d+$/;
const views = new Map([['recording', recordingView], ['compare', compareView], ['explain', explainView]]);
let shown = {};

// route shows the view that the address names. A view is made once, and then hears of smaller changes.
function route() {
  const fresh = current().token;
  takeToken();
  const r = current(), key = viewKey(r);
  if (key === shown.key && !fresh) return shown.update?.(r);

  shown.controller?.abort();
  const mine = shown = {key, controller: new AbortController()}, {signal} = mine.controller;
  search.value = r.q ?? '';
  load($('main'), signal, async options => {
    const shelf = await ask('shelf', {}, options);
    if (!r.w && r.view !== 'recording') {
      return adjust(shelf.windows.length ? {w: shelf.windows[0]} : {view: 'recording'});
    }
    if (Object.hasOwn(shelf.given, r.w)) return adjust({w: shelf.given[r.w]});
    showTrail(r, shelf);
    const view = views.get(r.view) ?? (r.q ? historyView : windowView);
    const {element, update} = await view(r, options, shelf);
    fill($('main'), element);
    mine.update = update;
    update(current());
  });
}

function showTrail(r, shelf) {
  const steps = [
    shelf.live && ['Live recording', {view: 'recording'}],
    r.w && [nameOf(r.w), {w: r.w}],
    r.w && r.q && [r.q, {w: r.w, ...searchOf(r)}],
    r.view === 'explain' && ['The cause', r],
    r.delay.length > 0 && ['What if', {view: 'compare', ...windowOf(r), ...searchOf(r)}],
    r.delay.length > 0 && r.view !== 'compare' && ['The rerun alone', r],
  ].filter(Boolean);
  fill($('#trail'), steps.map(([name, to]) => h('a', {href: address(to)}, name)));
  document.title = `${steps.at(-1)?.[0] ?? 'Recording'} · Reprise`;
  $('#search').hidden = !r.w;
}

$('#search').onsubmit = async e => {
  e.preventDefault();
  search.blur();
  // Whoever has zoomed in on a window knows roughly when, which in a long one saves most of the replay.
  const r = current(), [from, to] = (r.t ?? '').split('-').map(Number);
  const text = search.value.trim();
  const event = eventId.test(text) && await ask('event', {...windowOf(r), event: text}).catch(() => null); // if it is none, it is text
  location.hash = event ? address({...windowOf(r), e: event.id}) : address({...windowOf(r), q: text, near: r.q ? r.near : Math.round((from + to) / 2)});
};
search.onkeydown = e => { if (e.key === 'Escape') search.blur(); };

function setTheme(theme) {
  document.documentElement.style.colorScheme = theme ?? '';
  dispatchEvent(new Event('theme'));
}
const prefersDark = matchMedia('(prefers-color-scheme: dark)');
prefersDark.onchange = () => setTheme(localStorage.theme);
$('#theme').onclick = () => {
  const dark = localStorage.theme ? localStorage.theme === 'dark' : prefersDark.matches;
  setTheme(localStorage.theme = dark ? 'light' : 'dark');
};
$('#keys').onclick = () => $('#help').showModal();
onKeys(undefined, {'/': () => search.select(), '?': () => $('#help').showModal()});

setTheme(localStorage.theme);
addEventListener('hashchange', route);
route();
