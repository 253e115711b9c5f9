// A patient's ids, discharges and recent doses, and linking or unlinking those ids.
import { field, h, heading, onSubmit, redraw, table } from './dom.js';
import { hospitalOf, idInput, lack, latest, pathAt, unanswered } from './hospital.js';
import { taskLink } from './outcome.js';
import { ask, poll } from './session.js';
import { askWhy } from './why.js';
import { capital, moment } from './words.js';

/**
 * @typedef {{same_as: string, as_of: string, why: string, by: string}} Link
 * @typedef {{hospital: string, patient: string, ids: string[], links: Link[], discharges: {visit: string, at: string, by: string}[], discharged_at?: string, unsettled?: boolean}} Patient
 * @typedef {{order_id: string, drug: string, quantity: number, admitted_at: string}} Dose
 * @typedef {import('./hospital.js').Cell} Cell
 */

/** @type {(hospital: string, id: string) => string} */
const hashOf = (hospital, id) => `#patient?${new URLSearchParams({ hospital, id })}`;

/** @type {(hospital: string, id: string, place: string) => HTMLElement} */
const patientLink = (hospital, id, place) => h('a', { id: `${place}/${id}`, href: hashOf(hospital, id) }, id);

/** @param {import('./hospital.js').Page} page */
export function patientPage({ signal, cell, query }) {
  const [hospital, id] = [hospitalOf(cell, query), query.get('id')];
  if (!id) return h('div', null, h('div', { class: 'title' }, heading('Patients')), form(hospital));

  const [ids, doses] = [h('div'), h('div')];
  poll(signal, async () => {
    const path = pathAt(hospital, 'patients', id);
    const [patient, chart] = await Promise.all([ask(path), ask(`${path}/doses`, { waitS: 2 })]);
    if (signal.aborted) return;
    redraw(ids, patient.status === 200 ? details(patient.body, cell) : lack('a patient', patient));
    redraw(doses, patient.status === 200 && [h('h2', null, 'Doses of the last 24 hours'), recent(hospital, chart)]);
  });
  const link = (/** @type {Record<string, string>} */ typed) => confirm(hospital, id, typed.other.trim(), cell);
  return h('div', null, h('div', { class: 'title' }, heading(`Patient ${id}`)), ids,
    latest(cell).user.may_cancel && h('form', { class: 'card search', onsubmit: onSubmit(link) }, field('Another id of this patient', idInput('other')), h('button', null, 'Link…')),
    doses);
}

/** @param {string} hospital */
function form(hospital) {
  const find = (/** @type {Record<string, string>} */ typed) => { location.hash = hashOf(typed.hospital.trim(), typed.id.trim()); };
  return h('form', { class: 'card search', role: 'search', onsubmit: onSubmit(find) },
    field('Hospital', idInput('hospital', hospital)), field('Patient id', idInput('id')), h('button', { class: 'primary' }, 'Find'));
}

const mayYetLeave = 'A dose that was checked before this may yet leave.';

/** @type {(p: Patient, cell: Cell) => unknown[]} */
function details({ hospital, patient, ids, links, discharges, discharged_at: dischargedAt, unsettled }, cell) {
  const others = ids.filter((id) => id !== patient);
  const unlink = (/** @type {Link} */ link) => h('button', { id: `unlink-${link.same_as}`, onclick: () => confirm(hospital, patient, link.same_as, cell, link) }, 'Unlink…');
  return [
    unsettled && h('p', { class: 'note warn' }, mayYetLeave),
    h('p', { class: 'lead' }, others.length === 0 ? 'This patient has no other id.' : ['The same patient as ', others.flatMap((id, i) => [i > 0 && ', ', patientLink(hospital, id, 'id')]), '.']),
    dischargedAt && dischargedAt !== discharges[0]?.at && h('p', { class: 'note' }, `A link has brought this patient a discharge of ${moment(dischargedAt)}.`),
    links.length > 0 && table(links.map((link) => ({
      'Linked with': link.same_as, 'As of': moment(link.as_of), By: link.by, Undo: latest(cell).user.may_resolve && unlink(link), Why: link.why,
    }))),
    discharges.length > 0 && [h('h2', null, 'Discharges'), table(discharges.map(({ visit, at, by }) => ({ Visit: visit, At: moment(at), 'Sent by': by })))],
  ];
}

/** @type {(hospital: string, chart: {status: number, body: {doses: Dose[]}}) => HTMLElement} */
function recent(hospital, { status, body }) {
  if (status !== 200) return h('p', { class: 'note warn' }, 'They cannot be read just now, as while a cabinet call is in doubt.');
  if (body.doses.length === 0) return h('p', { class: 'card empty' }, 'None counts.');
  return table(body.doses.map((dose, i) => ({ Order: taskLink(hospital, dose.order_id, `dose/${i}`), Drug: dose.drug, 'Left of it': dose.quantity, From: moment(dose.admitted_at) })));
}

const acts = {
  PUT: { verb: 'Link', done: 'linked', linked: true, effect: 'They then share their limits, prescriptions and discharges. A discharge stays with both even if you unlink them.' },
  DELETE: { verb: 'Unlink', done: 'unlinked', linked: false, effect: 'Each keeps its own doses, which no longer count toward the other\'s limits.' },
};

/**
 * It says which discharges a link would bring to either id, since nothing takes those back.
 * @type {(hospital: string, ids: string[]) => Promise<unknown[]>}
 */
async function dischargesShared(hospital, ids) {
  const answers = await Promise.all(ids.map((id) => ask(pathAt(hospital, 'patients', id))));
  const warn = (/** @type {string} */ fact, /** @type {string} */ effect) => h('p', { class: 'note warn' }, h('b', null, fact), effect);
  if (answers.some(({ status }) => status !== 200)) return [warn('Their discharges could not be read. ', 'If either id was discharged, linking may stop the other\'s prescriptions for good.')];
  const times = answers.map(({ body }) => body.discharged_at);
  return ids.map((id, i) => times[i] && times[0] !== times[1] &&
    warn(`${id} was discharged on ${moment(times[i])}. `, `Linking applies that to ${ids[1 - i]} too, and can stop its earlier prescriptions for good.`));
}

/**
 * It links two ids, or undoes the link that is shown. That is dated when its dialog opens, so that it can't undo
 * a link which the person has not seen, and after the shown one, whose sender's clock may be ahead.
 * @type {(hospital: string, patient: string, other: string, cell: Cell, shown?: Link) => Promise<void>}
 */
async function confirm(hospital, patient, other, cell, shown) {
  const method = shown ? 'DELETE' : 'PUT';
  const { verb, done, linked, effect } = acts[method];
  const query = shown ? `?as_of=${new Date(Math.max(latest(cell).at_ms, Date.parse(shown.as_of) + 1)).toISOString()}` : '';
  askWhy({
    question: `${verb} ${patient} and ${other}?`,
    about: [h('p', { class: 'lead' }, effect), ...(linked ? await dischargesShared(hospital, [patient, other]) : [])],
    label: `Why are they ${done}?`, hint: `This is kept under the name ${latest(cell).user.name}.`, action: `${verb} the ids`,
    async send(/** @type {string} */ why) {
      const said = JSON.stringify({ why, ...(linked && { as_of: new Date(latest(cell).at_ms) }) });
      const { status, body } = await ask(pathAt(hospital, 'patients', patient, 'same-as', other) + query, { method, body: said, waitS: 2 });
      if (unanswered(status)) return { words: `The cell did not answer, so they may or may not have been ${done}. Trying again is safe.` };
      if (status >= 300) return { words: h('b', null, `${capital(body.detail)}.`), final: status !== 400 };
      if (body.linked !== linked) return { words: h('b', null, linked ? 'They were unlinked just now, and stay so. Try again.' : 'A newer link, or links with other ids, still join them.'), final: !linked };
      return { words: [h('b', null, `They are ${done}. `), body.unsettled && mayYetLeave], tone: body.unsettled ? 'warn' : 'good', final: true };
    },
  });
}
