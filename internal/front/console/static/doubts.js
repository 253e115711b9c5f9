// The queue of calls that may or may not have been performed.
import { facts, h, heading, redraw } from './dom.js';
import { orderLink } from './order.js';
import { question, resolve } from './resolve.js';
import { ask, poll } from './session.js';
import { moment, number, plural, sentence } from './words.js';

const shown = 50;
// The replica lists no more than this many orders behind a call.
const maxBehind = 20;

export function doubtsPage({ signal, cell }) {
  const list = h('div', { id: 'doubts' }, h('p', { class: 'lead' }, 'Asking the cell…'));
  const filter = h('input', { type: 'search', 'aria-label': 'Filter', placeholder: 'Filter by hospital, patient, cabinet…', oninput: () => draw() });
  let answer;
  const draw = () => answer && redraw(list, queue(answer, filter.value.trim().toLowerCase(), cell));
  poll(signal, async () => {
    answer = await ask('/v1/doubts');
    draw();
  });
  cell.addEventListener('change', draw, { signal });
  return h('div', null,
    h('div', { class: 'title' }, heading('Calls in doubt'), filter),
    h('p', { class: 'lead' }, 'The reply to each of these was lost, and none is sent again on a guess. Until a cabinet call is resolved, later orders ',
      'for that drug from that cabinet wait and then fail, as do the patient\'s for that drug or one that interacts with it.'),
    list);
}

function queue({ status, body }, wanted, cell) {
  if (status === 403) return h('p', { class: 'note' }, 'Only a token with the pharmacist role can see calls in doubt.');
  if (status !== 200 || !cell.live) return h('p', { class: 'note warn' }, 'This replica cannot say which calls are in doubt just now. There may be some.');
  if (body.length === 0) return h('p', { class: 'card empty' }, `No call is in doubt at your hospitals in cell ${cell.readings.at(-1).cell}.`);
  const matching = body.filter((d) => [d.hospital, d.order_id, d.patient, d.cabinet, d.drug, d.system].some((text) => text.toLowerCase().includes(wanted)));
  return [
    matching.slice(0, shown).map((doubt) => card(doubt, cell.readings.at(-1))),
    h('p', { class: 'lead' }, `Showing ${number(Math.min(shown, matching.length))} of ${plural(body.length, 'call')}, oldest first.`,
      body.length > shown && [' To settle many at once from a system\'s log, use ', h('code', null, 'unidose reconcile'), '.']),
  ];
}

function card(doubt, now) {
  const harmless = doubt.system === 'formulary';
  return h('article', { class: 'card doubt' },
    h('div', { class: 'title' },
      h('h2', null, harmless ? 'The formulary did not answer' : question(doubt)),
      !harmless && h('button', {
        id: `resolve-${doubt.call}`, class: 'primary', 'aria-label': `Resolve the ${doubt.system} call of order ${doubt.order_id}`,
        onclick: () => resolve(doubt, now.user),
      }, 'Resolve…')),
    facts({
      Patient: doubt.patient, Drug: doubt.drug, Quantity: doubt.quantity, Cabinet: doubt.cabinet, Hospital: doubt.hospital,
      Order: orderLink(doubt.hospital, doubt.order_id, doubt.call), Ordered: moment(doubt.ordered_at),
    }),
    h('p', { class: 'behind' }, harmless ? 'This needs nobody: it is answered late or its order fails, having released nothing.' : behind(doubt, now.total)),
    !harmless && now.systems.find((s) => s.name === doubt.system).settle
      && h('p', { class: 'behind' }, `${sentence(doubt.system)} can be asked what happened, so this should clear by itself once it is in reach.`));
}

function behind(doubt, total) {
  if (total) return h('b', null, 'This cell finishes orders strictly in turn, so every later order waits behind it, at every hospital.');
  const waiting = doubt.behind.length;
  const links = doubt.behind.map((id, i) => [i > 0 && ', ', orderLink(doubt.hospital, id, doubt.call)]);
  return [
    doubt.system !== 'cabinet' && 'The dose was released. ',
    waiting === 0 ? 'No order is queued directly behind it.'
      : [h('b', null, `${waiting >= maxBehind ? 'At least ' : ''}${plural(waiting, 'order')} waiting behind it: `), links, '.'],
  ];
}
