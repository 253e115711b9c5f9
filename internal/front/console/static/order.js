// One order, with the timeline of its calls and replies.
import { badge, facts, field, h, heading, onSubmit, redraw } from './dom.js';
import { ask, poll } from './session.js';
import { duration, moment, number, plural, sentence } from './words.js';

export const orderHash = (hospital, id) => `#order/${encodeURIComponent(hospital)}/${encodeURIComponent(id)}`;

// The place tells apart links to one order, so that each can keep the focus.
export const orderLink = (hospital, id, place) => h('a', { id: `${place}/${id}`, href: orderHash(hospital, id) }, id);

const states = {
  pending: ['busy', 'Pending'], in_doubt: ['warn', 'In doubt'],
  dispensed: ['good', 'Dispensed'], rejected: ['busy', 'Rejected'], failed: ['bad', 'Failed'],
};

export function orderPage({ signal, path }) {
  if (path.length !== 2) return searchForm();
  const [state, body] = [h('span', { id: 'state', role: 'status' }), h('div')];
  const final = new AbortController();
  poll(AbortSignal.any([signal, final.signal]), async () => {
    const { status, body: answer } = await ask(`data/orders/${path.map(encodeURIComponent).join('/')}`);
    const order = { ...answer, ...answer.record };
    redraw(state, status === 200 && badge(...states[order.state]));
    redraw(body, status === 200 ? details(order) : h('p', { class: 'note warn' }, absence(status, order)));
    if (status === 200 && order.state !== 'pending' && order.state !== 'in_doubt') final.abort();
  });
  return h('div', null, h('div', { class: 'title start' }, heading(`Order ${path[1]}`), state), body);
}

function searchForm() {
  const find = ({ hospital, id }) => { location.hash = orderHash(hospital.trim(), id.trim()); };
  return h('div', null, h('div', { class: 'title' }, heading('Find an order')),
    h('form', { class: 'card search', onsubmit: onSubmit(find) },
      field('Hospital', h('input', { name: 'hospital', required: true, autofocus: true })),
      field('Order id', h('input', { name: 'id', required: true, autocomplete: 'off' })),
      h('button', { class: 'primary' }, 'Show it')));
}

function absence(status, { detail }) {
  if (status === 403) return 'Seeing an order takes a token with the reading role at its hospital.';
  if (status === 421) return `${sentence(detail)}. Open the console of one of its replicas.`;
  if (status === 0 || status >= 500) return 'This replica cannot say what became of the order just now.';
  return `${sentence(detail)}.`;
}

function details(order) {
  return [
    order.reason && h('p', { class: 'note' }, h('b', null, `${sentence(order.reason)}.`), ' No dose was released for this order, and none will be.'),
    order.state === 'in_doubt' && h('p', { class: 'note warn' }, 'A reply was lost. ', h('a', { id: 'review', href: '#doubts' }, 'Review the calls in doubt')),
    h('div', { class: 'card' }, facts({
      Patient: order.patient, Drug: order.drug, Quantity: order.quantity, Cabinet: order.cabinet, Hospital: order.hospital,
      Admitted: moment(order.admitted_at), Position: `${number(order.position)} in cell ${order.cell}`,
    })),
    h('h2', null, 'Calls and replies'),
    h('ol', { class: 'card timeline' }, order.steps.map((step) => call(step, order))),
    order.resolutions && [h('h2', null, 'Resolved by hand'), order.resolutions.map(resolution)],
  ];
}

const wasSent = (step) => step.stage !== 'planned' && step.stage !== 'waiting';

function call(step, order) {
  const reply = order.replies[step.system];
  return h('li', null,
    h('b', null, sentence(step.system)),
    h('div', null,
      bar(step, order.steps),
      h('div', null, progress(step, reply), step.voids > 0 && ` ${plural(step.voids, 'earlier attempt')} never happened.`),
      reply && h('code', null, Object.entries(reply).map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(', '))));
}

function progress(step, reply) {
  const sent = `Sent ${duration(step.sent_after_us)} after admission`;
  const how = String(reply?.ref).startsWith('manual:') ? 'answered by hand' : 'answered';
  return {
    planned: 'Not yet known to be needed, or waiting for an earlier step.',
    waiting: 'Not sent yet: it waits for an earlier order, or for the system.',
    sent: `${sent}, and not answered yet.`,
    in_doubt: `${sent}. Its reply was lost.`,
    answered: `${sent}, and ${how} ${duration(step.answered_after_us - step.sent_after_us)} later.`,
  }[step.stage];
}

// A call with no reply runs off the end of the scale.
function bar(step, steps) {
  const endUS = Math.max(1, ...steps.filter(wasSent).map((s) => (s.stage === 'answered' ? s.answered_after_us : 2 * s.sent_after_us)));
  const span = h('span', { class: step.stage });
  span.style.marginLeft = `${Math.min(99, 100 * step.sent_after_us / endUS)}%`;
  if (step.stage === 'answered') span.style.width = `${100 * (step.answered_after_us - step.sent_after_us) / endUS}%`;
  return h('div', { class: 'bar', 'aria-hidden': 'true' }, wasSent(step) && span);
}

const resolution = (r) => h('div', { class: 'card' }, facts({
  Call: h('code', null, r.call), Finding: r.performed ? 'Performed' : 'Never performed', By: r.by, When: moment(r.at), Why: r.why,
}));
