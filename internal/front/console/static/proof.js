// What an incident proves, in words, for its own page and for its task's.
import { app } from './app.js';
import { badge, h } from './dom.js';
import { names } from './names.js';
import { moment, sentence } from './words.js';

/**
 * @typedef {{by: string, why: string, at: string}} Signature
 * @typedef {{kind: string, system: string, believed?: unknown, truth?: unknown, fault?: string, raised?: boolean, taken: boolean,
 *   resolved?: Signature, closed?: Signature, shim?: string, reporter?: string, [member: string]: unknown}} Incident
 */

/** @type {Record<string, string>} */
const titles = {
  voided_but_performed: 'performed a call that was said never to have happened',
  performed_but_void: 'never performed a call that was said to be done',
  different_reply: 'gave another reply than the one that was recorded',
  unexplained: 'performed a call that no record explains',
  different_request: 'performed another request than the one that it was sent',
  performed_twice: 'performed one call more than once',
};

/** @param {Incident} incident */
export function title(incident) {
  const { fault, system, kind } = incident;
  if (incident.raised) return [sentence(kind)];
  const words = fault ? 'The rules went wrong after a call was made' : `${sentence(system)} ${titles[kind] ?? kind}`;
  return [`${words} `, Boolean(incident[names.amended]) && badge('bad', app.amended)];
}

/**
 * @param {Incident} incident
 * @returns {string}
 */
export function consequence(incident) {
  const own = app.consequence(incident);
  if (own) return own;
  if (incident.fault) return `${sentence(incident.fault)}. Nothing more goes out for this ${names.task} until a person has seen to it.`;
  if (incident.raised) return `The rules want a person to look at this ${names.task}.`;
  if (incident.taken) return `The ${names.task} went by the true reply, and the call was not made again.`;
  return `The system's own books differ from the ${names.task}'s record.`;
}

/**
 * What was believed, what turned out to be true, and who has dealt with it.
 * @param {Incident} incident
 */
export function story({ fault, raised, resolved, believed, truth, shim, reporter, closed }) {
  return [
    !fault && !raised && h('p', { class: 'behind' },
      resolved ? `${resolved.by} recorded ` : 'The cell had ', account(believed), resolved && `, because "${resolved.why}"`,
      `. ${shim ? `The system said, through ${shim}, ` : `The log that ${reporter} read shows `}`, account(truth), '.'),
    closed && h('p', { class: 'behind' }, h('b', null, `Closed by ${closed.by}`), ` on ${moment(closed.at)}: "${closed.why}"`),
  ];
}

/** @param {unknown} reply */
function account(reply) {
  if (!reply) return 'that it never happened';
  const said = typeof reply === 'object' ? Object.entries(reply).filter(([name]) => name !== 'ref') : [['reply', reply]];
  return said.length === 0 ? 'that it was performed' : h('code', null, said.map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(', '));
}
