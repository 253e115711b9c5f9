// How a task stands and why, in words, for its own page and for a list.
import { app } from './app.js';
import { badge, h } from './dom.js';
import { names } from './names.js';
import { sentence } from './words.js';

/**
 * @typedef {import('./proof.js').Signature} Signature
 * @typedef {{state: string, reason: string, admitted_at: string, deferred?: string, overrides?: string,
 *   override?: Partial<Signature> & {waives: string[]}, cancellation?: Signature, [member: string]: any}} Task
 * @typedef {{cause: string, call?: string, system?: string, behind_id?: string}} Wait
 * @typedef {{record: Task, steps: {system: string, stage: string}[], voided?: {system: string}[], waits?: Wait[],
 *   challenged: boolean, too_old?: boolean, cancellation?: Signature, override?: Review}} Review
 */

/** @type {(tenant: string, id: string) => string} */
export const taskHash = (tenant, id) => `#${names.task}/${encodeURIComponent(tenant)}/${encodeURIComponent(id)}`;

/**
 * The place tells apart links to one task, so that each can keep the focus.
 * @type {(tenant: string, id: string, place: string) => HTMLElement}
 */
export const taskLink = (tenant, id, place) => h('a', { id: `${place}/${id}`, href: taskHash(tenant, id) }, id);

/** @type {(task: Task) => boolean} */
export const isUnfinished = (task) => task.state === 'pending' || task.state === 'in_doubt';

/** @type {(task: Task) => boolean} */
export const mayYetBeStopped = (task) => isUnfinished(task) && !task.deferred && !app.partlyDone(task);

/** @type {(task: Task) => boolean} */
export const cameToNothing = (task) => task.state === 'failed' || task.state === 'rejected';

/**
 * Whether the task was rejected by a check that a person may pass over, and has not.
 * @type {(task: Task) => boolean}
 */
export const isWaivable = (task) => task.state === 'rejected' && names.overridable.includes(task.reason) && !task.override?.waives.includes(task.reason);

/** @type {Record<string, string>} */
const tones = { in_doubt: 'warn', [names.done]: 'good', rejected: 'warn', failed: 'bad', unexplained: 'bad' };

/** @type {(task: Task) => string} */
export const stateName = (task) => (task.cancellation ? 'Cancelled' : sentence(task.state));

/** @type {(task: Task) => HTMLElement} */
export const recordedAs = (task) => h('small', null, `Recorded as ${stateName(task).toLowerCase()}.`);

/** @param {Review} review */
export function stateBadge({ record, challenged, cancellation, override }) {
  if (challenged) return [badge('bad', 'Has an incident'), ' ', recordedAs(record)];
  if (override && !override.challenged && cameToNothing(override.record)) return badge('warn', `Override ${stateName(override.record).toLowerCase()}`);
  if (override) return badge('busy', 'Overridden');
  if (cancellation && record.state === 'rejected') return badge('busy', 'Cancelled');
  return badge(record.cancellation ? 'busy' : tones[record.state] ?? 'busy', stateName(record));
}

/** @type {Record<string, string>} */
const failures = {
  blocked: `It waited until its deadline behind ${names.aTask} whose call was in doubt.`,
  cancelled: 'It was cancelled.',
  deadline: 'It could not go ahead before its deadline.',
  fault: 'The rules went wrong.',
  fenced: 'It was unfinished when the cell lost a part of its history.',
};

/**
 * Why the task is unfinished, or ended as it did. That is nothing if it succeeded.
 * @param {Review} review
 * @returns {unknown}
 */
export function reason(review) {
  const { record: task } = review;
  if (isUnfinished(task)) return task.deferred ? holdUp(review) : [app.partlyDone(task), ' ', holdUp(review)];
  if (task.state === 'unexplained') return 'It changed something outside in a time that the cell has forgotten.';
  if (task.state === 'rejected') {
    const link = (/** @type {string} */ id) => taskLink(task[names.tenant], id, `reason/${task[names.id]}`);
    return app.rejection(task, link) ?? `The rules turned it down: ${task.reason.replaceAll('_', ' ')}.`;
  }
  if (task.state !== 'failed') return '';
  if (task.reason === 'deadline') return [failures.deadline, ' ', delay(review)];
  const away = /^(.+)_unavailable$/.exec(task.reason);
  return away ? `The ${away[1]} system was out of reach, or did not answer, until the deadline.` : failures[task.reason] ?? `${sentence(task.reason)}.`;
}

/** @param {Review} review */
function delay({ record: task, voided, waits }) {
  if (voided) return `Its call to the ${voided[0].system} system was not answered in time.`;
  const last = waits?.at(-1);
  return last && ['It waited ', waitedFor(last, task, 'reason'), '.'];
}

/** @param {Review} review */
function holdUp({ record: task, steps, waits }) {
  const at = (/** @type {string} */ stage) => steps.find((step) => step.stage === stage)?.system;
  if (task.deferred) return `It is ${task.deferred}. This needs nobody: it finishes once the system is back.`;
  if (at('in_doubt')) return `The reply of the ${at('in_doubt')} system was lost.`;
  if (at('sent')) return `It waits for the ${at('sent')} system to answer.`;
  const last = waits?.at(-1);
  return last ? ['It has had to wait ', waitedFor(last, task, 'reason'), '.'] : 'It waits for its turn.';
}

/** @type {(wait: Wait, task: Task, place: string) => unknown} */
export function waitedFor({ cause, system, behind_id: id, call }, task, place) {
  const behind = id ? [`behind ${names.task} `, taskLink(task[names.tenant], id, `${place}/${task[names.id]}/${call}`)] : `behind another ${names.tenant}'s ${names.task}`;
  return {
    queue: behind,
    doubt: [behind, ', which had a call in doubt'],
    system_away: `for the ${system} system, which was away`,
    system_full: `for the ${system} system, which had all the calls that it may have at once`,
  }[cause];
}

/**
 * What became of the task's last override.
 * @param {Review} review
 */
export function sequel({ record, override }) {
  return override && ['Its override is ', taskLink(record[names.tenant], override.record[names.id], `sequel/${record[names.id]}`), ': ', stateBadge(override)];
}
