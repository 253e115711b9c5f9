// One task, with the timeline of its calls and replies.
import { app } from './app.js';
import { badge, facts, field, h, heading, onSubmit, redraw } from './dom.js';
import { names } from './names.js';
import { consequence, story, title } from './proof.js';
import { ask, poll } from './session.js';
import { duration, moment, number, plural, sentence } from './words.js';

export const taskHash = (tenant, id) => `#${names.task}/${encodeURIComponent(tenant)}/${encodeURIComponent(id)}`;

// The place tells apart links to one task, so that each can keep the focus.
export const taskLink = (tenant, id, place) => h('a', { id: `${place}/${id}`, href: taskHash(tenant, id) }, id);

const states = {
  pending: ['busy', 'Pending'], in_doubt: ['warn', 'In doubt'],
  [names.done]: ['good', sentence(names.done)], rejected: ['busy', 'Rejected'], failed: ['bad', 'Failed'],
};

export function taskPage({ signal, path }) {
  if (path.length !== 2) return searchForm();
  const [state, body] = [h('span', { id: 'state', role: 'status' }), h('div')];
  const [tenant, id] = path.map(encodeURIComponent);
  let asked;
  // A final record never changes, but an incident can come at any time.
  poll(signal, async () => {
    if (!isFinal(asked)) asked = await ask(`data/${names.task}s/${tenant}/${id}`);
    const { status, body: answer } = asked;
    if (status !== 200 && status !== 404) {
      redraw(state);
      return redraw(body, h('p', { class: 'note warn' }, absence(status, answer)));
    }
    const listed = await ask(`/v1/${names.tenant}s/${tenant}/${names.task}s/${id}/incidents`);
    const [task, incidents] = [answer.record, listed.status === 200 ? listed.body : null];
    const known = incidents?.length > 0 && app.nowKnown(task, incidents);
    redraw(state, standing(task, incidents, known));
    redraw(body, proofs(incidents, known),
      task ? details(task, answer, incidents) : h('p', { class: 'note warn' }, incidents?.length === 0 ? absence(status, answer) : 'It has no record.'));
  });
  return h('div', null, h('div', { class: 'title start' }, heading(`${sentence(names.task)} ${path[1]}`), state), body);
}

const isFinal = (asked) => asked?.status === 200 && !['pending', 'in_doubt'].includes(asked.body.record.state);

// Here and below, incidents is null if the replica can't say whether there are any.
function standing(task, incidents, known) {
  if (incidents?.length === 0) return task && (task.cancellation ? badge('busy', 'Cancelled') : badge(...states[task.state]));
  return [
    incidents && badge('bad', known ? known.badge : 'Has an incident'), ' ',
    task && h('small', null, `Recorded as ${states[task.state][1].toLowerCase()}`),
  ];
}

function proofs(incidents, known) {
  if (!incidents) return h('p', { class: 'note warn' }, `This replica cannot say just now whether an incident has proved this ${names.task}'s record wrong.`);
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

function searchForm() {
  const find = ({ tenant, id }) => { location.hash = taskHash(tenant.trim(), id.trim()); };
  return h('div', null, h('div', { class: 'title' }, heading(`Find ${names.aTask}`)),
    h('form', { class: 'card search', onsubmit: onSubmit(find) },
      field(sentence(names.tenant), h('input', { name: 'tenant', required: true, autofocus: true })),
      field(`${sentence(names.task)} id`, h('input', { name: 'id', required: true, autocomplete: 'off' })),
      h('button', { class: 'primary' }, 'Show it')));
}

function absence(status, { detail }) {
  if (status === 403) return `Seeing ${names.aTask} takes a token with the reading role at its ${names.tenant}.`;
  if (status === 421) return `${sentence(detail)}. Open the console of one of its replicas.`;
  if (status === 0 || status >= 500) return `This replica cannot say what became of the ${names.task} just now.`;
  return `${sentence(detail)}.`;
}

function details(task, { steps, waits }, incidents) {
  const unchallenged = incidents?.length === 0;
  return [
    task.cancellation && h('p', { class: 'note' }, h('b', null, `Cancelled by ${task.cancellation.by} on ${moment(task.cancellation.at)}: `),
      h('q', null, task.cancellation.why), ' ', unchallenged && app.unsuccessful(task)),
    task.reason && !task.cancellation && h('p', { class: 'note' }, h('b', null, `${sentence(`${task.state}: ${task.reason}`)}.`), ' ',
      unchallenged && [app.unsuccessful(task), task.state === 'failed' && ` ${app.afterFailure}`]),
    task.deferred && h('p', { class: 'note' }, h('b', null, `${sentence(task.deferred)}.`), ' This needs nobody: it finishes once the system is back.'),
    task.fault && h('p', { class: 'note bad' }, `${sentence(task.fault)}.`),
    task.state === 'in_doubt' && h('p', { class: 'note warn' }, 'A reply was lost. ', h('a', { id: 'review', href: '#doubts' }, 'Review the calls in doubt')),
    h('div', { class: 'card' }, facts({
      ...app.facts(task, 'record'),
      Admitted: moment(task.admitted_at), Position: `${task.position ? number(task.position) : 'None yet'} in cell ${task.cell}`,
    })),
    h('h2', null, 'Calls and replies'),
    h('ol', { class: 'card timeline' }, steps.map((step) => call(step, steps, task, unchallenged))),
    waits && [h('h2', null, 'Where it waited'), h('ol', { class: 'card timeline' }, waits.map((wait) => waited(wait, task)))],
    task.resolutions && [h('h2', null, 'Resolved by hand'), task.resolutions.map(resolution)],
  ];
}

function waited(wait, task) {
  const ahead = wait.behind_id ? [`${names.task} `, taskLink(task[names.tenant], wait.behind_id, `wait/${wait.call ?? ''}`)] : `another ${names.tenant}'s ${names.task}`;
  const behind = ['behind ', ahead, `, at position ${number(wait.behind_position ?? 0)}`];
  const cause = {
    queue: behind,
    doubt: [behind, ', which had a call in doubt'],
    system_away: `for ${wait.system}, which was away`,
    system_full: `for ${wait.system}, which had all the calls that it may have at once`,
  }[wait.cause];
  return h('li', null,
    h('b', null, wait.call ? sentence(wait.call.replace('.', ' ')) : 'Stored state'),
    h('div', null, `From ${duration(wait.after_us)} after admission it waited `, cause, '.'));
}

const wasSent = (step) => step.stage !== 'planned' && step.stage !== 'waiting';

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
    planned: 'Not yet known to be needed, or waiting for an earlier step.',
    waiting: `Not sent yet: it waits for an earlier ${names.task}, or for the system.`,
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
