// Cancelling a task, and overriding its rejection.
import { app } from './app.js';
import { facts, h } from './dom.js';
import { names } from './names.js';
import { isUnfinished, mayYetBeStopped, reason, taskHash } from './outcome.js';
import { ask, taskPath } from './session.js';
import { askWhy } from './why.js';
import { capital } from './words.js';

/**
 * @typedef {import('./outcome.js').Review} Review
 * @typedef {import('./why.js').Result} Result
 * @typedef {{name: string, tenants: string[], may_cancel: boolean, may_resolve: boolean}} User
 */

/**
 * The buttons of what the user can still do. The cell has the last word.
 * @param {Review} review
 * @param {User} user
 */
export function acts(review, user) {
  const { record: task, cancellation } = review.override ?? review;
  if (cancellation) return [];
  const overridable = task.state === 'rejected' && names.overridable.includes(task.reason);
  const stoppable = overridable || mayYetBeStopped(task);
  return [
    user.may_resolve && overridable && !review.override && h('button', { id: 'override', class: 'primary', onclick: () => override(review, user) }, 'Override…'),
    user.may_cancel && stoppable && h('button', { id: 'cancel', onclick: () => cancel(review, user) }, `Cancel the ${names.task}…`),
  ];
}

/** @type {(review: Review, act: string, why: string, waitS: number) => Promise<{status: number, body: any}>} */
const put = ({ record }, act, why, waitS) => ask(`${taskPath(record)}/${act}`, { method: 'PUT', body: JSON.stringify({ why }), waitS });

/** @type {(answer: {status: number, body: {detail: string}}, done: string) => Result} */
function refusal({ status, body }, done) {
  if (status === 0 || status === 429 || status >= 500) {
    return { words: `The cell did not answer, so the ${names.task} may or may not have been ${done}. Trying again is safe.` };
  }
  return { words: h('b', null, `${capital(body.detail)}.`), final: status !== 400 };
}

/** @type {(review: Review, user: User) => void} */
function cancel(review, user) {
  const [stopped, stored] = [200, 202];
  askWhy({
    question: `Cancel ${names.task} ${review.record[names.id]}?`,
    about: [facts(app.facts(review.record, 'record')), h('p', { class: 'lead' }, 'This cannot be undone. ',
      isUnfinished((review.override ?? review).record) ? 'You will be told if it is too late.' : 'Nobody can override it afterwards.')],
    label: 'Why is it cancelled?', hint: `This is kept under the name ${user.name}.`, action: `Cancel the ${names.task}`,
    async send(why) {
      const answer = await put(review, 'cancellation', why, 2);
      if (answer.status === stopped) return { words: [h('b', null, 'It is cancelled. '), app.unsuccessful({ state: 'failed' })], tone: 'good', final: true };
      if (answer.status === stored) return { words: [h('b', null, 'It may be too late. '), cancellationWaits], tone: 'warn', final: true };
      return refusal(answer, 'cancelled');
    },
  });
}

export const cancellationWaits = `A call is out, and may have been performed. It will not be sent again: if it never was performed, the ${names.task} ends as cancelled.`;

/** @type {(review: Review, user: User) => void} */
function override(review, user) {
  const [tenant, id] = [review.record[names.tenant], review.record[names.id]];
  const admitted = [200, 202, 424];
  askWhy({
    question: `Override the rejection of ${names.task} ${id}?`,
    about: [facts(app.facts(review.record, 'record')), h('p', { class: 'note warn' }, h('b', null, reason(review)), ' ', app.overriding)],
    label: 'Why is it overridden?', hint: `This stays in the record, under the name ${user.name}.`, action: app.overrideAction,
    async send(why) {
      const answer = await put(review, 'override', why, 0);
      if (!admitted.includes(answer.status)) return refusal(answer, 'overridden');
      location.hash = taskHash(tenant, (answer.body[names.task] ?? answer.body)[names.id]);
    },
  });
}
