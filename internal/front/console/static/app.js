// All that the pages say about the application. These are the parts that suit any, and
// the application's own parts.js overrides them one by one.
import { never, performed } from './findings.js';
import { names } from './names.js';
import own from './parts.js';
import { callName, sentence } from './words.js';

// These are the library's own fields, in a record, a doubt and an incident.
const common = [names.tenant, names.id, 'cell', 'admission', 'position'];
const libraryFields = {
  record: [...common, 'moves', 'admitted_at', 'placed_by', 'state', 'reason', 'fault', 'replies', 'deferred', 'resolutions', 'cancellation',
    ...(names.overridable.length > 0 ? ['overrides', 'override'] : [])],
  doubt: [...common, 'call', 'system', 'instance', 'address_changed', 'redeliveries', 'lane', 'behind', 'reply', 'needs_nobody', 'if_void', 'resend_until', 'listed_us'],
  incident: [...common, names.amended, 'id', 'kind', 'call', 'system', 'instance', 'at', 'believed', 'truth', 'fault', 'taken', 'resolved', 'shim', 'reporter', 'closed'],
};

export const app = {
  // The labelled facts of a task, given its 'record', or a 'doubt' or an 'incident' of it.
  facts: (item, kind) => Object.fromEntries([
    ...Object.entries(item).filter(([name]) => !libraryFields[kind].includes(name)), [names.tenant, item[names.tenant]],
  ].map(([name, value]) => [sentence(name), typeof value === 'string' ? value : JSON.stringify(value)])),
  // Why the rules rejected a task, as a sentence. link makes a link to another task, given its id.
  rejection: (/** @type {object} */ _record, /** @type {(id: string) => unknown} */ _link) => /** @type {unknown} */ (undefined),
  // What a task's reason is followed by.
  unsuccessful: ({ state }) => (state === 'failed' ? 'It changed nothing outside, and never will.' : ''),
  // What an unfinished task has done that can't be taken back. If it says anything, no cancellation is offered.
  partlyDone: (/** @type {object} */ _record) => '',
  // What an override does, and the words on the button that confirms it.
  overriding: `An override repeats the ${names.task} without that check. This cannot be undone.`,
  overrideAction: 'Override it',
  // What the checks for those reasons would find now, in words, and as the override's up_to. If it is sure, it was read just now.
  // With no outlook, the person is shown the rejection.
  outlook: async (/** @type {object} */ _record, /** @type {string[]} */ _reasons) => /** @type {import('./acts.js').Outlook | undefined} */ (undefined),
  // Labelled facts that only a task's own page shows.
  notes: (/** @type {object} */ _record) => ({}),
  // The application's own pages, by their names in a link. Each has a label, and a show that is called as tasksPage is.
  pages: {},
  // What a person must do about a task that a door refused.
  afterRefusal: 'Mend the cause, and have it sent again.',
  // Whether a person gave a call's reply.
  byHand: (record, call) => Boolean(record.resolutions?.some((r) => r.performed && callName(r.call) === call)),
  // What a fenced cell does, besides answering nothing.
  idle: 'makes no call',

  filterHint: 'Filter by any field…',
  whileInDoubt: `Until a call is resolved, the later ${names.task}s that share its lane or its state wait and then fail.`,
  // These two are for a read-only call of a task that can still fail, which needs nobody.
  unanswered: (doubt) => `${sentence(doubt.system)} did not answer`,
  needsNobody: `This needs nobody: it is answered late or its ${names.task} fails.`,
  // More labelled facts of a doubt, and what is already certain about its task.
  doubtFacts: () => ({}),
  soFar: () => '',
  // What a person must do once a task has failed.
  afterFailure: `If it is still wanted, a new ${names.task} must be placed.`,
  question: (doubt) => `Was the call ${callName(doubt.call)} performed?`,
  findings: (doubt) => [performed(doubt.system), never(doubt.system, 'it is performed twice')],

  // The badge of an incident that amended a history, and what closing it leaves as it is.
  amended: 'History amended',
  afterClosing: 'any amendment goes on counting',
  // What an incident means, if the application can say more than the library.
  consequence: (/** @type {object} */ _incident) => '',
  // What a task's incidents prove, if that differs from its record: a few words for its badge, and a
  // sentence or two. The record is undefined if there is none.
  nowKnown: (/** @type {object | undefined} */ _record, /** @type {object[]} */ _incidents) => null,

  ...own,
};
