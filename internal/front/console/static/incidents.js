// The incidents: proof that an outside system did other than a task's record says.
import { app } from './app.js';
import { facts, h, heading, redraw } from './dom.js';
import { names } from './names.js';
import { taskLink } from './outcome.js';
import { firstOpen, keepPlaces } from './places.js';
import { consequence, story, title } from './proof.js';
import { ask, poll } from './session.js';
import { askWhy } from './why.js';
import { capital, label, moment, number, plural, sentence } from './words.js';

const shown = 50;

export function incidentsPage({ signal, cell }) {
  const list = h('div', { id: 'incidents' }, h('p', { class: 'lead' }, 'Asking the cell…'));
  const placesOf = keepPlaces((incident) => incident.id);
  poll(signal, async () => redraw(list, queue(await ask('/v1/incidents'), cell.readings.at(-1)?.user.name, placesOf)));
  return h('div', null,
    heading('Incidents'),
    h('p', { class: 'lead' }, 'Each of these is proof that a record is wrong or that a system broke its word, or is a case that the rules have raised. Records never change, ',
      'so put right what needs it by hand, and then close the incident.'),
    list);
}

function queue({ status, body }, user, placesOf) {
  if (status === 403) return h('p', { class: 'note' }, `Only a token with the ${names.resolver} role can see incidents.`);
  if (status !== 200) return h('p', { class: 'note warn' }, 'This replica cannot say which incidents are open just now. There may be some.');
  const cards = firstOpen(placesOf(body), shown).map(({ item, settled }) => card(item, settled, user));
  if (body.length === 0) return [cards, h('p', { class: 'card empty' }, `No incident is open at your ${names.tenant}s in this cell.`)];
  return [
    cards,
    h('p', { class: 'lead' }, `Showing ${number(Math.min(shown, body.length))} of ${plural(body.length, 'incident')}, oldest first.`),
  ];
}

function card(incident, closed, user) {
  return h('article', { class: `card doubt incident ${closed ? 'stale' : ''}` },
    h('div', { class: 'title' },
      h('h2', null, title(incident)),
      h('button', {
        id: `close-${incident.id}`, disabled: closed, 'aria-label': !closed && `Close the incident of ${names.task} ${incident[names.id]}`, onclick: () => close(incident, user),
      }, closed ? 'Closed' : 'Close…')),
    facts({
      ...app.facts(incident, 'incident'), ...(incident.instance && { Instance: label(incident) }),
      [sentence(names.task)]: taskLink(incident[names.tenant], incident[names.id], incident.id), Found: moment(incident.at),
    }),
    h('p', { class: 'behind' }, h('b', null, consequence(incident))),
    story(incident));
}

function close(incident, user) {
  askWhy({
    question: `Close the incident of ${names.task} ${incident[names.id]}?`,
    about: h('p', { class: 'lead' }, consequence(incident)),
    label: 'What was done about it?', action: 'Close the incident',
    hint: `This is kept under the name ${user}. It closes every incident of this call, and ${app.afterClosing}.`,
    async send(why) {
      const { status, body } = await ask('/v1/incidents/closures', { method: 'POST', body: JSON.stringify({ call: incident.call, why }) });
      if (status === 204) return undefined;
      if (body.cause === 'already_closed') return { words: `${capital(body.detail)}.`, final: true };
      return { words: `It may still be open: ${body.detail}. Trying again is safe.` };
    },
  });
}
