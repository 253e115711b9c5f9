// What the pages about one hospital share.
import { absence } from './absence.js';
import { h } from './dom.js';

/**
 * @typedef {{at_ms: number, user: {name: string, tenants: string[], may_cancel: boolean, may_resolve: boolean}}} Reading
 * @typedef {{readings: Reading[]}} Cell
 * @typedef {{signal: AbortSignal, cell: Cell, query: URLSearchParams}} Page
 */

/** @type {(cell: Cell) => Reading} */
export const latest = ({ readings }) => readings[readings.length - 1];

/** @type {(cell: Cell, query: URLSearchParams) => string} */
export const hospitalOf = (cell, query) => query.get('hospital') ?? latest(cell).user.tenants.find((tenant) => tenant !== '*') ?? '';

/** @type {(...steps: string[]) => string} */
export const pathAt = (...steps) => `/v1/hospitals/${steps.map(encodeURIComponent).join('/')}`;

/** @type {(name: string, value?: string, required?: boolean) => HTMLElement} */
export const idInput = (name, value = '', required = true) => h('input', { name, value, required, pattern: '.*[^\\s.].*', autocomplete: 'off', autocapitalize: 'none' });

/** @type {(what: string, answer: {status: number}) => unknown} */
export const lack = (what, answer) => (answer.status === 403 ? h('p', { class: 'note warn' }, `Seeing ${what} takes a token with the reading role at that hospital.`) : absence(answer));

/** @type {(status: number) => boolean} */
export const unanswered = (status) => status === 0 || status === 429 || status >= 500;
