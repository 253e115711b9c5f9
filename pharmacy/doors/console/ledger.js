// Each bin's releases and movements.
import { badge, field, h, heading, onSubmit, redraw, table } from './dom.js';
import { hospitalOf, idInput, lack, pathAt } from './hospital.js';
import { taskLink } from './outcome.js';
import { ask } from './session.js';
import { capital, moment } from './words.js';

/**
 * @typedef {{cabinet: string, drug: string, kind: string, order_id: string, of?: string, patient: string, quantity: number, at: string,
 *   by?: string, witness?: string, entry?: number, remaining?: number, skip?: number}} Line
 */

const filters = ['cabinet', 'drug', 'controlled', 'from', 'after'];

/** @param {import('./hospital.js').Page} page */
export function ledgerPage({ signal, cell, query }) {
  const [hospital, list] = [hospitalOf(cell, query), h('div', { id: 'ledger' })];
  if (query.has('hospital')) { // A page reads all the records of its time, so it is not polled.
    redraw(list, h('p', { class: 'lead' }, 'Asking the cell…'));
    ask(`${pathAt(hospital, 'ledger')}?${new URLSearchParams([...query].filter(([name]) => filters.includes(name)))}`).then((/** @type {{status: number, body: any}} */ answer) => {
      if (!signal.aborted) redraw(list, answer.status === 200 ? lines(hospital, answer.body, query) : lack('the ledger', answer));
    });
  }
  return h('div', null, h('div', { class: 'title' }, heading('Ledger')), form(hospital, query), list);
}

/** @type {(hospital: string, query: URLSearchParams) => HTMLElement} */
function form(hospital, query) {
  const show = (/** @type {Record<string, string>} */ { days, ...typed }) => {
    const given = Object.entries(typed).map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
    location.hash = `#ledger?${new URLSearchParams([...given, ['days', days], ['from', new Date(Date.now() - Number(days) * 86_400_000).toISOString()]])}`;
  };
  const optional = (/** @type {string} */ name) => idInput(name, query.get(name) ?? '', false);
  const isAll = query.has('hospital') && !query.has('controlled');
  return h('form', { class: 'card search', role: 'search', onsubmit: onSubmit(show) },
    field('Hospital', idInput('hospital', hospital)), field('Cabinet', optional('cabinet')), field('Drug', optional('drug')),
    field('Days back', h('input', { name: 'days', type: 'number', min: 1, max: 366, required: true, value: query.get('days') ?? '1' })),
    field('Kind of drug', h('select', { name: 'controlled' }, h('option', { value: 'true' }, 'Controlled'), h('option', { value: '', selected: isAll }, 'Any'))),
    h('button', { class: 'primary' }, 'Show'));
}

/** @param {Line} line */
const stock = ({ remaining, skip }) => [remaining, ' ', skip ? badge(skip > 0 ? 'bad' : 'busy', skip > 0 ? `${skip} unexplained` : `${-skip} added`) : ''];

/** @type {(hospital: string, page: {lines: Line[], next?: string}, query: URLSearchParams) => unknown} */
function lines(hospital, page, query) {
  if (page.lines.length === 0) return h('p', { class: 'card empty' }, 'Nothing was released or moved in that time.');
  const further = new URLSearchParams({ ...Object.fromEntries(query), after: page.next ?? '' });
  return [
    table(page.lines.map((line) => ({
      Record: taskLink(hospital, line.order_id, `line/${line.order_id}`), Bin: `${line.cabinet}, ${line.drug}`, At: moment(line.at),
      What: `${capital(line.kind)} ${line.quantity}${line.of ? ` of ${line.of}` : ''}`, Patient: line.patient, Entry: line.entry ?? '', Remaining: stock(line),
      By: [line.by, line.witness && `, seen by ${line.witness}`],
    }))),
    page.next && h('p', null, h('a', { id: 'further', href: `#ledger?${further}` }, 'Further lines')),
  ];
}
