// What is wrong with a cell that is serving. Every page's banner says so.
import { h } from './dom.js';
import { names } from './names.js';
import { plural, sentence } from './words.js';

/**
 * @typedef {{incidents: number, systems: {name: string, open: boolean, probation: boolean}[],
 *   ends: {failed_lately: boolean, failed_reason: string}}} Report
 */

/**
 * Its words hold no running count of tasks, since a screen reader says them again at each change.
 * @param {Report} report
 * @returns {unknown[]} One item for each trouble.
 */
export function troubles({ incidents, systems, ends }) {
  const say = (/** @type {string} */ words, /** @type {unknown[]} */ ...more) => [h('strong', null, words), ' ', ...more, ' '];
  return [
    incidents > 0 && say(`This cell has ${plural(incidents, 'open incident')}.`, h('a', { id: 'review-incidents', href: '#incidents' }, 'Review incidents'), '.'),
    ...systems.map((s) => (!s.open || s.probation) && say(`${sentence(s.name)} is ${s.open ? 'not answering' : 'out of reach'}.`)),
    ends.failed_lately && say(`${sentence(names.task)}s have failed in the last 5 minutes.`, `The latest reason: ${sentence(ends.failed_reason).toLowerCase()}.`),
  ].filter(Boolean);
}
