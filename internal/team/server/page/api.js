// Calls to the server, and the page's address: /INVESTIGATION/ANSWER?e=EVENT. An alert's link may add text and symptom, which fill in the forms.

import {fill, h} from '/ui/dom.js';

// ask returns an answer, which may say that its question is still running. It throws the server's refusal.
export async function ask(operation, question = {}, {wait = '0s', signal} = {}) {
  const response = await fetch(`/api/${operation}?wait=${wait}`, {method: 'POST', body: JSON.stringify(question), signal}).catch(error => {
    throw signal?.aborted ? error : Object.assign(new Error('The server cannot be reached. What it has kept will be here when it is back.'), {reason: 'away'});
  });
  if (response.status === 204) return {};
  const body = await response.json().catch(() => ({message: `The server answers ${response.status}.`, reason: response.status >= 502 && 'away'}));
  if (!response.ok) throw Object.assign(new Error(body.message), {reason: body.reason});
  return body;
}

export function current() {
  const parts = location.pathname.split('/').filter(Boolean).map(decodeURIComponent), query = Object.fromEntries(new URLSearchParams(location.search));
  if (parts[0] === 'alert') return {...query, alert: parts[1]};
  return {...query, investigation: parts[0]?.startsWith('i-') ? parts.shift() : undefined, step: parts[0]};
}

export function address({investigation, step, e, text, symptom}) {
  const query = new URLSearchParams(Object.entries({e, text, symptom}).filter(([, value]) => value));
  return '/' + [investigation, step].filter(Boolean).join('/') + (query.size ? '?' + query : '');
}

export function go(route, how = 'pushState') {
  history[how](null, '', address(route));
  dispatchEvent(new Event('popstate'));
}

// goTo shows an answer.
export const goTo = ({id, investigation}) => go({investigation, step: id === investigation ? undefined : id, symptom: current().symptom});

// link is the properties of a link that is followed without loading the page again.
export const link = route => ({
  href: address(route),
  onclick(click) {
    if (click.ctrlKey || click.metaKey || click.shiftKey) return;
    click.preventDefault();
    go(route);
  },
});

// form asks a question when it is submitted, and shows a refusal beside itself. The server alone decides what is allowed.
export function form(operation, label, fields, question, then = goTo) {
  const complaint = h('p.complaint', {role: 'alert'}), button = h('button', label);
  const onsubmit = async submit => {
    submit.preventDefault();
    button.disabled = true;
    fill(complaint);
    try {
      await then(await ask(operation, question()));
    } catch (error) {
      fill(complaint, error.message);
    }
    button.disabled = false;
  };
  return h(`form.ask.${operation}`, {onsubmit}, fields, button, complaint);
}

export const input = (placeholder, value = '', required = false) => h('input', {placeholder, ariaLabel: placeholder, value, required, spellcheck: false, autocomplete: 'off'});
