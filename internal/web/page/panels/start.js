// The landing page's one box, and the alerts that fill in its time.

import {ask} from '../ask.js';
import {fill, h, latest} from '../dom.js';
import {address} from '../route.js';
import {day, micros, timeOfDay} from '../words.js';
import {some} from './findings.js';
import {failed, load} from './notice.js';

// startPanel returns its element, and a function to call with the latest alerts.
export function startPanel(r, signal) {
  const text = h('input.grow', {value: r.q ?? '', required: true, spellcheck: false, ariaLabel: 'What to find', placeholder: 'An id, a log line, an event id or a trace id'});
  const when = h('input', {value: r.when ?? '', size: 26, ariaLabel: 'Roughly when', placeholder: 'When, in UTC; or just now'});
  const outcome = h(''), list = h('.alerts'), fresh = latest(signal);
  const briefly = error => error.kind === 'error' ? h('p.complaint', {role: 'alert'}, error.message) : failed(error);
  const onsubmit = submit => {
    submit.preventDefault();
    load(outcome, fresh(), async options => {
      location.hash = address(await ask('start', {q: text.value.trim(), when: when.value}, options));
    }, briefly);
  };
  const alert = ({name, at}) => h('button.alert', {onclick() {
    when.value = at;
    text.focus();
  }}, h('b', name), ' ', h('time', `${day(micros(at))} ${timeOfDay(micros(at), 0)}`));
  let shown;
  return {
    element: h('section.start', h('form.actions', {onsubmit}, text, when, h('button.primary', 'Find')), list, outcome),
    showAlerts(alerts) {
      if (shown !== (shown = JSON.stringify(alerts))) fill(list, alerts.length > 0 && [h('h3', 'Alerts'), some(alerts, 6, alert)]);
    },
  };
}
