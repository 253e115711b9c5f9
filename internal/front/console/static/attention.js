// What is wrong with a cell that is serving. Every page's banner says so.
import { h } from './dom.js';
import { names } from './names.js';
import { plural, sentence, systemName } from './words.js';

/**
 * @typedef {{user: {incidents: number, failures: string}, systems: {name: string, instances: number, open: boolean, probation: boolean}[],
 *   ends: {failed_lately: boolean}, replicas: {name: string, role: string}[] | null}} Report
 */

// A shim that is lost can take a hundred instances with it.
const maxNamed = 4;

/**
 * Its words hold no running count of tasks, since a screen reader says them again at each change.
 * @param {Report} report
 * @returns {unknown[]} One item for each trouble.
 */
export function troubles({ user: { incidents, failures }, systems, ends, replicas }) {
  const silent = (replicas ?? []).filter((r) => r.role === 'silent').map((r) => r.name);
  const away = systems.filter((s) => !s.open || s.probation);
  const say = (/** @type {string} */ words, /** @type {unknown[]} */ ...more) => [h('strong', null, words), ' ', ...more, ' '];
  return [
    incidents > 0 && say(`Your ${names.tenant}s have ${plural(incidents, 'open incident')}.`, h('a', { id: 'review-incidents', href: '#incidents' }, 'Review incidents'), '.'),
    ...away.slice(0, maxNamed).map((s) => say(`${systemName(s)} is ${s.open ? 'not answering' : 'out of reach'}.`)),
    away.length > maxNamed && say('Others are in trouble too.', h('a', { id: 'review-systems', href: '#cell' }, 'See them all'), '.'),
    ends.failed_lately && failures !== 'others' && say(`${sentence(names.task)}s have failed in this cell in the last 5 minutes.`,
      failures !== 'own' && `They may be other ${names.tenant}s', which you can't see. `, h('a', { id: 'review-failures', href: `#${names.task}` }, 'Review failures'), '.'),
    silent.length > 0 && say(`Nothing is heard from ${silent.join(' and ')}.`, 'The cell still serves, but can lose fewer replicas. Tell its operator.'),
  ].filter(Boolean);
}
