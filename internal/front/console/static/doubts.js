// The queue of calls that may or may not have been performed.
import { app } from './app.js';
import { facts, h, heading, redraw } from './dom.js';
import { names } from './names.js';
import { taskLink } from './outcome.js';
import { firstOpen, keepPlaces } from './places.js';
import { resolve } from './resolve.js';
import { ask, poll } from './session.js';
import { label, number, plural, sentence } from './words.js';

const shown = 50;
// The replica lists no more than this many tasks behind a call.
const maxBehind = 20;

export function doubtsPage({ signal, cell }) {
  const list = h('div', { id: 'doubts' }, h('p', { class: 'lead' }, 'Asking the cell…'));
  const filter = h('input', { type: 'search', 'aria-label': 'Filter', placeholder: app.filterHint, oninput: () => draw() });
  const placesOf = keepPlaces((doubt) => doubt.call);
  let answer;
  const draw = () => answer && redraw(list, queue(answer, filter.value.trim().toLowerCase(), cell, placesOf));
  poll(signal, async () => {
    answer = await ask('/v1/doubts');
    draw();
  });
  cell.addEventListener('change', draw, { signal });
  return h('div', null,
    h('div', { class: 'title' }, heading('Calls in doubt'), filter),
    h('p', { class: 'lead' }, 'The reply to each of these was lost, and none is sent again on a guess. ', app.whileInDoubt),
    list);
}

function queue({ status, body }, wanted, cell, placesOf) {
  if (status === 403) return h('p', { class: 'note' }, `Only a token with the ${names.resolver} role can see calls in doubt.`);
  if (status !== 200 || !cell.live) return h('p', { class: 'note warn' }, 'This replica cannot say which calls are in doubt just now. There may be some.');
  const matching = placesOf(body).filter(({ item: d }) => [d[names.id], label(d), ...Object.values(app.facts(d, 'doubt'))]
    .some((text) => typeof text === 'string' && text.toLowerCase().includes(wanted)));
  const places = firstOpen(matching, shown);
  const cards = places.map(({ item, settled }) => card(item, settled, cell.readings.at(-1)));
  if (body.length === 0) return [cards, h('p', { class: 'card empty' }, `No call is in doubt at your ${names.tenant}s in cell ${cell.readings.at(-1).cell}.`)];
  return [
    cards,
    h('p', { class: 'lead' }, `Showing ${number(places.filter(({ settled }) => !settled).length)} of ${plural(body.length, 'call')}, oldest first.`,
      body.length > shown && [' To settle many at once from a system\'s log, use ', h('code', null, `${names.app} reconcile`), '.']),
  ];
}

function card(doubt, settled, now) {
  return h('article', { class: `card doubt ${settled ? 'stale' : ''}` },
    h('div', { class: 'title' },
      h('h2', null, doubt.needs_nobody ? app.unanswered(doubt) : app.question(doubt)),
      !doubt.needs_nobody && h('button', {
        id: `resolve-${doubt.call}`, class: 'primary', disabled: settled,
        'aria-label': !settled && `Resolve the ${doubt.system} call of ${names.task} ${doubt[names.id]}`,
        onclick: () => resolve(doubt, now.user.name),
      }, settled ? 'Settled' : 'Resolve…')),
    facts({
      ...app.facts(doubt, 'doubt'), ...(doubt.instance && { Instance: label(doubt) }),
      [sentence(names.task)]: taskLink(doubt[names.tenant], doubt[names.id], doubt.call), ...app.doubtFacts(doubt),
    }),
    doubt.reply && h('p', { class: 'note warn' }, `This call was performed. ${sentence(doubt.system)} replied `, h('code', null, JSON.stringify(doubt.reply)), ', and your finding must agree with that.'),
    !doubt.reply && !doubt.needs_nobody && doubt.if_void === 'fails'
      && h('p', { class: 'behind' }, h('b', null, `It is too late to send this call again, or its ${names.task} was cancelled. `), `If it was never performed, its ${names.task} fails.`),
    h('p', { class: 'behind' }, doubt.needs_nobody ? app.needsNobody : behind(doubt, now.total)),
    doubt.address_changed && h('p', { class: 'behind' }, h('b', null, `This call may have gone to a predecessor of ${label(doubt)}. `), 'Settle it from the log of the system that had it.'),
    !doubt.needs_nobody && !doubt.reply && !doubt.address_changed && now.systems.find((s) => s.name === label(doubt))?.settle
      && h('p', { class: 'behind' }, `${sentence(doubt.system)} can be asked what happened, so this should clear by itself once it is in reach.`));
}

function behind(doubt, total) {
  if (total) return h('b', null, `This cell finishes ${names.task}s strictly in turn, so every later ${names.task} waits behind it, at every ${names.tenant}.`);
  const waiting = doubt.behind.length;
  const links = doubt.behind.map((id, i) => [i > 0 && ', ', taskLink(doubt[names.tenant], id, doubt.call)]);
  return [
    app.soFar(doubt),
    waiting === 0 ? `No ${names.task} is queued directly behind it.`
      : [h('b', null, `${waiting >= maxBehind ? 'At least ' : ''}${plural(waiting, names.task)} waiting behind it: `), links, '.'],
  ];
}
