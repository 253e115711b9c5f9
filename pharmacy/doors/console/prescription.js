// Finding a prescription, and holding, resuming or stopping it.
import { badge, facts, field, h, heading, onSubmit, redraw } from './dom.js';
import { hospitalOf, idInput, lack, latest, pathAt, unanswered } from './hospital.js';
import { ask, poll } from './session.js';
import { askWhy } from './why.js';
import { capital, moment, plural } from './words.js';

/**
 * @typedef {{hospital: string, prescription: string, status: Status, status_as_of?: string, why?: string, held_since_restore?: string, unsettled?: boolean, discharged?: boolean,
 *   doses: number, patient?: string, drug: string, quantity: number, start: string, end: string, as_of: string, every_s?: number, early_s?: number, max_doses?: number}} Prescription
 * @typedef {'active' | 'held' | 'stopped'} Status
 * @typedef {import('./hospital.js').Cell} Cell
 */

/** @type {(hospital: string, id: string) => string} */
const hashOf = (hospital, id) => `#prescription?${new URLSearchParams({ hospital, id })}`;

/** @type {(hospital: string, id: string) => HTMLElement} */
export const prescriptionLink = (hospital, id) => h('a', { id: 'prescription', href: hashOf(hospital, id) }, id);

/** @param {import('./hospital.js').Page} page */
export function prescriptionPage({ signal, cell, query }) {
  const [hospital, id] = [hospitalOf(cell, query), query.get('id')];
  if (!id) return h('div', null, h('div', { class: 'title' }, heading('Prescriptions')), form(hospital));

  const [state, buttons, body] = [h('span', { id: 'state', role: 'status' }), h('div', { class: 'actions' }), h('div')];
  /** @type {Prescription} */
  let shown;
  poll(signal, async () => {
    const answer = await ask(pathAt(hospital, 'prescriptions', id), { waitS: 2 });
    if (signal.aborted) return;
    const found = answer.status === 200;
    if (found) shown = answer.body;
    // It can't be read while a movement under it waits, and that must not keep anyone from stopping it.
    const unread = answer.status === 503;
    if (unread) shown ??= /** @type {Prescription} */ ({ hospital, prescription: id, status: 'active' });
    redraw(state, found && standing(shown, latest(cell).at_ms));
    redraw(buttons, (found || unread) && latest(cell).user.may_cancel && offers(shown).map((status) =>
      h('button', { id: `set-${status}`, onclick: () => confirm(shown, status, cell) }, `${acts[status].verb}…`)));
    redraw(body, found ? details(shown) : unread ? h('p', { class: 'note warn' }, cannotRead) : lack('a prescription', answer));
  });
  return h('div', null, h('div', { class: 'title start' }, heading(`Prescription ${id}`), state, buttons), body);
}

/** @param {string} hospital */
function form(hospital) {
  const find = (/** @type {Record<string, string>} */ typed) => { location.hash = hashOf(typed.hospital.trim(), typed.id.trim()); };
  return h('form', { class: 'card search', role: 'search', onsubmit: onSubmit(find) },
    field('Hospital', idInput('hospital', hospital)),
    field('Prescription id', idInput('id')),
    h('button', { class: 'primary' }, 'Find'));
}

/** @type {(p: Prescription, nowMS: number) => HTMLElement} */
function standing(p, nowMS) {
  if (p.unsettled) return badge('warn', `${capital(p.status)}, with a call out`);
  if (p.status !== 'active') return badge(p.status === 'held' ? 'warn' : 'bad', capital(p.status));
  if (!p.patient) return badge('busy', 'No terms yet');
  if (nowMS > Date.parse(p.end)) return badge('busy', 'Ended');
  if (p.max_doses && p.doses >= p.max_doses) return badge('busy', 'Complete');
  return nowMS < Date.parse(p.start) ? badge('busy', 'Not started') : badge('good', 'Active');
}

/** @param {number} seconds */
function length(seconds) {
  const [unit, size] = Object.entries({ hour: 3600, minute: 60 }).find(([, each]) => seconds % each === 0) ?? ['second', 1];
  return plural(seconds / size, unit);
}

/** @param {Prescription} p */
function termsOf(p) {
  if (!p.patient) return { Hospital: p.hospital };
  return {
    Patient: p.patient, Drug: p.drug, 'Most for one dose': p.quantity,
    Spacing: p.every_s ? `Every ${length(p.every_s)}${p.early_s ? `, or up to ${length(p.early_s)} sooner` : ''}` : 'Any',
    Hospital: p.hospital,
  };
}

const mayYetLeave = 'A cabinet call is out or in doubt, so one dose may yet leave. No other will.';
const cannotRead = 'It cannot be read just now, as while a removal waits behind a cabinet call in doubt.';

/** @param {Prescription} p */
function details(p) {
  const released = { 'Doses released': p.max_doses ? `${p.doses} of ${p.max_doses}` : p.doses };
  return [
    p.unsettled && h('p', { class: 'note warn' }, h('b', null, mayYetLeave), ' ', h('a', { id: 'review', href: '#doubts' }, 'Review the calls in doubt')),
    p.held_since_restore && h('p', { class: 'note warn' }, h('b', null, `It is held since a restore on ${moment(p.held_since_restore)}, `),
      'which may have lost a stop or a change. Check the patient\'s chart before you resume it.'),
    p.discharged && h('p', { class: 'note' }, h('b', null, 'Its patient was discharged after it had started.')),
    p.why && p.status !== 'active' && !p.discharged && !p.held_since_restore && h('p', { class: 'note' }, h('b', null, `${capital(p.status)}: `), h('q', null, p.why)),
    h('div', { class: 'card' }, facts({ ...termsOf(p), ...released, ...(p.patient && { Start: moment(p.start), End: moment(p.end), Written: moment(p.as_of) }) })),
    p.patient && h('p', null, h('a', { id: 'orders', href: `#order?${new URLSearchParams({ tenant: p.hospital, subject: p.patient })}` }, 'The patient\'s orders')),
  ];
}

const acts = {
  held: { verb: 'Hold', done: 'held', effect: 'No dose leaves until it is resumed, and its waiting orders are cancelled.', told: 'No dose leaves until it is resumed.' },
  active: { verb: 'Resume', done: 'resumed', effect: 'Nurses can take its doses again.', told: 'Nurses can take its doses again.' },
  stopped: { verb: 'Stop', done: 'stopped', effect: 'Its waiting orders are cancelled. This cannot be undone.', told: 'No dose leaves under it again.' },
};

/** @type {(p: Prescription) => Status[]} */
const offers = ({ status }) => (status === 'stopped' ? [] : [status === 'held' ? 'active' : 'held', 'stopped']);

/**
 * A resumption is dated when its dialog opens, so that it can't undo a hold which the person has not seen. The browser's clock may be wrong.
 * @type {(p: Prescription, status: Status, cell: Cell) => void}
 */
function confirm(p, status, cell) {
  const { verb, done, effect, told } = acts[status];
  const { user, at_ms: openedMS } = latest(cell);
  const seen = [p.status_as_of, p.held_since_restore].map((time) => (time ? Date.parse(time) + 1 : 0));
  askWhy({
    question: `${verb} prescription ${p.prescription}?`,
    about: [facts(termsOf(p)), h('p', { class: 'lead' }, effect)],
    label: `Why is it ${done}?`, hint: `This is kept under the name ${user.name}.`, action: `${verb} the prescription`,
    async send(/** @type {string} */ why) {
      const asOf = new Date(Math.max(status === 'active' ? openedMS : latest(cell).at_ms, ...seen));
      const { status: http, body } = await ask(pathAt(p.hospital, 'prescriptions', p.prescription, 'status'), { method: 'PUT', body: JSON.stringify({ status, as_of: asOf, why }), waitS: 2 });
      if (unanswered(http)) return { words: `The cell did not answer, so it may or may not have been ${done}. Trying again is safe.` };
      if (http >= 300) return { words: h('b', null, `${capital(body.detail)}.`), final: http !== 400 };
      if (body.status !== status) return { words: [h('b', null, `It was not ${done}. `), `Another message has overruled yours, and it is ${body.status}.`], final: true };
      return { words: [h('b', null, `It is ${done}. `), body.unsettled && status !== 'active' ? mayYetLeave : told], tone: body.unsettled ? 'warn' : 'good', final: true };
    },
  });
}
