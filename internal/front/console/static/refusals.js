// The latest tasks that a door refused. They have no record, so no other page shows them.
import { absence } from './absence.js';
import { app } from './app.js';
import { h, heading, redraw, table } from './dom.js';
import { names } from './names.js';
import { taskLink } from './outcome.js';
import { ask, poll } from './session.js';
import { moment, number, plural, sentence } from './words.js';

/** @typedef {{at: string, detail: string, by?: string, door: string, [member: string]: any}} Refusal */

const shown = 100;
const everyMS = 10000;

/** @param {{signal: AbortSignal}} page */
export function refusalsPage({ signal }) {
  const list = h('div', null, h('p', { class: 'lead' }, 'Asking the replicas…'));
  poll(signal, async () => {
    const answer = await ask('data/refusals');
    if (answer.status === 403) redraw(list, h('p', { class: 'note' }, `Only a token with the ${names.resolver} role can see refusals.`));
    else redraw(list, answer.status === 200 ? latest(answer.body) : absence(answer));
  }, everyMS);
  return h('div', null,
    heading('Refusals'),
    h('p', { class: 'lead' }, `Each of these ${names.task}s or cancellations was turned away, and only its sender was told. `, app.afterRefusal),
    list);
}

/** @param {Record<string, Refusal[] | null>} byReplica */
function latest(byReplica) {
  const silent = Object.keys(byReplica).filter((name) => !byReplica[name]);
  const all = Object.values(byReplica).flatMap((list) => list ?? []).sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  return [
    silent.length > 0 && h('p', { class: 'note warn' }, `No answer came from ${silent.join(', ')}, so what was refused there is missing.`),
    all.length === 0 ? h('p', { class: 'card empty' }, `No refusal is known at your ${names.tenant}s in this cell.`) : table(all.slice(0, shown).map(row)),
    h('p', { class: 'lead' }, all.length > shown && `Showing the latest ${number(shown)} of ${plural(all.length, 'refusal')}. `,
      `Each replica remembers only the latest of each ${names.tenant}, until it restarts. ${sentence(names.aTask)}'s link shows whether its id has a record by now.`),
  ];
}

/** @param {Refusal} refusal */
function row({ at, detail, by, door, [names.tenant]: tenant, [names.id]: id }) {
  return {
    [sentence(names.task)]: tenant && id ? taskLink(tenant, id, at) : 'Not known',
    [sentence(names.tenant)]: tenant ?? 'Not known', Sender: by ?? 'Not known', Door: door.toUpperCase(), When: moment(at), 'It was told': detail,
  };
}
