// The fragment of the address is all of the page's state:
//
//   view     "recording", "compare" or "explain"; otherwise the history of q, or with no q the whole window
//   w, delay the window, as NAME.HASH.FROM-TO, and the reruns of it that lead to the one in sight
//   q, near  the text that was searched for, and the time to search outwards from, if not all
//   symptom  the text that is being explained; cause is which of its causes is shown
//   when     on the landing page, roughly when to look for q
//   e, b     the chosen event, and a second one to relate it to
//   inside   1 while looking inside the process, or "request" for its trace; print is an expression to show there
//   clock    "wall" for the hosts' own clocks
//   t        the stretch of time in sight, in µs, as from-to
//   open     the services whose processes each have a lane
//   hide     the processes whose events are left out of a history
//   then     the address to go on to after a pull, less its window
//   last     how many seconds of the recording are shown

const lists = ['delay', 'open', 'hide'];

export const current = () => parse(location.hash);

export function parse(hash) {
  const params = new URLSearchParams(hash.slice(1));
  if (!/^\d{1,18}$/.test(params.get('near'))) params.delete('near'); // all of the window is then searched
  return {...Object.fromEntries(params), ...Object.fromEntries(lists.map(name => [name, params.getAll(name)]))};
}

export function address(route) {
  const pairs = Object.entries(route).flatMap(([name, value]) => [value].flat().filter(Boolean).map(v => [name, v]));
  return '#' + new URLSearchParams(pairs);
}

// here is the address of this view with some changes.
export const here = changes => address({...current(), ...changes});

// linkHere is the properties of a link to here. The zoom or the clock may change before it is followed, so its address is made afresh.
export function linkHere(changes) {
  const refresh = ({currentTarget}) => { currentTarget.href = here(changes); };
  return {href: here(changes), onclick: refresh, onpointerdown: refresh};
}

// go changes the view, as a step that the Back button undoes.
export function go(changes) {
  location.hash = here(changes);
}

// adjust changes the view without adding to the browser's history.
export function adjust(changes) {
  history.replaceState(null, '', here(changes));
  dispatchEvent(new Event('hashchange'));
}

export const nothingChosen = {e: null, b: null, inside: null, print: null};

export const toggled = (list, item) => list.includes(item) ? list.filter(other => other !== item) : [...list, item];

// windowOf names the window of a route, as every question does.
export const windowOf = ({w, delay}) => ({w, delay});

// nameOf is the part of a window's address that is for people.
export const nameOf = w => w.replace(/\.[0-9a-f]{12}\.\d+-\d+$/, '');

export const searchOf = ({q, near}) => ({q, near});

// viewKey is equal in two routes if one view serves both.
export const viewKey = r => JSON.stringify([r.view, r.w, r.delay, r.q, r.near, r.symptom, r.cause]);

// rerunAddress is where to see what comes of making a message late.
export function rerunAddress(id, by) {
  const {w, delay, q, near} = current();
  return address({view: 'compare', w, delay: [...delay, `${id}=${by}`], q, near});
}

// explainAddress is where to see the cause of a symptom, which is some text in output or in a message.
export function explainAddress(symptom) {
  const {w, delay, q, near} = current();
  return address({view: 'explain', w, delay, q, near, symptom});
}
