// Cancelling a task, and overriding its rejection.
import { app } from './app.js';
import { facts, h } from './dom.js';
import { names } from './names.js';
import { isUnfinished, isWaivable, mayYetBeStopped, reason, taskHash } from './outcome.js';
import { ask, reviewPath, taskPath } from './session.js';
import { askWhy } from './why.js';
import { capital } from './words.js';

/**
 * @typedef {import('./outcome.js').Review} Review
 * @typedef {import('./why.js').Result} Result
 * @typedef {{name: string, tenants: string[], may_cancel: boolean, may_resolve: boolean}} User
 * @typedef {{words: string, upTo: Record<string, number>, sure: boolean, barred?: string}} Outlook
 */

/**
 * The buttons of what the user can still do. The cell has the last word.
 * @param {Review} review
 * @param {User} user
 */
export function acts(review, user) {
  const { record: task, cancellation } = review.override ?? review;
  if (cancellation) return [];
  const overridable = isWaivable(task);
  const stoppable = overridable || mayYetBeStopped(task);
  return [
    user.may_resolve && overridable && !review.override && !review.too_old && h('button', { id: 'override', class: 'primary', onclick: () => override(review, user) }, 'Override…'),
    user.may_cancel && stoppable && h('button', { id: 'cancel', onclick: () => cancel(review, user) }, `Cancel the ${names.task}…`),
  ];
}

/** @type {(review: Review, act: string, body: object, waitS: number) => Promise<{status: number, body: any}>} */
const put = ({ record }, act, body, waitS) => ask(`${taskPath(record)}/${act}`, { method: 'PUT', body: JSON.stringify(body), waitS });

/** @type {(answer: {status: number, body: {detail: string}}, done: string) => Result} */
function refusal({ status, body }, done) {
  if (status === 0 || status === 429 || status >= 500) {
    return { words: `The cell did not answer, so the ${names.task} may or may not have been ${done}. Trying again is safe.` };
  }
  return { words: h('b', null, `${capital(body.detail)}.`), final: status !== 400 };
}

/**
 * Only the first person's name and reason are kept. This tells any other so.
 * @type {(kept: {by?: string, why?: string}, user: User, why: string) => string}
 */
const forestalled = (kept, user, why) => (kept.by === user.name && kept.why === why ? '' : ` This was first done by ${kept.by ?? 'somebody else'}, so your reason was not kept.`);

/** @type {(review: Review, user: User) => void} */
function cancel(review, user) {
  const [stopped, stored] = [200, 202];
  askWhy({
    question: `Cancel ${names.task} ${review.record[names.id]}?`,
    about: [facts(app.facts(review.record, 'record')), h('p', { class: 'lead' }, 'This cannot be undone. ',
      isUnfinished((review.override ?? review).record) ? 'You will be told if it is too late.' : 'Nobody can override it afterwards.')],
    label: 'Why is it cancelled?', hint: `This is kept under the name ${user.name}.`, action: `Cancel the ${names.task}`,
    async send(why) {
      const answer = await put(review, 'cancellation', { why }, 2);
      const second = forestalled(answer.body, user, why);
      if (answer.status === stopped && answer.body.unknown) return { words: h('b', null, `${capital(answer.body.detail)}.`), tone: 'warn', final: true };
      if (answer.status === stopped) return { words: [h('b', null, 'It is cancelled. '), app.unsuccessful({ state: 'failed' }), second], tone: second ? 'warn' : 'good', final: true };
      if (answer.status === stored) return { words: [h('b', null, 'It may be too late. '), cancellationWaits, second], tone: 'warn', final: true };
      return refusal(answer, 'cancelled');
    },
  });
}

export const cancellationWaits = `A call is out, and may have been performed. It will not be sent again: if it never was performed, the ${names.task} ends as cancelled.`;

/**
 * The person consents to what the checks find now, which the rejection may understate. That is read again as they
 * confirm, and the cell itself then keeps to it.
 * @type {(review: Review, user: User) => Promise<void>}
 */
async function override(review, user) {
  const { record } = review;
  const look = () => app.outlook(record, [...record.override?.waives ?? [], record.reason]);
  const page = location.hash;
  let shown = await look();
  if (location.hash !== page || document.querySelector('dialog')) return;
  const finding = h('b', null, shown?.words ?? reason(review));
  askWhy({
    question: `Override the rejection of ${names.task} ${record[names.id]}?`,
    about: [facts(app.facts(record, 'record')), h('p', { class: 'note warn' }, finding, ' ', app.overriding)],
    label: 'Why is it overridden?', hint: `This stays in the record, under the name ${user.name}.`, action: app.overrideAction,
    async send(why, hasLeft) {
      const { body } = await ask(reviewPath(record[names.tenant], record[names.id]));
      if (body.review?.override) return overridden(body.review.override.record, user, why);
      const now = await look();
      if (hasLeft()) return undefined;
      if (shown?.sure && !now?.sure) { // The cell would reject it if more has been found, and a task has only one override.
        return { words: [h('b', null, 'This cannot be checked again just now. '), 'Nothing was overridden. Try again in a moment.'], tone: 'warn' };
      }
      if (now?.barred) return { words: [h('b', null, now.barred), ' Nothing was overridden, since no override passes that.'], tone: 'warn' };
      if (now?.sure && now.words !== shown?.words) {
        finding.textContent = now.words;
        shown = now;
        return { words: [h('b', null, 'This has changed since you opened it. '), 'Nothing was overridden. Read it again before you confirm.'], tone: 'warn' };
      }
      const answer = await put(review, 'override', { why, up_to: shown?.upTo }, 0);
      const admitted = [200, 202, 424].includes(answer.status);
      return admitted ? overridden(answer.body[names.task] ?? answer.body, user, why) : refusal(answer, 'overridden');
    },
  });
}

/** @type {(task: import('./outcome.js').Task, user: User, why: string) => Result | undefined} */
function overridden(task, user, why) {
  const second = forestalled(task.override ?? {}, user, why);
  if (second) return { words: [h('b', null, 'It was overridden already.'), second], tone: 'warn', final: true };
  location.hash = taskHash(task[names.tenant], task[names.id]);
  return undefined;
}
