// What is wrong with a cell that is serving. Every page's banner says so.
import { h } from './dom.js';
import { names } from './names.js';
import { plural, sentence, systemName } from './words.js';

/**
 * @typedef {{user: {incidents: number, failures: string, failed_at?: string},
 *   systems: {name: string, instances: number, open: boolean, probation: boolean, unheard: boolean}[],
 *   ends: {failed_lately: boolean}, replicas: {name: string, role: string}[] | null}} Report
 */

// A shim that is lost can take a hundred instances with it.
const maxNamed = 4;

/**
 * Its words hold no running count of tasks, since a screen reader says them again at each change.
 * @param {Report} report
 * @returns {unknown[]} One item for each trouble.
 */
export function troubles({ user: { incidents, failures, failed_at: tenant }, systems, ends, replicas }) {
  const silent = (replicas ?? []).filter((r) => r.role === 'silent').map((r) => r.name);
  const away = systems.filter((s) => !s.open || s.probation || s.unheard);
  const say = (/** @type {string} */ words, /** @type {unknown[]} */ ...more) => [h('strong', null, words), ' ', ...more, ' '];
  return [
    incidents > 0 && say(`Your ${names.tenant}s have ${plural(incidents, 'open incident')}.`, h('a', { id: 'review-incidents', href: '#incidents' }, 'Review incidents'), '.'),
    ...away.slice(0, maxNamed).map((s) => (s.open && !s.probation
      ? say(`${systemName(s)} has answered no call since it fell silent.`, 'Its next call will show whether it is back.')
      : say(`${systemName(s)} is ${s.open ? 'not answering' : 'out of reach'}.`))),
    away.length > maxNamed && say('Others are in trouble too.', h('a', { id: 'review-systems', href: '#cell' }, 'See them all'), '.'),
    ends.failed_lately && failures !== 'others' && say(`${sentence(names.task)}s have failed in this cell in the last 5 minutes.`,
      failures !== 'own' && `They may be other ${names.tenant}s', which you can't see. `, h('a', { id: 'review-failures', href: `#${names.task}${tenant ? `?${new URLSearchParams({ tenant })}` : ''}` }, 'Review failures'), '.'),
    silent.length > 0 && say(`Nothing is heard from ${silent.join(' and ')}.`, 'The cell still serves, but can lose fewer replicas. Tell its operator.'),
  ].filter(Boolean);
}
