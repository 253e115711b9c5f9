// Finding tasks: a subject's, a tenant's, or today's that went wrong.
import { absence } from './absence.js';
import { app } from './app.js';
import { field, h, heading, onSubmit, redraw, table } from './dom.js';
import { names } from './names.js';
import { reason, sequel, stateBadge, taskHash, taskLink } from './outcome.js';
import { ask, poll } from './session.js';
import { moment, plural, sentence } from './words.js';

/**
 * @typedef {import('./outcome.js').Review} Review
 * @typedef {EventTarget & {readings: {at_ms: number, user: import('./acts.js').User}[]}} Cell
 * @typedef {{tenant: string, subject: string, view: string, after: string}} Search
 */

const tasks = `${names.task}s`;

// Today is the last 24 hours, so that a night's shift does not lose its own at midnight.
/** @type {Record<string, {label: string, states: string[], withinMS?: number}>} */
const views = {
  today: { label: 'Today\'s failures and rejections', states: ['failed', 'rejected'], withinMS: 24 * 3600e3 },
  unfinished: { label: 'Unfinished', states: ['pending', 'in_doubt'] },
  all: { label: 'All', states: [] },
};

// Whoever has several tenants mostly works at one.
let lastTenant = '';

/** @type {(search: Partial<Search>) => string} */
const hashOf = (search) => `#${names.task}?${new URLSearchParams(Object.entries(search).filter(([, value]) => value))}`;

/** @param {{signal: AbortSignal, cell: Cell, query: URLSearchParams}} page */
export function tasksPage({ signal, cell, query }) {
  const { tenants } = cell.readings[0].user;
  const own = tenants.filter((tenant) => tenant !== '*');
  const usual = own.includes(lastTenant) || own.length === 0 ? lastTenant : own[0];
  /** @type {Search} */
  const search = { tenant: usual, subject: '', view: '', after: '', ...Object.fromEntries(query) };
  if (!Object.hasOwn(views, search.view)) search.view = search.subject ? 'all' : 'today';
  lastTenant = search.tenant;

  // Rows that moved by themselves would be clicked by mistake, so it asks only until it has an answer.
  const list = h('div');
  const refresh = () => {
    const answered = new AbortController();
    poll(AbortSignal.any([signal, answered.signal]), async () => {
      const answer = await ask(pathOf(search));
      if (answer.status > 0 && answer.status < 429) answered.abort();
      redraw(list, answer.status === 200 ? results(search, answer.body, cell.readings.at(-1)?.at_ms ?? Date.now(), refresh, own.includes(search.tenant)) : absence(answer));
    });
  };
  if (search.tenant) refresh();
  return h('div', null,
    h('div', { class: 'title' }, heading(search.subject ? `${sentence(tasks)} of ${names.subject} ${search.subject}` : sentence(tasks))),
    form(search, own, refresh),
    search.tenant ? [tabs(search), list] : null);
}

/** @param {Search} search */
function pathOf({ tenant, subject, view, after }) {
  const query = new URLSearchParams([[names.subject, subject], ['after', after], ...views[view].states.map((state) => ['state', state])]);
  return `data/${tasks}/${encodeURIComponent(tenant)}?${query}`;
}

/** @type {(search: Search, tenants: string[], refresh: () => void) => HTMLElement} */
function form(search, tenants, refresh) {
  const find = (/** @type {Record<string, string>} */ typed) => {
    const [tenant, subject, id] = [typed.tenant, typed.subject, typed.id].map((text) => text.trim());
    const hash = id ? taskHash(tenant, id) : hashOf({ tenant, subject });
    if (hash === location.hash) refresh();
    location.hash = hash;
  };
  return h('form', { class: 'card search', role: 'search', onsubmit: onSubmit(find) },
    field(sentence(names.tenant), h('input', { name: 'tenant', value: search.tenant, list: 'tenants', required: true, pattern: '.*[^\\s.].*', autofocus: !search.tenant })),
    h('datalist', { id: 'tenants' }, tenants.map((value) => h('option', { value }))),
    field(sentence(names.subject), h('input', { name: 'subject', value: search.subject, autocomplete: 'off', autocapitalize: 'none' })),
    field(`Or ${names.task} id`, h('input', { name: 'id', autocomplete: 'off', autocapitalize: 'none' })),
    h('button', { class: 'primary' }, 'Find'));
}

/** @type {(search: Search) => HTMLElement} */
const tabs = ({ tenant, subject, view: current }) => h('nav', { class: 'tabs', 'aria-label': `Which ${tasks}` },
  Object.entries(views).map(([view, { label }]) => h('a', { href: hashOf({ tenant, subject, view }), 'aria-current': view === current && 'true' }, label)));

/** @type {(search: Search, page: {reviews: Review[], next: string}, nowMS: number, refresh: () => void, isOwn: boolean) => unknown[]} */
function results(search, { reviews, next }, nowMS, refresh, isOwn) {
  const { withinMS } = views[search.view];
  const shown = reviews.filter(({ record }) => !withinMS || nowMS - Date.parse(record.admitted_at) < withinMS);
  const more = next !== '' && shown.length === reviews.length;
  const count = shown.length === 0 ? `No such ${names.task}` : plural(shown.length, names.task);
  return [
    h('p', { class: 'lead', role: 'status' },
      `${count} at ${search.tenant}${withinMS ? ' in the last 24 hours' : ''}${more || search.after ? ', on this page' : ''}, as of ${moment(nowMS)}.`,
      h('button', { id: 'refresh', class: 'plain', onclick: refresh }, 'Refresh')),
    shown.length === 0 && !isOwn && h('p', { class: 'note' }, `Check the spelling of ${search.tenant}, and its case: ${names.app} has no list of ${names.tenant}s to hold it against.`),
    shown.length > 0 && table(shown.map(row)),
    more && h('p', null, h('a', { id: 'older', href: hashOf({ ...search, after: next }) }, `Older ${tasks}`)),
  ];
}

/** @param {Review} review */
function row(review) {
  const { record: task } = review;
  const own = Object.entries(app.facts(task, 'record')).filter(([label]) => label !== sentence(names.tenant));
  return {
    [sentence(names.task)]: taskLink(task[names.tenant], task[names.id], 'list'),
    ...Object.fromEntries(own),
    Admitted: moment(task.admitted_at),
    Outcome: [stateBadge(review), ' ', h('small', null, reason(review), ' ', sequel(review), review.cancellation && !task.cancellation && ` ${review.cancellation.by} sent a cancellation.`)],
  };
}
