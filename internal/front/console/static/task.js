// One task, with the timeline of its calls and replies.
import { absence } from './absence.js';
import { acts, cancellationWaits } from './acts.js';
import { app } from './app.js';
import { badge, facts, h, heading, redraw } from './dom.js';
import { names } from './names.js';
import { cameToNothing, isWaivable, mayYetBeStopped, reason, recordedAs, sequel, stateBadge, taskLink, waitedFor } from './outcome.js';
import { consequence, story, title } from './proof.js';
import { ask, poll, reviewPath } from './session.js';
import { duration, moment, number, plural, sentence } from './words.js';

export function taskPage({ signal, cell, path: [tenant, id] }) {
  const [state, buttons, body] = [h('span', { id: 'state', role: 'status' }), h('div', { class: 'actions' }), h('div')];
  // A final record never changes, but an incident or an override can come at any time.
  poll(signal, async () => {
    const answer = await ask(reviewPath(tenant, id));
    const { review, incidents = [] } = answer.body;
    const known = incidents.length > 0 && app.nowKnown(review?.record, incidents);
    redraw(state, standing(review, incidents, known));
    redraw(buttons, review && cell.readings.length > 0 && acts(review, cell.readings.at(-1).user));
    redraw(body, answer.status !== 200 ? absence(answer)
      : [proofs(incidents, known), review ? details(review, incidents.length === 0) : h('p', { class: 'note warn' }, 'It has no record.')]);
  });
  return h('div', null, h('div', { class: 'title start' }, heading(`${sentence(names.task)} ${id}`), state, buttons), body);
}

function standing(review, incidents, known) {
  if (incidents.length === 0) return review && stateBadge(review);
  return [badge('bad', known ? known.badge : 'Has an incident'), ' ', review && recordedAs(review.record)];
}

function proofs(incidents, known) {
  if (incidents.length === 0) return null;
  return [
    h('p', { class: 'note bad' }, h('b', null, known ? known.text : `Read this ${names.task}'s incidents before you go by its record.`)),
    incidents.map((incident) => h('article', { class: 'card doubt incident' },
      h('div', { class: 'title' }, h('h2', null, title(incident)),
        incident.closed ? badge('busy', 'Closed') : h('a', { id: `open-${incident.id}`, href: '#incidents' }, badge('bad', 'Open'))),
      h('p', { class: 'behind' }, `Found on ${moment(incident.at)}. `, !known && consequence(incident)),
      story(incident))),
    h('h2', null, 'What was recorded'),
  ];
}

const signed = (act, { by, at, why }) => [h('b', null, `${act} by ${by} on ${moment(at)}: `), h('q', null, why), ' '];

function verdict(review, unchallenged) {
  const { record: task, override } = review;
  if (task.state === names.done || task.state === 'recorded' || task.cancellation) return null;
  const undone = unchallenged && !override?.challenged && cameToNothing((override ?? review).record);
  return h('p', { class: `note ${task.state === 'in_doubt' ? 'warn' : ''}` },
    h('b', null, task.state === 'rejected' && 'Rejected. ', reason(review)), ' ', sequel(review),
    undone && [app.unsuccessful(task), task.state === 'failed' ? ` ${app.afterFailure}` : pastOverriding(review)],
    task.state === 'in_doubt' && h('a', { id: 'review', href: '#doubts' }, 'Review the calls in doubt'));
}

function pastOverriding({ record: task, override, cancellation, too_old: tooOld }) {
  const last = override?.record ?? task;
  if (cancellation || override?.cancellation || last.cancellation) return null;
  if (last.override && !isWaivable(last)) return ` Its one override is used up. ${app.afterFailure}`;
  return tooOld && ` It is too late to override it. ${app.afterFailure}`;
}

function cancelled({ record: task, cancellation }, unchallenged) {
  if (!cancellation) return null;
  if (cameToNothing(task)) {
    return h('p', { class: 'note' }, signed('Cancelled', cancellation), unchallenged && task.cancellation && app.unsuccessful(task));
  }
  return h('p', { class: 'note warn' }, signed('A cancellation was sent', cancellation), mayYetBeStopped(task) ? cancellationWaits : 'It came too late.');
}

// An override that a restore rebuilt has no signature.
function overriding(task) {
  return names.overridable.length > 0 && task.override && h('p', { class: 'note' }, task.override.by && signed('Overridden', task.override),
    `It repeats ${names.task} `, taskLink(task[names.tenant], task.overrides, 'first'),
    `, and passes over the check for ${task.override.waives.join(' and ').replaceAll('_', ' ')}.`);
}

function details(review, unchallenged) {
  const { record: task, waits } = review;
  const steps = [...review.steps, ...review.voided ?? []];
  return [
    verdict(review, unchallenged), cancelled(review, unchallenged), overriding(task),
    task.fault && h('p', { class: 'note bad' }, `${sentence(task.fault)}.`),
    h('div', { class: 'card' }, facts({
      ...app.facts(task, 'record'), ...app.notes(task),
      'Placed by': task.placed_by ?? 'Not known', Admitted: moment(task.admitted_at),
      Position: `${task.position ? number(task.position) : 'None yet'} in cell ${task.cell}`,
    })),
    waits && [h('h2', null, 'What held it up'), h('ol', { class: 'card timeline' }, waits.map((wait) => waited(wait, task)))],
    steps.length > 0 && [h('h2', null, 'Calls and replies'), h('ol', { class: 'card timeline' }, steps.map((step) => call(step, steps, task, unchallenged)))],
    task.resolutions && [h('h2', null, 'Resolved by hand'), task.resolutions.map(resolution)],
  ];
}

function waited(wait, task) {
  return h('li', null,
    h('b', null, wait.call ? sentence(wait.call.replace('.', ' ')) : 'Stored state'),
    h('div', null, `From ${duration(wait.after_us)} after admission it waited `, waitedFor(wait, task, 'wait'), '.'));
}

const wasSent = (step) => !['planned', 'waiting', 'voided'].includes(step.stage);

function call(step, steps, task, unchallenged) {
  const reply = task.replies[step.call];
  return h('li', null,
    h('b', null, sentence(step.call.replace('.', ' '))),
    h('div', null,
      bar(step, steps),
      h('div', null, progress(step, task), step.voids > 0 && ` ${plural(step.voids, 'earlier attempt')} ${unchallenged ? 'never happened' : 'went down as never performed'}.`),
      reply && h('code', null, Object.entries(reply).map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(', '))));
}

function progress(step, task) {
  const sent = `Sent ${duration(step.sent_after_us)} after admission`;
  const how = app.byHand(task, step.call) ? 'answered by hand' : 'answered';
  return {
    planned: 'Not sent yet.',
    waiting: 'Not sent yet.',
    voided: 'Given up, with no answer.',
    sent: `${sent}, and not answered yet.`,
    in_doubt: `${sent}. Its reply was lost.`,
    answered: `${sent}, and ${how} ${duration(step.answered_after_us - step.sent_after_us)} later.`,
  }[step.stage];
}

// A call with no reply runs off the end of the scale.
function bar(step, steps) {
  const endUS = Math.max(1, ...steps.filter(wasSent).map((s) => (s.stage === 'answered' ? s.answered_after_us : 2 * s.sent_after_us)));
  const span = h('span', { class: step.stage });
  span.style.marginLeft = `${Math.min(99, 100 * step.sent_after_us / endUS)}%`;
  if (step.stage === 'answered') span.style.width = `${100 * (step.answered_after_us - step.sent_after_us) / endUS}%`;
  return h('div', { class: 'bar', 'aria-hidden': 'true' }, wasSent(step) && span);
}

const resolution = (r) => h('div', { class: 'card' }, facts({
  Call: h('code', null, r.call), Finding: r.performed ? 'Performed' : 'Never performed', By: r.by, When: moment(r.at), Why: r.why,
}));
