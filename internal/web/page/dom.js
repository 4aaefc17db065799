// h makes an element from "tag.class.class", optional properties, and children. A string is always
// text, and this is the only way that the page makes elements, so nothing a service said is markup.
export function h(kind, ...children) {
  const [tag, ...classes] = kind.split('.');
  const element = document.createElement(tag || 'div');
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    const {style, dataset, ...properties} = children.shift();
    Object.assign(element, properties);
    Object.assign(element.style, style);
    Object.assign(element.dataset, dataset);
  }
  return fill(element, children);
}

// fill replaces an element's children. Lists are flattened, and whatever is falsy is left out.
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(Boolean));
  return element;
}

// marked returns text with each occurrence of a part highlighted.
export function marked(text, part) {
  return part ? text.split(part).flatMap((piece, i) => i ? [h('mark', part), piece] : [piece]) : text;
}

// latest returns a source of abort signals, each of which aborts the one before.
export function latest(parent) {
  let controller;
  return () => {
    controller?.abort();
    controller = new AbortController();
    return AbortSignal.any([parent, controller.signal]);
  };
}

// debounced calls f once things have been quiet for some milliseconds.
export function debounced(ms, signal, f) {
  let timer;
  return () => {
    clearTimeout(timer);
    timer = setTimeout(() => signal.aborted || f(), ms);
  };
}

// onKeys binds keys, by their names in lower case, for as long as nobody is typing.
export function onKeys(signal, keys) {
  addEventListener('keydown', e => {
    const act = keys[e.key.toLowerCase()];
    if (act && !e.ctrlKey && !e.metaKey && !e.altKey && !e.target.closest('input, select, dialog')) {
      e.preventDefault();
      act(e);
    }
  }, {signal});
}
