// Makes an element. Strings become text, never markup. Children that are false,
// null or undefined are left out, and so are such attributes.
export function h(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (typeof value === 'function') element.addEventListener(name.slice('on'.length), value);
    else if (present(value)) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...children.flat(Infinity).filter(present));
  return element;
}

const present = (value) => value !== false && value !== null && value !== undefined;

// Replaces a part of the page without costing a reader their place: nothing is
// touched if nothing changed, and the focus stays on the control with its id.
export function redraw(part, ...children) {
  const next = h('div', null, children);
  if (next.innerHTML === part.innerHTML) return;
  const focused = part.contains(document.activeElement) && document.activeElement.id;
  part.replaceChildren(...next.childNodes);
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
}

// A state is told by its words. The tone, one of good, busy, warn and bad, only adds to them.
export const badge = (tone, words) => h('span', { class: `badge ${tone}` }, words);

export const heading = (...title) => h('h1', { tabindex: -1 }, title);

export const facts = (pairs) => h('dl', { class: 'facts' },
  Object.entries(pairs).map(([name, value]) => h('div', null, h('dt', null, name), h('dd', null, value))));

// Each row is an object of labelled values. The first names it, and the last is the longest. On a
// narrow screen a row is stacked, and each value shows its own label.
export function table(rows) {
  const last = Object.keys(rows[0]).at(-1);
  const labels = [...new Set(rows.flatMap(Object.keys).filter((label) => label !== last)), last];
  return h('div', { class: 'card scroll' }, h('table', { class: 'list' },
    h('thead', null, h('tr', null, labels.map((label) => h('th', { scope: 'col' }, label)))),
    h('tbody', null, rows.map((row) => h('tr', null,
      labels.map((label, i) => (i === 0 ? h('th', { scope: 'row' }, h('div', null, row[label])) : h('td', { 'data-label': label }, h('div', null, row[label])))))))));
}

export const field = (label, control, hint) =>
  h('label', { class: 'field' }, h('span', null, label), control, hint && h('small', null, hint));

export function onSubmit(handle) {
  return (event) => {
    event.preventDefault();
    handle(Object.fromEntries(new FormData(event.target)));
  };
}
